#include <driftwood.h>
#include <lame/lame.h>

#include "sound/sound.h"

// From 0, the slowest, to 9.
enum { EFFORT = 5 };

// What one call may add: 320 kbit/s at the lowest sample rate, and what LAME was holding back.
enum { MAX_BYTES_PER_FRAME = 5, SLACK_BYTES = 16 << 10 };

static int check(int status) {
  if (status < 0) dw_fail("encoder_failed", "the MP3 encoder gave error %d", status);
  return status;
}

static void encode_block(lame_t lame, sound_block block, int channels, buffer *encoded) {
  int room = MAX_BYTES_PER_FRAME * block.frames + SLACK_BYTES;
  uint8_t *to = buffer_reserve(encoded, room);
  short *samples = (short *)block.samples;
  encoded->length += check(channels == 1 ? lame_encode_buffer(lame, samples, samples, block.frames, to, room)
                                         : lame_encode_buffer_interleaved(lame, samples, block.frames, to, room));
}

// LAME leaves out a tag that does not fit into a frame of a constant rate. At an average rate it gives the tag a larger
// frame, so low rates are averages that may not vary.
static void set_rate(lame_t lame, int kbit_s) {
  enum { LEAST_KBIT_S_FOR_A_TAG = 64 };
  lame_set_brate(lame, kbit_s);
  if (kbit_s >= LEAST_KBIT_S_FOR_A_TAG) return;
  lame_set_VBR(lame, vbr_abr);
  lame_set_VBR_mean_bitrate_kbps(lame, kbit_s);
  lame_set_VBR_min_bitrate_kbps(lame, kbit_s);
  lame_set_VBR_max_bitrate_kbps(lame, kbit_s);
  lame_set_VBR_hard_min(lame, true);
}

buffer encode_as_mp3(sound *self, int kbit_s) {
  lame_t lame = lame_init();
  if (lame == NULL) dw_fail("memory_limit", "cannot allocate an MP3 encoder");
  lame_set_in_samplerate(lame, sound_rate(self));
  lame_set_num_channels(lame, sound_channels(self));
  set_rate(lame, kbit_s);
  lame_set_quality(lame, EFFORT);
  check(lame_init_params(lame));

  buffer encoded = {0};
  for (sound_block block; (block = sound_next(self)).frames > 0;) encode_block(lame, block, sound_channels(self), &encoded);
  uint8_t *tail = buffer_reserve(&encoded, SLACK_BYTES);
  encoded.length += check(lame_encode_flush(lame, tail, SLACK_BYTES));
  // The first MP3 frame was kept free for this tag, which tells a player the exact length.
  lame_get_lametag_frame(lame, encoded.bytes, encoded.length);
  lame_close(lame);
  return encoded;
}
