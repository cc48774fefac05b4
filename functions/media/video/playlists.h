// The texts that lead a player to the parts of a stream. A line that begins with "?" has the options of another rendition of
// the same clip, and the gateway turns it into a signed URL.
#pragma once

#include "video/segments.h"

// The variant whose video is not encoded again. Any other is named by its longer side.
enum { COPIED_VARIANT = 0 };

typedef struct {
  int name;
  bool is_aligned;  // Its playlist offers the copy, so it has the copy's cuts and times: players change between them by number.
  int64_t version;
} variant_link;

// HLS's list of the variants that are at most `max_side` large. If it is 0, they are the usual ones.
buffer list_variants(timeline *clip, segments keyframes, int max_side, int64_t version);

buffer list_segments(segments parts, variant_link link);

// The variants that list_variants offers. Returns how many there are.
enum { MAX_VARIANTS = 5 };
int link_variants(timeline *clip, segments keyframes, int max_side, int64_t version, variant_link links[MAX_VARIANTS]);
