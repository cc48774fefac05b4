# A test assumed an order of two threads

> Bug, [testing](areas/testing.md).

**Found by** CI, and traced by an outside review of the design, for which it failed 16 of 40 times on two cores.

**Cause.** `HttpServerTest` sends two requests together, and expects the second to wait for the handler that has the first. If the handler answers before the event loop has decoded the second, the loop rightly refuses that one itself.
The test also had to end within the two real seconds for which a refusal is remembered.

**Fix.** The handler holds the first request until a task that the event loop runs after that read. The memory of refusals runs on a clock that stands still. The expected replies are the same.

Another case of that class gave the event loop 200 ms to decode a body. That wait is now a tenth of the server's patience, which is the same 200 ms in a node, and minutes in the test.
