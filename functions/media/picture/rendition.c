#include "picture/rendition.h"

#include "picture/decoding.h"

void picture_render(const char *key, rendition renditions[], int count) {
  static void (*const LOADERS[])(reader *, decoding *) = {
      [JPEG_FILE] = jpeg_load, [PNG_FILE] = png_load,   [WEBP_FILE] = webp_load,
      [GIF_FILE] = gif_load,   [TIFF_FILE] = tiff_load, [HEIF_FILE] = heif_load,
  };
  reader source = reader_open(key, STREAMING_WINDOW_BYTES);
  picture_file file = picture_file_of(&source);
  if (file == NO_PICTURE) {
    dw_fail("bad_media",
            "%s is corrupt or in an unsupported format: it is not a JPEG, PNG, WebP, HEIC, AVIF, GIF or TIFF picture",
            key);
  }
  decoding *decoding = decoding_new(&source, renditions, count);
  LOADERS[file](&source, decoding);
  decoding_finish(decoding);
  reader_close(&source);
}

picture picture_load(const char *key, const framing *framing) {
  rendition only = {.framing = *framing};
  picture_render(key, &only, 1);
  return only.picture;
}
