// Everything is read before the first frame is decoded, so that a function has no frames to carry if it moves.

#include "video/movie.h"

#include "clip/frame_order.h"
#include "video/aac.h"
#include "video/bit_rates.h"
#include "video/copying.h"
#include "video/h264.h"

// A smaller frame would hardly save a packet.
enum { LEAST_SHRUNK_SIDE = 64 };

typedef struct {
  int64_t start, end;  // In ticks.
  bool is_segment;
} stretch;

typedef struct {
  int max_side, coarseness;
  int64_t most_bits;  // In a transport stream.
  bool is_part_of_file;
} attempt;

// It gives no track if that would have too many bits.
static coded_track encode_frames(clip *source, stretch part, attempt how) {
  double per_second = (double)clip_frame_count(source) * TICKS_PER_SECOND / (part.end - part.start);
  h264_encoder *encoder = NULL;
  bool is_first = true;
  for (clip_planes frame; how.most_bits >= 0 && clip_next_planes(source, &(framing){.max_side = how.max_side}, &frame); is_first = false) {
    // A clip's first frame stands in for those before it that cannot be shown. A segment's own may be late by the rounding of its start.
    if (is_first && frame.start > part.start + TICKS_PER_MS) frame.start = part.start;
    int64_t from = FFMAX(frame.start, part.start), to = FFMIN(frame.end, part.end);
    bool is_of_segment_before = part.is_segment && frame.start < part.start && to - from < LONGEST_USUAL_FRAME && to < part.end;
    int64_t length = is_of_segment_before ? 0 : to - from;
    int64_t showings = length <= 0 ? 0 : part.is_segment ? (length + LONGEST_USUAL_FRAME - 1) / LONGEST_USUAL_FRAME : 1;
    for (int64_t i = 0; i < showings; i++) {
      encoder = encoder ?: h264_new(frame.planes->width, frame.planes->height, per_second, how.coarseness, how.is_part_of_file);
      int64_t time = from + i * length / showings - (part.is_segment ? 0 : part.start);
      how.most_bits -= bits_of_frame(h264_add(encoder, frame.planes, time, length / showings));
    }
    for (int c = 0; c < RGB; c++) picture_free(&frame.planes[c]);
  }
  if (encoder == NULL) container_fail_corrupt(clip_timeline(source)->file, "it has no frame to show at that time");
  coded_track video = h264_finish(encoder);
  if (how.most_bits >= 0) return video;
  track_free(&video);
  return (coded_track){0};
}

movie movie_of_excerpt(clip *source, sampling part, bool from_keyframe, int max_side) {
  part.follows_frames = true;
  const excerpt *chosen = clip_choose_excerpt(source, &part, from_keyframe), *last = chosen;
  while (last->next != NULL) last = last->next;
  // It begins when its first frame appears, so that this one is not shorter than the others.
  int64_t start = part.at_ms * TICKS_PER_MS, appears = chosen->wanted->at_ticks;
  if (llabs(start - appears) <= LONGEST_USUAL_FRAME && appears < last->end_ms * TICKS_PER_MS) start = appears;
  int64_t end = FFMAX(start + TICKS_PER_MS, FFMIN(start + part.length_ms * TICKS_PER_MS, last->end_ms * TICKS_PER_MS));
  movie result = {.at_ms = chosen->wanted->at_ms, .length_ms = av_rescale(end - start, 1, TICKS_PER_MS)};

  coded_track sound = aac_of_excerpt(clip_timeline(source), start, end);
  coded_track video = encode_frames(source, (stretch){start, end, false}, (attempt){max_side, .most_bits = INT64_MAX});
  result.width = video.codec->width;
  result.height = video.codec->height;
  result.frames = track_count(&video);
  result.encoded = write_mp4(&video, &sound);
  return result;
}

static stretch stretch_of_segment(timeline *clip, const cut cuts[2]) {
  int64_t end = exact_time_of_cut(clip, cuts[1]);
  return (stretch){exact_time_of_cut(clip, cuts[0]), end, true};
}

static void choose_frames(clip *source, stretch part) {
  int64_t start_ms = (part.start + TICKS_PER_MS - 1) / TICKS_PER_MS, end_ms = (part.end + TICKS_PER_MS - 1) / TICKS_PER_MS;
  clip_choose_excerpt(source, &(sampling){start_ms, end_ms + 1 - start_ms, STREAM_FRAMES_PER_SECOND, true}, false);
}

static attempt with_fewer_bits(attempt failed) {
  attempt next = failed;
  if (failed.coarseness < H264_MOST_COARSENESS) {
    next.coarseness++;
  } else if (failed.max_side > LEAST_SHRUNK_SIDE) {
    next.max_side /= 2;
  } else {
    next.most_bits = INT64_MAX;
  }
  return next;
}

