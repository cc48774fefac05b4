# A transport stream of one frame had "no pixels"

> Bug, [media](areas/media.md).

**Found by** an outside test of the media functions, with H.264 and HEVC. `preview` failed as `bad_media`, though `probe` gave the size.

**Cause.** The size came from the demuxer's parser, which no longer has it when the file's last packet is given.

**Fix.** A track without a size gets it from the video's own headers, as in `probe`. Other clips pay nothing.

**Test.** `ClipBeginningsTest.aTransportStreamMayHaveOneFrame`.
