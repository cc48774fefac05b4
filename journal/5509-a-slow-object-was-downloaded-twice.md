# A slow object was downloaded twice

> Bug, [store](areas/store.md).

An outside test of origins found it. Of 30 objects that took longer than their visitors waited, 17 were downloaded by two nodes.

**Cause.** The end of the caller's time was taken for the holder's failure, and the next holder was asked with no time left. A copy goes on without its caller.

**Fix.** No further holder is asked once the time is up.

**Shown by** a run of three nodes with an origin that answers after 12 s. The suite has no test of it, since a holder that is starved is rightly passed over too. **Cost.** Nothing.
