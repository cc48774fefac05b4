# Large modules exhausted the heap, when deployed and when called

> Bug, [continuations](areas/continuations.md).

## How it showed

24 valid deployments of 60 MiB at once killed a node of 3 GiB. Deployed in turn and then called once each, they ran it out of heap too.

## Cause

A module's data and resources were copied to the heap as it arrived, and again whenever it was loaded, in no budget. The cache of loaded modules
counted a large one for less than its size, and a run kept alive a module that the cache had dropped.

## Fix

- An image stays in its file, as code does, from the upload to the run: `ModuleParts`, `StartUp` and `StoredImage` read and write it in place.
  So do the names of functions. Only up to 64 KiB of either are on the heap. Wrapping a mapped file as a `ByteString` did not work: Protocol Buffers copies it.
- What must be laid out in memory is paid for first. `LoadedMemory` pays for a module that runs share, until the last of them has ended. If that
  has no room, or the cache has dropped the module, a run loads it for itself and pays from the budget for functions.
- A deployment reserves the pages of its data, and only while its start-up runs. The buffers in which code is fetched take 16 MiB in all.

## Test

`LargeImageTest` counts the bytes that deploying and loading allocate, and what runs and the shared budget hold. It uses the new interfaces, so it cannot be
built without the fix. Its first case failed, at 102 MB, while the image still went through a `ByteString`. Both reproductions now end with 24 successes and no
`OutOfMemoryError`. With 60 MiB of data in place of the resource, on a node of 1 GiB, 24 calls at once succeeded. Of 24 such deployments at once, 9 succeeded and 15 got 503.

## Cost

Code and images of between 64 KiB and 1 MiB now need room in the temporary folder. When more large modules are in use than fit, their calls are slower, and fewer run at once.
A start-up that left over 64 KiB beside its memory is parsed for each call. A custom section's name may have 1,024 bytes.

## What was tried against it

A second reader read only the budgets in `invocation`, and found no leak. Eight slow reads of large modules hold all the buffers, and other code then waits for them.