buffer encode_segment(clip *source, segments parts, int number, int max_side, int64_t peak_bit_rate) {
  const cut *cuts = parts.cuts + number;
  stretch part = stretch_of_segment(clip_timeline(source), cuts);
  choose_frames(source, part);
  coded_track sound = aac_of_segment(clip_timeline(source), part.start, part.end), video;
  // A clip that is shorter than any segment still needs a whole keyframe.
  attempt how = {max_side, .most_bits = peak_bit_rate * FFMAX(SHORTEST_LAST_MS, cuts[1].at_ms - cuts[0].at_ms) / 1000};
  while ((video = encode_frames(source, part, how)).codec == NULL) {
    how = with_fewer_bits(how);
    choose_frames(source, part);
  }
  for (int i = 0; i < track_count(&video); i++) track_packets(&video)[i]->dts -= parts.decoding_delay;
  return write_transport_stream(&video, &sound);
}

movie_part encode_part(clip *source, timeline *times, segments parts, int number, int max_side, double gain) {
  stretch part = stretch_of_segment(times, parts.cuts + number);
  choose_frames(source, part);
  coded_track sound = aac_of_part(times, part.start, part.end, number == parts.count - 1, gain);
  return (movie_part){encode_frames(source, part, (attempt){max_side, .most_bits = INT64_MAX, .is_part_of_file = true}), sound};
}

static int by_time_of_showing(const void *first, const void *second) {
  return FFDIFFSIGN((*(AVPacket *const *)first)->pts, (*(AVPacket *const *)second)->pts);
}

// Chromium takes a time of decoding that goes back, or on by more than twice a frame's length, for the start of another recording.
// So in every variant a segment begins at the same such time, and each frame moves it on by its own length.
static void set_decoding_times(coded_track *video, stretch part, bool is_last, int64_t delay) {
  int count = track_count(video);
  AVPacket **packets = track_packets(video), **shown = allocate(count, sizeof(AVPacket *));
  memcpy((void *)shown, (void *)packets, count * sizeof(AVPacket *));
  qsort((void *)shown, count, sizeof(AVPacket *), by_time_of_showing);
  for (int i = 0; i < count; i++) {
    int64_t next = i + 1 < count ? shown[i + 1]->pts : is_last ? shown[i]->pts : part.end;
    shown[i]->duration = av_clip64(av_sat_sub64(next, shown[i]->pts), 1, LONGEST_USUAL_FRAME + TICKS_PER_MS);
  }
  free((void *)shown);
  for (int i = 0; i < count; i++) {
    packets[i]->dts = i == 0 ? part.start - delay : packets[i - 1]->dts + packets[i - 1]->duration;
    packets[i]->pts = FFMAX(packets[i]->dts, packets[i]->pts);
  }
}

// It gives no track if the frames turn out to have only times of decoding.
static coded_track copy_frames(timeline *clip, const cut cuts[2]) {
  container *file = clip->file;
  coded_track video = track_new(TICKS_PER_SECOND);
  check_encoding(avcodec_parameters_copy(video.codec, file->track->codecpar));
  AVPacket *packet = read_keyframe_of_cut(file, cuts[0]);
  do {
    packet->pts = timeline_ticks(clip, packet->pts);
    track_add(&video, packet);
    packet = av_packet_alloc();
  } while (container_read(file, packet) && packet->pos != cuts[1].position && !(packet->flags & AV_PKT_FLAG_DISCARD));
  av_packet_free(&packet);
  timeline_carry_sets(clip, track_packets(&video), track_count(&video));
  if (!have_decoding_times(file, track_packets(&video), track_count(&video))) return video;
  track_free(&video);
  return (coded_track){0};
}

buffer copy_segment(clip *source, segments parts, int number) {
  timeline *timeline = clip_timeline(source);
  const cut *cuts = parts.cuts + number;
  stretch part = stretch_of_segment(timeline, cuts);
  coded_track video = can_start_at_cuts(timeline->file, cuts, 2) ? copy_frames(timeline, cuts) : (coded_track){0};
  // The playlist's samples did not show that.
  if (video.codec == NULL) return encode_segment(source, parts, number, USUAL_MAX_SIDE, bit_rates_of_copy(timeline->file->track, parts).peak);
  set_decoding_times(&video, part, number == parts.count - 1, parts.decoding_delay);
  coded_track sound = aac_of_segment(timeline, part.start, part.end);
  return write_transport_stream(&video, &sound);
}
