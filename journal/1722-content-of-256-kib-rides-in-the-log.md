# Content of up to 256 KiB rides in the log

> Decision, [store](areas/store.md).

## The problem

A thumbnail of 1,024 pixels is over 64 KiB, so it became a file: a query for the roster, a spool, two or more calls to each holder, and three syncs there.

## What was done

The limit is 256 KiB. Simply raising it would have made every look-up, a HEAD included, carry four times as much outside any budget. So the shard cuts the content
into extents of 64 KiB, and a node remembers each of them.

CPU of three nodes for one put, in ms, at 50 a second on four busy cores. Two rounds each, the versions two minutes apart:

| Bytes | 9bf91d57 | Now |
|---|---|---|
| 10,000 | 16.9, 18.8 | 18.0, 17.6 |
| 66,000 | 27.8, 32.3 | 20.7, 19.4 |
| 200,000 | 29.4, 36.1 | 31.1, 25.1 |
| 500,000, a file in both | 33.3, 39.7 | 37.8, 36.0 |

At this rate nothing batches, so the step was 1.7 times and not the five that was seen at saturation. A byte costs more in the log than in a file, and the two lines
meet near 300 KB. So I was wrong to expect a gain from 512 KiB. After these runs a file also lost one of its three syncs, which was not measured by itself.

## What failed

`AuthorTest` found that a function no longer moved to an object of 210 KB, since its first extent was "here". Inline bytes now count only if they reach the object's end.
`DeletionTest` found that modules had become inline. Their extents are asked of all holders at once, so the system's own streams stay files beyond 64 KiB.
