# `extend` took no focus

> Bug, [media](areas/media.md).

An outside test of the media functions found that imgproxy's `ex:1:fp:0.5:0.5` got 400.

**Cause.** The gateway passed the focus on, and `thumbnail` read only a gravity there.

**Fix.** `extend` reads its place as a region does.

**Test.** `PictureEditsTest`. It costs nothing.
