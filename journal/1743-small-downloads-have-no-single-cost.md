# Small downloads have no single cost

> Decision, [clients](areas/clients.md).

## The problem

A GET of 10 KB costs nine times what it costs nginx: 4,470 for each core-second against 41,900. The aim is 15,000.

## The profile

One node on four cores, where it runs only C1, with `wrk -c32` over 2,000 keys. Of 1,472 samples of Java code:

| Share | Where |
|---|---|
| 22% | Looking up the version, on the connection's thread |
| 18% | The shard's query, which goes through another virtual thread and a call to the node itself |
| 12% | Sending, half of it to wake the event loop |
| 9% | Addressing, authenticating and routing |

## What was tried

Writing the head and a body of up to 64 KiB to the socket from the connection's thread. GETs for each core-second, each beside 9bf91d57 at the same time:

| | This version | 9bf91d57 |
|---|---|---|
| Without | 4,117; 3,254; 3,185 | 3,663; 3,771; 3,464 |
| With | 3,736; 2,444; 3,301 | 3,654; 3,495; 3,658 |

I expected a sixth. No gain showed, on a machine with a load average of over 80, so the change is in the commit before this entry's, and removed.
The next thing to try is a look-up in the local replica without the call and its thread.
