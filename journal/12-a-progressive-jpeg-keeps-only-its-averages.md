# A large progressive JPEG keeps only its averages

> Decision, [media](areas/media.md). How does a huge progressive JPEG fit in memory? Only each block's average is kept.

**Problem.** `thumbnail` promises that a 60 MiB photo needs little memory. A sequential JPEG streams by nature. A
progressive one does not: libjpeg holds every coefficient until the last scan, at 3 bytes a pixel or more. For the
corpus's largest photos, of about 170 megapixels, that is all of a function's 512 MiB.

At one eighth of the size, a block of 8 x 8 becomes its average, and averages have scans of their own.

| Option | Verdict |
|---|---|
| libjpeg as it comes | For a 17-megapixel photo: 305 to 378 ms natively, and 51 MB of coefficients |
| Stop after the first scan | Not built. libjpeg still allocates every block, the averages lack their last bit, and a truncated file would succeed |
| **Back libjpeg's virtual arrays with a plane of averages, and skip the other scans with `memchr`** | 19 to 25 ms, and 0.8 MB |

The two thumbnails agree to 52 dB. They differ at all because libjpeg would have rebuilt half-resolution colour from
2 x 2 coefficients, where we repeat the average.

The first version never ended: libjpeg waits for the input to get past the row that it is about to output, and a skipped
scan never advances. Skipping now says that the scan reached its last row.

**Cost.** It uses `jpegint.h`, which libjpeg does not promise to keep. Damage inside a skipped scan goes unnoticed, though
it cannot change the result. A progressive photo that shrinks less than eightfold is still held whole.
