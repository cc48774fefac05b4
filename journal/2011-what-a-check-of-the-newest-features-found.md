# Six faults in the newest features

> Bug, [invocations](areas/invocations.md).

A check of jobs, imgproxy's URLs, streams and opened renditions by somebody who had not written them found these. None was in 0.2.0.

| It showed as | The cause | The rule now |
|---|---|---|
| A thumbnail of another photo | A rendition's file is never synced, and its checksums did not say whose it is. One with another's blocks passed | Its header must name the rendition that was asked for |
| Links that outlived the previous secret key | URLs were signed with the present secret, whichever the caller had proved | A caller carries what it proved. The route that signs URLs had the same fault |
| A key's job ran a function that the key may not invoke | The owner had changed it, and only the owner's rights were checked | Only a job's maker may change its function |
| 404 for imgproxy sources with spaces | A source on the web was taken as a key, escapes and query included | It is read as a web server would. imgproxy's source shows that it leaves S3's keys as they stand, and so do we |
| `probe` gave 111 s for a piece of 11 s | Its header counts from the start of the clip that it was cut from | A Matroska file that begins late is measured |
| The neighbouring frame of an MPEG program stream, 3 to 6 times in 110 | A seek lands within a frame, whose tail takes the next one's time | Reading begins one time stamp earlier, and drops what comes before the place that was sought |

I first took the last for the cause of 48 wrong frames in 110 of MPEG-1. It mended none of those by itself, since FFmpeg also lacked the codec's delay. With both there are none, in seven files.
A file of very small frames can still give a few of them the next one's time. FFmpeg reads those times too, from the start and with a decoder.

`probe` first found a late start by reading a packet, which `ProbeTest` caught reading 384 KiB. It now reads the first cluster's time.

A repeated `undelete` that copied an object again is no loss: the copy of an object in parts has another ETag, so it gets one more version with the same bytes.
