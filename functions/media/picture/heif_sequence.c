//   moov  trak  tkhd  the track's id, and how long it plays with its repeats
//               tref  auxl: from alpha to its colours; prem: from premultiplied colours to their alpha
//               edts  elst: whether it repeats, and how long one play is
//               mdia  mdhd  the ticks of a second
//                     minf  stbl  stsd  the codec, the size, and the same properties as an item has
//                                 stsz  the length of each sample;  stts  their durations
//                                 stco or co64  where each chunk of samples is;  stsc  how many samples each has

#include "picture/heif_sequence.h"

#include <math.h>

enum { COLOURS, ALPHA, TRACKS };
enum { MAJOR_BRAND_AT = 8, MAX_SAMPLES = 1 << 20, FOR_EVER = 0 };

static heif_bytes sample_table(heif_bytes track) {
  return heif_child(heif_child(heif_child(track, "mdia"), "minf"), "stbl");
}

// Enters a box that begins with the times of its creation and its last change. Returns how many bytes a time has.
static int pass_dates(heif_bytes *box) {
  int time_bytes = heif_take_version(box) == 1 ? 8 : 4;
  heif_take_bytes(box, 2 * time_bytes);
  return time_bytes;
}

// The id of the track to which this one refers so, or 0.
static uint32_t reference_of(heif_bytes track, const char *kind) {
  heif_bytes ids = heif_child(heif_child(track, "tref"), kind);
  return ids.at < ids.end ? heif_take(&ids, 4) : 0;
}

// A sample entry is  24 bytes | width (2) | height (2) | 50 bytes | properties. False if the track is of another codec.
static bool describe(heif_bytes track, heif_item *item) {
  heif_bytes entries = heif_child(sample_table(track), "stsd"), header = heif_child(track, "tkhd");
  heif_take_bytes(&entries, 8);
  const char *codec = heif_child(entries, "av01").at != NULL ? "av01" : "hvc1";
  heif_bytes entry = heif_child(entries, codec);
  if (entry.at == NULL) return false;
  *item = heif_item_new(track.source);
  strcpy(item->type, codec);
  pass_dates(&header);
  item->id = heif_take(&header, 4);
  heif_take_bytes(&entry, 24);
  item->width = item->shown_width = heif_take(&entry, 2);
  item->height = item->shown_height = heif_take(&entry, 2);
  heif_take_bytes(&entry, 50);
  // Early encoders did not say what an auxiliary track holds, since it was always alpha.
  item->is_alpha = true;
  for (heif_box property; heif_next_box(&entry, &property);) heif_apply_property(item, property, false);
  item->is_premultiplied = reference_of(track, "prem") != 0;
  return true;
}

// stsz  the length of all samples (4), or else 0 | count (4) | each one's length (4)
static void read_lengths(heif_item *item, heif_bytes table) {
  heif_take_version(&table);
  uint32_t common = heif_take(&table, 4), count = heif_take(&table, 4);
  if (count == 0) heif_fail(table.source, "its sequence has no frame");
  if (count > MAX_SAMPLES) dw_fail("too_large", "%s is too large: it has %u frames", table.source->key, count);
  item->samples = dw_alloc(count * sizeof *item->samples);
  item->sample_count = count;
  for (uint32_t i = 0; i < count; i++) item->samples[i].length = common > 0 ? common : heif_take(&table, 4);
}

// stco  count (4) | offsets
// stsc  count (4) | runs of  the first chunk, from 1 (4) | samples in each chunk (4) | their description (4)
static void read_offsets(heif_item *item, heif_bytes table) {
  int offset_bytes = heif_child(table, "co64").at != NULL ? 8 : 4;
  heif_bytes offsets = heif_child(table, offset_bytes == 8 ? "co64" : "stco"), runs = heif_child(table, "stsc");
  heif_take_bytes(&offsets, 8);
  heif_take_bytes(&runs, 8);
  uint32_t in_a_chunk = 0;
  heif_sample *sample = item->samples, *end = sample + item->sample_count;
  for (uint32_t chunk = 1; sample < end; chunk++) {
    heif_bytes run = runs;
    if (run.at < run.end && heif_take(&run, 4) <= chunk) {
      in_a_chunk = heif_take(&run, 4);
      heif_take(&run, 4);
      runs = run;
    }
    uint64_t offset = heif_take(&offsets, offset_bytes);
    for (uint32_t i = 0; i < in_a_chunk && sample < end; i++, sample++) {
      sample->offset = offset;
      offset += sample->length;
    }
  }
}

static int by_time(const void *a, const void *b) {
  return (*(const double *)a > *(const double *)b) - (*(const double *)a < *(const double *)b);
}

// ctts  count (4) | runs of  samples (4) | how much later each is shown than decoded (4)
// Turns the samples' starts, and the end that follows them, into those of the frames in the order in which they are shown.
static void reorder(double *ticks, int samples, heif_bytes runs) {
  heif_take_bytes(&runs, 8);
  for (int i = 0; i < samples;) {
    uint32_t count = heif_take(&runs, 4);
    for (int32_t delay = heif_take(&runs, 4); count > 0 && i < samples; count--) ticks[i++] += delay;
  }
  qsort(ticks, samples, sizeof *ticks, by_time);
  ticks[samples] = fmax(ticks[samples] + ticks[0], ticks[samples - 1]);
}

