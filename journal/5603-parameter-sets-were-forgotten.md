# Parameter sets that were given once were forgotten

> Bug, [media](areas/media.md).

An outside test of the media functions found that a clip whose encoder was restarted, and gave its new sets before one keyframe only, decoded with the header's sets from the next keyframe on. The frame was 46 levels off with success, or was refused.

**Cause.** A seek skips the packet with the sets, and the timeline carried only those that the demuxer announces.

**Fix.** A keyframe without sets gets the latest earlier ones, in excerpts and in the segments that `stream` copies. Finding them reads the earlier keyframes of an MP4, and all earlier packets of another container.

**Test.** `ChangingClipsTest.setsThatAreGivenOnceHoldForLaterKeyframes`.

**Cost.** That search, for clips whose first keyframe has sets and whose wanted one has none. Any other MP4 of H.264 or HEVC costs one read of 4 KiB.

**Still open.** A clip whose first sets are only in its header is not searched. Every phone's clip looks like that, and each preview would need a read for every earlier keyframe.
