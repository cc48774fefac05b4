#include "io/arguments.h"

#include <driftwood.h>

const char *key_argument(const char *name) { return key_argument_in(dw_arguments(), name); }

const char *key_argument_in(const dw_json *object, const char *name) {
  const char *key = dw_arg_in(object, name, DW_STRING)->string, *slash = strchr(key, '/');
  if (slash == NULL || slash == key || slash[1] == '\0') {
    dw_fail("bad_arguments", "the argument \"%s\" must name an object, as BUCKET/KEY", name);
  }
  return key;
}
