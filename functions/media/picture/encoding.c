#include "picture/encoding.h"

#include <driftwood.h>
#include <strings.h>

static bool is_among(const char *extension, const char *list) {
  size_t length = strlen(extension);
  for (const char *word = list; *word != '\0'; word = strchr(word, ' ') + 1) {
    if (strncasecmp(word, extension, length) == 0 && word[length] == ' ') return true;
  }
  return false;
}

// The format that a name promises to whoever reads it, or NULL.
static const char *promised_format(const char *name) {
  static const char FORMATS[] =
      "webp png avif apng avifs bmp dng exr gif heic heif hif ico j2k jp2 jxl pbm pdf pgm pnm ppm psd qoi svg tga tif "
      "tiff m4v mkv mov mp4 webm ";
  const char *dot = strrchr(name, '.');
  if (dot == NULL) return NULL;
  if (is_among(dot + 1, "jpg jpeg jpe jfif ")) return "jpeg";
  return is_among(dot + 1, FORMATS) ? dot + 1 : NULL;
}

const picture_encoder *encoder_for(const char *output, const char *format, const picture_encoder *const offered[]) {
  const char *wanted = format != NULL ? format : promised_format(output);
  if (wanted == NULL) return offered[0];
  char names[64] = "";
  for (const picture_encoder *const *encoder = offered; *encoder != NULL; encoder++) {
    if (strcasecmp(wanted, (*encoder)->name) == 0) return *encoder;
    strcat(strcat(names, encoder == offered ? "" : encoder[1] == NULL ? " or " : ", "), (*encoder)->name);
  }
  if (format != NULL) dw_fail("bad_arguments", "the argument \"format\" must be %s", names);
  dw_fail("bad_arguments", "the \"output\" %s is named as %s, but the format can only be %s", output, wanted, names);
}
