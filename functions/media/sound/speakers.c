#include "sound/speakers.h"

#include <libavutil/channel_layout.h>
#include <stdbool.h>

// The converter needs a speaker in front, and both of each pair. It would drop any that it does not know, such as
// those overhead.
static bool can_be_mixed(const AVChannelLayout *layout) {
  static const uint64_t PAIRS[] = {AV_CH_LAYOUT_STEREO, AV_CH_SIDE_LEFT | AV_CH_SIDE_RIGHT, AV_CH_BACK_LEFT | AV_CH_BACK_RIGHT,
                                   AV_CH_FRONT_LEFT_OF_CENTER | AV_CH_FRONT_RIGHT_OF_CENTER};
  const uint64_t KNOWN = AV_CH_LAYOUT_7POINT1 | AV_CH_LAYOUT_7POINT1_WIDE | AV_CH_BACK_CENTER;
  uint64_t speakers = av_channel_layout_subset(layout, KNOWN);
  bool can = speakers & AV_CH_LAYOUT_SURROUND && av_popcount64(speakers) == layout->nb_channels;
  for (size_t i = 0; i < FF_ARRAY_ELEMS(PAIRS); i++) can &= av_popcount64(speakers & PAIRS[i]) != 1;
  return can;
}

void choose_speakers(AVFrame *frame) {
  static const uint64_t ALL_HEARD[MAX_CHANNELS] = {AV_CH_LAYOUT_MONO,    AV_CH_LAYOUT_STEREO,  AV_CH_LAYOUT_SURROUND, AV_CH_LAYOUT_QUAD,
                                                   AV_CH_LAYOUT_5POINT0, AV_CH_LAYOUT_6POINT0, AV_CH_LAYOUT_7POINT0,  AV_CH_LAYOUT_OCTAGONAL};
  AVChannelLayout *layout = &frame->ch_layout;
  int count = layout->nb_channels;
  if (can_be_mixed(layout)) return;
  av_channel_layout_uninit(layout);
  av_channel_layout_from_mask(layout, ALL_HEARD[count - 1]);
#if FF_API_OLD_CHANNEL_LAYOUT
#pragma clang diagnostic push
#pragma clang diagnostic ignored "-Wdeprecated-declarations"
  frame->channel_layout = layout->u.mask;
#pragma clang diagnostic pop
#endif
}
