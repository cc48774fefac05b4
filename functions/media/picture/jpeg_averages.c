#include "picture/jpeg_averages.h"

#include <jpegint.h>
#include <stdbool.h>
#include <string.h>

#include "picture/jpeg_input.h"

// libjpeg reaches its coefficients through "virtual arrays", a few rows at a time, so that they
// could be on disk. This one backs its rows with a plane of averages. libjpeg leaves the type opaque.
struct jvirt_barray_control {
  JDIMENSION blocks_in_row;
  JCOEF *averages;
  JBLOCKARRAY rows;  // Whole blocks, for the rows last asked for. Only their averages are ever set.
  JDIMENSION first_row, written_rows;
};

static jvirt_barray_ptr request_array(j_common_ptr jpeg, int pool, boolean pre_zero, JDIMENSION blocks_in_row,
                                      JDIMENSION rows, JDIMENSION rows_at_once) {
  (void)pre_zero;
  size_t plane_bytes = (size_t)blocks_in_row * rows * sizeof(JCOEF);
  jvirt_barray_ptr array = jpeg->mem->alloc_small(jpeg, pool, sizeof *array);
  *array = (struct jvirt_barray_control){
      .blocks_in_row = blocks_in_row,
      .averages = memset(jpeg->mem->alloc_large(jpeg, pool, plane_bytes), 0, plane_bytes),
      .rows = jpeg->mem->alloc_barray(jpeg, pool, blocks_in_row, rows_at_once),
  };
  for (JDIMENSION y = 0; y < rows_at_once; y++) memset(array->rows[y], 0, blocks_in_row * sizeof(JBLOCK));
  return array;
}

static JBLOCKARRAY access_array(j_common_ptr jpeg, jvirt_barray_ptr array, JDIMENSION first_row, JDIMENSION rows,
                                boolean writable) {
  (void)jpeg;
  JCOEF *average = array->averages + array->first_row * array->blocks_in_row;
  for (JDIMENSION y = 0; y < array->written_rows; y++) {
    for (JDIMENSION x = 0; x < array->blocks_in_row; x++) *average++ = array->rows[y][x][0];
  }
  array->first_row = first_row;
  array->written_rows = writable ? rows : 0;
  average = array->averages + first_row * array->blocks_in_row;
  for (JDIMENSION y = 0; y < rows; y++) {
    for (JDIMENSION x = 0; x < array->blocks_in_row; x++) array->rows[y][x][0] = *average++;
  }
  return array->rows;
}

void jpeg_store_only_averages(j_decompress_ptr jpeg) {
  jpeg->mem->request_virt_barray = request_array;
  jpeg->mem->access_virt_barray = access_array;
  jpeg->do_block_smoothing = FALSE;
}

// Returns the byte that follows the next run of 0xFF.
static int next_escape(j_decompress_ptr jpeg) {
  struct jpeg_source_mgr *input = jpeg->src;
  const JOCTET *found;
  while ((found = memchr(input->next_input_byte, 0xFF, input->bytes_in_buffer)) == NULL) input->fill_input_buffer(jpeg);
  input->bytes_in_buffer -= found - input->next_input_byte;
  input->next_input_byte = found;
  int code;
  do code = next_byte(jpeg);
  while (code == 0xFF);
  return code;
}

// Inside a scan, 0xFF is followed only by 0, which escapes it, or by a restart marker.
static bool ends_scan(int code) { return code != 0 && (code < JPEG_RST0 || code > JPEG_RST0 + 7); }

void jpeg_skip_scan(j_decompress_ptr jpeg) {
  do jpeg->unread_marker = next_escape(jpeg);
  while (!ends_scan(jpeg->unread_marker));
  jpeg->input_iMCU_row = jpeg->total_iMCU_rows;
  jpeg->inputctl->finish_input_pass(jpeg);
}
