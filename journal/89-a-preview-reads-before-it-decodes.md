# A preview reads before it decodes

> Decision, [media](areas/media.md). How is a preview always the frame that was asked for? It chooses from the packets before it decodes any. Real files found five more faults.

## The problem

`preview` decoded at most about 30 frames from a keyframe, and then returned the frame that it had reached. At x264's default
interval of 250 frames that could be 6.6 s early. It also knew only H.264 in MP4, and `transcode` only WAV and FLAC.

## Which frame is on screen

The old code stopped at the packet whose time and duration covered the moment. With a variable frame rate and B-frames
that is wrong, because MP4 gives durations in the order of decoding, so a packet may carry another frame's. Matroska has no
decoding times at all.

| Option | Verdict |
|---|---|
| Decode until a later frame comes out, as players do | Always right. But it decodes frames that are not needed, cannot skip those that nothing refers to, and carries a decoder whenever a read moves the function |
| **Read the packets first, choose from their times, and then decode** | Kept |

Reading stops once no later packet can be shown earlier: after 16 more frames, or in MP4 when the decoding time has passed
the moment. The decoder is then told exactly which frames are wanted, and the function fails unless those very frames come
out. A moving preview is the same thing with more moments. The cost is that the packets of one group of pictures are held in
memory, up to 128 MiB. The continuation at the first read went from 33.5 to 29.2 KB.

We do not estimate whether a frame can be reached in time. A frame costs between 1 and 50 ms, depending on what is in it, so
an estimate would refuse clips that work. Only what is hopeless fails at once, and the rest is left to the CPU limit.

## What real files showed

We took 932 distinct files from Debian's packages: the test media in the sources of Firefox, Mutagen and TagLib, and the
clips and sounds of `forensics-samples-files`, `python3-imageio`, `gnome-user-docs` and `sound-theme-freedesktop`. Many are
broken on purpose. The native build was compared with ffmpeg, at up to five times in each clip and two in each recording.

| Found | Cause | Now |
|---|---|---|
| A screen recording in WebM failed after its first frame | Its container calls every frame a keyframe. HEVC would have decoded from grey, and said nothing | We read the frame's own header |
| A clip in 4:4:4 was "damaged" everywhere but near its start | x264 wrote that format wrongly until 2017, and FFmpeg allows for it only if it has seen the first frame | We look for x264's version there |
| ADTS could not be sought in | It has no timestamps until a decoder has run | We count its packets |
| An Ogg file from a screen recorder had a "gap" on every page | Its timestamps are nonsense | Ogg's are used only to seek, and its checksums find damage |
| Short excerpts were up to 10 ms off | Matroska rounds to a millisecond, and muxers disagree on what a Vorbis packet's time means | The first 5 s are reached by decoding |

Afterwards, 1,234 previews had the right time and looked like ffmpeg's frame, and none had a wrong time. Three of the right
time were only 25 to 28 dB alike. We refused one that ffmpeg decodes from the start but cannot seek to either, 74 in files
about which ffmpeg complains too, and 55 in codecs that we lack. Of about 1,000 excerpts of sound, 897 matched. We examined six of
the 20 that differed at 8 kHz, and they agreed at their full rate. Five had another length, in files with broken timestamps, and
the rest were refused: most as truncated, which they are. `probe` agreed with ffprobe on 811 of the 860 files that ffprobe
reads. It refused nine, mostly MP3 of a few frames. The other differences were estimated lengths, and headers that lie or say nothing.

The WebAssembly modules then ran on all of those files, and on 30,000 copies with a few bytes changed or the end cut off.
None took more than 3 s. One fault showed only there: dav1d needs more than the SDK's 256 KiB of stack for real AV1, and trapped,
which the tests' quickly encoded clips had never made it do. With a larger stack nothing trapped. Three clips that the native
build decodes are refused: two damaged ones, and a WebM file whose index is off by one byte.

## One parser for everything

Sound now goes through FFmpeg's demuxers and decoders too, so our WAV parser and libFLAC are gone. FFmpeg skips damage where
it can, which here would be a wrong answer. So the recipe makes its Matroska and Ogg demuxers and its HEVC decoder report it.
The native build, which links Debian's FFmpeg, lacks those edits, so it is an oracle only for files that are not damaged.

Linking FFmpeg's list of decoders would put all of them into every module. The recipe empties that list, and each function
names the decoders that it wants. That is also how a build leaves out the formats that carry patents.

## HDR

The resizer works in 8 bits, in which PQ shows bands. Tone mapping every pixel of a 4K frame would be too slow for a
moving preview. So blocks are averaged at full precision down to 1.5 to 3 times the wanted size, mapped, and then resized.
No standard says how to tone-map. We keep light up to half of diffuse white as it is, so that faces look as in the ordinary
version of a clip, and compress the rest on the brightest channel, which keeps hues.
