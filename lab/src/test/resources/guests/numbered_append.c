// Writes an object, appends a line to a log, and prints the version and the size that it is told. "then" may be "read" or "fail".
#include <driftwood.h>

int main(void) {
  const char *line = dw_arg_string("line"), *log = dw_arg_string("log"), *then = dw_arg_string("then");
  dw_put(dw_arg_string("output"), line, strlen(line), NULL);
  dw_info told = dw_append(log, line, strlen(line));
  if (strcmp(then, "fail") == 0) dw_fail("as_asked", "it fails after its append");
  if (strcmp(then, "read") == 0 && dw_map(dw_open(log), 0, told.size).bytes[0] != '<') dw_fail("wrong", "the log's start");
  printf("%lld %lld", (long long)told.version, (long long)told.size);
}
