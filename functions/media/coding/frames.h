// What our decoders of H.264 and HEVC clips know of a frame, and how its pixels lie in memory.
#pragma once

#include "coding/units.h"

// The JVM engine leaves a function interpreted if it has more than about 4 KB of vector code.
#define APART static __attribute__((noinline))

// Rows are always this many bytes apart, so the native engine checks a whole block's accesses at once. Narrower frames
// lie side by side. Each has rows of luma, and then rows in which the samples of Cb and Cr alternate.
//
// Kernels write whole vectors, and so may spoil pixels to the right of a block. Those are not decoded yet, or are
// spare.
enum { MAX_FRAME_WIDTH = 4096, SPARE_BYTES = 64, FRAME_STRIDE = 2 * (MAX_FRAME_WIDTH + SPARE_BYTES) + 64 };
enum { MAX_FRAME_HEIGHT = 4352, MAX_FRAME_REFERENCES = 16 };

typedef struct {
  int width, height, shown_width, shown_height, depth;
  coded_appearance appearance;
} frame_format;

typedef struct coded_frame {
  coded_bytes data;
  bool is_wanted, skips_filters;

  // From the headers.
  int order;  // Of showing.
  coded_light light;
  struct coded_frame *references[MAX_FRAME_REFERENCES];
  int reference_count;
  bool lends_motion;  // Another frame derives its motion from this one's.

  // From the plan.
  int last_user;  // The index of the last needed frame that refers to it, or its own. -1 if it is not needed.

  bool is_damaged;  // Its decoder has declined it because its data break the rules of the format, which no other could mend.

  // While it has pixels.
  uint8_t id;  // From 1. No other frame has the same meanwhile.
  uint8_t *luma, *chroma;
  void *motion;  // Zeros at first, if it lends any.
} coded_frame;

// Notes that one frame refers to another. Returns false if that is NULL, or one too many.
bool frame_refers_to(coded_frame *self, coded_frame *other);

// Copies a block of `width` x `height` samples of `bytes` each, at (x, y) of a plane that it need not lie within.
void copy_clamped(uint8_t *to, const uint8_t *plane, int plane_width, int plane_height, int x, int y, int width,
                  int height, int bytes);

// Reads these rows of luma and their chroma from end to end, which the processor streams into its cache. Blocks would
// fetch them a few lines at a time, and wait for each. WebAssembly has no instruction that only prefetches.
void frame_warm_rows(const coded_frame *self, int top, int bottom, int first_byte, int end_byte);

// A decoder has static state, so only one sequence can use it at a time. Whatever returns false has declined.
typedef struct {
  int motion_bytes;  // For each 16 x 16 pixels.

  // Starts again from a keyframe. The configuration is an "avcC" or "hvcC" box's contents.
  bool (*start)(coded_bytes configuration, frame_format *format);

  // It is given every frame in turn. Of one without pixels it reads only the headers.
  bool (*read_frame)(coded_frame *frame);

  // Frees its memory and zeroes its state, so that neither travels with a continuation.
  void (*release)(void);
} frame_decoder;

extern const frame_decoder H264_DECODER, HEVC_DECODER;
