# A bug in the platform looked like a dead node

> Bug, [invocations](areas/invocations.md).

A review of the design found it. An attempt that met an unexpected exception logged it and said nothing. Its home waited, ran the function up to five times, repeated its requests, and blamed the nodes with `timed_out` after 22 s.

Such an attempt now fails its call at once, as `internal_error`. A task of a fork has its parent do that. The message names the node and the exception's class, and not its text, which may quote anything.

Two kinds of failure may be one node's own: code that does not load there, and an error of its disk. Those still get one more attempt, and fail the call in that. An attempt that was cancelled, as at shutdown, fails nothing.

The cost is that a rare race, which a second attempt would have hidden, now fails a call. `AttemptExecutorTest` shows it.
