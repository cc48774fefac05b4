# Bystanders keep a burst's horizon, and a refusal reuses its head

> Decision, [load](areas/load.md).

## Bystanders were refused beside a surge

Earlier runs had ordinary calls at an eighth of the capacity. At about half of it, 400 a second on three nodes with two cores, a surge of 6,000 got them refused.
A surge halved every flow's horizon. It also ends the node's trust, so the pace falls to what was measured before it, which is just the bystanders' own. And a hot bystander with two slow calls counted as mostly overdue.

| Rule | Ordinary calls on time in the surge's first second | In its 4 s |
|---|---|---|
| As it was | 85%, 95%, 94% | 96.3%, 98.5%, 94.6% |
| With [the onset's rules](4200-a-floods-onset.md) alone | 88%, 88% | 96.1%, 89.0% |
| Each flow that fits the pace, counting from the least, keeps a burst's horizon | 79%, 99.5% | 93.6%, 98.8% |
| And trust falls three times more slowly | 99.5%, 100% | 99.8%, 94.8%. In `QueueingModel` the least of 240 gateways got 0.4 of its share |
| Or the pace counts as half of the cores at least, and being overdue refuses no bystander | 97%, 100%, 100% | 99.3%, 99.8%, 99.2% |
| And no total limits a bystander (19c1633b4) | | Not run. **A flood's onset had 2,559 and 2,706 late calls,** since every small flow still looked like a bystander |
| **All smaller flows are bystanders if together they fit, and else none is** | 100%, 100% | 100%, 100%, while the host was twice as quick |

**Cost.** Beside two surges of very different sizes nobody is a bystander, and the second row applies.

## A refusal's cost

It took 0.042 ms of the event loop: the kernel 28%, the verdict 22%, building the reply 20%, decoding 13%. The reply now has the first refusal's head as ready-made text, and building it takes about 3%.
Refusals then took 0.029 to 0.038 ms, but in other runs on a busy host, so only the shares are sound.

`CallForwarder` looked for a peer at each refusal, with a second parse and two look-ups for each neighbour. It now does so once in 10 ms while it finds none. That gain was not measured by itself.

**What failed.** A loop that rests after a refusal wakes less often (ac9153d63). The three settings took turns every 1.5 s:

| Rest | None | 4 ms | 12 ms |
|---|---|---|---|
| Microseconds for a request at ten times, and at twice | 38, 75 | 35, 64 | 34, 55 |
| Successes a second at ten times | 550 | 546 | 578 |

That is about 2% of the cores, and every upload on the loop would wait too.
