// Finds FFmpeg's decoders by name, so that a module holds only those that it asks for. FFmpeg's own look-up goes
// through a list of them all, which our recipe leaves empty.
#pragma once

#include <libavcodec/avcodec.h>

#ifdef __wasm__
#define FFMPEG_DECODER(name)                  \
  ({                                          \
    extern const AVCodec ff_##name##_decoder; \
    &ff_##name##_decoder;                     \
  })
#else
#define FFMPEG_DECODER(name) avcodec_find_decoder_by_name(#name)
#endif

// These three formats carry patents. Each call returns NULL in a build that leaves its format out.

static inline const AVCodec *h264_decoder(void) {
#ifdef WITHOUT_h264
  return NULL;
#else
  return FFMPEG_DECODER(h264);
#endif
}

static inline const AVCodec *hevc_decoder(void) {
#ifdef WITHOUT_hevc
  return NULL;
#else
  return FFMPEG_DECODER(hevc);
#endif
}

static inline const AVCodec *aac_decoder(void) {
#ifdef WITHOUT_aac
  return NULL;
#else
  return FFMPEG_DECODER(aac);
#endif
}
