/*
 * Starts a program in /tmp. WASI has no working directory, so its C library keeps one of its own, which begins as "/".
 * `driftwood build` links this into every program, in place of the library's file that defines the two names below.
 * Setting the variable at start-up would change a page, which would then travel with every continuation.
 */
#include <errno.h>
#include <string.h>
#include <unistd.h>

char *__wasilibc_cwd = "/tmp";

__attribute__((weak)) char *getcwd(char *buffer, size_t size) {
  if (buffer == NULL) return strdup(__wasilibc_cwd);
  if (size > strlen(__wasilibc_cwd)) return strcpy(buffer, __wasilibc_cwd);
  errno = size == 0 ? EINVAL : ERANGE;
  return NULL;
}

/*
 * The library resolves paths against its working directory only if the linker has seen chdir(). Nothing calls this, so a
 * program that uses no paths still links none of that code.
 */
int dw_mention_chdir(const char *path) { return chdir(path); }
