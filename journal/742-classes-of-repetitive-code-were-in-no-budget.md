# The classes of repetitive code were in no budget

> Bug, [continuations](areas/continuations.md).

## How it showed

By measuring. A module of 720 KB that repeats one instruction defined 13 MB of classes on the JVM engine, and counted for 0.6 MB. A node keeps up to 512 modules by that count.
And no module counted for over 32 MiB, though at that rate the longest could define over a gigabyte. It was not shown on a real node.

## Cause

A module counted for six times its deflated classes, which is right for real code. The cap assumed that a long module calls few of its functions.

## Fix

A module counts for at least its inflated classes. The cap stays, but what modules define beyond it shares half the heap's size (`ClassSpace`). A run that needs more is refused memory.
A module that stays under the cap is never refused, so a hostile one can keep out only other very long ones.

## Test

`FootprintTest.codeThatRepeatsItselfCountsForItsWholeSize` fails without the fix. Another case fills a small space. A reviewer saw each fail with its half of the fix taken out: the inflated size, and the class loader's payment.

## Cost

The JVM engine's compiled code has one more field. Space comes back only once a dropped module has been collected, so a refusal asks for a collection, at most once a minute.

## What was tried against it

A second reader found no fault by reading. A refusal leaves no mark on the class, and a module under the cap never touches the shared space.
