#include "picture/jpeg_errors.h"
#include "picture/picture.h"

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
