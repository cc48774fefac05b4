// Everything is read before the first frame is decoded, so that a function has no frames to carry if it moves.

#include "video/movie.h"

#include "clip/frame_order.h"
#include "video/aac.h"
#include "video/h264.h"

enum { STREAM_FRAMES_PER_SECOND = 30 };

typedef struct {
  int64_t start, end;  // In ticks.
  bool is_segment;
} stretch;

static coded_track encode_frames(clip *source, stretch part, int max_side) {
  double per_second = (double)clip_frame_count(source) * TICKS_PER_SECOND / (part.end - part.start);
  h264_encoder *encoder = NULL;
  bool is_first = true;
  for (clip_planes frame; clip_next_planes(source, &(framing){.max_side = max_side}, &frame); is_first = false) {
    // A clip's first frame stands in for those before it that cannot be shown. A segment's own may be late by the rounding of its start.
    if (is_first && frame.start > part.start + TICKS_PER_MS) frame.start = part.start;
    int64_t from = FFMAX(frame.start, part.start), to = FFMIN(frame.end, part.end);
    bool is_of_segment_before = part.is_segment && frame.start < part.start && to - from < LONGEST_USUAL_FRAME && to < part.end;
    int64_t length = is_of_segment_before ? 0 : to - from;
    int64_t showings = length <= 0 ? 0 : part.is_segment ? (length + LONGEST_USUAL_FRAME - 1) / LONGEST_USUAL_FRAME : 1;
    for (int64_t i = 0; i < showings; i++) {
      encoder = encoder ?: h264_new(frame.planes->width, frame.planes->height, per_second);
      h264_add(encoder, frame.planes, from + i * length / showings - (part.is_segment ? 0 : part.start), length / showings);
    }
    for (int c = 0; c < RGB; c++) picture_free(&frame.planes[c]);
  }
  if (encoder == NULL) container_fail_corrupt(clip_timeline(source)->file, "it has no frame to show at that time");
  return h264_finish(encoder);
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
  coded_track video = encode_frames(source, (stretch){start, end, false}, max_side);
  result.width = video.codec->width;
  result.height = video.codec->height;
  result.frames = track_count(&video);
  result.encoded = write_mp4(&video, &sound);
  return result;
}

buffer encode_segment(clip *source, const cut cuts[2], int max_side) {
  timeline *timeline = clip_timeline(source);
  int64_t end = exact_time_of_cut(timeline, cuts[1]), start = exact_time_of_cut(timeline, cuts[0]);
  int64_t start_ms = (start + TICKS_PER_MS - 1) / TICKS_PER_MS, end_ms = (end + TICKS_PER_MS - 1) / TICKS_PER_MS;
  clip_choose_excerpt(source, &(sampling){start_ms, end_ms + 1 - start_ms, STREAM_FRAMES_PER_SECOND, true}, false);
  coded_track sound = aac_of_segment(timeline, start, end), video = encode_frames(source, (stretch){start, end, true}, max_side);
  return write_transport_stream(&video, &sound);
}

buffer copy_segment(clip *source, const cut cuts[2]) {
  timeline *timeline = clip_timeline(source);
  container *file = timeline->file;
  int64_t end = exact_time_of_cut(timeline, cuts[1]), start = exact_time_of_cut(timeline, cuts[0]), latest = INT64_MIN;
  coded_track video = track_new(TICKS_PER_SECOND);
  check_encoding(avcodec_parameters_copy(video.codec, file->track->codecpar));
  AVPacket *packet = read_keyframe_of_cut(file, cuts[0]);
  do {
    packet->dts = latest = FFMAX(latest + 1, timeline_ticks(timeline, packet->dts));
    packet->pts = FFMAX(latest, timeline_ticks(timeline, packet->pts));
    packet->duration = 0;
    track_add(&video, packet);
    packet = av_packet_alloc();
  } while (container_read(file, packet) && packet->pos != cuts[1].position && !(packet->flags & AV_PKT_FLAG_DISCARD));
  av_packet_free(&packet);
  // The clip's first frames did not show that.
  if (have_decoding_times(file, (AVPacket **)video.packets.bytes, track_count(&video))) return encode_segment(source, cuts, MAX_MOVIE_SIDE);
  coded_track sound = aac_of_segment(timeline, start, end);
  return write_transport_stream(&video, &sound);
}
