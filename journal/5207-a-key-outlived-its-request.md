# A rerun kept its `Idempotency-Key` with another body

> Bug, [continuations](areas/continuations.md).

A review of the known limits found it. A function had a photo judged, and a client replaced the photo meanwhile. The rerun sent the new photo under the old key, the service replayed its verdict, and the new photo was saved as safe.

The key was the call's seed and the request's ordinal, [on purpose](4132-a-fetch-is-an-effect.md). It now also covers the request, the versions and listings that the run has found, and its earlier requests and replies. A hash of the request alone would not do, since a request may only name a photo that the service gets by itself.

The cost is that a request gets a new key if it has random content, or follows a read of something that has changed. A service may then act twice, where before it gave the answer to another question. A function that needs one key whatever it has read sets the header itself.

`IdempotencyKeysTest` shows it.
