# Parts of media were dropped without a word

> Bug, [media](areas/media.md).

**Left by** [entry 2445](2445-parts-of-media-that-were-dropped.md), and by the limits.

| What showed | Fix | Test |
|---|---|---|
| A HEIC sequence became a still WebP | Its track is decoded, feeding samples until a frame comes out. Other formats keep the still picture, as before. A track that is turned is refused | `UndecodedPartsTest` |
| HEVC with an alpha layer became opaque | `bad_media`, if the keyframe or the track's parameters have the message `alpha_channel_info`. A second layer alone is no sign, since spatial video has one | `UndecodedPartsTest` |
| An animated GIF that was cut between two frames ended early | An animation without the last mark fails. A still of it is right, and passes | `InterruptedClipsTest` |
| So did a fragmented MP4 | It fails if its `mehd` states a length that is over half a second more | `InterruptedClipsTest` |

No encoder here writes HEVC's alpha, a HEIC sequence or `mehd`, so the tests forge them. That is also why the alpha layer is refused and not decoded.

**What stays open.** A live recording states no length, and may end after any fragment or cluster. One that is cut there is, byte for byte, what its recorder leaves when it is stopped sooner.

**Not a bug.** An opaque HEIC with margins and no format becomes a PNG through imgproxy's URLs. imgproxy's source does the same: where it cannot keep the source's format, padding or extending without a background counts as transparency.

**Cost.** A clip of HEVC with alpha has no preview. An animated GIF from an encoder that leaves out the last mark no longer becomes an animated WebP.
