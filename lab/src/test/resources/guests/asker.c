// Sends `source` to the URL that the setting `url` names, and saves the reply with attributes.
#include <driftwood.h>

int main(void) {
  dw_object source = dw_open(dw_arg_string("source"));
  dw_header headers[] = {{"Authorization", "Bearer ", "TOKEN"}, {NULL, " and more", NULL}};
  dw_reply reply = dw_fetch(dw_setting("url"), (dw_request){.method = "PUT", .headers = headers, .header_count = 2, .object = &source});
  dw_put_with(dw_arg_string("output"), reply.body, reply.length,
              (dw_attributes){.cache_control = "max-age=5", .metadata = (const char *const[]){"Verdict", "fine", NULL}});
  printf("%d %s", reply.status, dw_reply_header(reply, "x-seen"));
}
