// How much of a transport stream a variant takes, in bits a second. A playlist must say so before any segment has been made.
#pragma once

#include "video/segments.h"

typedef struct {
  int64_t peak, average;
} bit_rates;

int64_t bits_of_frame(int bytes);

// From the index.
bit_rates bit_rates_of_copy(AVStream *track, segments copied);

// The encoder aims at the average, and a segment is kept within the peak.
bit_rates bit_rates_of_encoding(int width, int height);

bit_rates bit_rates_of_sound(int channels);

// About what these packets of AAC take, with their framing.
int64_t bits_of_sound(int64_t bytes, int packets);
