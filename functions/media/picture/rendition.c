#include "picture/rendition.h"

#include <math.h>

#include "picture/decoding.h"
#include "picture/intermediate.h"

void picture_decode(reader *source, decoding *decoding) {
  static void (*const LOADERS[])(reader *, struct decoding *) = {
      [JPEG_FILE] = jpeg_load, [PNG_FILE] = png_load,   [WEBP_FILE] = webp_load, [GIF_FILE] = gif_load,
      [TIFF_FILE] = tiff_load, [HEIF_FILE] = heif_load, [JXL_FILE] = jxl_load,   [BMP_FILE] = bmp_load,
  };
  picture_file file = picture_file_of(source);
  if (file == NO_PICTURE) {
    dw_fail("bad_media",
            "%s is corrupt or in an unsupported format: "
            "it is not a JPEG, PNG, WebP, HEIC, AVIF, JPEG XL, GIF, BMP or TIFF picture",
            source->key);
  }
  LOADERS[file](source, decoding);
  decoding_finish(decoding);
}

static void decode(const char *key, rendition renditions[], int count) {
  reader source = reader_open(key, STREAMING_WINDOW_BYTES);
  if (!intermediate_render(&source, renditions, count)) picture_decode(&source, decoding_new(&source, renditions, count));
  reader_close(&source);
}

// It is carried to the source, so it is loaded no larger than it can be shown.
static picture load_watermark(const rendition *self) {
  const framing *box = &self->framing;
  const int *padding = self->edits.padding;
  double share = self->edits.watermark.scale * (box->dpr ?: 1);
  int width = box->max_side ?: box->width, height = box->max_side ?: box->height;
  return picture_load(self->watermark_key,
                      &(framing){.width = width == 0 ? 0 : ceil(share * (padding[LEFT] + width + padding[RIGHT])),
                                 .height = height == 0 ? 0 : ceil(share * (padding[TOP] + height + padding[BOTTOM]))});
}

void picture_render(const char *key, rendition renditions[], int count) {
  for (rendition *one = renditions; one < renditions + count; one++) {
    if (one->watermark_key != NULL) one->edits.watermark.picture = load_watermark(one);
  }
  decode(key, renditions, count);
  for (rendition *one = renditions; one < renditions + count; one++) picture_free(&one->edits.watermark.picture);
}

picture picture_load(const char *key, const framing *framing) {
  rendition only = {.framing = *framing};
  decode(key, &only, 1);
  return only.picture;
}
