# Sound that began late in an MPEG-PS was missed

> Bug, [media](areas/media.md).

**Found** by an outside test of the clients: `probe` left it out, and `transcode`, MP4 previews and `stream` failed.

**Cause.** A program stream announces no tracks, and only its first 2 MiB and its end were searched.

**Fix.** Whoever would conclude that there is no sound, or no video, first searches on, unless the stream's system header rules sound out.

**Test.** `UntimedClipsTest.aProgramStreamsSoundMayBeginAnywhere`.

**Cost.** A silent program stream whose header does not say so is read whole by each call that wants sound, and so by each segment.
