# A million outputs

> Decision, [store](areas/store.md).

`bench age --only load` runs the reference mix in turns on a node with a million outputs of 10 KB and on an empty one. In five rounds of 10 s the full node had 0.96 of the other's throughput (0.90 to 1.07),
and 0.79 of its p99 (0.58 to 2.07). The host was busy, and a round has only a few hundred calls, so this shows no slowing but cannot resolve 5%.

**The first run failed, and I do not know why.** At about 4.5 GB, a put got 504 after two minutes of retries. Five test clusters had just been started on the same four cores, and both nodes had logged a sync of 2.4 s.
The second fill never stalled. A node under the same writers recovered within two seconds from a disk throttled to 300 KiB/s, from a pause, and from a twentieth of a core.
