#include "video/h264.h"

#include <wels/codec_api.h>

#include "clip/timeline.h"
#include "io/ffmpeg.h"

// A finer quantizer than the first would spend bits that nobody sees. Journal 1962 has the measurements for these settings.
enum { FINEST_QUANTIZER = 23, COARSEST_QUANTIZER = 44, QUANTIZER_STEP = 7 };

// It is longer than a usual segment of a stream, which needs no keyframe but its first.
enum { SECONDS_BETWEEN_KEYFRAMES = 4 };

struct h264_encoder {
  ISVCEncoder *encoder;
  coded_track track;
};

// That is 3.5 Mbit/s at 720p. A larger frame needs fewer bits for each pixel.
int h264_bits_per_second(int width, int height) {
  double root = sqrt(width * height);
  return 118 * root * sqrt(root);
}

static void check(int status) {
  if (status != cmResultSuccess) dw_fail("encoder_failed", "the H.264 encoder gave error %d", status);
}

static void describe_layer(SSpatialLayerConfig *layer, const SEncParamExt *settings) {
  layer->iVideoWidth = settings->iPicWidth;
  layer->iVideoHeight = settings->iPicHeight;
  layer->fFrameRate = settings->fMaxFrameRate;
  layer->iSpatialBitrate = settings->iTargetBitrate;
  layer->uiProfileIdc = PRO_HIGH;
  layer->bVideoSignalTypePresent = layer->bColorDescriptionPresent = true;
  layer->uiVideoFormat = VF_UNDEF;
  layer->uiColorPrimaries = CP_BT709;
  layer->uiTransferCharacteristics = TRC_BT709;
  layer->uiColorMatrix = CM_BT709;
}

// The encoder would choose the lowest level that allows for this part's rate.
static void fix_level(SEncParamExt *settings) {
  enum { MACROBLOCK_SIDE = 16, MOST_MACROBLOCKS_AT_LEVEL_4 = 8192, MOST_FRAMES_PER_SECOND = 30 };
  int macroblocks = FFALIGN(settings->iPicWidth, MACROBLOCK_SIDE) * FFALIGN(settings->iPicHeight, MACROBLOCK_SIDE) / (MACROBLOCK_SIDE * MACROBLOCK_SIDE);
  SSpatialLayerConfig *layer = settings->sSpatialLayers;
  layer->fFrameRate = settings->fMaxFrameRate = fminf(MOST_FRAMES_PER_SECOND, settings->fMaxFrameRate);
  layer->uiLevelIdc = macroblocks <= MOST_MACROBLOCKS_AT_LEVEL_4 ? LEVEL_4_0 : LEVEL_5_0;
}

h264_encoder *h264_new(int width, int height, double frames_per_second, int coarseness, bool is_part_of_file) {
  if (IS_LEFT_OUT(h264)) dw_fail("bad_arguments", "this build leaves out H.264, which that format needs");
  h264_encoder *self = dw_alloc(sizeof *self);
  check(WelsCreateSVCEncoder(&self->encoder));
  SEncParamExt settings;
  check((*self->encoder)->GetDefaultParams(self->encoder, &settings));
  settings.iPicWidth = width;
  settings.iPicHeight = height;
  settings.fMaxFrameRate = fmax(1, frames_per_second);
  settings.iTargetBitrate = h264_bits_per_second(width, height);
  settings.iRCMode = RC_BITRATE_MODE;
  settings.iMinQp = FINEST_QUANTIZER + coarseness * QUANTIZER_STEP;
  settings.iMaxQp = FFMAX(COARSEST_QUANTIZER, settings.iMinQp);
  settings.uiIntraPeriod = ceil(SECONDS_BETWEEN_KEYFRAMES * fmax(1, frames_per_second));
  settings.eSpsPpsIdStrategy = CONSTANT_ID;
  settings.iEntropyCodingModeFlag = 1;
  settings.iMultipleThreadIdc = 1;
  settings.bEnableFrameSkip = false;
  // The recipe leaves these out.
  settings.bEnableAdaptiveQuant = settings.bEnableBackgroundDetection = settings.bEnableSceneChangeDetect = false;
  describe_layer(settings.sSpatialLayers, &settings);
  if (is_part_of_file) fix_level(&settings);
  check((*self->encoder)->SetOption(self->encoder, ENCODER_OPTION_TRACE_LEVEL, &(int){WELS_LOG_QUIET}));
  check((*self->encoder)->InitializeExt(self->encoder, &settings));

  self->track = track_new(TICKS_PER_SECOND);
  AVCodecParameters *codec = self->track.codec;
  codec->codec_type = AVMEDIA_TYPE_VIDEO;
  codec->codec_id = AV_CODEC_ID_H264;
  codec->width = width;
  codec->height = height;
  return self;
}

int h264_add(h264_encoder *self, const picture planes[RGB], int64_t time, int64_t duration) {
  SSourcePicture frame = {.iColorFormat = videoFormatI420, .iPicWidth = planes->width, .iPicHeight = planes->height,
                          .uiTimeStamp = time / TICKS_PER_MS};
  for (int c = 0; c < RGB; c++) frame.pData[c] = planes[c].pixels, frame.iStride[c] = planes[c].width;
  SFrameBSInfo coded = {0};
  check((*self->encoder)->EncodeFrame(self->encoder, &frame, &coded));

  AVPacket *packet = av_packet_alloc();
  for (const SLayerBSInfo *layer = coded.sLayerInfo; layer < coded.sLayerInfo + coded.iLayerNum; layer++) {
    int count = 0;
    for (int i = 0; i < layer->iNalCount; i++) count += layer->pNalLengthInByte[i];
    check_encoding(av_grow_packet(packet, count));
    memcpy(packet->data + packet->size - count, layer->pBsBuf, count);
    if (self->track.codec->extradata == NULL) memcpy(track_new_parameters(&self->track, count), layer->pBsBuf, count);
  }
  packet->pts = packet->dts = time;
  packet->duration = duration;
  packet->flags = coded.eFrameType == videoFrameTypeIDR ? AV_PKT_FLAG_KEY : 0;
  track_add(&self->track, packet);
  return packet->size;
}

coded_track h264_finish(h264_encoder *self) {
  coded_track track = self->track;
  if (!IS_LEFT_OUT(h264)) WelsDestroySVCEncoder(self->encoder);
  free(self);
  return track;
}
