# A late word excused a paused peer's handshake

> Bug, [load](areas/load.md).

The full suite found it: the test of [6300](6300-a-passed-call-waited-for-a-handshake.md) failed there, and once more by itself, after 20 passes on other cores. A call waited 5 s for a silent peer's handshake.

**Cause.** A dial makes the peer owe a word, and only a peer that owes one is sent heartbeats and can turn late. Any frame settles that debt. A reply wakes its caller before its frame is counted, so the caller's next dial could be settled by the reply before it.

**Fix.** A call that ends when its peer is late renews the debt every 0.1 s, for as long as it waits for the handshake.

**Test.** `TransportTest.evenIfThePeerWasHeardAfterTheDialBegan` forces that order. It failed 4 of 4 times without the fix, and both tests passed 20 of 20 with it, beside busy cores.

**Wrong guess.** That test's first form had no open connection to the peer. Such a peer gets no heartbeat, so the call still waits for the handshake's limit.

**Cost.** Such a call wakes ten times a second while it waits.
