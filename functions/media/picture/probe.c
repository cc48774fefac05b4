#include "picture/probe.h"

#include "picture/formats.h"
#include "picture/heif_file.h"
#include "picture/raw_preview.h"

picture_file picture_file_of(reader *source) {
  if (reader_sees(source, 0, "\xFF\xD8\xFF")) return JPEG_FILE;
  if (reader_sees(source, 0, "\x89PNG")) return PNG_FILE;
  if (reader_sees(source, 0, "RIFF") && reader_sees(source, 8, "WEBP")) return WEBP_FILE;
  if (reader_sees(source, 0, "GIF87a") || reader_sees(source, 0, "GIF89a")) return GIF_FILE;
  // The byte order, and then 42 in that order, or 43 for a file with 64-bit offsets.
  if (reader_sees(source, 0, "II*") || reader_sees(source, 0, "II+")) return TIFF_FILE;
  if (reader_sees(source, 0, "MM") && (reader_sees(source, 3, "*") || reader_sees(source, 3, "+"))) return TIFF_FILE;
  if (reader_sees(source, 0, "\xFF\x0A") || reader_sees(source, 3, "\x0CJXL \r\n")) return JXL_FILE;
  if (is_raf(source) || is_cr3(source) || is_rw2(source)) return TIFF_FILE;
  if (reader_sees(source, 0, "BM")) return BMP_FILE;
  return heif_has_signature(source) ? HEIF_FILE : NO_PICTURE;
}

bool picture_probe(reader *source, picture_info *info) {
  static picture_header (*const PROBES[])(reader *) = {
      [JPEG_FILE] = jpeg_probe, [PNG_FILE] = png_probe,   [WEBP_FILE] = webp_probe, [GIF_FILE] = gif_probe,
      [TIFF_FILE] = tiff_probe, [HEIF_FILE] = heif_probe, [JXL_FILE] = jxl_probe,   [BMP_FILE] = bmp_probe,
  };
  picture_file file = picture_file_of(source);
  if (file == NO_PICTURE) return false;
  source->position = 0;
  picture_header header = PROBES[file](source);
  if (header.width == 0 || header.height == 0 || header.width > INT32_MAX || header.height > INT32_MAX) {
    dw_fail("bad_media", "%s is corrupt: it claims %u x %u pixels", source->key, header.width, header.height);
  }
  *info = (picture_info){
      .format = header.format,
      .width = header.orientation.transpose ? header.height : shown_width_of(&header),
      .height = header.orientation.transpose ? shown_width_of(&header) : header.height,
      .has_alpha = header.has_alpha,
      .frames = header.frames > 1 ? header.frames : 1,
      .duration_ms = header.frames > 1 ? header.duration_ms : 0,
  };
  return true;
}
