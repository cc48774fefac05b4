# Uploads that share a thin link starve one another (open)

> Bug, [clients](areas/clients.md).

## How it showed

A tester of clients ran `aws s3 cp` of 80 MiB over uplinks of 30 Mbit/s. Its ten parts got 503 while their bytes were still moving, and the command failed. With two parts at a time it passed.

## Cause

A body of up to 8 MiB gets back only its steps of under a second, and at most 12 s of them (`Patience`). The ten parts need over 20 s for even one copy, and share the link evenly, so none ends in time.

## Fix

None was tried. More time for each step, or a queue before the link, would make the error of a shard without a majority later than store.md allows. A node would have to measure its link and refuse the later parts at once.

## Test

`PatienceTest.aPartThatMovesSlowlyIsNotGivenUp` is expected to fail. It shows the rule, and uses no link.

## Cost

None.
