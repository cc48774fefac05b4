# What the release misses

> Decision, [testing](areas/testing.md).

## Did the last changes slow a flood?

[Two floods](4411-flood-churn-and-restart-on-32-cores.md) served under 0.4 of capacity at ten times, where 54b080bd had served 0.88. So both builds took turns on one machine: 23 nodes on 25 cores, six senders, only 45 s of warm-up, and then 40,000 calls a second for 20 s. Outputs were not read back.

| In the order run | Cores that the nodes got | On time a second, in the first and second 10 s |
|---|---|---|
| 0e18073d, beside other clusters | 17 | 134, 0 |
| 54b080bd, partly beside them | 25 | 2,306, 3,632 |
| 0e18073d | 22 | 1,080, 2,020 |
| 54b080bd | 23 to 24 | 1,059, 2,734 |
| 0e18073d | 25 | 2,729, 4,842 |

The figures follow the cores that a run got, and the builds' ranges overlap. That shows no regression, and is too little to exclude one. Reverting the changes to admission and forwarding was prepared and not chosen, since each had gained in paired runs.

## The misses

| Aim | Measured | Entry |
|---|---|---|
| 1.5 times a37c69a0 for phones | 1.33, and 1.13 when saturated | [4410](4410-the-release-against-its-rivals.md) |
| The checks of flood, churn and restart pass three times running | Flood one of three, and the others none | [4411](4411-flood-churn-and-restart-on-32-cores.md) |
| 99% on time in each 10 s of a bad day | 69% to 95% in the worst | [4023](4023-where-scale-stands.md) |
| Every outcome within 30 s, in ten new seeds | Three seeds were late, by up to 15 s, on crowded cores. Six broke some promise of time | [4290](4290-the-release-checked-from-outside.md) |
| Nothing on a node grows with its peers | Four sockets for each | [4381](4381-a-mesh-that-stays.md) |
| A server of under 125,477 lines | 137,575 | [4350](4350-why-the-server-did-not-shrink.md) |
| 27 of 30 classes' names are clear | 23, model-labelled | [4350](4350-why-the-server-did-not-shrink.md) |
| `copy_rest` at twice rclone's rate | 1.0 to 1.5 | [4100](4100-a-bucket-follows-an-origin.md) |
| The quick tests in five minutes on four cores | About nine, reckoned from their 2,171 s of CPU in a whole run | |

Three things that were seen have no failing test: calls that wait while two of a shard's disks are full, an erasure's low counts after a crash, and [sends that got 504 while calls were parked](4202-where-the-flood-stands-now.md). The first two are in the manual.
