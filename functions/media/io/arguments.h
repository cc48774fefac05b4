// Arguments that several functions take. They are checked before the first effect.
#pragma once

#include <driftwood.h>

// An object's name: "BUCKET/KEY".
const char *key_argument(const char *name);
const char *key_argument_in(const dw_json *object, const char *name);

// Which of two formats to write: the one that "format" names, or else the one that the output's
// extension names, or else the usual one. Returns one of the two pointers.
const char *format_argument(const char *output, const char *usual, const char *other);
