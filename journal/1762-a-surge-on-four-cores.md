# A surge on four cores

> Decision, [load](areas/load.md). Superseded by [1840](1840-a-surge-waits-behind-everybody-else.md).

This is a measurement, and nothing was changed for it. Three nodes and the clients shared four cores of a host with a load average of 100. Reuse was on. Ordinary thumbnails of forty photos of 2 MB
came at 15 a second, which takes a fifth of the cores. Beside them, calls for one cold photo began at once and lasted 10 s. A sixth of the reference lab's 6,000 a second is 1,000. Each row is one run.

| The surge | Its calls on time, in each 5 s | Ordinary calls on time |
|---|---|---|
| None | | 100% and 100% |
| 300 a second, which differ only in their outputs | 100% and 100% | 100% and 100% |
| 1,000 a second of those | 97% and 100% | 88% and 100% |
| 1,000 a second with different crops | 3% and 1%. Nine in ten were refused | 24% and 35% |
| 3,300 a second of those | 0% | 1% and 13% |

Calls that can share are served. A surge that cannot share makes ordinary calls late. The cluster finished about 105 of its calls a second both with 900 refusals a second and with 3,200,
so refusing is not what takes the cores. Most of the calls that it admitted were late too, which points at admitting too many. That was not traced.
