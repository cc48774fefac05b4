// Linked last, so that the heap starts a page. Its alignment also makes the zeroed variables start one, and the C library's
// come first there. Otherwise the codecs' sizes decide how many pages those lie across, which all travel (journal 3590).

#include <driftwood.h>

__attribute__((used, aligned(DW_PAGE_BYTES))) static char page_start;
