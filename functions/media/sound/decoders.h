// The codecs of sound that the functions read.
#pragma once

#include "clip/container.h"

decoder_finder find_sound_decoder;
