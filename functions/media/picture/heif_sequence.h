// An animated AVIF or HEIC keeps its frames as an MP4 clip does: in one track of colours, and perhaps one of alpha.
#pragma once

#include "picture/heif_file.h"

// Makes those tracks the file's items. Returns false if the file is no sequence.
bool heif_read_sequence(heif_file *file, bool takes_hevc);
