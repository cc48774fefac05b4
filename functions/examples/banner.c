// Makes a banner of the top third of a photograph, and a small square of that banner.
//
//   ./driftwood build functions/examples/banner.c -o banner.wasm
//
// It takes {"source": "photos/cat.heic", "banner": "site/cat.jpg", "icon": "site/cat.png"}.

#include <driftwood_picture.h>

int main(void) {
  dw_picture picture = dw_picture_open(dw_arg_string("source"), (dw_box){.width = 900});
  dw_picture_crop(&picture, 0, 0, picture.width, (picture.height + 2) / 3);
  dw_picture_save(dw_arg_string("banner"), &picture, 90);
  dw_picture_resize(&picture, (dw_box){64, 64, .cover = true});
  dw_picture_save(dw_arg_string("icon"), &picture, 0);
}
