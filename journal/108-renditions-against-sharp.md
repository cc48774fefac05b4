# Renditions against a plain GET, and against sharp

> Decision, [clients](areas/clients.md). How fast are renditions, against a plain GET and against sharp behind nginx? Two thirds of a plain GET, and 1.7 to 1.95 times sharp, where the aim is 2.

There were two aims. A stored rendition should be served at half the rate of a plain GET of the same bytes. From a cold start, with Zipf
0.9 over photos and four sizes, Driftwood should serve twice the requests of sharp behind nginx's cache. **The first is met, and the second is missed.**

```
./driftwood bench peers --rows renditions --storage 6 --compute 0 --racks 6 --cores 1 --memory 2g --objects 200 --warm-up 60 --seed 2101
```

These come from a quiet machine of 8 cores, with 160 photos. Each cell has the three rounds of one run. Every answer was checked, and none was wrong or refused.

| Chunk | Uplink | Stored, over a plain GET | Cold, over sharp | Cold requests a second | sharp's |
|---|---|---|---|---|---|
| 128 KiB | 250 Mbit/s | 0.60, 0.54, 0.61 | 1.64, 1.76, 1.80 | 775 to 1,014 | 472 to 563 |
| 128 KiB, seed 2102 | 63 Mbit/s | 0.73, **0.46**, 0.72 | 1.87, 2.11, 1.83 | 791 to 932 | 424 to 508 |
| **256 KiB** | 250 Mbit/s | 0.66, 0.80, 0.66 | 1.95, 1.91, **1.70** | 939 to 1,063 | 521 to 551 |

With chunks of 128 KiB, the larger renditions needed a second call to their owner. Doubling the chunk took a stored request from 1.15 to 1.45 ms of CPU down to 0.87 to 0.97, against 0.6 for
a plain GET. That rests on one run. What remains is that a plain GET makes one call, and a rendition two, unless this node owns it or has a copy.

## Why the cold start misses

The guess was that the links would hold sharp back, as they do for [plain thumbnails](49-the-peer.md). They hardly do. A rack here has one core
and not four, so even at 63 Mbit/s, which is the reference lab's share for a core, sharp kept its cores about 80% busy. The race is therefore one of CPU time:
about 6 ms a request against 9 to 11. Nine requests in ten are hits, but computing the tenth is over four fifths of our cost, and our lead
in decoding shrinks as the picture grows.

The nodes' compilers were still at work when each run ended, and the reference lab of 24 cores was not measured. sharp's side checks no signature and
never asks whether a source has changed, which costs Driftwood a linearizable look-up on every request.
