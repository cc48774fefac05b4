// An item of the type "iden" is another item, cropped or turned further. Editors write one so as not to encode a photo again.
#pragma once

#include "picture/heif_file.h"

// Replaces each by a copy of that other item with both their transformations. One that makes no sense is left to fail if
// it is shown.
void heif_resolve_identities(heif_file *file);
