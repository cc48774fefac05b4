# A download waited too long for silent holders

> Bug, [clients](areas/clients.md).

## How it showed

`NoMajorityTest` failed once in a full run of the tests, and [entry 691](691-a-download-asked-silent-holders-twice.md) inferred a cause. A fixer then logged every pull. In one of three runs of that test, the reader still made its second round, and took 8 s for both.
With connections open to all three holders, a test in one process took over 10 s.

## Cause

A reader gives up on a holder after a second, but the holder is a suspect only after 1.5 s, or after 5 s if it is still being dialled. So the last holder of the first round was not yet "silent", and the second round began.
That second of waiting also counted as the holder's usual delay, so it was now given four times as long. The shard was asked only after all of that.

## Fix

The holders together get the reader's patience, or 5 s if less is left. Then the shard is asked. If it answers, they are only slow, and get the rest of the 30 s. A download whose shard is silent so ends after about 8 s.
A reply that is queued on the way is still waited for, and a shared fetch goes on meanwhile, so a thin link carries nothing twice.

## Test

Two in `ReadingTest` took over 10 s without the fix: holders that are cut off together, and holders that answer only pings. A third checks that slow holders are still waited for. `NoMajorityTest` is unchanged.

## Cost

A download that waits 5 to 10 s for a shared chunk now asks its shard once, and is broken off if that does not answer within a second. Before, that happened only after 10 s.

## What was tried against it

Its author began 14 downloads of 8 MiB through a link of 16 Mbit/s, once. Eight got 503 before their first byte. The six that began took 13 to 32 s, and all came out whole.
