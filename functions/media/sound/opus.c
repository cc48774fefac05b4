#include <driftwood.h>
#include <opusenc.h>

#include "sound/sound.h"

// From 0 to 10. Above 6, the encoder also runs a neural network to tell speech from music.
enum { COMPLEXITY = 5 };

// Left alone it is random, and the same request should give the same bytes.
enum { STREAM_SERIAL_NUMBER = 1 };

static int take_page(void *encoded, const unsigned char *bytes, opus_int32 count) {
  buffer_append(encoded, bytes, count);
  return 0;
}

static int on_close(void *) { return 0; }

static void check(int status) {
  if (status != OPE_OK) dw_fail("encoder_failed", "the Opus encoder failed: %s", ope_strerror(status));
}

buffer encode_as_opus(sound *self, int kbit_s) {
  buffer encoded = {0};
  int status;
  OggOpusComments *comments = ope_comments_create();
  OggOpusEnc *encoder = ope_encoder_create_callbacks(&(OpusEncCallbacks){take_page, on_close}, &encoded, comments,
                                                     sound_rate(self), sound_channels(self), 0, &status);
  check(status);
  check(ope_encoder_ctl(encoder, OPE_SET_SERIALNO(STREAM_SERIAL_NUMBER)));
  check(ope_encoder_ctl(encoder, OPE_SET_DECISION_DELAY(0)));
  check(ope_encoder_ctl(encoder, OPUS_SET_COMPLEXITY(COMPLEXITY)));
  check(ope_encoder_ctl(encoder, OPUS_SET_BITRATE(kbit_s * 1000)));
  for (sound_block block; (block = sound_next(self)).frames > 0;) {
    check(ope_encoder_write(encoder, block.samples, block.frames));
  }
  check(ope_encoder_drain(encoder));
  ope_encoder_destroy(encoder);
  ope_comments_destroy(comments);
  return encoded;
}
