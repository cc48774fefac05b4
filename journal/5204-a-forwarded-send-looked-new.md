# A send that was passed to a peer looked new, however long it had been on its way

> Bug, [invocations](areas/invocations.md).

The tests of [5203](5203-a-send-waited-in-a-paused-node.md) found it too. A busy gateway passed calls to a paused peer and answered 504. The clients sent them again and succeeded, and the peer ran 32 of them a second time when it woke.

The rule of 5203 covers a peer that stood still. But the message can also wait in its sender, or in a proxy. So the peer now asks the sender whether it has passed that id on within two seconds and still waits, and refuses the call otherwise.

Sending the gateway's stamp along would have saved that round trip. But a gateway that has been idle has an old stamp, which only it may renew, so its calls would have got 504.

It costs a call that is passed on one round trip. `HeldUpSendsTest` shows it.
