# Damage that our decoder had noticed was painted over

> Bug, [media](areas/media.md).

An outside test of the media functions found that 36 of 150 clips with a run of zeros in a frame gave a wrong frame with success. [An earlier entry](3840-an-outside-test-of-the-clip-decoders.md) had held that only checksums could tell.

**Cause.** Our decoders saw that a slice ended in the wrong place, but declined damage just as they decline a tool that they lack. FFmpeg then decoded the clip, and noticed nothing.

**Fix.** A frame whose slice data break the rules is marked, and fails the function. Three zeros within a needed slice fail it too, whichever decoder reads it. Those 150 are now all refused. HEVC's changed lists, which no encoder here writes and so no test had checked, are left to FFmpeg.

So that no whole file is refused, these are still left to FFmpeg: bytes after a slice that ends with its row, a slice of HEVC that ends within a row together with its data, and a value in HEVC that only our kernels cannot hold. Zeros may pad a slice, or begin a start code within one.

**Test.** `DamagedFramesTest`.

**Cost.** One pass over the coded bytes, which looks at about every third. Of 526 whole clips from x264 and x265 at random settings, in MP4, Matroska and MPEG-TS, none was refused, and each gave the same still as before. Their native previews took 4.87 s of CPU time against 4.82 s, on a busy machine.

**Still open.** CAVLC finds its place again after a flipped bit, and what it then decodes is a valid frame.
