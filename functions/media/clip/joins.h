// Ogg and FLAC files may have been joined byte by byte. Their demuxers take them for one stream, although the numbers of
// its pages or frames begin again. We look at the numbers in samples, which lie closest near both ends, and read all
// if they are out of order. A join in silence can lie between two samples, so up to 64 MiB are also searched for a second header.
#pragma once

#include "clip/container.h"

// Where the second of several joined files begins in the object, or else where the stream ends. The demuxer is not disturbed.
int64_t first_stream_end(container *file);

// Whether an Ogg file seems to hold streams that follow each other.
bool ogg_is_chain(container *file);

// About how long the sound of all those streams lasts, or 0 if their codecs are unknown. Nothing can be read afterwards.
int64_t ogg_chain_ms(container *file);
