# A full link is not a slow holder

> Decision, [store](areas/store.md). Why did downloads break off on a busy link? Readers took the link for a slow holder, and asked again.

## The problem

One download had broken off after its first MiB on a busy link of 100 Mbit/s, and nobody knew why.

## What was found

It was no rarity. Three storage nodes and a compute node, each in its own rack with that uplink and with no cache, were asked
through the compute node for objects of 4 MiB, all at once.

| At once | Before | After |
|---|---|---|
| 20 | 11 whole and 9 broken off, in 10 s | 20 whole, in 7 s, which is the link's speed |
| 60 | 13 whole, 11 broken off and 36 refused, in 15 s | 42 whole and 18 refused with 503, in 17 s |

A reader gave each holder a second and then asked the next. But twenty chunks share the link, so all take longer than that. Every
reader gave up and asked again, while the replies that it had given up on were still being sent. The link was full of bytes that
nobody wanted, until the 8 s that a download had for each MiB ran out.

## The options

These were settled by argument, and only the last was built.

| Option | Why not |
|---|---|
| More patience | A paused holder would cost every read that much |
| A window of bytes in flight | It needs the link's speed, which is not known before the first burst. Calls to a paused holder would fill it |
| Patience ends when this reply begins | Under a deeper queue even the beginning is late |
| **Patience does not end while replies from that holder are arriving** | Chosen |

If part of some reply has come and the rest has not, and the connection is not silent, it is the link that is slow. A
download that has begun also gets 30 s for each MiB, since it can no longer report an error.

## The cost

A holder behind a congested uplink of its own is waited for once, where it used to be left after a second. Later reads avoid it
as before. And a burst that needs the link for over 8 s is still partly refused.

## Later: a cut is not a full link

Those 30 s were also given to a node that had been cut off in the middle of a download, which then succeeded after 15 or 17 s,
when the cut healed. Now they are only for holders that answer. If none gives the bytes and the shard is silent too, the
download is broken off at the request's own deadline.
