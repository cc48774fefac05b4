#include "picture/heif_identity.h"

static bool is_cropped(const heif_item *item) { return item->shown_width != item->width || item->shown_height != item->height; }

static bool is_transformed(const heif_item *item) {
  return is_cropped(item) || item->orientation.mirror_x || item->orientation.mirror_y || item->orientation.transpose;
}

// The identity's crop is of its input as that is shown. False if it is of a picture of another size.
static bool crop_further(heif_item *input, const heif_item *identity) {
  orientation turn = input->orientation;
  uint32_t whole[] = {identity->width, identity->height}, kept[] = {identity->shown_width, identity->shown_height};
  double starts[] = {identity->left, identity->top};
  int x = turn.transpose, y = !turn.transpose;
  if (whole[x] != input->shown_width || whole[y] != input->shown_height) return false;
  input->left += turn.mirror_x ? whole[x] - kept[x] - starts[x] : starts[x];
  input->top += turn.mirror_y ? whole[y] - kept[y] - starts[y] : starts[y];
  input->shown_width = kept[x], input->shown_height = kept[y];
  return true;
}

static bool is_unresolved(const heif_item *item) { return strcmp(item->type, "iden") == 0; }

static void resolve(heif_item *identity, heif_item input) {
  if (input.alpha == NULL && identity->alpha != NULL) {
    // An alpha plane is laid over the stored pixels, so it must not have been coded as they are shown.
    if (is_transformed(&input) && !identity->alpha->is_identity) return;
    input.alpha = identity->alpha, input.is_premultiplied = identity->is_premultiplied;
  }
  if (is_cropped(identity) && !crop_further(&input, identity)) return;
  if (identity->pixel_shape > 0) input.pixel_shape = input.orientation.transpose ? 1 / identity->pixel_shape : identity->pixel_shape;
  input.orientation = orientation_then(input.orientation, identity->orientation);
  heif_take_colours(&input, identity);
  if (identity->unknown_essential[0] != '\0') strcpy(input.unknown_essential, identity->unknown_essential);
  input.id = identity->id, input.is_identity = true;
  *identity = input;
}

void heif_resolve_identities(heif_file *file) {
  heif_item *end = file->items + file->count;
  for (heif_item *item = file->items; item < end; item++) item->is_identity = is_unresolved(item);
  for (int depth = 0; depth < HEIF_MAX_DEPTH; depth++) {
    for (heif_item *item = file->items; item < end; item++) {
      heif_bytes ids = item->inputs;
      const heif_item *input = is_unresolved(item) ? heif_take_input(file, item, &ids) : NULL;
      if (input != NULL && !is_unresolved(input)) resolve(item, *input);
    }
  }
}
