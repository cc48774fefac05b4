# A clip that changed its shape was squeezed

> Bug, [media](areas/media.md).

An outside test of the media functions found that a square became 3.2 times as wide as it was high after a phone was turned, in MP4s, streams and animations.

**Cause.** Every frame was resized to the first one's size.

**Fix.** Each frame is fitted within that size, with bars. Proportions within 2% count as one, so that a call which goes from 1280 x 720 to 854 x 480 gets no bar of one pixel.

**Test.** `ChangingClipsTest` joins random pieces in five codecs and profiles, and checks a square in each piece of every output.

**Cost.** One copy of each frame that has bars.
