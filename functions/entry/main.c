// Functions that need the same codecs are linked into modules that differ in one byte of data. A cluster prepares and compiles
// code only once, whatever its data (journal 1961).

// The Makefile defines MEMBERS as EACH(name) for each of those functions, and CHOSEN as the name of one.
#define EACH(name) int name##_main(void);
MEMBERS
#undef EACH

#define EACH(name) name,
static volatile enum { NONE, MEMBERS } chosen = CHOSEN;
#undef EACH

int main(void) {
#define EACH(name) if (chosen == (name)) name##_main();
  MEMBERS
}
