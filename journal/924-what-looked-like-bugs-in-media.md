# What looked like bugs in media, and is not

> Bug, [media](areas/media.md).

These were in doubt, and most were compared with other programs. Nothing was changed for them.

| What happens | Why it is right |
|---|---|
| EXIF after a PNG's pixels does not turn it | The standard's third edition puts `eXIf` before the pixels. Chromium turns the picture if it is there, and not if it comes after them, where ImageMagick 6 writes it. Nor does `convert -auto-orient`. The thumbnail is what a viewer sees |
| A rotation in H.264's SEI messages does not turn a preview | A clip's rotation is that of its track. Chromium and `ffprobe` ignore the message too. `ffmpeg` turned the frame at 0 s, which carries it, and not the one at 1 s |
| The only edit of a fragmented clip has no end | Its header may be written before its length is known. With an edit of 1 s in a clip of 3 s, Chromium and `ffprobe` both say 3 s, as we do, and `ffprobe` reads all 75 frames |
| A live WebM with zeros or text after it is `bad_media`, if a call reaches its end | Its segment lasts to the end of the file, so those bytes are invalid elements within it, just where a copy that was interrupted has them. `ffmpeg` reports an error, and we have always refused it. Only a JPEG is promised such tolerance. Chromium's own recordings pass |
| A WebP whose last few bytes are zeros can pass | 13 of 656 did, none with over 36 zeros. `dwebp` and `webpinfo` find nothing wrong with any of them. They are valid files of a slightly different picture, and the format has no checksum |
| A GIF that is cut exactly after a frame passes | It is a whole, shorter GIF without the end mark, which some encoders leave out |
| `cpu_limit` can end a `thumbnail` between two writes | All is encoded before the first, so this takes a call that has all but used up its time. No check beforehand can rule it out: after a crash between the writes the call runs again, and may be slower on that node. The failure lists what was saved. This one is by reading |
| Some garbled MP4s take many seconds | We mutated 10,859 files of the kinds that the latest checks read. None trapped. Ten were slow, all of them fragmented clips. In the eight that we looked at a track had lost its `tkhd`, and the one that we profiled spent its time in FFmpeg's demuxer. On a node, nine ended within their CPU time, and one as `cpu_limit` with nothing written |
