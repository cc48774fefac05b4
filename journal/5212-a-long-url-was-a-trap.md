# A URL of 20,000 characters ended its function as `trap`

> Bug, [continuations](areas/continuations.md).

[An outside test of fetches](4140-an-outside-test-of-fetches-workflows-and-origins.md) found it. The manual says `rejected` for what is past a limit. The length of a request's URL and headers is now checked as its body's is, before they are read. `OutsideCallsTest` shows it.
