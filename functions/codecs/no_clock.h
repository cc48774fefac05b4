// For codecs that read the clock only to put a date in what they make. The result of a function that has seen the time
// cannot be reused.
#pragma once

#include <time.h>

#define time(result) ((time_t)0)
