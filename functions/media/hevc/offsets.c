#include "hevc/offsets.h"

#include "hevc/contexts.h"

enum { OFFSETS = 4, BAND_BINS = 5, DIRECTION_BINS = 2 };

hevc_offsets hevc_read_offsets(const hevc_headers *headers, const hevc_offsets *left, const hevc_offsets *above) {
  cabac *in = &cabac_state.decoder;
  if (left != NULL && cabac_bin(in, SAO_MERGE_CONTEXT)) return *left;
  if (above != NULL && cabac_bin(in, SAO_MERGE_CONTEXT)) return *above;
  hevc_offsets all = {0};
  ROLLED (int plane = 0; plane < HEVC_PLANES; plane++) {
    if (!(plane == 0 ? headers->offsets_luma : headers->offsets_chroma)) continue;
    hevc_plane_offsets *self = &all.of[plane > 0];
    if (plane < 2 && cabac_bin(in, SAO_TYPE_CONTEXT)) self->kind = BY_BAND + cabac_bypass_one(in);
    if (self->kind == NO_OFFSETS) continue;
    int8_t *offsets = self->by_class[plane / 2];
    ROLLED (int i = 0; i < OFFSETS; i++) offsets[i] = cabac_bypass_unary(in, (1 << (headers->depth - 5)) - 1);
    if (self->kind == BY_BAND) {
      ROLLED (int i = 0; i < OFFSETS; i++) {
        if (offsets[i] > 0 && cabac_bypass_one(in)) offsets[i] = -offsets[i];
      }
      self->first_bands[plane / 2] = cabac_bypass(in, BAND_BINS);
    } else {
      offsets[4] = -offsets[3], offsets[3] = -offsets[2], offsets[2] = 0;
      if (plane < 2) self->direction = cabac_bypass(in, DIRECTION_BINS);
    }
  }
  return all;
}
