#include "video/playlists.h"

#include "clip/clip.h"
#include "io/text.h"
#include "video/aac.h"
#include "video/h264.h"
#include "video/movie.h"

// One core does not encode a larger size much faster than it is played (journal 1964).
enum { USUAL_MAX_SIDE = 1280 };

static const int LADDER[] = {MAX_MOVIE_SIDE, USUAL_MAX_SIDE, 854, 480};

// For the headers of a transport stream, and for an encoder that overshoots.
static const double HEADROOM = 1.15;

static int64_t peak_bits_per_second(segments copied) {
  int64_t peak = 0;
  for (const cut *from = copied.cuts; from < copied.cuts + copied.count; from++) {
    peak = FFMAX(peak, (from[1].bytes_before - from->bytes_before) * 8000 / (from[1].at_ms - from->at_ms));
  }
  return peak;
}

typedef struct {
  int name, width, height;
  int64_t bits_per_second;
  const uint8_t *profile_and_level;  // Three bytes.
} variant;

static void add_variant(buffer *text, variant added, bool has_sound, int64_t version) {
  const uint8_t *codec = added.profile_and_level;
  int64_t bits_per_second = HEADROOM * (added.bits_per_second + (has_sound ? 2 * AAC_BITS_PER_CHANNEL_SECOND : 0));
  buffer_print(text, "#EXT-X-STREAM-INF:BANDWIDTH=%lld,RESOLUTION=%dx%d,CODECS=\"avc1.%02x%02x%02x%s\"\n", (long long)bits_per_second,
               added.width, added.height, codec[0], codec[1], codec[2], has_sound ? ",mp4a.40.2" : "");
  buffer_print(text, "?format=m3u8&variant=%d&version=%lld\n", added.name, (long long)version);
}

buffer list_variants(timeline *clip, segments keyframes, int max_side, int64_t version) {
  static const uint8_t HIGH_PROFILE_AT_LEVEL_4[] = {100, 0, 40};
  bool has_sound = segments_have_sound(clip);
  buffer text = {0};
  buffer_print(&text, "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-INDEPENDENT-SEGMENTS\n");
  if (lacks_sound_decoder(clip)) buffer_print(&text, "# The sound is left out, since this build has no decoder for it.\n");
  segments copied = segments_to_copy(clip, keyframes);
  frame_shape shape = read_frame_shape(clip->file);
  const AVCodecParameters *codec = clip->file->track->codecpar;
  variant latest = {.bits_per_second = INT64_MAX};
  if (copied.count > 0 && FFMAX(shape.width, shape.height) <= (max_side ?: MAX_MOVIE_SIDE)) {
    latest = (variant){COPIED_VARIANT, shape.width, shape.height, peak_bits_per_second(copied), codec->extradata + 1};
    add_variant(&text, latest, has_sound, version);
  }
  for (size_t i = 0; i < FF_ARRAY_ELEMS(LADDER); i++) {
    int side = FFMIN(LADDER[i], max_side ?: USUAL_MAX_SIDE);
    frame_size size = clip_planes_size(clip->file, shape, side);
    variant next = {side, size.width, size.height, h264_bits_per_second(size.width, size.height), HIGH_PROFILE_AT_LEVEL_4};
    // A variant is of use only if it is smaller than the one before it, and needs clearly fewer bits.
    if (next.width == latest.width || next.bits_per_second * 5 / 4 > latest.bits_per_second) continue;
    add_variant(&text, latest = next, has_sound, version);
  }
  return text;
}

buffer list_segments(segments parts, int variant, int64_t version) {
  buffer text = {0};
  buffer_print(&text, "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-PLAYLIST-TYPE:VOD\n#EXT-X-INDEPENDENT-SEGMENTS\n#EXT-X-TARGETDURATION:%d\n",
               (int)((longest_segment_ms(parts) + 999) / 1000));
  for (int i = 0; i < parts.count; i++) {
    int length_ms = parts.cuts[i + 1].at_ms - parts.cuts[i].at_ms;
    buffer_print(&text, "#EXTINF:%d.%03d,\n?format=ts&variant=%d&segment=%d&version=%lld\n", length_ms / 1000, length_ms % 1000,
                 variant, i, (long long)version);
  }
  buffer_print(&text, "#EXT-X-ENDLIST\n");
  return text;
}
