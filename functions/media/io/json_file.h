// JSON that a person may have written and saved with any editor.
#pragma once

#include <driftwood.h>

// Fails with "bad_media" unless the object is JSON in UTF-8, and says where it is not. `expected` is what the caller needs
// it to be, such as "a JSON list". Give the result to dw_json_free().
dw_json *json_file_read(const char *key, size_t max_bytes, const char *expected);
