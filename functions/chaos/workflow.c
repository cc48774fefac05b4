// The workflow that the history checker runs. Every step of every member appends its name to one log, which so shows which steps
// were committed, how often and in what order. WorkflowCheck knows this tree.

#include <driftwood.h>

enum { CHILDREN = 3, MAX_TEXT_BYTES = 2048 };

static void note(const char *step) {
  char line[MAX_TEXT_BYTES];
  dw_append_blind(dw_arg_string("log"), line, snprintf(line, sizeof line, "%s.%s\n", dw_arg_string("name"), step));
}

static _Noreturn void end_as_cancelled(void) {
  note("cancelled");
  exit(0);
}

// The first child has children of its own while the depth lasts, and the last one fails.
static void call_children(const char *name, int depth) {
  char texts[CHILDREN][MAX_TEXT_BYTES];
  const char *arguments[CHILDREN];
  for (int i = 0; i < CHILDREN; i++) {
    arguments[i] = texts[i];
    snprintf(texts[i], sizeof texts[i], "{\"log\": \"%s\", \"name\": \"%s%c\", \"depth\": %d, \"sleep_ms\": %d, \"fails\": %s}", dw_arg_string("log"),
             name, 'a' + i, i == 0 ? depth - 1 : 0, i * 300, i == CHILDREN - 1 ? "true" : "false");
  }
  dw_result *results = dw_try_call_all(DW_SELF, arguments, CHILDREN);
  if (results == NULL) end_as_cancelled();
  for (int i = 0; i < CHILDREN; i++) printf(" %s", results[i].code ?: results[i].text);
  free(results);
}

int main(void) {
  const char *name = dw_arg_string("name");
  int depth = dw_arg_integer("depth", 0, 7);
  dw_live_state live = dw_live_state_fill();
  printf("(%s", name);
  note("0");
  if (!dw_try_sleep(dw_arg_integer("sleep_ms", 0, INT32_MAX))) end_as_cancelled();
  note("1");
  if (dw_arg_boolean_or("fails", false)) dw_fail("on_purpose", "this step's line must not be in the log");
  if (depth > 0) {
    call_children(name, depth);
    note("2");
  }
  printf(")");
  dw_live_state_check(live);
}
