/*
 * Pictures for C functions: the library that the shipped `thumbnail` is made of. `driftwood build` links it when a
 * source includes this header. docs/functions.md has an example.
 *
 * It reads JPEG, PNG, WebP, HEIC, AVIF, JPEG XL, GIF, BMP, TIFF and the previews of raw files, and of an animation the
 * first frame. A picture in memory is upright and in sRGB. As in the rest of the SDK, a call that cannot do its job ends
 * the function with a message.
 */
#ifndef DRIFTWOOD_PICTURE_H
#define DRIFTWOOD_PICTURE_H

#include "driftwood.h"

/* Rows follow one another from the top, without gaps. You may change the pixels. */
typedef struct {
  int width, height;
  int channels; /* 1 for grey, 3 for RGB, or 4 for RGBA whose colours are multiplied by their alpha */
  uint8_t *pixels;
} dw_picture;

/*
 * A size to shrink to. A picture keeps its shape, and a side of zero is unlimited. With `cover`,
 * the picture is cut to the shape of the box, so that it fills it. The gravity then says which part stays: -1 is the
 * left or the top, 0 is the middle, and 1 is the right or the bottom.
 */
typedef struct {
  int width, height;
  bool cover;
  double gravity_x, gravity_y;
  bool smart;     /* in place of the gravity, keeps the part that has detail, strong colour or skin */
  bool has_focus; /* in place of the gravity, keeps the part around this point, in fractions of the sides */
  double focus_x, focus_y;
  double dpr;   /* multiplies the box, unless it is zero */
  bool enlarge; /* lets a picture that is smaller than the box grow */
} dw_box;

/* Shrinks while it decodes, which is far cheaper than resizing afterwards. (dw_box){0} gives the whole picture. */
dw_picture dw_picture_open(const char *key, dw_box box);

/* These replace the picture with the result, which may have other channels. */
void dw_picture_resize(dw_picture *picture, dw_box box);
void dw_picture_crop(dw_picture *picture, int left, int top, int width, int height);
void dw_picture_rotate(dw_picture *picture, int degrees); /* clockwise, by a multiple of 90 */
void dw_picture_blur(dw_picture *picture, double sigma);
void dw_picture_sharpen(dw_picture *picture, double sigma);

/* Lays it on a larger ground, which has the colour of these three bytes, or is transparent if they are NULL. */
void dw_picture_pad(dw_picture *picture, int left, int top, int right, int bottom, const uint8_t *rgb);

/* Lays another picture over it, such as a watermark. What falls outside is left out. The opacity is from 0 to 1. */
void dw_picture_draw(dw_picture *picture, const dw_picture *other, int left, int top, double opacity);

/* A short text from which a page paints a placeholder. A ThumbHash is in Base64. It is yours to free(). */
char *dw_picture_blurhash(const dw_picture *picture);
char *dw_picture_thumbhash(const dw_picture *picture);

/*
 * Writes JPEG, WebP or PNG, as the key's extension says, with that content type and no metadata. A key without an
 * extension gets JPEG. The quality is from 1 to 100, or 0 for the usual one. The picture is yours to free.
 */
void dw_picture_save(const char *key, const dw_picture *picture, int quality);

/* The same, and AVIF too. That encoder adds 2 MiB to a module, and a while to its deployment. */
void dw_picture_save_with_avif(const char *key, const dw_picture *picture, int quality);

/*
 * Opens and saves in one step, as `thumbnail` does. From JPEG to JPEG that takes a sixth less time, since the pixels never
 * become RGB, and an animation that is saved as WebP keeps its frames.
 */
void dw_picture_convert(const char *source, const char *output, dw_box box, int quality);

void dw_picture_free(dw_picture *picture);

#endif
