# A call that was passed on waited for a paused peer's handshake

> Bug, [load](areas/load.md).

**How it showed.** An outside test that passes calls to a paused peer could no longer set itself up, so forwarding was suspected of not working at all.
It did work: of 90 calls at once, a gateway passed 46 to three peers, and all succeeded. But with one peer paused, 14 calls were refused after 5 s while the others had room.

**The cause.** The 33rd continuation for a peer opens a connection of its own. A call that ends when its peer turns late did so only on an open connection, so it waited for the handshake's whole time limit.
By then it was too old for another peer. Shipped continuations, look-ups and commands had the same gap.

**The fix.** Such a call ends during a handshake too, as not sent. The dial goes on for the others. `TransportTest.soDoesOneWhoseLaneHasYetToBeDialled` shows it.

**Cost.** One more future for each dial.
