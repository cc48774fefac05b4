# A join in a large FLAC or Ogg file passed unnoticed

> Bug, [media](areas/media.md).

[Entry 1241](1241-a-join-in-silence-passed-unnoticed.md) looked at samples of the file, searched 64 MiB, and jumped over what a FLAC's header said that it still owed.
A join beyond that, or after a file that was cut short, was missed, and the excerpt came from the second recording.

Nothing in either format says where a stream ends. So nothing short of reading the bytes can be right, and the samples, the bound and the jumps are deleted.

| Option | Read, for ten seconds at 0:10 and at 2:30 of a FLAC of 59 MiB | Of the same in Ogg |
|---|---|---|
| Samples and jumps | 5.7 and 6.2 MiB | 68 and 70 MiB |
| Search the whole file | All of it | All of it |
| **Search up to the excerpt** | 6.6 and 32 MiB | 15 and 43 MiB |

Searching the whole file was built first. It added 9 to 20 ms natively to an Opus excerpt of about 105 ms, and an excerpt at the start of a file of gigabytes would have read them all.
But a join after the excerpt does not matter. So a first seek shows how far the excerpt is, all before that is searched, and the real seek sees only what was searched.
The search compares 512 places at a time, in a loop that becomes vector instructions.

## Cost

CPU time of the old and new modules on the native engine, alternately, as the median and range of 21 runs on a very busy machine. All four outputs are the same bytes.

| Ten seconds from the middle of | Old, ms | New, ms |
|---|---|---|
| A FLAC of 59 MiB, as Opus | 135 (100 to 160) | 142 (108 to 157) |
| A FLAC of 11 MiB, as MP3 | 180 (134 to 261) | 194 (142 to 261) |
| A WAV | 91 (77 to 133) | 91 (77 to 134) |
| An M4A | 101 (92 to 153) | 100 (93 to 171) |

So a seek in a FLAC costs about 6% more CPU time, and reads half of the file on average, which matters more when that is on a disk. The right answer is worth it.
A late excerpt of a file of gigabytes, or `probe` of such an Ogg file, can run out of time on a slow disk. It then fails, and says so.

## Test

`TranscodeTest.andHoweverMuchComesBeforeTheJoin` was expected to fail, and `orIfTheFirstWasCutShort` is new. Both failed with the old modules.