// stts  count (4) | runs of  samples (4) | the ticks of each (4)
// Each frame's end is rounded, and not its duration, so that the errors do not add up.
static void read_durations(heif_item *item, heif_bytes track) {
  heif_bytes header = heif_child(heif_child(track, "mdia"), "mdhd"), runs = heif_child(sample_table(track), "stts");
  heif_bytes delays = heif_child(sample_table(track), "ctts");
  pass_dates(&header);
  double ticks_in_a_second = heif_take(&header, 4), *ticks = dw_alloc((item->sample_count + 1) * sizeof *ticks);
  if (ticks_in_a_second == 0) heif_fail(track.source, "its sequence has no unit of time");
  heif_take_bytes(&runs, 8);
  for (int i = 0; i < item->sample_count;) {
    uint32_t count = heif_take(&runs, 4), duration = heif_take(&runs, 4);
    for (; count > 0 && i < item->sample_count; count--, i++) ticks[i + 1] = ticks[i] + duration;
  }
  if (delays.at != NULL) reorder(ticks, item->sample_count, delays);
  for (int i = 0; i < item->sample_count; i++) {
    double from_ms = round(1000 * ticks[i] / ticks_in_a_second), until_ms = round(1000 * ticks[i + 1] / ticks_in_a_second);
    item->samples[i].duration_ms = fmin(until_ms - from_ms, INT32_MAX);
  }
  free(ticks);
}

// tkhd  dates | id (4) | 4 bytes | duration | 16 bytes | a matrix of 3 x 3 (4 each)
static bool is_turned(heif_bytes track) {
  heif_bytes header = heif_child(track, "tkhd");
  int time_bytes = pass_dates(&header);
  heif_take_bytes(&header, 8 + time_bytes + 16);
  int32_t across = heif_take(&header, 4);
  heif_take_bytes(&header, 12);
  return across <= 0 || (int32_t)heif_take(&header, 4) <= 0;
}

// elst  version (1) | flags (3), of which the lowest says that it repeats | count (4) | the length of one play | ...
// As in browsers, a sequence that does not say repeats for ever. One whose end is unknown has the largest duration.
static int read_plays(heif_bytes track) {
  heif_bytes edits = heif_child(heif_child(track, "edts"), "elst"), header = heif_child(track, "tkhd");
  if (edits.at == NULL) return FOR_EVER;
  uint32_t version_and_flags = heif_take(&edits, 4);
  if ((version_and_flags & 1) == 0) return 1;
  heif_take(&edits, 4);
  double once = heif_take(&edits, version_and_flags >> 24 == 1 ? 8 : 4);
  int time_bytes = pass_dates(&header);
  heif_take_bytes(&header, 8);
  uint64_t duration = heif_take(&header, time_bytes);
  double plays = ceil(duration / once);
  return duration != UINT32_MAX && plays <= UINT16_MAX ? plays : FOR_EVER;
}

// Finds the track of colours if `colours_id` is 0, and otherwise the alpha of that track. Its `at` is NULL if there is none.
static heif_bytes read_track(heif_bytes movie, uint32_t colours_id, heif_item *item) {
  for (heif_box box; heif_next_box(&movie, &box);) {
    heif_bytes track = box.contents;
    if (!heif_is(&box, "trak") || reference_of(track, "auxl") != colours_id || !describe(track, item)) continue;
    if (reference_of(track, "thmb") != 0 || (colours_id != 0 && !item->is_alpha)) continue;
    read_lengths(item, heif_child(sample_table(track), "stsz"));
    read_offsets(item, sample_table(track));
    read_durations(item, track);
    return track;
  }
  return (heif_bytes){0};
}

bool heif_read_sequence(heif_file *file, bool takes_hevc) {
  // Any other file may have tracks too, but browsers show its still picture.
  bool is_hevc = reader_sees(file->source, MAJOR_BRAND_AT, "msf1") || reader_sees(file->source, MAJOR_BRAND_AT, "hev");
  if (is_hevc ? !takes_hevc : !reader_sees(file->source, MAJOR_BRAND_AT, "avis")) return false;
  heif_bytes movie = heif_read_box(file->source, "moov", &file->index);
  heif_item tracks[TRACKS] = {0};
  heif_bytes colours = read_track(movie, 0, &tracks[COLOURS]);
  if (colours.at == NULL) return false;
  if (is_hevc && is_turned(colours)) {
    dw_fail("bad_media", "%s is a sequence that is turned or mirrored, which is unsupported. Ask for a JPEG of it", file->source->key);
  }
  bool has_alpha = tracks[COLOURS].id != 0 && read_track(movie, tracks[COLOURS].id, &tracks[ALPHA]).at != NULL;
  if (has_alpha && tracks[ALPHA].sample_count < tracks[COLOURS].sample_count) {
    heif_fail(file->source, "its alpha has fewer frames than its colours");
  }
  file->primary = file->items = memcpy(allocate(1, sizeof tracks), tracks, sizeof tracks);
  file->count = TRACKS;
  file->items[COLOURS].alpha = has_alpha ? &file->items[ALPHA] : NULL;
  file->plays = read_plays(colours);
  return true;
}
