// The little that OpenH264 needs of C++'s library, and of threads when there is only one.
#include <stdlib.h>

#include "WelsThreadLib.h"

void *operator new(size_t size) { return malloc(size) ?: (abort(), nullptr); }
void operator delete(void *block) noexcept { free(block); }
void operator delete(void *block, size_t) noexcept { free(block); }
extern "C" void __cxa_pure_virtual() { abort(); }

WELS_THREAD_ERROR_CODE WelsMutexInit(WELS_MUTEX *) { return 0; }
WELS_THREAD_ERROR_CODE WelsMutexLock(WELS_MUTEX *) { return 0; }
WELS_THREAD_ERROR_CODE WelsMutexUnlock(WELS_MUTEX *) { return 0; }
WELS_THREAD_ERROR_CODE WelsMutexDestroy(WELS_MUTEX *) { return 0; }

WELS_THREAD_ERROR_CODE WelsQueryLogicalProcessInfo(WelsLogicalProcessInfo *info) {
  info->ProcessorCount = 1;
  return 0;
}
