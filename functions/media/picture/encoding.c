#include "picture/encoding.h"

#include <driftwood.h>
#include <strings.h>

#include "io/extensions.h"

static const picture_encoder *choose(const char *wanted, const picture_encoder *const offered[], char names[64]) {
  if (wanted == NULL) return offered[0];
  for (const picture_encoder *const *encoder = offered; *encoder != NULL; encoder++) {
    if (strcasecmp(wanted, (*encoder)->name) == 0) return *encoder;
    strcat(strcat(names, encoder == offered ? "" : encoder[1] == NULL ? " or " : ", "), (*encoder)->name);
  }
  return NULL;
}

const picture_encoder *encoder_for(const char *output, const picture_encoder *const offered[]) {
  char names[64] = "";
  const char *wanted = promised_format(dw_extension(output));
  const picture_encoder *encoder = choose(wanted, offered, names);
  if (encoder != NULL) return encoder;
  dw_fail("bad_arguments", "the \"output\" %s is named as %s, but the format can only be %s", output, wanted, names);
}

const picture_encoder *encoder_named(const char *argument, const char *format, const picture_encoder *const offered[]) {
  if (format == NULL) return NULL;
  char names[64] = "";
  const picture_encoder *encoder = choose(promised_format(format) ?: format, offered, names);
  if (encoder == NULL) dw_fail("bad_arguments", "the argument \"%s\" must be %s", argument, names);
  return encoder;
}

const picture_encoder *encoder_for_output(const dw_json *options, const char *format,
                                          const picture_encoder *const offered[]) {
  if (format != NULL) return encoder_named("format", format, offered);
  char names[64] = "";
  return choose(promised_format(dw_arg_extension_in(options, "output")), offered, names)
             ?: encoder_for(dw_arg_in(options, "output", DW_STRING)->string, offered);
}
