# A clip's end was cut off

> Bug, [media](areas/media.md).

An outside test of the media functions found that `convert` and `stream` lost the end of delayed sound, and of a WebM whose header says too little. `probe` took 8 s of fragments that begin at ten minutes for 608 s. A browser's recording lost its last frame.

**Cause.** The length was the longest track's, wherever it began. The timeline and `probe` each corrected some cases.

**Fix.** `clip/length.c` gives every function the length from the first frame to the latest end of a played track. In Matroska, whose length no index backs, whoever relies on it reads on from the keyframe before that end. A last frame that states no length stays as long as the one before it.

**Test.** `OneTimelineTest`.

**Cost.** Each playlist, segment and part of a Matroska clip reads its last group of frames, or all of it if it has no cues. `probe` reads all of a fragmented clip that begins late, and a Matroska clip with sound up to its first keyframe. It no longer counts sound from before the first frame, which `PlayableClipsTest` had expected although no `at_ms` could reach that far.

**Still open.** `probe` believes a Matroska header. It promises to read little, and the demuxer cannot be made to load the cues without reading on to the next keyframe, which may be the whole file.
