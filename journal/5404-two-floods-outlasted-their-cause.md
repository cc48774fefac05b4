# Two kinds of flood outlasted their cause

> Bug, [load](areas/load.md).

Both were found by reading `Congestion` against [the property](5403-only-a-queue-is-overload.md) that no state outlasts its cause by 2 s.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| After a flood that no further call followed, requests for objects had half of their bound for good | Only a call told the controller the wait for a core, so the last one's stayed | It is forgotten once it has passed, with a burst's horizon to spare | `AdmissionControllerTest` |
| For 20 s after a flood of 3 s calls had drained, 2% of such calls were refused at 0.4 of capacity | Long calls come seldom, so their refusals are remembered for 20 s | Their flood ends with the queue | `AdmissionSimulationTest` |

**Cost.** Noting the wait now takes the controller's lock, as the verdict that follows it does. That was not measured.
