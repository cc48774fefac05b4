# The figures that the README gave for 0.2.0

> Decision, [testing](areas/testing.md).

These figures are from commit a3979d73 or earlier, and so from before the [fixes since](../CHANGELOG.md), some of which cost speed.
Small writes now take [twice as long](151-a-recent-copy-passed-across-a-reboot.md#cost), at half the throughput, and the goodput of media calls is [5% to 18% lower](612-what-the-fixes-cost-invocations.md).
All but the last five figures are from [the reference lab](../docs/goodput.md): 12 nodes of 2 cores in 6 racks, on one 32-core
machine, with every output checked.

![Throughput by uplink speed](../docs/plots/placement-throughput.svg)

Moving the function wins while uplinks are thin. At 10 Gbit/s for a rack of four cores it gains next to nothing over pulling,
and the default policy, `adaptive`, is ahead only because it also uses the compute nodes. The figures are from short runs, on
nodes that were still warming up, and not all are from the same commit. Unless a row says otherwise, goodput was held for 12 s, with the objects in the page cache.
Those in bold miss their aim.

| Figure | Measured | Command |
|---|---|---|
| Throughput over always pulling, at 250 and 100 Mbit/s | 3.4 and 7.6 times | `./driftwood bench placement` |
| Thumbnails of 320 pixels over sharp and nginx, at 250 Mbit/s. sharp has no exactly-once protocol | 5.8 times, in the worst of three rounds | `./driftwood bench peers` |
| The same on unshaped links | 1.5 times, which is owed to our JPEG decoder and not to the platform | `./driftwood bench peers` |
| Thumbnails of phones' JPEG and HEIC at 160 to 2,048 pixels, over sharp and vips | **1.65 times** at 250 Mbit/s, where the aim is 2, and 1.64 unshaped, in one round | `./driftwood bench peers --mix phones` |
| A thumbnail's own CPU, over native code | 0.9 to 1.1 times, and 1.2 in the mix of phones | `./driftwood bench media` |
| Calls that end on time, over what the same codecs do natively on local files | **48%**, or 244 a second, for five minutes with the objects read from disk, in one run at 250 Mbit/s | `./driftwood bench media --rows sustained` |
| The same for 12 s, with the objects in the page cache | **56%, 70%** and 80% in three runs, or 280 to 320 a second, and **67%** with plain keys. The aim is 72% in the worst of three | `./driftwood bench media` |
| The same for [the mix of phones](../docs/goodput.md#the-mix-of-phones) | **50% and 51%**, or 49 and 58 a second | `./driftwood bench media --mix phones` |
| CPU outside functions | **28% to 30%**, and **31%** with plain keys. The aim is 20%. In the mix of phones, whose calls are longer, 16% and 17%. On four separate nodes of 8 cores **23.5%**, where the aim is 14% | `./driftwood bench media` |
| A call's wait at low load, over its function's own CPU | **1.3 times**, and **1.45** with plain keys. The aim is 1.2 | `./driftwood bench media` |
| A contact sheet of six photos, over one thumbnail, in wait at low load | **2.3 to 2.8 times**. The aim is 2 | `./driftwood bench media` |
| Identical thumbnails of one viral photo, 99% on time | 6,000 a second | `./driftwood bench viral` |
| Different ranges of one viral object, 99% on time | **4,600 a second**. The aim is 6,000 | `./driftwood bench viral` |
| Ordinary calls that stay on time beside a surge for one object, [on six nodes of one core](119-one-limiter-for-each-flow.md#where-it-stands) | 99.5% to 100% at 1,500 a second, and once **96%**. The two rows above are from before that design | `./driftwood bench viral` |
| Results on time under ten times the capacity, over that capacity, on those six nodes | 98% to 107% over a minute, and **71% to 83%** in its first 10 s. The aim is 90% | `./driftwood bench overload` |
| Large local reads, against nginx, which checks nothing | 75% on one quiet machine, and **60%** on another. The aim is 70% | `./driftwood bench store` |
| From killing a leader until writes resume | 0.7 s | `./driftwood bench store` |
| A continuation, beyond the function's live state | 16.2 KiB | `./driftwood bench capture` |
| A JavaScript function that reads one range: its continuation, and its whole call's CPU over C | 16 KB, and 1.06 times. Its run alone takes 2.6 times as long, or 0.1 ms more | `./driftwood bench capture --engine native` |
| From saving a changed script to its result | 1.6 s by `deploy --invoke`, [2.7 s](132-javascript-tried-by-a-newcomer.md) by `build` and HTTP, and **5.3 s** by three commands. The aim is 3 s | `./driftwood bench capture --engine native` |

The codecs are much faster than they were then. [`bench codecs`](../docs/benchmarks.md#bench-codecs) compares them with sharp, libvips and FFmpeg.

On separate machines, [600 nodes on 800 cores](../docs/capacity.md) held 40,000 small invocations a second, also while one
crashed every 5 s.
