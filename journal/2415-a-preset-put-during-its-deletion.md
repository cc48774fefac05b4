# A preset that was put during its deletion left the old one served

> Bug, [clients](areas/clients.md).

**Found** by an outside test of the clients. After a private preset had taken the name, strangers still got the public one from other nodes, for up to one lease.

**Cause.** A put waited for old leases only if it found an entry, and a deletion leaves none.

**Fix.** Every put waits. **Test.** `PictureUrlsTest`. **Cost.** A new preset takes 2 s, as a changed one did.
