# Every carrier can be held at once

> Decision, [clients](areas/clients.md). How can a node be alive and silent for ever? Every thread that carries virtual threads was held at once.

**Problem.** In one campaign, a node that restarted under load stayed alive and never became ready. Its four carrier threads
were all pinned by requests at the first use of one class: one inside the initialiser, three waiting for it. The one inside
needed a jar file's lock, whose holder needed a monitor, whose chosen successor was a virtual thread with no carrier.

| Option | Verdict |
|---|---|
| Initialise that class, or all of ours, before listening | Not built. Any library's class can do the same |
| A higher fixed number of carriers | Not built. It only takes that many requests at once |
| **Watch from a platform thread, and double the carriers while no virtual thread can start** | Chosen. It also frees a node whose carriers all wait for a disk. It costs a probe every 2 s, and a stall of 2 to 4 s when it is needed |

`SpareCarriersTest` holds every carrier in an initialiser that waits for one more virtual thread.
