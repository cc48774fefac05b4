// A photo is decoded once, to a smaller picture that the cluster keeps as a rendition. Later sizes and crops are made of that.
#pragma once

#include "io/reader.h"
#include "picture/rendition.h"

// If the function was called to make the intermediate of its source, this does so, and returns true.
bool intermediate_make_if_asked(void);

// Makes the renditions from the source's intermediate, unless any of them needs the source. Returns whether it did. That
// depends only on them, the source and the setting `intermediates`.
bool intermediate_render(reader *source, rendition renditions[], int count);
