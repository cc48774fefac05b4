# A deployment keeps the grants and limits that it does not name

> Decision, [continuations](areas/continuations.md).

Deploying again without flags gave a confined function every bucket and the default limits.

The node fills in what is missing, so every client gains. Filling it in when the deployment begins is not enough, since compiling takes minutes: an earlier deployment could narrow the grants meanwhile, be confirmed,
and then be undone. Filling it in at the end is not possible for limits, under which the start-up has run. So it is done at the beginning and checked in the transaction that takes over, and a difference gets 409.

Limits are kept one by one. Grants are kept as a whole: `--read a` alone has always meant "and write nothing", and keeping the old `write` would leave a right that its owner had just removed.
