# 1981. Edits follow the resizer

> Decision, [media](areas/media.md). Edits follow the resizer.

## The problem

Sites ask for a density, a focal point, a smart crop, a blur, padding and a watermark. None may cost more than in sharp, or burden a plain thumbnail.

## Choices

- **Geometry costs nothing.** Turns, regions, fits and focal points only change the resizer's plan, so a JPEG still stays in planes. The plan is now made on
  the axes that a viewer sees, and mapped to the stored ones once. Before, each wish was mapped by itself.
- **A smart crop** resizes the whole picture to the covering scale, and judges 64 x 64 cells of that. Decoding twice was not built. On 13 real photos it
  kept the subject of 11, which is model-labelled. In the other two, of one scene, wood passed for skin.
- **A blur is the resizer with another filter.** Its bell is cut off where libvips cuts it, so that a site's sigma looks as it did. From a sigma of 5 it is
  computed at two points in each sigma and enlarged. With four points, from a sigma of 8, a sigma of 7 took 91 ms in a run in which sharp took 85.
- **A watermark is loaded before the source,** because an animation needs it for its first frame. It travels, so it is loaded no larger than it can be shown.
- **A resizer that only copies** now skips its two passes. A conversion without a size went from 65 to 60 ms.

## Beside sharp

CPU ms from JPEG to JPEG, the least of seven. sharp is 0.35 on one thread. It ran a few minutes earlier, and this host's load moves times by a third.

| | 800 to 400 pixels | sharp | 4,000 to 2,000 | sharp |
|---|---|---|---|---|
| No size | 4.0 | 5.3 | 60 | 90 |
| `dpr` | 2.1 | 5.9 | 31 | 77 |
| `focus` | 1.6 | 5.0 | 21 | 73 |
| Smart | 2.2 | 12.0 | 29 | 81 |
| `blur` of 1, 3, 7 and 20 | 2.9 to 3.2 | 7.2 to 9.7 | 46 to 52 | 81 to 98 |
| `sharpen` | 4.6 | 13.8 | 58 | 194 |
| `rotate` | 2.0 | 8.6 | 34 | 121 |
| `padding` | 3.9 | 7.6 | 78 | 84 |
| `watermark` | 3.7 | 11.5 | 58 | 157 |
| ThumbHash | 3.9 | 12.5 | 44 | 128 |
