// The natives that read settings and ask other services.

#include "natives.h"

// setting(name) gives a string, or undefined.
NATIVE(setting) {
  prepare_for_first_look(js, NULL);
  const char *name = text_of(js, given[0]);
  char *value = dw_setting(name);
  JSValue result = value ? JS_NewString(js, value) : JS_UNDEFINED;
  free(value);
  JS_FreeCString(js, name);
  return result;
}

// fetch(head, body, descriptor, isAfterCommit) gives the status, the length of the reply's head, and that head with the body.
NATIVE(fetch) {
  prepare_for_first_look(js, NULL);
  dw_bytes head = bytes_of(js, given[0]), body = bytes_of(js, given[1]);
  uint32_t lengths[2];
  int status = dw_host_fetch((const char *)head.bytes, head.length, body.bytes, body.length, number_of(js, given[2]),
                             JS_ToBool(js, given[3]), lengths);
  uint8_t *bytes = dw_alloc(lengths[0] + lengths[1]);
  dw_host_take_results(bytes);
  JSValue reply = JS_NewArray(js);
  JS_SetPropertyUint32(js, reply, 0, JS_NewInt32(js, status));
  JS_SetPropertyUint32(js, reply, 1, JS_NewUint32(js, lengths[0]));
  JS_SetPropertyUint32(js, reply, 2, new_bytes(js, bytes, lengths[0] + lengths[1]));
  return reply;
}

const native OUTSIDE_NATIVES[] = {
    {"setting", setting, 1},
    {"fetch", fetch, 4},
    {0},
};
