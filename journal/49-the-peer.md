# The peer gets every doubt

> Decision, [testing](areas/testing.md). How does Driftwood compare with sharp and nginx? Ahead on thin links. On fast ones only by its decoder.

## The problem

Driftwood should beat what a media team would otherwise run: sharp behind HTTP, pulling from nginx. A peer that we set up
ourselves is easy to beat by accident.

## What it was given

| Question | Choice | Whom it favours |
|---|---|---|
| Where the originals are | On the same three machines as Driftwood's. A local one is opened in place | Neither |
| The cache | The same bytes, kept for the most requested photos from other racks | Neither |
| Balancing | The node with the fewest open calls. In turn, a closed loop piles up behind the thinnest link | sharp |
| The result | One copy, no sync, no record of the request | sharp |
| Driftwood's idle nodes | Paused while sharp runs | Neither |
| The decoder | sharp's own. Ours skips the detail that a thumbnail drops | Driftwood |

The last row matters: part of any gain is the function's, and not the platform's. So `quality` checks what it costs.

## Tuning

One server on two cores of a busy machine, three photos in four pulled over loopback, two runs of 128 thumbnails:

| Thumbnails a second | | |
|---|---|---|
| sharp's defaults, with its cache of operations off | 18.8 | 18.0 |
| One libvips thread a request, plain Huffman tables, 3 requests at once | 19.0 | 17.1 |
| The same, with malloc keeping its large blocks | 19.2 | 18.3 |
| That with 2 at once, and with 4 | 18.6, 18.5 | 18.6, 17.0 |

Decoding is nearly all of it, and nothing here is outside the noise. We kept the third row.

## The figures

    ./driftwood bench peers --warm-up 30 --measure 6

The reference lab, on the same commit and busy host as [placement's run](32-a-cost-model-against-a-feedback-rule.md), with
Driftwood still warming up. All 26,817 outputs passed. sharp has no exactly-once protocol.

| Thumbnails a second, in three rounds | Driftwood | sharp | The worst round | Aim |
|---|---|---|---|---|
| 250 Mbit/s | 247, 256, 261 | 74, 90, 80 | 2.85 | 2 |
| Unshaped | 264, 256, 298 | 228, 223, 236 | 1.15 | 0.75 |

Ours scored 40.1 dB in 9,468 bytes, and sharp's 39.3 dB in 9,671.

The unshaped lead is the decoder's. Of Driftwood's 76 to 89 ms of CPU a call, 40 were the function's, while sharp took 101 to
104 ms for everything. A run of 6 s is also hard on sharp behind thin links, where a pull can take 9 s.

## For the release

    ./driftwood bench peers --objects 200 --warm-up 30 --measure 6

At 3d67600, with seed 241211816, on a quiet 32-core machine (virtual, AMD EPYC). Driftwood was still warming up. All 37,038
outputs passed, and nothing was refused or failed. sharp has no exactly-once protocol.

| Thumbnails a second, in three rounds | Driftwood | sharp | The worst round | The best | Aim |
|---|---|---|---|---|---|
| 250 Mbit/s | 406, 427, 436 | 69, 61, 75 | 5.84 | 7.02 | 2 |
| Unshaped | 385, 472, 494 | 249, 252, 267 | 1.55 | 1.87 | 0.75 |

Ours scored 40.4 dB in 9,267 bytes, and sharp's 39.3 dB in 9,461.

In the last round a call cost Driftwood 50 ms of CPU shaped and 44 unshaped, and sharp 91 in both. Shaped, it sent 162 KiB across
racks, and sharp 2,037. The cautions above still hold: the decoder is ours, and 6 s is short for sharp behind thin links. With half
the objects and a quiet host, these figures are not a measure of what changed since the first.

## The mix of phones

    ./driftwood bench peers --mix phones --short --warm-up 45 --measure 12 --rounds 1 --rows shaped,unshaped --seed 5

One round at a06022f, on the same kind of machine. These are thumbnails of JPEG and HEIC at 160 to 2,048 pixels, and the peer starts
`vips thumbnail` for a HEIC. Driftwood was still warming up. All 7,033 outputs passed and nothing failed, but there were 3,055 refusals over
all its runs.

| | Driftwood | sharp | Ratio | Aim |
|---|---|---|---|---|
| Thumbnails a second at 250 Mbit/s | 80.6 | 48.9 | **1.65** | 2 |
| The same, unshaped | 84.1 | 51.3 | 1.64 | 0.75 |
| CPU ms a call, at 250 Mbit/s | 288 | 458 | | |
| KiB across racks a call, at 250 Mbit/s | 864 | 2,412 | | |

**Behind thin links the aim is missed.** A call costs both sides five or six times the CPU that it does above, so the cores run out
before the uplinks do, and shaping takes under 5% from either. The lead on this mix is that of the CPU time, and moving the function adds
next to nothing to it.

For the whole mix, `bench media --mix phones` gave a goodput of 49.1 and 57.8 a second with two seeds, which is **49.8% and 50.8%** of the
native limit. The reference mix gave 316 a second, or 73.8%, on the same machine. [Goodput](2153-the-runs-that-the-manual-gave.md#when-one-entry-was-new) has the other rows.
