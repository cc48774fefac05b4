# A lab's log hid that its node had run out of memory

> Bug, [testing](areas/testing.md).

## How it showed

A node that had exhausted its heap left nothing in its log. Three tests and the campaigns look for `OutOfMemoryError` there, and could not have found it. They could only see that the node was gone.

## Cause

`lab/crowded.options` turned the JVM's own output off, to hide one line about compiler directives. With `ExitOnOutOfMemoryError`, that output is all that names the error. Nodes outside a lab were not affected.

## Fix

The option is gone.

## Test

`LocalClusterTest.aNodeThatRunsOutOfMemorySaysSoInItsLog` found an empty log without the fix.

## Cost

A crowded node's log has one more line for each start.
