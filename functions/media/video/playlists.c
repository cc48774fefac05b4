#include "video/playlists.h"

#include "clip/clip.h"
#include "io/text.h"
#include "video/aac.h"
#include "video/bit_rates.h"
#include "video/copying.h"
#include "video/movie.h"

static const int LADDER[] = {MAX_MOVIE_SIDE, USUAL_MAX_SIDE, 854, 480};
_Static_assert(FF_ARRAY_ELEMS(LADDER) < MAX_VARIANTS, "the copy is a variant too");

// Beside a copy, a segment is as long as the copy's. Encoding more would come near a function's CPU time (journal 3280).
enum { MOST_PIXELS_OF_SEGMENT = 150000000 };

typedef struct {
  variant_link link;
  frame_size size;
  bit_rates rates;
  double frames_per_second;
  const uint8_t *profile_and_level;  // Three bytes.
} variant;

static void add_link(buffer *text, const char *format, variant_link link) {
  buffer_print(text, "?format=%s%s&variant=%d", format, link.is_aligned && link.name != COPIED_VARIANT ? "&aligned=1" : "", link.name);
}

static void add_variant(buffer *text, variant added, int channels) {
  const uint8_t *codec = added.profile_and_level;
  bit_rates sound = bit_rates_of_sound(channels);
  long long peak = added.rates.peak + sound.peak, average = added.rates.average + sound.average;
  long long millihertz = llround(1000 * added.frames_per_second);
  buffer_print(text, "#EXT-X-STREAM-INF:BANDWIDTH=%lld,RESOLUTION=%dx%d,AVERAGE-BANDWIDTH=%lld,FRAME-RATE=%lld.%03lld,",
               peak, added.size.width, added.size.height, average, millihertz / 1000, millihertz % 1000);
  buffer_print(text, "CODECS=\"avc1.%02x%02x%02x%s\"\n", codec[0], codec[1], codec[2], channels > 0 ? ",mp4a.40.2" : "");
  add_link(text, "m3u8", added.link);
  buffer_print(text, "&version=%lld\n", (long long)added.link.version);
}

// That of the fastest segment. Without an index it is what the header declares, and 0 if that is nothing.
static double frame_rate(AVStream *track, segments parts) {
  if (parts.cuts->position == NO_KEYFRAME) return track->avg_frame_rate.den > 0 ? av_q2d(track->avg_frame_rate) : 0;
  double fastest = 0;
  for (const cut *from = parts.cuts; from < parts.cuts + parts.count; from++) {
    int steps = from[1].frame - 1 - from->frame;
    int64_t first = avformat_index_get_entry(track, from->frame)->timestamp;
    int64_t length = av_sat_sub64(avformat_index_get_entry(track, from->frame + steps)->timestamp, first);
    if (length > 0) fastest = fmax(fastest, steps / av_q2d(track->time_base) / length);
  }
  return fastest;
}

// Frames that come too fast are left out, and those that stay too long are repeated.
static double encoded_frame_rate(double source) {
  if (source <= 0) return STREAM_FRAMES_PER_SECOND;
  return fmin(STREAM_FRAMES_PER_SECOND, source * ceil(TICKS_PER_SECOND / source / (LONGEST_USUAL_FRAME + 1)));
}

// Returns how many there are, the largest first.
static int choose_variants(timeline *clip, segments keyframes, int max_side, int64_t version, variant chosen[MAX_VARIANTS]) {
  static const uint8_t HIGH_PROFILE_AT_LEVEL_4[] = {100, 0, 40};
  double per_second = frame_rate(clip->file->track, segments_at_keyframes(keyframes));
  int count = 0;
  segments copied = segments_to_copy(clip, keyframes);
  frame_shape shape = read_frame_shape(clip->file);
  bool has_copy = copied.count > 0 && FFMAX(shape.width, shape.height) <= (max_side ?: MAX_MOVIE_SIDE) &&
                  can_start_at_cuts(clip->file, copied.cuts, copied.count);
  variant latest = {0};
  if (has_copy) {
    AVStream *track = clip->file->track;
    latest = (variant){{COPIED_VARIANT, true, version}, {shape.width, shape.height}, bit_rates_of_copy(track, copied), per_second,
                       track->codecpar->extradata + 1};
    chosen[count++] = latest;
  }
  for (size_t i = 0; i < FF_ARRAY_ELEMS(LADDER); i++) {
    int side = FFMIN(LADDER[i], max_side ?: USUAL_MAX_SIDE);
    frame_size size = clip_planes_size(clip->file, shape, side);
    variant next = {{side, has_copy, version}, size, bit_rates_of_encoding(size.width, size.height), encoded_frame_rate(per_second),
                    HIGH_PROFILE_AT_LEVEL_4};
    if (has_copy && next.frames_per_second * size.width * size.height * longest_segment_ms(copied) / 1000 > MOST_PIXELS_OF_SEGMENT) continue;
    // A variant is of use only if it is smaller than the one before it, and needs clearly fewer bits.
    if (latest.size.width > 0 && (size.width == latest.size.width || next.rates.peak * 9 / 8 > latest.rates.peak)) continue;
    chosen[count++] = latest = next;
  }
  return count;
}

int link_variants(timeline *clip, segments keyframes, int max_side, int64_t version, variant_link links[MAX_VARIANTS]) {
  variant chosen[MAX_VARIANTS];
  int count = choose_variants(clip, keyframes, max_side, version, chosen);
  for (int i = 0; i < count; i++) links[i] = chosen[i].link;
  return count;
}

buffer list_variants(timeline *clip, segments keyframes, int max_side, int64_t version) {
  int channels = channels_of_segments(clip);
  buffer text = {0};
  buffer_print(&text, "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-INDEPENDENT-SEGMENTS\n");
  if (lacks_sound_decoder(clip)) buffer_print(&text, "# The sound is left out, since this build has no decoder for it.\n");
  variant chosen[MAX_VARIANTS];
  int count = choose_variants(clip, keyframes, max_side, version, chosen);
  for (int i = 0; i < count; i++) add_variant(&text, chosen[i], channels);
  return text;
}

buffer list_segments(segments parts, variant_link link) {
  buffer text = {0};
  buffer_print(&text, "#EXTM3U\n#EXT-X-VERSION:3\n#EXT-X-PLAYLIST-TYPE:VOD\n#EXT-X-INDEPENDENT-SEGMENTS\n#EXT-X-TARGETDURATION:%d\n",
               (int)((longest_segment_ms(parts) + 999) / 1000));
  for (int i = 0; i < parts.count; i++) {
    int length_ms = parts.cuts[i + 1].at_ms - parts.cuts[i].at_ms;
    buffer_print(&text, "#EXTINF:%d.%03d,\n", length_ms / 1000, length_ms % 1000);
    add_link(&text, "ts", link);
    buffer_print(&text, "&segment=%d&version=%lld\n", i, (long long)link.version);
  }
  buffer_print(&text, "#EXT-X-ENDLIST\n");
  return text;
}
