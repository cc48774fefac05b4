// Shrinks a picture to one thumbnail, or to several from one decoding.

#include <driftwood.h>

#include "io/arguments.h"
#include "io/output.h"
#include "picture/intermediate.h"
#include "picture/options.h"

typedef struct {
  int count;
  const dw_json **options;  // Of each rendition. Its "output" is not looked at until all are made.
  rendition *renditions;
} order;

static const char *output_of(const order *self, int index) {
  return dw_arg_in(self->options[index], "output", DW_STRING)->string;
}

static void add_rendition(order *self, const dw_json *options) {
  dw_arg_check_key_in(options, "output");
  for (int i = 0; i < self->count; i++) {
    if (dw_arg_equal_in(self->options[i], options, "output")) {
      dw_fail("bad_arguments", "the \"output\" %s is named twice", output_of(self, i));
    }
  }
  self->options[self->count] = options;
  self->renditions[self->count++] = rendition_from(options);
}

static order read_order(void) {
  const dw_json *list = dw_has_arg("renditions") ? dw_arg_outline_in(dw_outline(), "renditions", DW_ARRAY) : NULL;
  bool has_own_output = list == NULL || dw_has_arg("output");
  size_t count = has_own_output + (list == NULL ? 0 : list->count);
  if (count < 1 || count > MAX_RENDITIONS) {
    dw_fail("bad_arguments", "the argument \"renditions\" must make 1 to %d pictures", MAX_RENDITIONS);
  }
  order self = {0, dw_alloc(count * sizeof *self.options), dw_alloc(count * sizeof *self.renditions)};
  if (has_own_output) add_rendition(&self, dw_outline());
  for (const dw_json *item = list == NULL ? NULL : list->first; item != NULL; item = item->next) {
    if (item->type != DW_OBJECT) dw_fail("bad_arguments", "the argument \"renditions\" must be a list of objects");
    DW_ALLOW_ARGS_IN(item, RENDITION_OPTIONS);
    add_rendition(&self, item);
  }
  return self;
}

static void print_results(const order *self) {
  bool lists = dw_has_arg("renditions");
  if (lists) printf("{\"renditions\": [");
  for (const rendition *made = self->renditions; made < self->renditions + self->count; made++) {
    if (made > self->renditions) printf(", ");
    printf("{\"width\": %d, \"height\": %d, \"bytes\": %zu", made->width, made->height, made->encoded.length);
    if (made->frames > 1) printf(", \"frames\": %d", made->frames);
    if (made->hash != NULL) printf(", \"placeholder\": \"%s\"", made->placeholder.text);
    printf("}");
  }
  if (lists) printf("]}");
}

// An event that is tried again may run after later ones, so the source as it is now decides, and not the event.
static bool follows_a_deletion(const char *source) {
  const char *event = dw_arg_string_or("event", NULL);
  if (event == NULL) return false;
  if (strcmp(event, "write") != 0 && strcmp(event, "delete") != 0) {
    dw_fail("bad_arguments", "the argument \"event\" must be \"write\" or \"delete\"");
  }
  dw_object object;
  if (!dw_try_open(source, &object)) return true;
  dw_close(object);
  return false;
}

int main(void) {
  if (intermediate_make_if_asked()) return 0;
  DW_ALLOW_ARGS("source", RENDITION_OPTIONS, "renditions", "event", "live_state_kib");
  const char *source = key_argument("source");
  order order = read_order();
  if (follows_a_deletion(source)) {
    printf("{\"deleted\": true}");
    for (int i = 0; i < order.count; i++) dw_delete(output_of(&order, i));
    return 0;
  }
  dw_live_state live = dw_live_state_fill();

  // Every rendition is made before any is saved, so a failure of the source leaves no output.
  picture_render(source, order.renditions, order.count);
  print_results(&order);
  for (int i = 0; i < order.count; i++) {
    rendition *made = &order.renditions[i];
    save_after_printing(output_of(&order, i), &made->encoded, made->encoder->content_type);
    buffer_free(&made->encoded);
  }
  dw_live_state_check(live);
}
