# Damage to rows that nobody reads goes unnoticed (open)

> Bug, [replication](areas/replication.md).

## How it showed

`./driftwood chaos --seed 10027` flipped bits in a stopped node's tables. The node restarted and the cluster settled. The campaign's last step, which reads every replica whole, then met a bad checksum in one of them, and stopped without a verdict.
`chaos check` found no loss or wrong answer in its history.

## Cause

A block of a table is checked when it is read, compacted or sent. Only objects' files are scrubbed.

## Fix

None was built, for lack of time. Reading every table at the start would delay a large node's return beyond 30 s, and would miss what rots later. It takes a paced scrub that a replica's closing can interrupt.

## Test

`StateTest.oneAmongRowsThatNobodyReadsIsFoundToo` is expected to fail. It asks only that a restart finds the damage.

## Cost

None.
