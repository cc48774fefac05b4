// An excerpt of a recording or of a clip's sound track, decoded a block at a time, and the encoders that consume it.
#pragma once

#include "io/memory.h"
#include "io/reader.h"

typedef struct sound sound;

// A frame is one 16-bit sample for each channel. Frames follow each other.
typedef struct {
  const int16_t *samples;
  int frames;
} sound_block;

// Where a packet's sound was put, in frames. Its timestamp names the packet, whichever excerpt it is decoded for.
typedef struct {
  int64_t timestamp, position;
} sound_mark;

// Takes over the reader. One excerpt must then be chosen. A track without a sample fails the first call, and gives NULL in the second.
sound *sound_open(reader source);
sound *sound_open_unless_empty(reader source);

// Times count from a clip's first frame, with silence until its sound begins, or else from the first sample. The excerpt ends early
// if the track does. This fails the function if nothing is left of it then.
void sound_choose(sound *self, int64_t start_ms, int64_t length_ms);

// For sound that goes with video. It counts from the first sample, keeps shorter pauses too, and may be empty.
void sound_choose_for_video(sound *self, int64_t start_ms, int64_t length_ms);

// Multiplies the samples by `gain`, or by less in a passage that would be clipped.
void sound_amplify(sound *self, double gain);

// When the first sample is heard, on the clock that a clip's tracks share.
int64_t sound_start_us(const sound *self);

int sound_rate(const sound *self);

// One or two. More are mixed down to stereo.
int sound_channels(const sound *self);

// Lends the excerpt's next block until the next call. It has no frames at the end.
sound_block sound_next(sound *self);

// Of the packet that was decoded last.
sound_mark sound_latest_mark(const sound *self);

// Whether counting samples has put a packet elsewhere than its timestamp says. An excerpt that begins later may then disagree.
bool sound_has_drifted(const sound *self);

// Returns how many milliseconds were decoded.
int64_t sound_close(sound *self);

buffer encode_as_opus(sound *self, int kbit_s);
buffer encode_as_mp3(sound *self, int kbit_s);

// The lowest and the highest sample of each stretch, in the JSON of the BBC's audiowaveform, which players' libraries read.
buffer encode_as_waveform(sound *self, int points_per_second);
