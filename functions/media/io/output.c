#include "io/output.h"

#include <driftwood.h>

static bool has_signature(const buffer *encoded, size_t offset, const char *signature) {
  size_t length = strlen(signature);
  return encoded->length >= offset + length && memcmp(encoded->bytes + offset, signature, length) == 0;
}

// An MP3 file starts with a tag, or with the eleven set bits that begin every frame.
static bool is_mp3(const buffer *encoded) {
  return has_signature(encoded, 0, "ID3") || (encoded->length >= 2 && encoded->bytes[0] == 0xFF && encoded->bytes[1] >= 0xE0);
}

const char *content_type_of(const buffer *encoded) {
  if (has_signature(encoded, 0, "\xFF\xD8\xFF")) return "image/jpeg";
  if (has_signature(encoded, 0, "\x89PNG")) return "image/png";
  if (has_signature(encoded, 0, "RIFF") && has_signature(encoded, 8, "WEBP")) return "image/webp";
  if (has_signature(encoded, 4, "ftypavif")) return "image/avif";
  if (has_signature(encoded, 4, "ftypisom")) return "video/mp4";
  if (has_signature(encoded, 0, "OggS")) return "audio/ogg";
  return is_mp3(encoded) ? "audio/mpeg" : "application/octet-stream";
}

void save_after_printing(const char *key, const buffer *encoded, const char *content_type) {
  fflush(stdout);
  dw_put(key, encoded->bytes, encoded->length, content_type);
}

void save_media(const char *key, const buffer *encoded) { save_after_printing(key, encoded, content_type_of(encoded)); }
