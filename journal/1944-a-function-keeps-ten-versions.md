# A function keeps ten versions in its own entry

> Decision, [continuations](areas/continuations.md).

A bad deployment could be undone only by finding the old module and deploying it, which may compile for minutes, and only the owner could deploy.

**Where.** An entry for each version would need a transaction over several of the catalog's segments, and a deletion would exceed what one may write. The
versions are a list in the name's entry, and the collector treats their modules as named. A function with a full history takes up to ten times the room.

**Which is "the one before".** I first took the next lower number. But after good, bad, a rollback and another bad one, that brings back the first bad one.
Each version now records the one that it replaced. A deployment that changes nothing replaces the serving version, or a CI's resend would make a rollback do nothing.

**The code keeps its number,** and the entry gets a new one, so a deployment that began earlier cannot land on top of the rollback. A rendition's id depends on
the module's hash and limits, so the cache serves again.

**A key that deploys** could otherwise read anything: it would replace a function that the owner's trigger runs with wider grants. Cutting the grants
down silently would break the function at run time, so the deployment is refused.
