# A HEIC is cropped by tiles, and does not fork

> Decision, [media](areas/media.md).

Tiles are independent, which offers two things.

**A crop decodes only the tiles that it touches.** Natively, a sixteenth of the benchmark's photo at 200 pixels went from 409 ms at 9bf91d57 to 27. The new
decoder is about a factor of four of that. Six crops, some with edges beside those of tiles, had the same pixels as before.
The price is that damage elsewhere passes unnoticed. An alpha plane is still decoded whole.

**A fork could decode the rows of tiles at once.** A trial function decoded that photo's six rows, and did nothing else. It ran on one node with four
cores of a busy host, through HTTP. These are the second of two rounds of 11 calls.

| | Least wait, ms | Median wait | The node's CPU a call |
|---|---|---|---|
| One row after another | 150 | 186 | 209 |
| A task for each row, which returns its 3 MB of pixels | 99 | 165 | 341 |
| The same, returning a 64th, as if it had shrunk them | 66 | 83 | 225 |

The first kind of fork would fit today's code, and costs 60% more CPU time to wait a tenth less. The second halves the wait for 0% to 8% more. But each
task would have to return partial sums for the output rows that its neighbours share, for every rendition, or else decode those neighbours too.
The measure is calls a second for each core, and a HEIC now waits an eighth of the second that it may, so neither was built. The second is the one to
build if photos of 48 megapixels and more become common.
