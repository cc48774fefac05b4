// Ogg and FLAC files may have been joined byte by byte. Their demuxers take them for one stream, although the numbers of
// its pages or frames begin again. Nothing says where, and a join can lie anywhere, so every byte before a place is
// searched before that place is taken to be in the first stream (journal 1584).
#pragma once

#include "clip/container.h"

// Where the second of several joined Ogg or FLAC files begins in the object, or `limit` if none begins before that. The
// demuxer is not disturbed.
int64_t first_stream_end(container *file, int64_t limit);

// About how long the sound of all the streams of an Ogg file lasts, or 0 if their codecs are unknown. Nothing can be read afterwards.
int64_t ogg_chain_ms(container *file);
