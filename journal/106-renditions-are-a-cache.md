# Renditions are a cache, and not objects

> Decision, [clients](areas/clients.md). Where is a picture kept that can be made again? In one unreplicated file, on a holder of its source.

## The problem

The first signed URLs named an invocation and its output. So a URL that was fetched before its upload stayed 422 for a day, a deleted
photo was still served, and two sizes with one `output` overwrote each other. All three come from storing a derived thing under a name
that does not say what it was derived from.

## Where to keep them

Only the last option was built. The others were rejected by argument, so their costs below are counts and not measurements.

| Option | A hit costs | Against it |
|---|---|---|
| Ordinary objects in the system's bucket | Two linearizable look-ups | The second shard can be down while the source is up. Every rendition is synced three times, across racks, to protect bytes that can be made again |
| Objects that hash with their source | Two look-ups at one shard | A second rule for where a key lives, in splits and listings too. Reads leave no trace in a log, so eviction could only go by age since writing. A quota needs a scan of the shard |
| **Unreplicated files on one holder of the source** | One look-up, and one plain call unless the node has a copy in memory | A second way for a function's bytes to leave it. A node that is lost or down costs a computation for each of its renditions that is asked for |

The owner is a holder, and not any node, for two reasons. A source that can be read has two live holders, so there is always a
node to take over. And the owner can find its deleted sources in its own replica, without waking a quiet shard. On five storage nodes with two
killed, all 26 of 40 photos that could still be read got new renditions within half a second, and the other 14 got 503.

## How a function's output gets there

The function is invoked as usual, with no grant to write, and `CapturedOutputs` answers its effects on `output` by sending the bytes
to the owner. With no intents, attempts need not agree, so the first to succeed hands its result over, and the owner does not wait for the outcome's
commit. The invocation's record is kept all the same, because it brings recovery, and lets an operator read a failure.

The source's version is pinned in the request. Otherwise a source that was replaced between the gateway's look-up and the function's
open would put the new picture under the old version's ETag. Any other look-up is recorded as a dependency, and is repeated on every request.

## What the fault test found

`RenditionsUnderFaultsTest` failed on its first run, in 2 of 4,376 fetches. A request that arrived after an upload had returned joined a
computation that had begun before it, and was given that computation's `not_found`. The rule that one who joins must check the result
had been applied to pictures and not to failures. Now a joiner never takes a function's failure from work that began before it arrived. It shares the next
computation instead, so a crowd at a broken source runs the function a few times and not once. After that, 31,937 fetches over 2,989 writes and 30 kills and pauses were all right.

## Smaller choices

- **WebP before AVIF** when a browser accepts both. AVIF takes about 0.7 s a megapixel to encode, and the first visitor waits for it.
- **`max-age=60`.** A URL that follows its source cannot be immutable, and with `no-cache` a CDN would shield nothing.
- **The owner waits out a refusal** for up to 8 s, since an `<img>` never asks again. A burst of 200 new renditions of 12 MP photos on three
  cores was answered in 2.9 s, with no error.
- **`auth.max_url_life` does not apply.** A limit on an expiry that may be left out would protect nothing.
