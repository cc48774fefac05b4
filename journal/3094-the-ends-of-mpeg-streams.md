# The ends of MPEG streams were mistimed

> Bug, [media](areas/media.md).

**Found by** an outside test of the media functions. The first two rows came with [entry 2923](2923-times-of-program-streams.md).

| How it showed | Cause | Fix |
|---|---|---|
| `probe` left out a pause before a program stream's last frame | It counted along the times of decoding, and nothing is decoded while the last frames are shown | The written times of showing count too, and alone if every frame has one |
| After a dropped frame, `preview` showed that last frame 3 s early | Retiming gave the last frames an even pace | None of them is shown before its own written time |
| `probe` gave 7,040 ms for a transport stream that begins between keyframes and plays for 4,000 | Only program streams were measured. Others got FFmpeg's declared length | Both are measured from the first frame that can be shown, and so is their sound |
| Sound alone was about 200 ms short | The declared length ends at the last written time | Its frames are counted |

We compared 100 streams of five encoders with FFmpeg: whole, cut, and with pauses and dropped frames. The old build differed for 38 and this one for 11, each of which differed before too.
Four of those are cut streams of MPEG-4, for which FFmpeg also shows frames from before the keyframe.

**A wrong guess.** We distrusted a first time that may belong to the next frame. In HEVC that test is true of a file's first packet, which nothing precedes.

**What is left.** Where small frames have no times, a pause among them [is still not seen](2923-times-of-program-streams.md), and one after the first frame can count twice in the length.
Sound that outlasts its video still ends with its last written time.

**Test.** `MpegStreamEndsTest`, whose cases all failed with the old modules. **Cost.** `probe` and `stream` read a transport stream up to its first keyframe twice.
