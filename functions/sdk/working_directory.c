/*
 * Starts a program in /tmp. WASI has no working directory, so its C library keeps one of its own, which begins as "/".
 * `driftwood build` links this into every program.
 */
#include <unistd.h>

extern char *__wasilibc_cwd;

__attribute__((constructor)) static void start_in_scratch_folder(void) { __wasilibc_cwd = "/tmp"; }

/*
 * The library resolves paths against its working directory only if the linker has seen chdir(). Nothing calls this, so a
 * program that uses no paths still links none of that code.
 */
int dw_mention_chdir(const char *path) { return chdir(path); }
