# Notices that were taken were repeated

> Bug, [invocations](areas/invocations.md).

**Found by** a review. A 204 with a `Content-Length` and a 429 with `Retry-After: 120` each got eight posts in 10 s. A 200 whose body ended late was repeated too.

**Cause.** The sender waited for the whole reply, and read no header.

**Fix.** The head decides. The body gets 100 ms, so that a connection is used again, and is then dropped. `Retry-After` lengthens that notice's pause, up to a day. A date counts from the reply's `Date`.

**A wrong guess** was that a body handler sees every status. The JDK's `MultiExchange` fails a 204 that has a length before it calls one, so the sender knows that case by its message, which a test pins.
`HttpURLConnection` has no deadline for a whole reply, and a client on Netty needs its own pool. Neither was built.

**What is left.** A new leader cannot tell how much of a pause is left, and may post once early. Other notices to the same receiver do not wait.

**Test.** `WebhookSenderTest`, and `NoticeDispatcherTest.aReceiverGetsThePauseThatItAsksForUpToADay`.
