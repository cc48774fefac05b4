# With an edit list, a preview gave a later frame

> Bug, [media](areas/media.md).

## How it showed

Every time before a cut gave a frame from after it. An edit that began on a leading frame of an open group was one frame late. A clip of five frames with negative offsets gave frame 0 for frame 1.

## Cause

FFmpeg joins the pieces into one index whose times go back and forth, so a seek may land anywhere. We gave up at the clip's start and took the
earliest frame that we had. Its times after a cut are also off by the frames' reordering. And we stopped reading once a decoding time had passed the
moment, although a frame may be shown before that time.

## Fix

We follow a list of several pieces ourselves (`edit_list.c`), on the track as it is stored, with a new decoder for each piece. A seek that keeps
landing late ends by reading from the start. The shortcut by decoding time is gone.

## Test

`EditedClipsTest`: `eachPieceOfAnEditListShowsItsOwnFrames`, `anEditMayBeginOnAFrameThatIsStoredAfterTheNextKeyframe` and
`aVeryShortClipWhoseFramesAreShownBeforeTheyAreDecodedGivesEachOfThem`, which fail with the old modules. The first reproduction now passes.
All 2,850 frames of 96 edited clips, in four codecs, had the bytes of the same frame of the whole clip. 711 previews of real clips are unchanged.

## Cost

A preview of an MP4 reads up to 16 frames past the wanted one, as one of Matroska does. Sound [follows the list too](464-edited-sound-was-cut-at-whole-packets.md).

## What was tried against it

A second reader read `edit_list.c` for overflows and endless loops, and found none.

A third reader asked for some 800 frames of random edits in 11 kinds of clip: variable and odd rates, fragments, negative offsets, open groups, intra refresh and fields.
Every list of several pieces gave the right frames. A single edit [could leave no frame to show](465-one-edit-left-no-frame-to-show.md).
