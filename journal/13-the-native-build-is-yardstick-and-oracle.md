# The native build is both the yardstick and the oracle

> Decision, [testing](areas/testing.md). How is every output checked, and speed judged? Against the same C, built natively.

**Problem.** A benchmark must check every output, and needs each request's native CPU time. Starting `ffmpeg` for each
output would take cores from the cluster that is being measured.

**The yardstick.** We could compile the codecs twice, or link Debian's binaries of the same source packages. Debian's have
SIMD, cost no build time, and were not tuned by the people who want to beat them. So the same C links with those. The
clock starts at `main`, so that loading FFmpeg's shared libraries does not flatter us. On the reference corpus it gives
about 10 ms for each MiB of JPEG, and 103 ms for the mix's mean request in a corpus of 40.

**Pictures** must equal the native output byte for byte, so a check is one comparison. JPEG, H.264 and WebP are exact under
SIMD. Our resizer is too, because its weights are integers from a polynomial; that is why the filter is Catmull-Rom and not
Lanczos, whose sine differs between C libraries.

**Sound** is not exact, because the encoders use floats. Decoded, the worst quarter of a second in four excerpts agreed with
the native one by 28 dB for Opus and 134 dB for MP3. The check asks for 12 dB in every quarter of a second, the same
length, and no complaint from `ffmpeg`. A function is deterministic, so each job is decoded once, and the verdict is kept
with the bytes.

An oracle that shares our C shares our bugs. So the tests judge the same functions with `djpeg` and `ffmpeg`. They found
one that both builds had: `preview` failed on clips with open groups of pictures.

**What the mix asks for.** The design leaves the arguments open. Thumbnails are 320 pixels and tiles 160. A preview is of a
keyframe, and a transcode is 10 s long. Those are the jobs that were measured for the design, and each is the cheap case of its function.
