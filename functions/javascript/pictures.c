// The natives of sdk/javascript/picture.js. A picture crosses as an object with a width, a height, channels and pixels.

#include "drawing.h"
#include "natives.h"

static double number_in(JSContext *js, JSValueConst object, const char *name) {
  JSValue member = JS_GetPropertyStr(js, object, name);
  double number = number_of(js, member);
  JS_FreeValue(js, member);
  return number;
}

static dw_bytes bytes_in(JSContext *js, JSValueConst object, const char *name) {
  JSValue member = JS_GetPropertyStr(js, object, name);
  dw_bytes bytes = bytes_of(js, member);
  JS_FreeValue(js, member);
  return bytes;
}

// It shares its pixels with the object.
static dw_picture borrowed(JSContext *js, JSValueConst object) {
  return (dw_picture){number_in(js, object, "width"), number_in(js, object, "height"),
                      number_in(js, object, "channels"), bytes_in(js, object, "pixels").bytes};
}

static size_t size_of(dw_picture picture) { return (size_t)picture.width * picture.height * picture.channels; }

// For the library's calls that free what they are given.
static dw_picture copied(JSContext *js, JSValueConst object) {
  dw_picture picture = borrowed(js, object);
  picture.pixels = memcpy(dw_alloc(size_of(picture)), picture.pixels, size_of(picture));
  return picture;
}

static JSValue handed_over(JSContext *js, dw_picture picture) {
  JSValue object = JS_NewObject(js);
  JS_SetPropertyStr(js, object, "width", JS_NewInt32(js, picture.width));
  JS_SetPropertyStr(js, object, "height", JS_NewInt32(js, picture.height));
  JS_SetPropertyStr(js, object, "channels", JS_NewInt32(js, picture.channels));
  JS_SetPropertyStr(js, object, "pixels", new_bytes(js, picture.pixels, size_of(picture)));
  return object;
}

static dw_box box_of(JSContext *js, JSValueConst box) {
  return (dw_box){number_in(js, box, "width"),    number_in(js, box, "height"),   number_in(js, box, "cover"),
                  number_in(js, box, "gravityX"), number_in(js, box, "gravityY"), number_in(js, box, "smart"),
                  number_in(js, box, "hasFocus"), number_in(js, box, "focusX"),   number_in(js, box, "focusY"),
                  number_in(js, box, "dpr"),      number_in(js, box, "enlarge")};
}

static colour colour_in(JSContext *js, JSValueConst object, const char *name) {
  const uint8_t *rgba = bytes_in(js, object, name).bytes;
  return (colour){rgba[0], rgba[1], rgba[2], rgba[3]};
}

// openPicture(name, box)
NATIVE(open_picture) {
  const char *name = text_of(js, given[0]);
  dw_picture picture = dw_picture_open(name, box_of(js, given[1]));
  JS_FreeCString(js, name);
  return handed_over(js, picture);
}

// convertPicture(source, output, box, quality)
NATIVE(convert) {
  const char *source = text_of(js, given[0]), *output = text_of(js, given[1]);
  dw_picture_convert(source, output, box_of(js, given[2]), number_of(js, given[3]));
  JS_FreeCString(js, source);
  JS_FreeCString(js, output);
  return JS_UNDEFINED;
}

// resizePicture(picture, box)
NATIVE(resize) {
  dw_picture picture = copied(js, given[0]);
  dw_picture_resize(&picture, box_of(js, given[1]));
  return handed_over(js, picture);
}

// cropPicture(picture, left, top, width, height)
NATIVE(crop) {
  dw_picture picture = copied(js, given[0]);
  dw_picture_crop(&picture, number_of(js, given[1]), number_of(js, given[2]), number_of(js, given[3]),
                  number_of(js, given[4]));
  return handed_over(js, picture);
}

// rotatePicture(picture, degrees)
NATIVE(rotate) {
  dw_picture picture = copied(js, given[0]);
  dw_picture_rotate(&picture, number_of(js, given[1]));
  return handed_over(js, picture);
}

// filterPicture(picture, blur, sharpen)
NATIVE(filter) {
  dw_picture picture = copied(js, given[0]);
  dw_picture_blur(&picture, number_of(js, given[1]));
  dw_picture_sharpen(&picture, number_of(js, given[2]));
  return handed_over(js, picture);
}

// padPicture(picture, margins, rgb), of which the last is empty for a transparent ground
NATIVE(pad) {
  dw_picture picture = copied(js, given[0]);
  dw_bytes rgb = bytes_of(js, given[2]);
  dw_picture_pad(&picture, number_in(js, given[1], "left"), number_in(js, given[1], "top"),
                 number_in(js, given[1], "right"), number_in(js, given[1], "bottom"),
                 rgb.length == 0 ? NULL : rgb.bytes);
  return handed_over(js, picture);
}

// hashPicture(picture, isThumbHash)
NATIVE(hash) {
  dw_picture picture = borrowed(js, given[0]);
  char *made = number_of(js, given[1]) ? dw_picture_thumbhash(&picture) : dw_picture_blurhash(&picture);
  JSValue string = JS_NewString(js, made);
  free(made);
  return string;
}

// savePicture(picture, name, quality)
NATIVE(save) {
  dw_picture picture = borrowed(js, given[0]);
  const char *name = text_of(js, given[1]);
  dw_picture_save(name, &picture, number_of(js, given[2]));
  JS_FreeCString(js, name);
  return JS_UNDEFINED;
}

// drawPicture(target, source, left, top, opacity)
NATIVE(draw) {
  dw_picture target = borrowed(js, given[0]), source = borrowed(js, given[1]);
  dw_picture_draw(&target, &source, number_of(js, given[2]), number_of(js, given[3]), number_of(js, given[4]));
  return JS_UNDEFINED;
}

// pictureOfText(bytes, style)
NATIVE(text) {
  dw_bytes utf8 = bytes_of(js, given[0]);
  text_style style = {.font = bytes_in(js, given[1], "font"),
                      .size = number_in(js, given[1], "size"),
                      .max_width = number_in(js, given[1], "maxWidth"),
                      .alignment = number_in(js, given[1], "alignment"),
                      .fill = colour_in(js, given[1], "fill"),
                      .outline = colour_in(js, given[1], "outline"),
                      .outline_width = number_in(js, given[1], "outlineWidth")};
  return handed_over(js, picture_of_text((char *)utf8.bytes, utf8.length, &style));
}

const native PICTURE_NATIVES[] = {
    {"openPicture", open_picture, 2}, {"convertPicture", convert, 4}, {"resizePicture", resize, 2},
    {"cropPicture", crop, 5},         {"savePicture", save, 3},       {"drawPicture", draw, 5},
    {"pictureOfText", text, 2},       {"rotatePicture", rotate, 2},   {"filterPicture", filter, 3},
    {"padPicture", pad, 3},           {"hashPicture", hash, 2},       {0},
};
