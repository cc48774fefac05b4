// Decodes the wanted frames of a run that begins at a keyframe, with our own decoders. It reads every header first, and
// then decodes only the frames that a wanted one depends on. journal/3741 says why FFmpeg does not do this.
//
// It declines whatever is damaged, or uses a tool that phones do not. Only the second is for a whole decoder to try.
#pragma once

#include "coding/frames.h"

typedef struct sequence sequence;

// The frames are in the order of decoding, with only their first three fields set. It takes them over, but not their
// data. Returns NULL if it declines.
sequence *sequence_plan(const frame_decoder *decoder, coded_bytes configuration, coded_frame *frames, int count);

const frame_format *sequence_format(const sequence *self);

// Gives a wanted frame, which is valid until the next call, or NULL if it declines. Each can be had once.
const coded_frame *sequence_decode(sequence *self, int index);

// After it has declined: whether a frame that is needed is damaged.
bool sequence_is_damaged(const sequence *self);

// Copies the shown part of its chroma into two planes.
void sequence_split_chroma(const sequence *self, const coded_frame *frame, uint8_t *cb, uint8_t *cr, int stride);

// It may be NULL.
void sequence_free(sequence *self);
