# A slow origin got plain puts refused

> Bug, [store](areas/store.md).

**Found by** an outside test of clients. Visitors asked for 400 photos that arrived at 32 KiB/s each. After they had left, 12 of 12 puts of 2 MiB to another bucket got 503.

**Cause.** Copies drew on the memory for streamed puts, and could take all of it. A slow client is evicted from there, but a copy has no client.

**Fix.** Copies together get a third of the uploads' memory, whether they go to a file or to the log. Evicting them instead would let a slow origin never finish one.

**Test.** `SlowUploadsTest.copiesFromASlowOriginLeaveRoomForAClientsUpload`.

**Cost.** A node of 1 GiB copies 27 large objects at once, and copied 72. Background work takes only eight.
