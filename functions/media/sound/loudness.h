// How loud a whole excerpt seems, as ITU-R BS.1770 and EBU R 128 measure it.
#pragma once

#include "sound/sound.h"

// In LUFS, or minus infinity for silence. It uses up the excerpt.
double measure_loudness(sound *excerpt);
