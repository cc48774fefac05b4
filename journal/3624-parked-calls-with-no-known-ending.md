# Parked calls with no known ending

> Decision, [load](areas/load.md).

**The problem.** [One run of `bench parked`](3622-background-work-and-parked-calls.md) left 150 calls unsettled, and an accepted call must have its outcome within 30 s.
**The cause is still unknown.** That run's logs and replies were not kept, and one more run did not repeat it.

## What the tally can mean

`InvocationWorkload.openLoopWithoutWaiting` looks each call up once, 29.5 s after it was due. All of these count as unsettled.

| Case | A breach? |
|---|---|
| The send got `unknown` or no reply. It is never looked up | No, since it is not known to have been accepted |
| The look-up got 429. Look-ups have a bound of their own in `AdmissionController` | It says nothing of the call |
| The look-up got 503 after its home was silent for 6 s, or no reply | It says nothing of the call, but its client lacks the outcome |
| The look-up got 404 | Yes |
| The look-up got `pending` | Probably, though acceptance can come seconds after the call was due |

A look-up that is merely late cannot explain the 150, since it is waited for and its answer counts.
Parking does not change the deadline: `RecoveryPolicy` gives up by 22 s, whether or not a call is async. But that takes commits, which [starved nodes can delay](../docs/known-issues.md).

## The repeat

`./driftwood bench parked --storage 3 --compute 0 --cores 2 --calls 5000 --unshaped --short --objects 40 --warm-up 30`, at 270e7b2a with seed 621822886.
A temporary patch recorded every reply. The test suite ran beside it, with a load of about 80 to 100 on 32 cores.

| Of 5,014 sent | |
|---|---|
| Refused | 2,284 |
| Succeeded in the first reply | 63 |
| Accepted as pending | 2,667, the slowest after 2.7 s |
| Of those, found to have succeeded at the first look-up | All, within 15 ms of 29.5 s. Four had two attempts |
| Failed, unsettled or wrong | None |
| The latest effect in any call's trace | At 14.9 s, as the disks came back |

No node logged a warning. Look-ups this quick show that the nodes were not starved, so the run does not stand for the first, whose holders did not answer in time.

**What would settle it.** Count the five cases apart, repeat a refused look-up until 30 s after acceptance, and run on nodes that are starved on purpose. Nothing was changed, since no fault of the product was shown.
