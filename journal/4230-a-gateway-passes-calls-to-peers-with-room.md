# A gateway passes calls to peers with room

> Decision, [load](areas/load.md).

## The problem

[On 24 machines](4023-where-scale-stands.md) one gateway made 8,478 of a window's 8,613 refusals, though [it could pass calls on](3710-a-node-that-returns-only-follows.md). By reading, the cause was that rule's brake.
One refusal by one peer, of any call, stopped all forwarding for 10 s. Beside a viral object, which every peer refuses, a slow gateway therefore passed on next to nothing.

## The rule

**A call that a gateway would refuse goes to a neighbour that is refusing no such calls.** It does not matter why the gateway is full.

- A refusal marks one peer as full for one flow: a function, or a function and a hot object. Such a peer gets only probes, ten a second from a node in all, until it takes one.
- A peer that has refused its own clients' calls of that flow within 250 ms takes none. So in a flood no forwarded call takes a local one's place, and the quick refusals stay on.
- Two peers are asked at most, within a second, and a peer never passes a call further.
- A peer that turns late is left after half a second, where it was waited for up to 45 s. The next one gets the call as a resend, and the client is then never told of a refusal.
- A record of up to 8 KiB comes back with the reply, so a slow gateway needs no look-up.

| Option, settled by argument | Why not |
|---|---|
| A budget of tokens that taken calls refill | At twice the capacity half of them are taken, each in a local call's place |
| A bit on every reply | It cannot say which flow is refused |
| Failing the health check | A balancer probes too seldom, and in a flood all would fail |

## The figures

Two clusters of three nodes ran side by side, on four cores each. One node was killed and started at once, into 400 small calls a second and 600 for a viral object, of which every node refused most. Every reply was checked, and no promise was broken.

| Of about 18,000 ordinary calls | On time | Refused by the node that returned | By the others | Viral calls on time |
|---|---|---|---|---|
| 54b080bd | 84.4% | 1,829 | 888 | 39.0% |
| The rule, with the fault below | 94.0% | 350 | 667 | 39.0% |
| 54b080bd, with the cores swapped | 84.0% | 2,255 | 588 | 41.7% |
| **d1ec0b810** | **98.6%** | **72** | 87 | 43.9% |

The last row also has the record in the reply, and [a compiler's option](4231-what-a-cold-node-spends.md). They were not measured apart. On five nodes with a milder viral object, one after the other, 46 and 2 were refused, but late calls left 99.86% and 99.52% on time.

**The fault.** To keep refusals cheap, a screen that had found no peer stopped looking for 10 ms. A function's calls share a screen, so the viral object hid the peers again. The test missed it, since it made a new screen for each call.

## What it costs, and what is left

Half of the viral calls' refusals took 3 ms, as before, but the slowest 1% took 170 ms against 110. A peer that is only paused for half a second can now cost a client a 504, if the next one is full.
Before the last fix, `bench parked` had 47 and 2 such replies in two runs, for a cause that was not traced. With the record in the reply, and a longer wait for a peer that is alive, one short run had none in 20,079.
Renditions and requests for objects are still not passed on, nor is a call that a slow gateway admits. The 24 machines were not visited again.
