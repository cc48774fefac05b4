# A fetch that had no time left failed its whole call

> Bug, [continuations](areas/continuations.md).

A review of what the code assumes of its libraries found it. A function tried a silent service three times and handled each timeout, and 13 of 36 such calls ended as `timed_out`. `FetchSenderTest` also failed whenever its client was cold.

The third fetch had no time left, so it was cancelled as it connected. Apache HttpClient then throws `IllegalStateException`, where we expected an `IOException`. Building the client counted against the patience too.

Whatever the library throws now means that the request was not answered, for origins too. Only `OutsideClient.Stopped` passes, which carries what stops the attempt itself. Nothing is sent without time left, and the client is built before the clock starts.

A name's look-up can still outlast the patience. `FetchSenderTest` shows the rest.
