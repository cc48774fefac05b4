# A sound track failed every segment, or lost its end

> Bug, [media](areas/media.md).

**Found by** an outside test of the clients.

**How it showed.** A clip whose sound track had no packet, or was DTS, got its playlists and then 422 for each segment. A WebM without a length, whose
picture stood still from 4 s while its sound went on to 12 s, was streamed as 4 s.

**Cause.** The playlist took any track for sound, and only a segment opened it. A missing length was measured on the video alone.

**Fix.** The playlist opens the sound as a segment does. An empty track counts as none, in `preview`'s MP4 too. Sound without a decoder is left out, and a comment in
the playlist says so: refusing would have broken the promise that any clip plays. An MP4 of it still fails and names the codec, since it is saved. Sound that is refused for
another cause, such as encryption, now fails the playlist.
`container_measure` reads both tracks. `probe` and `preview` had the same mistake, and use it too.

**Tests.** `UnevenStreamsTest.aClipPlaysWithoutSoundThatIsEmptyOrHasNoDecoder` and `aRecordingWithoutALengthLastsAsLongAsItsSound`.

**Cost.** The first playlist decodes one packet of sound. To know that a track is empty takes the whole file, unless it has an index.
A preview that reaches the last frame of a clip without a length reads its end again.
