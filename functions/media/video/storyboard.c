#include "video/storyboard.h"

#include "io/text.h"

enum { COLUMNS = 5, MOST_TILES_PER_SHEET = 25, MOST_TILES = 100, SHORTEST_TILE_MS = 2000 };

// A sheet decodes about this much at worst, which takes half of a function's CPU time.
static const int64_t PIXELS_PER_SHEET = INT64_C(2000000000);

// What is assumed of a clip. Encoders put keyframes at most this far apart unless they are told otherwise.
enum { USUAL_FRAME_MS = 33, LONGEST_USUAL_GROUP_MS = 10000 };

static int64_t divide_up(int64_t total, int64_t each) { return (total + each - 1) / each; }

storyboard_layout storyboard_lay_out(container *file, segments keyframes, int max_side) {
  frame_shape shape = read_frame_shape(file);
  storyboard_layout self = {keyframes.cuts[keyframes.count].at_ms, .tile = clip_planes_size(file, shape, max_side), .max_side = max_side};
  self.tile_ms = FFMAX(SHORTEST_TILE_MS, 1000 * divide_up(self.length_ms, MOST_TILES * INT64_C(1000)));
  self.tiles = divide_up(self.length_ms, self.tile_ms);
  int64_t group_ms = FFMIN(longest_segment_ms(keyframes), LONGEST_USUAL_GROUP_MS);
  int64_t frames_per_tile = group_ms <= self.tile_ms ? 1 : group_ms / USUAL_FRAME_MS;
  const AVCodecParameters *codec = file->track->codecpar;
  self.tiles_per_sheet = av_clip64(PIXELS_PER_SHEET / (frames_per_tile * codec->width * codec->height), 1, MOST_TILES_PER_SHEET);
  self.sheets = divide_up(self.tiles, self.tiles_per_sheet);
  return self;
}

static void print_time(buffer *text, int ms, const char *after) {
  buffer_print(text, "%02d:%02d:%02d.%03d%s", ms / 3600000, ms / 60000 % 60, ms / 1000 % 60, ms % 1000, after);
}

static int64_t end_of_tile(storyboard_layout layout, int tile) { return FFMIN((tile + 1) * layout.tile_ms, layout.length_ms); }

buffer storyboard_cues(storyboard_layout layout, int64_t version) {
  buffer text = {0};
  buffer_print(&text, "WEBVTT\n");
  for (int i = 0; i < layout.tiles; i++) {
    int place = i % layout.tiles_per_sheet, width = layout.tile.width, height = layout.tile.height;
    buffer_print(&text, "\n");
    print_time(&text, i * layout.tile_ms, " --> ");
    print_time(&text, end_of_tile(layout, i), "\n");
    buffer_print(&text, "?format=jpeg&max_side=%d&sheet=%d&version=%lld#xywh=%d,%d,%d,%d\n", layout.max_side,
                 i / layout.tiles_per_sheet, (long long)version, place % COLUMNS * width, place / COLUMNS * height, width, height);
  }
  return text;
}

picture storyboard_sheet(clip *source, storyboard_layout layout, int sheet) {
  int first = sheet * layout.tiles_per_sheet, count = FFMIN(layout.tiles_per_sheet, layout.tiles - first);
  framing box = {.width = layout.tile.width, .height = layout.tile.height, .enlarges = true, .fit = STRETCH};
  picture result = picture_new(FFMIN(count, COLUMNS) * box.width, divide_up(count, COLUMNS) * box.height, RGB);
  memset(result.pixels, 0, picture_stride(&result) * result.height);
  for (int i = 0; i < count; i++) {
    picture tile = clip_glimpse(source, (first + i) * layout.tile_ms, end_of_tile(layout, first + i), &box).picture;
    picture_to_rgb(&tile);
    picture_draw(&result, &tile, i % COLUMNS * box.width, i / COLUMNS * box.height);
    picture_free(&tile);
  }
  return result;
}
