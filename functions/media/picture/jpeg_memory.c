// JPEG to and from bytes in memory.

#include <string.h>

#include "picture/encoding.h"
#include "picture/jpeg_errors.h"

enum { OUTPUT_STEP_BYTES = 16 << 10 };

const picture_encoder JPEG_ENCODER = {"jpeg", "image/jpeg", DEFAULT_QUALITY, jpeg_encode};

typedef struct {
  struct jpeg_destination_mgr manager;
  buffer encoded;
} jpeg_destination;

static void offer_room(j_compress_ptr jpeg) {
  jpeg->dest->next_output_byte = buffer_reserve(&((jpeg_destination *)jpeg->dest)->encoded, OUTPUT_STEP_BYTES);
  jpeg->dest->free_in_buffer = OUTPUT_STEP_BYTES;
}

static boolean take_full_step(j_compress_ptr jpeg) {
  ((jpeg_destination *)jpeg->dest)->encoded.length += OUTPUT_STEP_BYTES;
  offer_room(jpeg);
  return TRUE;
}

static void take_last_step(j_compress_ptr jpeg) {
  ((jpeg_destination *)jpeg->dest)->encoded.length += OUTPUT_STEP_BYTES - jpeg->dest->free_in_buffer;
}

buffer jpeg_encode(picture *self, int quality) {
  if (self->layout == RGBA) picture_to_rgb(self);
  jpeg_errors errors;
  jpeg_destination output = {.manager = {NULL, 0, offer_room, take_full_step, take_last_step}};
  struct jpeg_compress_struct jpeg = {.err = jpeg_errors_init(&errors, "the output")};
  jpeg_create_compress(&jpeg);
  jpeg.dest = &output.manager;
  jpeg.image_width = self->width;
  jpeg.image_height = self->height;
  jpeg.input_components = self->layout;
  jpeg.in_color_space = self->layout == GREY ? JCS_GRAYSCALE : JCS_RGB;
  jpeg_set_defaults(&jpeg);
  jpeg_set_quality(&jpeg, quality, TRUE);
  if (!jpeg_halves_colour(quality)) jpeg.comp_info[0].h_samp_factor = jpeg.comp_info[0].v_samp_factor = 1;

  jpeg_start_compress(&jpeg, TRUE);
  for (int y = 0; y < self->height; y++) jpeg_write_scanlines(&jpeg, (JSAMPROW[]){picture_row(self, y)}, 1);
  jpeg_finish_compress(&jpeg);
  jpeg_destroy_compress(&jpeg);
  picture_free(self);
  return output.encoded;
}

buffer jpeg_encode_planes(picture planes[RGB], int quality) {
  jpeg_errors errors;
  jpeg_destination output = {.manager = {NULL, 0, offer_room, take_full_step, take_last_step}};
  struct jpeg_compress_struct jpeg = {.err = jpeg_errors_init(&errors, "the output")};
  jpeg_create_compress(&jpeg);
  jpeg.dest = &output.manager;
  jpeg.image_width = planes[0].width;
  jpeg.image_height = planes[0].height;
  jpeg.input_components = RGB;
  jpeg.in_color_space = JCS_YCbCr;
  jpeg_set_defaults(&jpeg);
  jpeg_set_quality(&jpeg, quality, TRUE);
  jpeg.raw_data_in = TRUE;

  jpeg_start_compress(&jpeg, TRUE);
  JSAMPARRAY bands[RGB];
  for (int c = 0; c < RGB; c++) {
    bands[c] = jpeg.mem->alloc_sarray((j_common_ptr)&jpeg, JPOOL_IMAGE, planes[c].width + DCTSIZE, 2 * DCTSIZE);
  }
  for (int top = 0; top < planes[0].height; top += 2 * DCTSIZE) {
    for (int c = 0; c < RGB; c++) {
      int shift = c > 0, width = planes[c].width;
      for (int row = 0, y = top >> shift; row < 2 * DCTSIZE >> shift; row++, y++) {
        memcpy(bands[c][row], picture_row(&planes[c], y < planes[c].height ? y : planes[c].height - 1), width);
        memset(bands[c][row] + width, bands[c][row][width - 1], DCTSIZE);
      }
    }
    jpeg_write_raw_data(&jpeg, bands, 2 * DCTSIZE);
  }
  jpeg_finish_compress(&jpeg);
  jpeg_destroy_compress(&jpeg);
  for (int c = 0; c < RGB; c++) picture_free(&planes[c]);
  return output.encoded;
}

picture jpeg_decode(buffer *encoded) {
  jpeg_errors errors;
  struct jpeg_decompress_struct jpeg = {.err = jpeg_errors_init(&errors, "a tile")};
  jpeg_create_decompress(&jpeg);
  jpeg_mem_src(&jpeg, encoded->bytes, encoded->length);
  jpeg_read_header(&jpeg, TRUE);
  jpeg_start_decompress(&jpeg);
  picture result = picture_new(jpeg.output_width, jpeg.output_height, jpeg.output_components);
  for (int y = 0; y < result.height; y++) jpeg_read_scanlines(&jpeg, (JSAMPROW[]){picture_row(&result, y)}, 1);
  jpeg_destroy_decompress(&jpeg);
  buffer_free(encoded);
  return result;
}
