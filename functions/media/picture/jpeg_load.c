#include <math.h>

#include "picture/exif.h"
#include "picture/jpeg_scan.h"
#include "picture/jpeg_source.h"

enum { EXIF_MARKER = JPEG_APP0 + 1, PROFILE_MARKER = JPEG_APP0 + 2, MAX_MARKER_BYTES = 0xFFFF };

static exif read_exif(j_decompress_ptr jpeg) {
  for (jpeg_saved_marker_ptr marker = jpeg->marker_list; marker != NULL; marker = marker->next) {
    if (marker->data_length > 4 && memcmp(marker->data, "Exif", 4) == 0) {
      return exif_read(marker->data, marker->data_length);
    }
  }
  return (exif){0};
}

typedef struct {
  struct jpeg_decompress_struct jpeg;
  jpeg_errors errors;
  jpeg_source input;
} jpeg_file;

static picture_header jpeg_open(jpeg_file *self, reader *source, bool wants_profile) {
  j_decompress_ptr jpeg = &self->jpeg;
  jpeg->err = jpeg_errors_init(&self->errors, source->key);
  jpeg_create_decompress(jpeg);
  jpeg_source_attach(&self->input, jpeg, source);
  jpeg_save_markers(jpeg, EXIF_MARKER, MAX_MARKER_BYTES);
  if (wants_profile) jpeg_save_markers(jpeg, PROFILE_MARKER, MAX_MARKER_BYTES);
  jpeg_read_header(jpeg, TRUE);
  return (picture_header){"jpeg", jpeg->image_width, jpeg->image_height, .orientation = read_exif(jpeg).orientation};
}

picture_header jpeg_probe(reader *source) {
  jpeg_file file = {0};
  picture_header header = jpeg_open(&file, source, false);
  jpeg_destroy_decompress(&file.jpeg);
  return header;
}

static colour_transform *transform_of(j_decompress_ptr jpeg, const reader *source, bool is_adobe_rgb) {
  J_COLOR_SPACE space = jpeg->out_color_space;
  if (space != JCS_GRAYSCALE && space != JCS_RGB && space != JCS_CMYK) {
    dw_fail("bad_media", "%s is an unsupported JPEG: it is neither grey, RGB nor CMYK", source->key);
  }
  uint8_t *profile = NULL;
  unsigned length = 0;
  jpeg_read_icc_profile(jpeg, &profile, &length);
  if (length == 0 && space == JCS_RGB && is_adobe_rgb) return colour_transform_from_adobe_rgb();
  colour_model model = space == JCS_GRAYSCALE ? GREY_MODEL : space == JCS_RGB ? RGB_MODEL : CMYK_MODEL;
  colour_transform *transform = colour_transform_from_profile(profile, length, model);
  free(profile);
  return transform;
}

// Returns false if it must be done again, with `reads_all`.
static bool decode_plain(jpeg_file *file, const reader *source, decoding *decoding, bool reads_all) {
  j_decompress_ptr jpeg = &file->jpeg;
  jpeg_scan *scan = jpeg_scan_new(jpeg, source);
  jpeg_components_init(scan->components, jpeg, decoding, reads_all);
  if (!jpeg->progressive_mode) jpeg_read_sequential(scan, decoding);
  bool is_done = !jpeg->progressive_mode || jpeg_read_progressive(scan, decoding);
  file->input.is_in_doubt = jpeg->progressive_mode ? scan->has_long_filler || scan->has_had_filler
                                                   : jpeg->restart_interval > 0 && scan->has_had_filler;
  jpeg_components_free(scan->components, jpeg->num_components);
  jpeg_scan_free(scan);
  return is_done;
}

// No row of a picture that has several scans is final before the last one.
static void start_after_all_scans(j_decompress_ptr jpeg, const reader *source) {
  jpeg->buffered_image = TRUE;
  jpeg_start_decompress(jpeg);
  while (jpeg_consume_input(jpeg) != JPEG_REACHED_EOI) jpeg_require_few_scans(jpeg);
  for (int i = 0; i < jpeg->num_components; i++) {
    if (jpeg->comp_info[i].quant_table == NULL) reader_fail_truncated(source);
  }
  jpeg_start_output(jpeg, jpeg->input_scan_number);
}

// libjpeg decodes the rare kinds: arithmetic codes, RGB, CMYK, and unusual arrangements of scans and tables.
static void decode_rare(j_decompress_ptr jpeg, const reader *source, decoding *decoding) {
  jpeg_source_guard_scans(jpeg);
  demand wanted = decoding_demand(decoding, 0);
  jpeg->scale_num = fmin(DCTSIZE, floor(DCTSIZE * fmax(wanted.x_scale, wanted.y_scale)) + 1);
  jpeg->scale_denom = DCTSIZE;
  if (jpeg_has_multiple_scans(jpeg)) {
    start_after_all_scans(jpeg, source);
  } else {
    jpeg_start_decompress(jpeg);
  }
  double scale = (double)jpeg->scale_num / DCTSIZE;
  sample_grid grid = {jpeg->output_width, jpeg->output_height, scale, scale, 0, 0};
  decoding_expect_rows(decoding, jpeg->output_components, grid);
  uint8_t *row = allocate(jpeg->output_width, jpeg->output_components);
  while (jpeg->output_scanline < jpeg->output_height) {
    jpeg_read_scanlines(jpeg, &row, 1);
    decoding_push(decoding, 0, row);
  }
  free(row);
  if (!jpeg->buffered_image) jpeg_finish_decompress(jpeg);
}

// Telling filler from damage takes a closer look at the codes than decoding does. libjpeg keeps its tables, which for
// Motion JPEG are not in the file.
static void check_scans(jpeg_file *file, reader *source) {
  j_decompress_ptr jpeg = &file->jpeg;
  int count = jpeg->input_scan_number;
  jpeg_abort_decompress(jpeg);
  source->position = 0;
  jpeg_source_attach(&file->input, jpeg, source);
  jpeg_read_header(jpeg, TRUE);
  jpeg_scan *scan = jpeg_scan_new(jpeg, source);
  jpeg_check_scans(scan, count);
  jpeg_scan_free(scan);
}

void jpeg_load(reader *source, decoding *decoding) { jpeg_load_embedded(source, decoding, NULL); }

void jpeg_load_embedded(reader *source, decoding *decoding, const exif *outer) {
  jpeg_file file = {0};
  j_decompress_ptr jpeg = &file.jpeg;
  picture_header header = jpeg_open(&file, source, true);
  exif metadata = outer != NULL ? *outer : read_exif(jpeg);
  header.orientation = metadata.orientation;
  decoding_start(decoding, &header, MAX_STREAMED_PIXELS);
  decoding_set_colours(decoding, transform_of(jpeg, source, metadata.is_adobe_rgb));
  if (!jpeg_is_plain_sequential(jpeg) && !jpeg_is_plain_progressive(jpeg)) {
    decode_rare(jpeg, source, decoding);
    // libjpeg itself passes over what comes before a restart marker.
    file.input.is_in_doubt |= !jpeg->arith_code && jpeg->restart_interval > 0 && jpeg->err->num_warnings > 0;
  } else if (!decode_plain(&file, source, decoding, false)) {
    jpeg_destroy_decompress(jpeg);
    source->position = 0;
    jpeg_open(&file, source, false);
    decode_plain(&file, source, decoding, true);
  }
  if (file.input.is_in_doubt) check_scans(&file, source);
  jpeg_destroy_decompress(jpeg);
  decoding_end_frame(decoding, 0);
}
