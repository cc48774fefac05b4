# A rendition missed its opener's write

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of the clients.

**How it showed.** A function replaced a watermark, opened a rendition that reads it, got the old one, and succeeded.

**Cause.** Only the rendition's source was compared with the overlay. What else it had read was kept apart from the run's reads.

**Fix.** A rendition that has read or listed what its opener has written is rejected, as for a source. The objects that it has read count as looked up by the opener, so the commit checks them if the opener writes them or holds a lock.
Its listings are repeated only to keep an output from going back in time, since they were made under other grants.

**Tests.** `OvertakenCallsTest.aRenditionThatWouldMissItsOpenersWriteIsRejected` and `whatARenditionReadIsCheckedIfItsOpenerWritesIt`.

**Cost.** The opener saves its open files first, and looks each further object up.
