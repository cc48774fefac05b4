# The rate of sound, clean apertures and dark posters

> Decision, [media](areas/media.md).

These were left open in [3281](3281-copied-segments-did-not-play-alone.md), [3282](3282-bandwidth-was-guessed.md) and [3321](3321-the-site-judged-uploads-by-name.md).

**Sound over its `BANDWIDTH`.** Declaring the worst case would double the figure of every clip, and taking the bits from the video does nothing for a copy. So a segment's sound that exceeds its peak is
encoded again at three quarters of the rate, up to four times. Only that segment is duller. The encoder is opened at the usual rate and lowered afterwards, since its choice of windows follows
the first, and must match its neighbours'. The time of the further attempts was not measured, and nobody has listened to them.

**`clap`.** A stream now shows only the clean aperture, so such video is encoded. `preview` and `probe` still give the stored frame, since their sizes would change for clips that are stored already.

**A black poster.** A fixed `at_ms` fails for shorter clips, and a trigger cannot know the length. `preview` has `skip_dark`, which costs nothing more for a light first frame.

**Not changed.** 1080p with x264's groups of 250 frames has no 720p variant. Its segments would have 230 million pixels, and [3280](3280-variants-differed-in-time.md) measured 6.3 s of 10 for
330 million of a made-up clip in native code. Raising the limit needs a measurement of real clips in the engine, or a missing size becomes a stream that fails.

**Tests.** `StreamRatesTest`, `CopiedVideoTest` and `PreviewTest`.
