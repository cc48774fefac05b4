/* Uses each part of the SDK, and abuses the limits. The argument "case" chooses how. */
#include "driftwood.h"

static uint32_t hash(const uint8_t *bytes, size_t length) {
  uint32_t sum = 0;
  for (size_t i = 0; i < length; i++) sum = sum * 31 + bytes[i];
  return sum;
}

static void pause_here(void) {
  dw_info info;
  dw_stat("b/pause", &info);
}

static void views(void) {
  dw_object object = dw_open("b/one");
  dw_view view = dw_map(object, 1000, SIZE_MAX);
  dw_close(object);
  pause_here();
  view.bytes[300000] ^= 0xff;
  memset(view.bytes + 8 * DW_PAGE_BYTES, 0, DW_PAGE_BYTES);
  pause_here();
  dw_write("b/out", view.bytes + 500000, 100000);
  printf("%u", hash(view.bytes, view.length));
  dw_unmap(view);
  pause_here();
}

static void sanitise(void) {
  dw_view text = dw_map(dw_open("b/upload"), 0, SIZE_MAX);
  for (size_t i = 0; i < text.length; i++) text.bytes[i] = text.bytes[i] == '<' ? '?' : text.bytes[i];
  pause_here();
  printf("%s", memchr(text.bytes, '<', text.length) ? "unsafe" : "safe");
}

static void write_nothing(void) {
  dw_view view = dw_map(dw_open("b/one"), 0, SIZE_MAX);
  dw_write("b/out", view.bytes + DW_PAGE_BYTES, 0);
}

static void changes(void) {
  dw_info first, second;
  printf("%d", dw_write_if("b/k", "one", 3, DW_IF_ABSENT, &first));
  printf("%d", dw_write_if("b/k", "two", 3, DW_IF_ABSENT, NULL));
  dw_object object = dw_open("b/k");
  char text[16] = {0};
  dw_read(object, 0, text, sizeof text);
  printf("%d", dw_write_if("b/k", "three", 5, first.version, &second));
  printf("%d", dw_write_if("b/k", "four", 4, first.version, NULL));
  printf(" %lld ", (long long)dw_append("b/k", "+", 1).size);
  dw_read(object, 0, text, sizeof text);
  printf("%s ", text);
  printf("%d", dw_delete_if("b/k", second.version));
  dw_delete("b/k");
  printf("%d", dw_stat("b/k", &first));
}

static void typed(void) {
  DW_ALLOW_ARGS("case", "type", "nested");
  if (dw_has_arg("nested")) DW_ALLOW_ARGS_IN(dw_arg("nested", DW_OBJECT), "width", "height");
  dw_write_typed("b/k", "one", 3, dw_arg_string("type"));
}

static void listing(void) {
  static dw_entry page[2];
  char after[sizeof page->key] = "";
  for (size_t count = 2; count == 2;) {
    count = dw_list("b/", after, page, 2);
    for (size_t i = 0; i < count; i++) printf("%s=%lld ", strcpy(after, page[i].key), (long long)page[i].info.size);
  }
}

static void print_json(const dw_json *value) {
  if (value->name) printf("%s=", value->name);
  if (value->type == DW_NULL) printf("null");
  if (value->type == DW_BOOL) printf(value->boolean ? "true" : "false");
  if (value->type == DW_NUMBER) printf("%g", value->number);
  if (value->type == DW_STRING) printf("<%s>", value->string);
  if (value->type != DW_ARRAY && value->type != DW_OBJECT) return;
  printf("%zu(", value->count);
  for (const dw_json *item = value->first; item; item = item->next) print_json(item), printf(";");
  printf(")");
}

static void json(void) {
  dw_view text = dw_map(dw_open("b/json"), 0, SIZE_MAX);
  dw_json *value = dw_json_parse(text.bytes, text.length);
  if (!value) dw_fail("not_json", "b/json has %zu bytes", text.length);
  print_json(value);
  dw_json_free(value);
}

static void integer(void) { printf("%lld", (long long)dw_arg_integer("n", INT64_MIN, INT64_MAX - 1)); }

static void open_what_is_listed(void) {
  static dw_entry entry;
  while (dw_list("b/n/", entry.key, &entry, 1)) printf("%d ", (int)dw_size(dw_open(entry.key)));
}

static void hold(void) {
  dw_live_state state = dw_live_state_fill();
  pause_here();
  dw_live_state_check(state);
}

static void spin(void) {
  for (volatile int forever = 1; forever;) {}
}

static void spin_between_effects(void) {
  for (;;) {
    for (volatile int i = 0; i < 200000; i++) {}
    pause_here();
  }
}

static void bomb(void) {
  static void *volatile kept;
  for (;;) kept = dw_alloc(4 << 20);
}

static void flood_stdout(void) {
  for (;;) puts("and again");
}

static void flood_stderr(void) {
  for (int i = 0; i < 1000; i++) fputs("a warning\n", stderr);
}

static void flood_objects(void) {
  static char block[1000];
  for (;;) dw_append("b/log", block, sizeof block);
}

static void flood_file(void) {
  for (FILE *file = fopen("/b/out", "w");;) fputs("never saved", file);
}

static void flood_effects(void) {
  for (;;) pause_here();
}

int main(void) {
#define CASE(name) if (strcmp(dw_arg_string("case"), #name) == 0) name();
  CASE(views) CASE(changes) CASE(listing) CASE(json) CASE(hold) CASE(spin) CASE(spin_between_effects) CASE(bomb)
  CASE(flood_stdout) CASE(flood_stderr) CASE(flood_objects) CASE(flood_file) CASE(flood_effects) CASE(typed)
  CASE(sanitise) CASE(write_nothing)
  CASE(integer) CASE(open_what_is_listed)
}
