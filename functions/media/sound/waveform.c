#include "io/text.h"
#include "io/vectors.h"
#include "sound/sound.h"

buffer encode_as_waveform(sound *self, int points_per_second) {
  int rate = sound_rate(self), channels = sound_channels(self), point_frames = rate / points_per_second;
  int points = 0, frames = 0, low = INT16_MAX, high = INT16_MIN;
  buffer text = {0};
  buffer_print(&text, "{\"version\":2,\"channels\":1,\"sample_rate\":%d,\"samples_per_pixel\":%d,\"bits\":8,\"data\":[", rate, point_frames);
  for (sound_block block = sound_next(self); block.frames > 0;) {
    int taken = least(block.frames, point_frames - frames);
    for (int i = 0; i < taken * channels; i++) low = least(low, block.samples[i]), high = most(high, block.samples[i]);
    frames += taken;
    block = taken == block.frames ? sound_next(self) : (sound_block){block.samples + taken * channels, block.frames - taken};
    if (frames < point_frames && block.frames > 0) continue;
    buffer_print(&text, "%s%d,%d", points++ > 0 ? "," : "", low >> 8, high >> 8);
    frames = 0, low = INT16_MAX, high = INT16_MIN;
  }
  buffer_print(&text, "],\"length\":%d}", points);
  return text;
}
