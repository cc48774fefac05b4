# Rivals at a shared output took no turns

> Bug, [invocations](areas/invocations.md).

**Found by** an outside test of commits. 128 clients called a function that put an object of its own and `data/latest`. 5% to 8% of the accepted calls failed, and half of a client's puts of `data/latest` got 503 or 504.

**Cause.** A commit that only replaces keys queued at the least of them, which nobody shared. The calls were accepted with their plans, and then gave way to one another without any order.

**Fix.** Such a commit takes the turn of each key, up to the eight that any run may have. Keys at which a round of its node has given way come first, which covers commits of more. [The client's put reserves the key](2361-readers-under-locks-shut-out-writers.md).

Queueing only after giving way was rejected. The call has been accepted by then, so a large burst could not be refused. That can still happen to the first burst of a function with over eight outputs.

At first the keys that a run has read were sorted too. In simulated bursts of 400 calls, a quarter more were then accepted before they queued, and 33 failed where none had, so those keep their order.

**Test.** `OverlaidEffectsTest.severalBlindPutsQueueAtEachOfTheirKeysAndOneDoesNot`.

**Cost.** Up to seven more round trips for a commit of several outputs. A lone output takes no turn.
