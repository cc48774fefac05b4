#include "io/arguments.h"

#include <driftwood.h>
#include <strings.h>

const char *key_argument(const char *name) { return key_argument_in(dw_arguments(), name); }

const char *key_argument_in(const dw_json *object, const char *name) {
  const char *key = dw_arg_in(object, name, DW_STRING)->string, *slash = strchr(key, '/');
  if (slash == NULL || slash == key || slash[1] == '\0') {
    dw_fail("bad_arguments", "the argument \"%s\" must name an object, as BUCKET/KEY", name);
  }
  return key;
}

const char *format_argument(const char *output, const char *usual, const char *other) {
  if (!dw_has_arg("format")) {
    const char *dot = strrchr(output, '.');
    return dot != NULL && strcasecmp(dot + 1, other) == 0 ? other : usual;
  }
  const char *format = dw_arg_string("format");
  if (strcmp(format, usual) == 0) return usual;
  if (strcmp(format, other) == 0) return other;
  dw_fail("bad_arguments", "the argument \"format\" must be \"%s\" or \"%s\"", usual, other);
}
