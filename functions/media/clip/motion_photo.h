// A phone's motion photo is a JPEG, HEIC or AVIF picture that is followed by an MP4 clip.
#pragma once

#include "clip/tags.h"

// Finds that clip. False if the object is anything else. Moves the reader.
bool find_motion_photos_clip(reader *source, byte_range *clip);
