// Saves what a function has made.
#pragma once

#include "io/memory.h"

// The media type that these bytes announce in their signature, or "application/octet-stream".
const char *content_type_of(const buffer *encoded);

// Print the result first. The limit on output is then met before the object is written.
void save_after_printing(const char *key, const buffer *encoded, const char *content_type);

// Saves an encoded picture or sound with the content type of its bytes, whatever the object's name suggests.
void save_media(const char *key, const buffer *encoded);
