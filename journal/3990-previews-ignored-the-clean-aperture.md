# Previews ignored the clean aperture

> Bug, [media](areas/media.md).

A stream showed only what an MP4's `clap` box leaves, but `preview` and `probe` gave the whole stored frame ([3602](3602-sound-apertures-and-posters.md)). The box is now read wherever a clip is opened,
and one function gives the part that is shown. `CopiedVideoTest.onlyTheCleanApertureIsShown` checks all three.

My first version failed `ProbeTest.readsOnlyTheHeaderOfALargeClip`. Each search for a box began at the file's start, so a clip whose index is at its end had both ends read again.
The searches for fragments and for edits already did that. The index is now found once, just before the demuxer goes there.
