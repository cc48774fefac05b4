# A revived node waits after a restart, and `trust` does not end that

> Bug, [replication](areas/replication.md).

## How it showed

A tester of the operator's tools killed two of three nodes, revived the third, and restarted it before any new node had joined. In both of two runs its health was 503, `waiting_for_witnesses`.
`trust` reported success twice, and 12 s after each the node still waited. A second `revive` said that nothing was revived, and the node served within 5 s. Nothing was lost.

## Cause

The nodes that `revive` names as gone are kept only in memory. `trust` drops the disk's witnesses, but a disk may go without any only if every candidate is gone for good, and the map still lists the two.

## Fix

**None at first; see [entry 1202](1202-trust-did-not-help-a-sole-survivor.md).** It was found too late for a change to the witness protocol to be attacked, and neither of the two that suggest themselves is plainly safe. If `trust` let a disk go without witnesses, a node that is
only cut off would make promises that nobody else remembers. If the names were kept on the disk, a backup would hold them too, and they would have to be dropped when one of those nodes returns. Neither was tried.

## Test

`WitnessProtocolTest.trustEndsTheWaitOfASoleSurvivorThatHasRestarted` was expected to fail. `namingTheOthersAgainEndsTheWaitOfASoleSurvivorThatHasRestarted` guards the way out, with and without an earlier `trust`.
Both play to one node whose peers are scripted.

## Cost

None.
