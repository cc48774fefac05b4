# A mix of real-shaped files

> Decision, [media](areas/media.md).

The mix of phones has clips that are kinder than phones', and HEICs that cost twice as much. So it hid that previews were half of a real
load. `--mix real` has the same jobs on other generated files. The two older mixes make the same bytes as before.

## Clips

The samples are those of AndroidX Media, Immich and PhotoPrism. Each figure is the CPU time of Debian's libavcodec for one second from a
keyframe, as the least of two runs on a busy Xeon, where repeats differed by up to a fifth.

| Shape | Share | Mbit/s | ms | A real clip | Mbit/s | ms |
|---|---|---|---|---|---|---|
| H.264 without B-frames | 50% | 22.3 | 674 | Two Android phones' | 21.7, 21.4 | 620, 502 |
| The same in 4K | 5% | 48.2 | 2,093 | An Android phone's | 47.4 | 1,810 |
| HLG with a pyramid of three B-frames | 20% | 8.5 | 849 | An iPhone's | 10.6 | 1,005 |
| The same at 60 frames a second | 10% | 12.3 | 1,265 | An iPhone 12 Pro's | 15.7 | 1,576 |
| The same in 4K | 5% | 32.3 | 3,172 | An Android phone's | 38.1 | 3,264 |
| HLG without B-frames | 10% | 19.5 | 1,092 | An Android phone's | 20.5 | 1,053 |

The camera rolls as well as pans. The older clips move by whole pixels, so they hardly use interpolation, which is a third of a real one's cost.

**One second is encoded, and repeated.** A second of 4K takes x265 half a minute, and a preview decodes within one second anyway.

**x265 is given a quality and not a rate.** Asked for 8.5 Mbit/s over 30 frames it gave 5.6, and with `strict-cbr` it made up the rest with filler,
which costs nothing to decode. Its rate depends a little on the seed.

## Photos

HEICs have wavefronts, the default scaling lists and a QP for each 16 pixels, at a quality that the seed draws. JPEGs have 12 megapixels.

The first HEICs reached their bit rates with strong grain at a high QP. Above a QP of 30 a result of 2,048 pixels goes to FFmpeg, so they cost up to four times
what they did at 320, which no real one does. They now have faint grain and a low QP.

| Guest CPU in ms, as the least of three | Bits a pixel | 320 pixels | 2,048 |
|---|---|---|---|
| An iPhone 7's HEIC | 0.5 | 98 | 139 |
| Three generated ones | 0.3, 0.7, 1.3 | 84, 151, 210 | 123, 196, 283 |
| Two phones' JPEGs, in another run | | 26, 15 | 85, 77 |
| Two generated ones | 2.9, 1.5 | 20, 13 | 77, 77 |

## What does not match

- x265 marks its outer B-frames as unreferenced, and Apple's encoder does not. So these clips understate what following the lists gains (entry 3741).
- No clip has tiles, sound or Dolby Vision's messages. The sizes of photos do not follow `--median`.
