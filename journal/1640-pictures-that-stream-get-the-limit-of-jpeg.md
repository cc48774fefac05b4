# Pictures that stream get the limit of JPEG

> Decision, [media](areas/media.md).

A phone's HEIC of 16,320 x 12,240 pixels and 2.4 MB was `too_large`. The limit went by the format's name: 268 megapixels for
JPEG, and 67 for the rest. What the smaller limit protects is memory, and that depends on how a file is laid out.

The rule is now that a picture may have 268 megapixels, and whatever is held at once may have 67. So a plain PNG, a TIFF in strips
or tiles, and a HEIC or AVIF in tiles get the larger limit. These keep the smaller one:

| Picture | What is held |
|---|---|
| An interlaced or animated PNG, and a GIF | The canvas |
| A HEIC or AVIF with alpha | The alpha plane |
| One strip of a TIFF, and one row of tiles | That band |
| WebP | A lossless picture whole. Of a lossy one, libwebp's shrunk picture, which for a large output is the whole too |

The phone's own embedded thumbnail would have been quicker, and is still not used: see journal 85.

The first version of the test compared through ImageMagick over a red background, and found 26 dB between a grey PNG and its
reference, where the same samples as RGB passed. It now compares through FFmpeg.
