#include "coding/sequence.h"

#include <stdlib.h>

// Frames that are kept for reference, and as many that wait to be shown.
enum { MAX_SLOTS = 2 * MAX_FRAME_REFERENCES + 2 };

// Kernels load a little more than they use, around any block.
enum { MARGIN_BYTES = FRAME_STRIDE + SPARE_BYTES };

// At our stride a frame may take twice the memory that FFmpeg's would. This is half of what a function usually has.
enum { MAX_PIXEL_BYTES = 256 << 20 };

typedef struct {
  coded_frame *frame;
  uint8_t *pixels;
  void *allocation, *motion;
} slot;

struct sequence {
  const frame_decoder *decoder;
  frame_format format;
  coded_frame *frames;
  int next;
  bool is_damaged;
  slot slots[MAX_SLOTS];
};

static bool start(sequence *self, coded_bytes configuration) {
  const frame_format *format = &self->format;
  return self->decoder->start(configuration, &self->format) && format->width <= MAX_FRAME_WIDTH &&
         format->height <= MAX_FRAME_HEIGHT;
}

static void find_needed(coded_frame *frames, int count) {
  for (int i = 0; i < count; i++) frames[i].last_user = frames[i].is_wanted ? i : -1;
  for (int i = count - 1; i >= 0; i--) {
    for (int r = 0; frames[i].last_user >= 0 && r < frames[i].reference_count; r++) {
      frames[i].references[r]->last_user = most(frames[i].references[r]->last_user, i);
    }
  }
}

sequence *sequence_plan(const frame_decoder *decoder, coded_bytes configuration, coded_frame *frames, int count) {
  sequence *self = allocate(1, sizeof *self);
  *self = (sequence){decoder, .frames = frames};
  bool is_accepted = start(self, configuration);
  for (int i = 0; is_accepted && i < count; i++) is_accepted = decoder->read_frame(&frames[i]);
  if (!is_accepted || !start(self, configuration)) {
    sequence_free(self);
    return NULL;
  }
  find_needed(frames, count);
  return self;
}

const frame_format *sequence_format(const sequence *self) { return &self->format; }

static bool make_slot(sequence *self, int index) {
  slot *made = &self->slots[index];
  int row_bytes = ((self->format.width << (self->format.depth > 8)) + 2 * SPARE_BYTES - 1) & -SPARE_BYTES;
  int side_by_side = FRAME_STRIDE / row_bytes, bytes = self->format.height / 2 * 3 * FRAME_STRIDE + 2 * MARGIN_BYTES;
  if (index % side_by_side > 0) {
    made->pixels = made[-1].pixels + row_bytes;
    return true;
  }
  if (index / side_by_side >= MAX_PIXEL_BYTES / bytes) return false;
  made->allocation = allocate(bytes, 1);
  made->pixels = (uint8_t *)made->allocation + MARGIN_BYTES - (uintptr_t)made->allocation % SPARE_BYTES;
  return true;
}

static bool is_free(const sequence *self, const slot *slot) {
  return slot->frame == NULL || (slot->frame->last_user < self->next && !slot->frame->is_wanted);
}

static bool give_pixels(sequence *self, coded_frame *frame) {
  int index = 0;
  while (index < MAX_SLOTS && !is_free(self, &self->slots[index])) index++;
  if (index == MAX_SLOTS) return false;
  slot *chosen = &self->slots[index];
  if (chosen->pixels == NULL && !make_slot(self, index)) return false;
  chosen->frame = frame;
  frame->id = index + 1, frame->luma = chosen->pixels,
  frame->chroma = chosen->pixels + self->format.height * FRAME_STRIDE;
  if (!frame->lends_motion) return true;
  size_t bytes = (self->format.width + 15) / 16 * ((self->format.height + 15) / 16) * self->decoder->motion_bytes;
  if (chosen->motion == NULL) chosen->motion = allocate(bytes, 1);
  frame->motion = memset(chosen->motion, 0, bytes);
  return true;
}

const coded_frame *sequence_decode(sequence *self, int index) {
  for (; self->next <= index; self->next++) {
    coded_frame *frame = &self->frames[self->next];
    if ((frame->last_user >= 0 && !give_pixels(self, frame)) || !self->decoder->read_frame(frame)) {
      self->is_damaged = frame->is_damaged;
      return NULL;
    }
  }
  if (!self->frames[index].is_wanted) return NULL;
  self->frames[index].is_wanted = false;
  return &self->frames[index];
}

bool sequence_is_damaged(const sequence *self) { return self->is_damaged; }

// The planes' rows must have room for a whole number of vectors.
void sequence_split_chroma(const sequence *self, const coded_frame *frame, uint8_t *cb, uint8_t *cr, int stride) {
  bool is_deep = self->format.depth > 8;
  for (int y = 0, bytes = self->format.shown_width / 2 << is_deep; y < self->format.shown_height / 2;
       y++, cb += stride, cr += stride) {
    const uint8_t *row = frame->chroma + y * FRAME_STRIDE;
    v128_t order = is_deep ? wasm_i8x16_const(0, 1, 4, 5, 8, 9, 12, 13, 2, 3, 6, 7, 10, 11, 14, 15)
                           : wasm_i8x16_const(0, 2, 4, 6, 8, 10, 12, 14, 1, 3, 5, 7, 9, 11, 13, 15);
    ROLLED (int x = 0; x < bytes; x += 16) {
      v128_t first = wasm_i8x16_relaxed_swizzle(wasm_v128_load(row + 2 * x), order);
      v128_t second = wasm_i8x16_relaxed_swizzle(wasm_v128_load(row + 2 * x + 16), order);
      wasm_v128_store(cb + x, zip_low64(first, second)), wasm_v128_store(cr + x, zip_high64(first, second));
    }
  }
}

void sequence_free(sequence *self) {
  if (self == NULL) return;
  self->decoder->release();
  for (int i = 0; i < MAX_SLOTS; i++) free(self->slots[i].allocation), free(self->slots[i].motion);
  free(self->frames);
  free(self);
}
