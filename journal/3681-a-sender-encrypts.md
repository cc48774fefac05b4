# Under TLS, a sender encrypts on its own thread

> Decision, [clients](areas/clients.md).

## The problem

In plain text a sender writes to the socket itself. Netty's handler for TLS works only on the event loop, so with TLS every message woke a loop. Local figures hid that, since labs use plain text.
On 24 machines with TLS, the loops took 7.4 of the platform's 26 ms a call.

## The options

| Option | Verdict |
|---|---|
| Senders encrypt beside Netty's handler | The handler answers key updates by itself, so two threads could send records out of order |
| The same, with one lock around both | The loop would hold it while it runs handlers that write to other connections, so two loops could deadlock |
| **Netty's handler leaves once both ends have proved themselves** | Chosen. `TlsRecords` passes records to the same engine of the JDK. Strangers still meet only the old handler and its bounds |

## The figures

Two transports in one JVM echoed a message every 4 ms. The three versions ran at the same time on four busy cores. The CPU is that of both ends and of the pause, without the JIT, for one call.

| µs | 600 bytes | 256 KiB |
|---|---|---|
| Plain text | 269, 261, 221 | 932, 1,005 |
| TLS on the loop | 397, 382, 307 | 1,847, 1,858 |
| TLS on the sender's thread | 323, 308, 259 | 1,559, 1,587 |

That is 65 µs for each request, or by estimate 1 ms for a call of phones. It was not measured on a cluster. The test of many senders also passed with a key update after every 64 KiB.

## The cost

A connection between nodes now closes without TLS's closing alert. Frames have lengths, so a cut is still noticed.
