// How loud a whole excerpt seems, as ITU-R BS.1770 and EBU R 128 measure it.
#pragma once

#include "sound/sound.h"

// What a caller may ask for.
enum { QUIETEST_LUFS = -70, LOUDEST_LUFS = -5 };

// Uses up the excerpt, and appends the mean power of each of its blocks. A long recording is measured in several excerpts.
void add_powers_of_blocks(buffer *powers, sound *excerpt);

// In LUFS, or minus infinity for silence. It frees the powers.
double loudness_of_blocks(buffer *powers);

// What to multiply the samples by.
double gain_between(double from_lufs, double to_lufs);
