// How bright FFmpeg's metadata says that a picture or clip gets.
#pragma once

#include <libavutil/frame.h>
#include <libavutil/mastering_display_metadata.h>

#include "picture/code_points.h"

// Either may be NULL.
static inline peak_light peak_light_of(const AVContentLightMetadata *content, const AVMasteringDisplayMetadata *display) {
  return (peak_light){content != NULL ? content->MaxCLL : 0,
                      display != NULL && display->has_luminance ? av_q2d(display->max_luminance) : 0};
}

static inline peak_light frame_peak_light(const AVFrame *frame) {
  const AVFrameSideData *content = av_frame_get_side_data(frame, AV_FRAME_DATA_CONTENT_LIGHT_LEVEL);
  const AVFrameSideData *display = av_frame_get_side_data(frame, AV_FRAME_DATA_MASTERING_DISPLAY_METADATA);
  return peak_light_of(content == NULL ? NULL : (void *)content->data, display == NULL ? NULL : (void *)display->data);
}
