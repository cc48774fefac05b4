# A broadcast is searched from its start

> Bug, [media](areas/media.md).

`cat a.ts b.ts` makes a file that has the same times twice. We [looked at ten places](1960-the-clips-of-camcorders-and-cameras.md) for a clock that goes back, and otherwise trusted
FFmpeg's bisection. ClipFormatsTest showed what that missed. With 3 s of a high bit rate and then 20 s of a very low one, 4000 ms gave the frame 4 s into the second part.
If the first part's clock began at 500 s, it gave that part's last frame. `probe` said 3002 ms of three parts that last 11 s.

| Option | Verdict |
|---|---|
| More places, or more where the bit rate changes | Not built. A second part can always catch up with the first one's clock between two places |
| Read up to the time, then let FFmpeg bisect that much | Not built. The reading has already found the keyframe |
| Read up to the time, and note where the keyframes are | Chosen. It stops at a join, and a later seek goes on from the last keyframe noted |

One rule now says what a join is, for seeking, reading frames and measuring. It looks at times of decoding, and also counts a step forward of over 10 s, because FFmpeg
takes a clock that begins much earlier for one that has wrapped around. A frame beyond a join is refused, also with `keyframe`. `probe` adds up the parts.

Every MPEG stream pays for it, joined or not. These are CPU ms of the native build, from one run on a busy host, for 720p H.264 at 40 Mbit/s.

| | Before | After |
|---|---|---|
| A frame 4.7 s in | 61 | 66 |
| A frame 390 s and 2 GB in | 50 | 1379 |
| `probe` of 259 MB | 17 | 255 |

A function has 10 s and 10,000 effects. So a search reads 1 MiB at a time once it is 8 MiB in, and fails with `too_large` at 4 GiB, where bisection gave an answer.

## Whoever states a length reads the whole file

At first `stream`, and `probe` above 1 GiB, kept to the first and last times. Both were wrong: four joined recordings of 44.5 s and 1 GB each lasted 44.5 s.
`transcode` took a clock that skips ahead, or seems to because it began much earlier, for a pause, and gave silence in place of the second recording.

- `probe` now says 178 s of that file, in 7.6 CPU s of a busy host. Above 4 GiB it is `too_large`, and near that it may meet the limit on CPU.
- `stream` measures too, and refuses a joined file, since no frame beyond a join can be had. A playlist of the first part alone would hide the rest.
  A segment or sheet that names a version skips this, because only a list that passed gives out such links. Otherwise every segment would read all of the file.
- Sound goes on where the clock starts again. A skip of over 10 s may be a join or a pause, so it is refused.

The new test also found that seeks in the sound of a plain VOB failed as `bad_media` at 2 of 5 times, where the parser began within a packet.
Sound now reads up to its start and never seeks back, which costs no more than the search did.
