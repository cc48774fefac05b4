#include "clip/length.h"

#include "clip/broadcast.h"
#include "clip/edit_list.h"
#include "clip/fragments.h"

// Reordering and the delay of an encoder put the first frame no later than this.
enum { LATEST_USUAL_START_US = 250000 };

// A last frame that states no length stays as long as the one before it did, but no longer than this.
enum { LONGEST_GUESSED_FRAME_US = 100000 };

static int64_t in_us(const AVStream *track, int64_t time) { return av_rescale_q(time, track->time_base, AV_TIME_BASE_Q); }

static int64_t ms_between(int64_t start_us, int64_t end_us) { return av_rescale(FFMAX(0, av_sat_sub64(end_us, start_us)), 1, 1000); }

static bool is_fragmented(container *file) { return container_is(file, "mov") && has_fragments(file); }

int64_t declared_start_us(container *file, AVStream *track) {
  const AVIndexEntry *first = is_fragmented(file) ? avformat_index_get_entry(track, 0) : NULL;
  if (first != NULL) return in_us(track, FFMAX(0, first->timestamp));
  return track->start_time == AV_NOPTS_VALUE ? 0 : in_us(track, track->start_time);
}

static int64_t first_keyframe_us(const container *file) {
  container own;
  container_open(&own, reader_share(&file->source), "a clip");
  AVStream *video = container_find_track(&own, AVMEDIA_TYPE_VIDEO, NULL);
  if (video != NULL) container_select(&own, video);
  AVPacket *packet = av_packet_alloc();
  int64_t time = AV_NOPTS_VALUE;
  // A video that cannot be read is no reason to refuse its sound.
  for (int i = 0; own.track != NULL && i < MAX_PACKETS_BEFORE_KEYFRAME && av_read_frame(own.demuxer, packet) >= 0; i++) {
    if (packet->stream_index == own.track->index && (packet->flags & AV_PKT_FLAG_KEY)) {
      if (packet->pts != AV_NOPTS_VALUE) time = in_us(own.track, packet->pts);
      break;
    }
    av_packet_unref(packet);
  }
  av_packet_free(&packet);
  container_close(&own);
  return time;
}

int64_t first_frame_us(container *file) {
  AVStream *video = container_find_track(file, AVMEDIA_TYPE_VIDEO, NULL);
  if (video == NULL) return AV_NOPTS_VALUE;
  if (container_is(file, "mov")) return declared_start_us(file, video);
  return container_is(file, "matroska") || is_broadcast(file) ? first_keyframe_us(file) : AV_NOPTS_VALUE;
}

// FFmpeg's length of a track that an edit list delays may count the delay too.
static int64_t declared_end_us(container *file, AVStream *track) {
  int64_t length = track->duration;
  edit_list edits = track->start_time > 0 ? edit_list_read(file, track) : (edit_list){0};
  if (edits.count > 0) {
    const piece *last = &edits.pieces[edits.count - 1];
    length = FFMIN(length, last->shown_at + (last->to - last->from));
  }
  free(edits.pieces);
  return av_sat_add64(declared_start_us(file, track), in_us(track, length));
}

// The length of fragments and of Matroska counts from time zero or from the first packet, as their writer chose.
int64_t declared_length_ms(container *file, int64_t start_us) {
  bool has_fragments = is_fragmented(file), begins_late = start_us > LATEST_USUAL_START_US;
  if (has_fragments && begins_late) return 0;
  int64_t longest_ms = 0;
  for (unsigned i = 0; i < file->demuxer->nb_streams; i++) {
    AVStream *track = file->demuxer->streams[i];
    if (track->duration <= 0 || !(track == file->track || track_is_playable(track, AVMEDIA_TYPE_AUDIO))) continue;
    longest_ms = FFMAX(longest_ms, has_fragments ? ms_between(-FFMIN(0, start_us), in_us(track, track->duration))
                                                 : ms_between(start_us, declared_end_us(file, track)));
  }
  return longest_ms > 0 || begins_late ? longest_ms : ms_between(0, file->demuxer->duration);
}

int64_t measure_length_ms(container *file, int64_t start_us) {
  AVStream *sound = container_find_track(file, AVMEDIA_TYPE_AUDIO, NULL) ?: file->track;
  sound->discard = AVDISCARD_DEFAULT;
  AVPacket *packet = av_packet_alloc();
  int64_t first_us = INT64_MAX, end_us = INT64_MIN, latest_frame_us = INT64_MIN;
  while (container_read_either(file, sound, packet)) {
    if (packet->pts == AV_NOPTS_VALUE) continue;
    const AVStream *track = file->demuxer->streams[packet->stream_index];
    int64_t at_us = in_us(track, packet->pts), length_us = in_us(track, packet->duration);
    if (track == file->track) first_us = FFMIN(first_us, at_us);
    if (track->codecpar->codec_type == AVMEDIA_TYPE_VIDEO && at_us > latest_frame_us) {
      if (length_us == 0 && latest_frame_us > INT64_MIN) length_us = FFMIN(av_sat_sub64(at_us, latest_frame_us), LONGEST_GUESSED_FRAME_US);
      latest_frame_us = at_us;
    }
    end_us = FFMAX(end_us, av_sat_add64(at_us, length_us));
  }
  av_packet_free(&packet);
  container_select(file, file->track);
  return ms_between(start_us == AV_NOPTS_VALUE ? first_us : start_us, end_us);
}

// FFmpeg sums an MP4 track's steps of decoding, which lack a pause that comes just before its last, reordered frames.
static int64_t longest_possible_ms(container *file, int64_t start_us) {
  if (container_is(file, "matroska")) return INT64_MAX;
  edit_list edits = edit_list_read(file, file->track);
  int64_t length = edits.count == 1 && !is_fragmented(file) ? edits.pieces->to - edits.pieces->from : 0;
  free(edits.pieces);
  return length > 0 ? ms_between(start_us, av_sat_add64(declared_start_us(file, file->track), in_us(file->track, length))) : 0;
}

int64_t checked_length_ms(container *file, int64_t start_us, int64_t declared_ms) {
  int64_t longest_ms = longest_possible_ms(file, start_us);
  if (longest_ms - declared_ms <= USUAL_ERROR_OF_LENGTH_MS) return declared_ms;
  int64_t end_us = av_sat_add64(start_us, av_rescale(declared_ms, 1000, 1));
  container_seek(file, av_rescale_q(end_us, AV_TIME_BASE_Q, file->track->time_base));
  int64_t measured_ms = measure_length_ms(file, start_us);
  measured_ms = FFMIN(measured_ms, longest_ms);
  return measured_ms - declared_ms > USUAL_ERROR_OF_LENGTH_MS ? measured_ms : declared_ms;
}
