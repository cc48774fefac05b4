# Relays for a viral object's look-ups

> Decision, [store](areas/store.md).

## Why a surge with plain ids was late

For a client with plain ids, 12% of 6,000 calls a second that could share their work had been on time. We suspected the holders. On a37c69a0, 100 clients asked four nodes on three cores for one checksum of one object under different names,
with `reuse` on. These are the last 10 s of each, on a busy machine. The round before, in colder code, served 500, 264 and 190.

| Ids | Calls a second | CPU for each | Proposals sent to other nodes, for each | Queries sent, for each |
|---|---|---|---|---|
| Chosen by the gateway | 794 | 3.8 ms | 0.75 | 0.08 |
| Routed | 518 | 5.8 ms | 1.52 | 0.13 |
| Plain | 348 | 8.7 ms | 2.97 | 0.19 |

**It was the commits, and not the look-ups.** A plain id took four commits where the gateway's took one, so a load that just fits with the one is over twice the capacity with the other. Nearly everything was late at twice the capacity.
That is inferred from this small cluster, since the original run was not repeated.

## The wall that remains

A gateway shares a look-up only among its own callers. Among 600 gateways each has one at a time, so all 6,000 a second would reach three holders. The bytes of files already spread through a tree of copies.

| Option, by argument | Why not, or why |
|---|---|
| Cache the version for a moment | Reads would be stale |
| Leases on hot keys | A write would wait for them, and a clock would decide an answer |
| Relays that never pause | With quick holders a batch has little more than one look-up |
| Relays for every hot key | One client that reads a key in a loop would pay the pause each time |
| **One relay for each 1,000 look-ups a second, which pauses for 4 ms, once a gateway has under a sixteenth of them** | At most a quarter reach the holders, and fewer the slower those are |

The gateway, and not the relay, checks the answer against the catalog, since an idle relay's copy may be old.

## What it costs, and what is not known

A relayed look-up takes one more message and about 6 ms, by arithmetic. A relay that falls silent costs its callers 0.5 s, and they then ask the holders.
`ViralLookUpsTest` shows on 28 nodes in one process that few ask the holders, and that answers are fresh. **No throughput was measured,** since that needs over 16 busy gateways. Do that next.
