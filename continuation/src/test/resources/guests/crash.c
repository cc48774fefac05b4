// Traps three calls deep, after an effect.
#include <driftwood.h>

__attribute__((noinline)) void poke(volatile char *at) {
  *at = 1;
  printf("poked %p", at);
}

__attribute__((noinline)) void visit(void) {
  poke((char *)-dw_size(dw_open(dw_arg_string("source"))));
  puts("visited");
}

int main(void) {
  visit();
  return puts("done");
}
