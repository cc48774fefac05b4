# A seek near a chained Ogg's join gave the wrong sound

> Bug, [media](areas/media.md).

## How it showed

A tester of [entry 1080](1080-joined-flacs-and-chained-oggs.md) compared excerpts of chains before and after it. If the first stream had under 32 KiB, an excerpt near its end had the wrong sound or ended at the join,
and one of the second stream was "past the end". In Ogg FLAC of any size, one that began in the first stream's last page could have the second's sound. All had been right before that fix.

## Cause

The search was kept to the first stream by moving the file's end, but the demuxer's buffer already held what lay beyond. And a demuxer whose search has not met the second stream goes on into it.
Ogg FLAC's last page gives its packets no time, so the second stream's times were taken for the first's.

## Fix

The buffer is dropped before such a search. After a seek, reading stops at the start of another stream, and the file is then decoded from its start, as it was before.

## Test

The three cases of `TranscodeTest.anExcerptNearAChainsJoinHasTheSoundOfItsOwnTime` failed without the fix. On a cluster, 36 excerpts of twelve chains again have the sound that they had before entry 1080. Only its author has tried the fix.

## Cost

None beyond what the chain cost before. An excerpt that reaches the join of two Opus streams with one serial number failed as `bad_media` from entry 1080 until [entry 1241](1241-a-join-in-silence-passed-unnoticed.md). Before that it ended there.
