# An empty write from inside a view was restored at another effect

> Bug, [continuations](areas/continuations.md).

## How it showed

`dw_put(key, view.bytes + 4096, 0)` made `driftwood run` fetch the view again and again, until the function failed as `cpu_limit`.

## Cause

An empty range counted as overlapping the view around it, so the repeated call asked for that view first. On a page's boundary it
marked no page as travelling, so the view was left behind again each time.

## Fix

An empty range overlaps nothing (`Range.overlaps`). A run that is restored at another effect is now
[an error](190-a-spill-swapped-two-views.md), and is never asked to write again.

## Test

`ViewsTest.anEmptyWriteFromInsideAViewIsRestoredAsThatWrite` fails without the fix. `self_check` makes such writes too, and its
tests count them.

The first reproduction now ends after three lines of trace.

## Cost

None.

## What was tried against it

A second reader checked the new rule for overlaps where views use it, and found nothing.
