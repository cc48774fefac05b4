#include <driftwood.h>
#include <stdlib.h>
#include <string.h>

#include "picture/decoders.h"
#include "picture/jpeg_averages.h"
#include "picture/jpeg_errors.h"
#include "picture/jpeg_skim.h"

// Encoders write about ten scans. Each costs a pass over the picture, however few bytes it has.
enum { MAX_SCANS = 64, EXIF_MARKER = JPEG_APP0 + 1, MAX_MARKER_BYTES = 0xFFFF };

// Hands libjpeg the reader's window, without a copy.
typedef struct {
  struct jpeg_source_mgr manager;
  reader *reader;
} jpeg_source;

static void do_nothing(j_decompress_ptr jpeg) { (void)jpeg; }

static boolean fill_input(j_decompress_ptr jpeg) {
  reader *source = ((jpeg_source *)jpeg->src)->reader;
  jpeg->src->bytes_in_buffer = reader_borrow(source, &jpeg->src->next_input_byte, SIZE_MAX);
  if (jpeg->src->bytes_in_buffer == 0) reader_fail_truncated(source);
  return TRUE;
}

static void skip_input(j_decompress_ptr jpeg, long count) {
  ((jpeg_source *)jpeg->src)->reader->position += (int64_t)count - (int64_t)jpeg->src->bytes_in_buffer;
  jpeg->src->bytes_in_buffer = 0;
}

static orientation find_orientation(j_decompress_ptr jpeg) {
  for (jpeg_saved_marker_ptr marker = jpeg->marker_list; marker != NULL; marker = marker->next) {
    if (marker->data_length > 4 && memcmp(marker->data, "Exif", 4) == 0) {
      return orientation_from_exif(marker->data, marker->data_length);
    }
  }
  return (orientation){0};
}

// Has the inverse DCT do as much of the shrinking as it can, and returns what is left to do.
static resizing shrink_while_decoding(j_decompress_ptr jpeg, resizing plan) {
  int by = DCTSIZE;
  while (by > 1 && (plan.x.end - plan.x.start < plan.width * by || plan.y.end - plan.y.start < plan.height * by)) {
    by /= 2;
  }
  jpeg->scale_num = 1;
  jpeg->scale_denom = by;
  return (resizing){
      {plan.x.start / by, plan.x.end / by}, {plan.y.start / by, plan.y.end / by}, plan.width, plan.height};
}

// No row of a progressive picture is final before its last scan.
static void read_all_scans(j_decompress_ptr jpeg, const char *key) {
  bool only_averages = jpeg->progressive_mode && jpeg->scale_denom == DCTSIZE;
  if (only_averages) jpeg_store_only_averages(jpeg);
  jpeg->buffered_image = TRUE;
  jpeg_start_decompress(jpeg);
  for (int reached; (reached = jpeg_consume_input(jpeg)) != JPEG_REACHED_EOI;) {
    if (jpeg->input_scan_number > MAX_SCANS)
      dw_fail("bad_media", "%s is an unsupported JPEG: it has over %d scans", key, MAX_SCANS);
    if (reached == JPEG_REACHED_SOS && only_averages && jpeg->Ss > 0) jpeg_skip_scan(jpeg);
  }
  jpeg_start_output(jpeg, jpeg->input_scan_number);
}

static picture decode_and_resize(j_decompress_ptr jpeg, resizing plan, const char *key) {
  if (jpeg_has_multiple_scans(jpeg)) {
    read_all_scans(jpeg, key);
  } else {
    jpeg_start_decompress(jpeg);
  }
  resizer *resizer = resizer_new(plan, jpeg->output_width, jpeg->output_height, jpeg->output_components);
  uint8_t *row = allocate(jpeg->output_width, jpeg->output_components);
  while (jpeg->output_scanline < jpeg->output_height) {
    jpeg_read_scanlines(jpeg, &row, 1);
    resizer_push(resizer, row);
  }
  free(row);
  // Damage in the middle of a scan often shows only as bytes left over at its end.
  if (!jpeg->buffered_image) jpeg_finish_decompress(jpeg);
  return resizer_finish(resizer);
}

picture jpeg_load(reader *source, const framing *framing) {
  jpeg_errors errors;
  jpeg_source input = {{NULL, 0, do_nothing, fill_input, skip_input, jpeg_resync_to_restart, do_nothing}, source};
  struct jpeg_decompress_struct jpeg = {.err = jpeg_errors_init(&errors, source->key)};
  jpeg_create_decompress(&jpeg);
  jpeg.src = &input.manager;
  jpeg_save_markers(&jpeg, EXIF_MARKER, MAX_MARKER_BYTES);
  jpeg_read_header(&jpeg, TRUE);
  require_decodable_size(source, jpeg.image_width, jpeg.image_height, MAX_JPEG_PIXELS);
  if (jpeg.out_color_space != JCS_GRAYSCALE && jpeg.out_color_space != JCS_RGB) {
    dw_fail("bad_media", "%s is an unsupported JPEG: it is neither RGB nor grey", source->key);
  }

  orientation orientation = find_orientation(&jpeg);
  resizing plan =
      shrink_while_decoding(&jpeg, plan_resizing(jpeg.image_width, jpeg.image_height, orientation, framing));
  bool skims = jpeg.scale_denom == DCTSIZE && jpeg_can_skim(&jpeg);
  picture result = skims ? jpeg_skim(&jpeg, plan) : decode_and_resize(&jpeg, plan, source->key);
  jpeg_destroy_decompress(&jpeg);
  picture_turn_upright(&result, orientation);
  return result;
}
