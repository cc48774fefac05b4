# A spill gave one view the bytes of another

> Bug, [continuations](areas/continuations.md).

## How it showed

With 16 clients on nodes of 1 GiB, and no fault, a function that held several `dw_map` views of equal size succeeded with another
view's bytes, and saved them. With views of unequal size the attempt was lost.

## Cause

A run that has moved fetches its views one by one. If it was spilled while it waited for the second, encoding left the first behind
again, so the restored run asked for the first. `Parked` gave it the answer to the second, and `Paused` compared only lengths.
Each such spill also threw away what had been fetched.

## Fix

- While views are being fetched, those that are back travel whole (`Views`). So a run is always restored at the effect at which it was
  captured, and no spill undoes a fetch.
- That is checked. `Parked` and `LocalRunner` compare the restored effect with the pending one (`Step.Yielded.requireAt`). On every
  resume, `Effects` compares the effect that the repeated call asks for with the one that was answered, in key, version, range and
  bytes, and no guest code runs while an answer is left over. A mismatch ends the attempt with an error in the log. No answer is ever
  dropped, since a write would then be asked for twice ([journal 192](192-an-empty-write-was-restored-elsewhere.md)).

## Test

The guest `self_check` takes seeded random steps with views, windows, files, deep calls, forks and writes, and checks every byte.

- `CombinationsTest` runs it with 60 seeds. At random effects it is spilled and moved between the engines, with forks, a dry run,
  rival runs and a shared prefix, and must have the history and the outcome of a run that was left alone. It fails without the fix.
- `CombinationsOnAClusterTest` runs it from 24 callers on nodes of 1 GiB, with a dead shard. It goes on until it has seen spills,
  moves, forks and sharing. Nothing shows dry runs and hedges to a client, so it only creates the conditions for those.
- `ViewsTest.aRunThatIsCapturedBetweenTwoRefetchesGoesOnWithTheSecond` fails without the fix. `EffectsTest` shows the check itself.

The first reproduction now gives 713 successes, none wrong. A wider one, with a model of every result, gives 334 successes and 775 outputs,
none wrong, beside 12 calls that timed out.

## Cost

Views that were back when a run was spilled are ordinary memory afterwards, and travel at later moves. Each write's bytes are copied
and compared once more when its answer arrives. Neither was measured.

## What was tried against it

A second reader traced captures between the effects of one file call, with views left behind, and found no order in which a restored run asks
for something else. That was by reading only.
