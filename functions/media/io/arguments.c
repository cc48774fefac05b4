#include "io/arguments.h"

#include "io/extensions.h"

#include <driftwood.h>

const char *key_argument(const char *name) {
  const char *key = dw_arg_string(name);
  dw_arg_check_key_in(dw_outline(), name);
  return key;
}

void check_output(void) { dw_arg_check_key_in(dw_outline(), "output"); }

const char *wanted_format(void) {
  const char *named = dw_arg_string_or("format", NULL);
  return promised_format(named ?: dw_arg_extension_in(dw_outline(), "output")) ?: named;
}
