// Decodes a sequential scan in several places at once.
//
// Each Huffman code begins where the last one ended, so one reader mostly waits for its own look-ups. Several readers,
// the lanes, do not wait for each other. The first starts at a true unit. The others start at a guess and read nonsense
// until they fall into step with the codes, which takes a few units. Once a lane begins a unit at a bit where the next
// lane began one, all that the next has read from there on is what the first would read. Only such units are handed
// on, so the result is always that of one reader. Whatever looks damaged is left to that reader, which reports it.
#pragma once

#include "picture/jpeg_scan.h"

// Call it with the codes of brightness and of colour, which must outlive the lanes.
void jpeg_lanes_open(const jpeg_scan *scan, const huffman_code *const changes[2], const huffman_code *const runs[2]);
void jpeg_lanes_close(void);

// Reads units of one batch from `first` towards `end`, and returns the next. That is `first` if it cannot read any.
int jpeg_lanes_read(jpeg_scan *scan, int first, int end);
