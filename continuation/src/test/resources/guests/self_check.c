// Takes random steps, chosen by "seed", and fails as "corrupt" if a byte that it reads or holds is ever wrong.
//
// Word i of source s must be s << 32 | i. All of its views have one length, so that only their bytes tell them apart. The
// first half of its steps depends on neither "late" nor the names of its outputs, so that callers can share it. It prints
// each line that it appends to "log", and then how many writes it made.

#include <driftwood.h>
#include <fcntl.h>
#include <unistd.h>

enum { SOURCES = 4, MAX_VIEWS = 16, STEPS = 40, PAGE_WORDS = DW_PAGE_BYTES / 8, MAX_PART_WORDS = 24 * PAGE_WORDS };

typedef struct {
  dw_view view;
  uint64_t sum;
} slot;

// Some words of a slot.
typedef struct {
  slot *of;
  uint64_t *words;
  size_t at, count;
} part;

static slot slots[MAX_VIEWS];
static const char *names[SOURCES];
static dw_object sources[SOURCES];
static size_t view_count, view_words;
static uint64_t state, digest;
static int writes;

static size_t draw(size_t bound) {
  state = state * 6364136223846793005u + 1442695040888963407u;
  return (state >> 33) % bound;
}

static void fold(uint64_t value) { digest = digest * 1000003 + value; }

static void require(bool condition, const char *what) {
  if (!condition) dw_fail("corrupt", "%s is wrong", what);
}

static part part_of(slot *of, size_t at, size_t count) { return (part){of, (uint64_t *)of->view.bytes + at, at, count}; }

static uint64_t sum_of(part some) {
  uint64_t sum = 0;
  for (size_t i = 0; i < some.count; i++) sum += some.words[i] * (2 * (some.at + i) + 1);
  return sum;
}

static void check(slot *each) {
  require(sum_of(part_of(each, 0, view_words)) == each->sum, "a view");
  fold(each->sum);
}

static void require_source(part some, uint64_t source, size_t first) {
  bool is_right = true;
  for (size_t i = 0; i < some.count; i++) is_right &= some.words[i] == (source << 32 | (first + i));
  require(is_right, "a read");
}

static part draw_part(size_t count) {
  return part_of(&slots[draw(view_count)], draw((view_words - count) / PAGE_WORDS) * PAGE_WORDS, count);
}

static part begin_change(size_t count) {
  part some = draw_part(count);
  some.of->sum -= sum_of(some);
  return some;
}

static void end_change(part some) { some.of->sum += sum_of(some); }

static void map(slot *into) {
  size_t source = draw(SOURCES), first = draw(PAGE_WORDS);
  into->view = dw_map(sources[source], first * 8, view_words * 8);
  require_source(part_of(into, 0, view_words), source, first);
  into->sum = sum_of(part_of(into, 0, view_words));
}

static void map_again(void) {
  slot *old = &slots[draw(view_count)];
  check(old);
  dw_unmap(old->view);
  map(old);
}

static void edit(void) {
  part word = begin_change(1);
  *word.words += digest | 1;
  end_change(word);
}

static void discard(void) {
  part pages = begin_change(2 * PAGE_WORDS);
  dw_host_discard(pages.words, pages.count * 8);
  end_change(pages);
}

// Small reads near the start come from a window, which is fetched again after a move.
static void read_into_a_view(void) {
  size_t source = draw(SOURCES), first = draw(64), way = draw(4);
  part into = begin_change(way == 0 ? MAX_PART_WORDS : 1 + draw(8));
  if (way == 0) {
    dw_host_map(sources[source].descriptor, first * 8, into.words, into.count * 8);
  } else if (way == 1) {
    char path[DW_MAX_KEY_BYTES] = "/";
    int file = open(strcat(path, names[source]), O_RDONLY);
    require(pread(file, into.words, into.count * 8, first * 8) > 0 && close(file) == 0, "a file");
  } else {
    dw_read(sources[source], first * 8, into.words, into.count * 8);
  }
  require_source(into, source, first);
  end_change(into);
}

static void look_up_into_a_view(void) {
  size_t source = draw(SOURCES);
  part into = begin_change(2);
  dw_info *info = (dw_info *)into.words;
  require(dw_stat(names[source], info) && info->size == dw_size(sources[source]), "a look-up");
  info->version = 0;
  end_change(into);
}

static uint64_t descend(size_t depth) {
  uint64_t mine = draw(1000);
  if (depth == 0) return look_up_into_a_view(), mine;
  return descend(depth - 1) % 1000003 * 31 + mine;
}

static dw_bytes task(size_t index, void *context) {
  state += index;
  edit();
  read_into_a_view();
  for (size_t i = 0; i < view_count; i++) check(&slots[i]);
  return (dw_bytes){(uint8_t *)&digest, sizeof digest};
}

static void fork_tasks(void) {
  size_t count = 1 + draw(3);
  dw_bytes *results = dw_fork(count, task, NULL);
  for (size_t i = 0; i < count; i++) fold(*(uint64_t *)results[i].bytes);
  free(results);
}

static void append(void) {
  char line[32];
  dw_append(dw_arg_string("log"), line, sprintf(line, "%llx\n", (unsigned long long)digest));
  printf("%s", line);
  writes++;
}

static void copy_out(void) {
  part from = draw_part(draw(2) * MAX_PART_WORDS);
  dw_put(dw_arg_string("copy"), from.words, from.count * 8, NULL);
  writes++;
  dw_object copy = dw_open(dw_arg_string("copy"));
  dw_view saved = dw_map(copy, 0, SIZE_MAX);
  require(saved.length == from.count * 8 && memcmp(saved.bytes, from.words, saved.length) == 0, "a write");
  dw_unmap(saved);
  dw_close(copy);
}

static void step(bool may_write) {
  switch (draw(may_write ? 12 : 9)) {
    case 0: return map_again();
    case 1: return edit();
    case 2: return discard();
    case 3: return look_up_into_a_view();
    case 4: return fold(descend(draw(1500)));
    case 5: return draw(2) ? fork_tasks() : edit();
    case 9: return append();
    case 10:
    case 11: return copy_out();
    default: return read_into_a_view();
  }
}

int main(void) {
  state = dw_arg_integer("seed", 0, INT32_MAX);
  view_count = dw_arg_integer("views", 1, MAX_VIEWS);
  view_words = dw_arg_integer("view_kib", 128, 8 << 10) * 1024 / 8;
  const dw_json *name = dw_arg("sources", DW_ARRAY)->first;
  for (size_t i = 0; i < SOURCES; i++, name = name->next) names[i] = name->string;
  for (size_t i = 0; i < SOURCES; i++) sources[i] = dw_open(names[i]);
  for (size_t i = 0; i < view_count; i++) map(&slots[i]);
  for (int i = 0; i < STEPS; i++) {
    if (i == STEPS / 2) fold(dw_arg_integer("late", 0, INT32_MAX));
    step(i >= STEPS / 2);
    check(&slots[draw(view_count)]);
  }
  for (size_t i = 0; i < view_count; i++) check(&slots[i]);
  append();
  printf("%d", writes);
}
