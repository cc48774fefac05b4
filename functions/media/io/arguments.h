// Arguments that several functions take. They are checked before the first effect.
#pragma once

#include <driftwood.h>

// An object's name: "BUCKET/KEY".
const char *key_argument(const char *name);
const char *key_argument_in(const dw_json *object, const char *name);
