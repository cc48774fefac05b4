// Arguments that several functions take. They are checked before the first effect.
#pragma once

#include <driftwood.h>

// An object's name: "BUCKET/KEY".
const char *key_argument(const char *name);

// Checks that "output" is an object's name, without looking at which. The functions read it just before they write, so
// that calls which differ only in their outputs share all the work until then.
void check_output(void);

// The format that the argument "format" names, or else the one that the name of "output" promises, or NULL.
const char *wanted_format(void);
