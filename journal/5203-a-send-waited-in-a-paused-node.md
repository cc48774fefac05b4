# A send that waited in a paused node wrote a second time

> Bug, [invocations](areas/invocations.md).

Two outside tests of clients' records found it. A client sent a call to a node that had just been paused, gave up, and sent it again elsewhere under the same id, where it succeeded. The node woke after the record had expired, read the first send from its socket, and ran it. That needs a pause longer than `invocation.keep_records`.

A send's age began when it was read, so the stamp that should stop it saw nothing old. A socket does not say when its bytes came.

A node now notices from its ticker that it has stood still. If that was for as long as records are kept, it refuses every send with 503 for its next ten seconds of running, by when it has emptied its sockets. The check comes before admission, since a send that is refused for overload is passed to a peer.

Refusing after every pause would have needed no setting, and would have cost each short pause ten seconds. A machine that is suspended stops its monotonic clock, but then its kernel takes no bytes either.

`HeldUpSendsTest` shows it.
