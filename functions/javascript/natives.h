// The functions that C gives to sdk/javascript/, which checks their arguments and builds the API of scripts on them.
#pragma once

#include <driftwood.h>
#include <math.h>
#include <quickjs.h>

// QuickJS pads the arguments with `undefined`, up to the count that the function was registered with.
#define NATIVE(name)                                                                                 \
  static JSValue name(JSContext *js, [[maybe_unused]] JSValueConst self, [[maybe_unused]] int count, \
                      [[maybe_unused]] JSValueConst *given)

typedef struct {
  const char *name;
  JSCFunction *function;
  int count;
} native;

// Each list ends with an entry that has no name.
extern const native PROCESS_NATIVES[], OBJECT_NATIVES[], OUTSIDE_NATIVES[], PICTURE_NATIVES[];

// The bytes of a Uint8Array, which stay where they are for as long as the array is an argument.
dw_bytes bytes_of(JSContext *js, JSValueConst array);
double number_of(JSContext *js, JSValueConst value);

// A string in UTF-8. Give it to JS_FreeCString.
const char *text_of(JSContext *js, JSValueConst value);

// A Uint8Array that takes over a block from malloc.
JSValue new_bytes(JSContext *js, uint8_t *block, size_t length);

// A resource of the module, followed by a NUL, in a block from malloc. Its bytes are NULL if there is none.
dw_bytes load_resource(const char *name);

// Call it before what may end the start-up. `entropy` names the time or randomness, if that is what the script looks at.
void prepare_for_first_look(JSContext *js, const char *entropy);

// Makes the next Math.random() ask the host for a new seed.
void forget_random_state(void);
