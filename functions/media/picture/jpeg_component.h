// One plane of a JPEG, from its coefficients to its samples, at any number of eighths of its size.
//
// A block of 8 x 8 samples is stored as 64 frequencies. The lowest N x N of them give the same block as N x N samples,
// so a picture that is to shrink needs only those to be kept and transformed.
#pragma once

#include "picture/decoding.h"
#include "picture/jpeg_errors.h"

// Coefficients are kept in batches of blocks that lie side by side. A batch has a row for each frequency and a column
// for each block, so that the transform is a plain loop over blocks, of which compilers make vector instructions. The
// number divides by 1, 2, 3 and 4, so the blocks of one unit are always in one batch.
enum { BATCH_BLOCKS = 96, ZIGZAG_PLACES = 256 };

typedef struct {
  int index;
  int across, down;                // Its blocks in a unit, which is JPEG's "MCU".
  int blocks_across, blocks_down;  // In whole units.
  int width, height;               // The samples that a block becomes.
  int last_wanted;                 // The last coefficient that is kept, in the zigzag order of the file.

  // Where each coefficient goes, from the block's own address. Those that are not kept, and places past the end of a
  // block, share one row that is never read.
  uint16_t places[ZIGZAG_PLACES];
  int32_t steps[DCTSIZE2];  // Of the quantisation, in the order of a batch's rows.
  bool has_steps;

  int16_t *coefficients;
  int batch_length, batches_across, rows_held;
  picture band;  // The samples of one row of blocks.
  sample_grid grid;
} jpeg_component;

// Chooses the size of each component's blocks from what `decoding` needs. A component holds all its coefficients if the
// picture is progressive, and otherwise those of one row of units. With `reads_all`, none wants only its averages.
void jpeg_components_init(jpeg_component components[], j_decompress_ptr jpeg, const decoding *decoding, bool reads_all);

// Tells `decoding` what to expect. Call it before the first push.
void jpeg_components_announce(const jpeg_component components[], int count, decoding *decoding);
void jpeg_components_free(jpeg_component components[], int count);

// Call it at the start of each scan of the component. The table that is in force at the first one counts.
void jpeg_component_take_steps(jpeg_component *self, j_decompress_ptr jpeg);

// The address of a block's average.
static inline int16_t *jpeg_block_at(const jpeg_component *self, unsigned x, unsigned y) {
  size_t batch = y % self->rows_held * self->batches_across + x / BATCH_BLOCKS;
  return self->coefficients + batch * self->batch_length + x % BATCH_BLOCKS;
}

// Transforms one row of units, pushes its samples, and clears its coefficients.
void jpeg_component_push(jpeg_component *self, int unit_row, decoding *decoding);
