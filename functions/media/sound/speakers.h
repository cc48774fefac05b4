// Decides where each channel is heard when they are mixed down.
#pragma once

#include <libavutil/frame.h>

enum { MAX_CHANNELS = 8 };

// Keeps the speakers that the frame names, if the converter can mix them. Otherwise, and if it names none, as a
// recorder with a channel for each microphone does, it gets a usual set of which none is left out of the mix.
void choose_speakers(AVFrame *frame);
