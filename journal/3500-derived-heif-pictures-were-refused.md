# Derived HEIF pictures were refused

> Bug, [media](areas/media.md).

An editor can crop or turn a HEIC without encoding it again, by making the primary item an `iden` of the old one. We knew only coded items and grids, so such a file
failed as `bad_media`, as did overlays (`iovl`), grids of derived tiles, and a primary `tmap`.

- **An identity is folded into its input** when the index is read: a copy of that item, with both crops and turns composed. So it streams, reads only the tiles that a crop
  needs, and `probe` needs no code for it. Drawing it as a layer would have been one mechanism less, but holds a photo of 12 megapixels in 48 MB.
- **Overlays, and grids of derived tiles, are drawn on a canvas,** each layer through the ordinary loader. Layers may name each other, so depth, count and pixels are limited for the
  whole file, and so now are the bytes that are decoded.
- A `tmap` shows its base picture, since gain maps are ignored.

One case is still refused: an identity with a coded alpha plane of its own, over an input that is itself turned or cropped. We know of no writer of that.

Debian's encoders write none of these, so `DerivedHeifTest` builds the index itself. ImageMagick judges the results, and libheif 1.15 one identity. 3,000 seeded mutations of an overlay's
index gave only `bad_media`, `too_large` or a picture. No file from a real editor was at hand.
