// Finds FFmpeg's codecs and muxers by name, so that a module holds only those that it asks for. FFmpeg's own look-up goes
// through a list of them all, which our recipe leaves empty.
#pragma once

#include <libavcodec/avcodec.h>

#ifdef __wasm__
#define FFMPEG_PART(type, name)  \
  ({                             \
    extern const type ff_##name; \
    &ff_##name;                  \
  })
#define FFMPEG_DECODER(name) FFMPEG_PART(AVCodec, name##_decoder)
#define FFMPEG_ENCODER(name) FFMPEG_PART(AVCodec, name##_encoder)
#define FFMPEG_MUXER(name) FFMPEG_PART(AVOutputFormat, name##_muxer)
#else
#define FFMPEG_DECODER(name) avcodec_find_decoder_by_name(#name)
#define FFMPEG_ENCODER(name) avcodec_find_encoder_by_name(#name)
#define FFMPEG_MUXER(name) av_guess_format(#name, NULL, NULL)
#endif

// A build may leave out a format that carries patents. The Makefile then defines WITHOUT_format as 1.
#define IS_LEFT_OUT(format) (AV_STRINGIFY(WITHOUT_##format)[0] == '1')
#define PATENTED_DECODER(format, name) (IS_LEFT_OUT(format) ? NULL : FFMPEG_DECODER(name))

static inline const AVCodec *hevc_decoder(void) { return PATENTED_DECODER(hevc, hevc); }
