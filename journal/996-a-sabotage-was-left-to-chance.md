# A sabotage was left to chance

> Bug, [testing](areas/testing.md).

## How it showed

`scripts/sabotage.sh` missed `trust-an-old-disk` once, on a host at a load of over 100. The restored pair served nothing in the 8 s between opening their ports and the third node's waking, so nothing was lost.

## Cause

`forgetful_majority` wakes the sleeper 12 to 16 s after it launches the other two. They must start, ask their witnesses twice, wait out a lease of 4 s because a peer is silent, and elect leaders.
In the run below they first served 11.5 s after their launch, and 9 s after their ports opened. No second guard prevents the loss: the wait for the lease only delays it.

## Fix

The sabotage now uses `forgotten_write`. That fault saves a key after the copy is taken, and lets the third node sleep until a read of that key is answered, or for 90 s.
`forgetful_majority`, and so every other campaign and seed, is as it was. On a slow host it can still end before a broken pair would serve.

## Test

Each was run once, with the sabotage's seed and load.

- With the sabotage, SAVED was broken four times and LINEARIZABLE once: the saved key got 404, also in the audit.
- Without it, no read of the key was answered for 90 s, and the audit found the key. Every check was kept but PROGRESS: 634 of 1,424 object requests got a definite answer.

## Cost

A short campaign of this fault alone breaks PROGRESS on sound nodes, since that check also counts the 90 s in which they rightly serve nothing. The check was left as it is. The script counts only wrong answers.
