# An ahead-of-time cache gains little

> Decision, [clients](areas/clients.md).

Under churn some nodes are always cold. The aim is 90% of full speed within 20 s of a restart. One earlier trial, on one node, had JDK 25's ahead-of-time cache double what was served in the first 10 s.

## What was built

`lab train` recorded one of four nodes under 25 s of `sample`, puts and reads, and made a cache of 102 MB beside the jars, in about a minute. The lab and both launchers used it, and a release held it.
The class path has to be sorted for that, and the jars' times kept. The commit before this entry's has the code.

## What it gained

Six nodes of two cores were all killed and started, under 36 clients that asked for thumbnails of one 12 MP JPEG. The runs alternated on a quiet machine.

| | First reply, s | Calls in the first 30 s | Calls a second at 20 to 25 s | At 55 to 60 s |
|---|---|---|---|---|
| Without | 8.0, 11.5, 11.4 | 4,978, 3,712, 3,305 | 258, 231, 209 | 320, 312, 289 |
| With | 7.2, 9.7, 11.1 | 4,750, 4,364, 3,445 | 269, 264, 216 | 357, 332, 317 |

Either way, 90% of the last figure came after 30 to 50 s, and that was still rising. Two trials on a busy machine, which compared a restarted node's CPU time, disagreed with each other.

## The choice

It is removed. The calls in the first 30 s lie within the range without it, and 6% to 12% in a node's first minute is 0.2% of a cluster that loses 2% of its nodes a minute.
That does not pay for 102 MB in the release, which suit only one build of the JDK. [37](37-who-gets-the-optimising-compiler.md) found the same.

My guess that loading classes delays the first reply was wrong: 7 to 11 s pass with the cache too. What a node waits for in those seconds is not yet traced, and is the next thing to try.
The rest is the optimising compiler's work, which falls with the amount of code on a call's path.
