# Copied video with long frames stalled players

> Bug, [media](areas/media.md).

**Found by** an outside test of the clients, in Chromium and hls.js: a screen recording or slides in H.264 stopped, or never began. The same video in Matroska played.

**Cause.** Players take a frame of over 100 ms for a hole. Encoding repeats such a frame, but the decision to copy never looked at the times of frames.

**Fix.** Video is copied only if no step in its index is longer than that, and its last frame appears within the clip's last 500 ms. Each segment then has several frames.

**Test.** `UnevenStreamsTest.videoWhoseFramesStayLongIsNotCopiedWithHoles`. The large clip of `PlayableClipsTest` had 5 frames a second and had to be copied, so it now has 10.

**Cost.** One long frame has the whole clip encoded, and by default at no more than 1280 pixels. Encoding only that segment would change the profile within a variant.
