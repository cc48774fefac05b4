100 machines with 800 cores, and 8 clients, of which 8 finished.
The native limit is 0 a second, or 0.0 a core.
Outputs read back: 8,868. Wrong: 4.
Single calls are one in 16. {'25 17 AMD EPYC': 100}

### The machines

|  | least | 10% | median | 90% | most |
| --- | --- | --- | --- | --- | --- |
| Native CPU a request, ms | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| Direct reads, MiB/s | 1,346 | 1,759 | 2,560 | 3,432 | 4,387 |
| One stream, MiB/s | 39.2 | 59.7 | 122 | 214 | 383 |

### The steps

| Offered | s | % of 40,000 | On time, a core | On time | p50 ms | p99 ms | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4,000 | 20 | 10.0 | 4.06 | 80.91% | 291 | 5397 | {'late': 15278, 'refused overloaded': 25, 'refused service_unavailable': 5} |
| 10,000 | 40 | 25.0 | 10.73 | 85.79% | 220 | 3962 | {'late': 56630, 'refused service_unavailable': 195, 'refused overloaded': 8} |
| 20,000 | 50 | 50.0 | 23.44 | 93.89% | 245 | 3218 | {'late': 59213, 'refused service_unavailable': 1339, 'failed timed_out': 357, 'refused overloaded': 100} |
| 30,000 | 30 | 75.0 | 30.38 | 81.04% | 493 | 3955 | {'late': 164634, 'refused overloaded': 3881, 'refused service_unavailable': 1888, 'failed timed_out': 154} |
| 40,000 | 20 | 100 | 36.79 | 73.52% | 605 | 3271 | {'late': 189568, 'refused overloaded': 19394, 'refused service_unavailable': 2864, 'not sent': 98} |
| 46,000 | 15 | 115 | 38.55 | 67.01% | 539 | 4251 | {'late': 123324, 'refused overloaded': 95550, 'not sent': 6215, 'refused service_unavailable': 2558} |
| 52,000 | 15 | 130 | 48.53 | 74.64% | 403 | 2657 | {'refused overloaded': 110971, 'late': 57055, 'not sent': 25573, 'refused service_unavailable': 3739} |

### Each 10 s

| From | Offered | On time | Others | Down | Viral calls on time |
| --- | --- | --- | --- | --- | --- |
| 0 | 4,030 | 63.18% | {'late': 14810, 'refused overloaded': 25, 'refused service_unavailable': 5} |  |  |
| 10 | 3,990 | 98.83% | {'late': 468} |  |  |
| 20 | 9,965 | 58.99% | {'late': 40712, 'refused service_unavailable': 145, 'refused overloaded': 5} |  |  |
| 30 | 10,027 | 87.14% | {'late': 12856, 'refused service_unavailable': 40, 'refused overloaded': 2} |  |  |
| 40 | 10,010 | 98.06% | {'late': 1929, 'refused service_unavailable': 8} |  |  |
| 50 | 10,004 | 98.86% | {'late': 1133, 'refused service_unavailable': 2, 'refused overloaded': 1} |  |  |
| 60 | 19,957 | 94.68% | {'late': 10543, 'refused service_unavailable': 44, 'refused overloaded': 35} |  |  |
| 70 | 19,990 | 92.50% | {'late': 14631, 'refused service_unavailable': 224, 'failed timed_out': 121} |  |  |
| 80 | 19,978 | 91.63% | {'late': 16206, 'refused service_unavailable': 391, 'failed timed_out': 116} |  |  |
| 90 | 19,979 | 93.45% | {'late': 12517, 'refused service_unavailable': 440, 'failed timed_out': 109} |  |  |
| 100 | 19,949 | 97.20% | {'late': 5316, 'refused service_unavailable': 240, 'refused overloaded': 13} |  |  |
| 110 | 29,944 | 86.29% | {'late': 40687, 'refused service_unavailable': 275, 'refused overloaded': 86} |  |  |
| 120 | 30,029 | 73.25% | {'late': 76863, 'refused overloaded': 2748, 'refused service_unavailable': 625} |  |  |
| 130 | 30,000 | 83.60% | {'late': 47084, 'refused overloaded': 1047, 'refused service_unavailable': 988} |  |  |
| 140 | 40,036 | 74.64% | {'late': 96343, 'refused overloaded': 3554, 'refused service_unavailable': 1509} |  |  |
| 150 | 40,023 | 72.39% | {'late': 93225, 'refused overloaded': 15840, 'refused service_unavailable': 1355} |  |  |
| 160 | 46,003 | 62.46% | {'late': 106161, 'refused overloaded': 59589, 'not sent': 4966} |  |  |
| 170 | 49,035 | 77.68% | {'refused overloaded': 73001, 'late': 29696, 'not sent': 5228} |  |  |
| 180 | 52,018 | 72.43% | {'refused overloaded': 73931, 'late': 44522, 'not sent': 21594} |  |  |

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 0.2 | 0.5 | 0.8 | [65, 93, 71] |
| probed | 5.1 | 5.6 | 6.3 | [71, 93, 8] |
| started | 47.1 | 51.7 | 63.8 | [2, 93, 71] |
| stocked | 81.2 | 93.0 | 100 | [2, 90, 34] |
| warm, from the load's start | 195 | 230 | inf | [2, 85, 93] |
| drained, from its end | 46.8 | 52.2 | 57.8 | [42, 90, 67] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 4,000 | 10,000 | 20,000 | 30,000 | 40,000 | 46,000 | 52,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 1.5 | 0.9 | 1.0 | 2.9 | 3.2 | 3.5 | 1.9 |
| arrival | 5.4 | 3.3 | 4.0 | 9.3 | 11.8 | 9.1 | 6.6 |
| look_up | 55.4 | 42.0 | 49.8 | 111 | 148 | 119 | 90.4 |
| placement | 2.9 | 1.5 | 1.1 | 1.9 | 2.4 | 2.0 | 1.4 |
| shipping | 32.6 | 18.1 | 17.3 | 35.7 | 46.9 | 39.5 | 25.6 |
| queue | 14.9 | 11.6 | 11.6 | 20.4 | 23.8 | 20.7 | 16.6 |
| disk | 6.4 | 1.9 | 1.0 | 1.0 | 1.2 | 0.9 | 0.7 |
| pull | 11.7 | 10.3 | 6.9 | 10.9 | 11.7 | 9.1 | 7.6 |
| compute | 6.5 | 2.6 | 1.7 | 1.4 | 1.3 | 1.3 | 1.2 |
| tasks | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| write | 0.9 | 0.3 | 0.2 | 1.0 | 0.6 | 2.1 | 0.3 |
| commit | 150 | 129 | 143 | 282 | 342 | 305 | 233 |
| handler | 6.5 | 4.9 | 5.6 | 14.1 | 18.6 | 14.3 | 10.4 |
| client, HTTP | 18.2 | 14.7 | 19.2 | 37.7 | 53.9 | 53.9 | 33.1 |
| rest | -15.5 | -13.5 | -15.9 | -32.5 | -55.2 | -35.7 | -23.6 |
| **all** | 298 | 227 | 247 | 496 | 610 | 544 | 405 |
| native CPU | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| ran twice, % | 0.9 | 0.4 | 0.9 | 6.3 | 12.3 | 7.1 | 3.1 |

### The slowest 1% of successes, mean ms

| Offered | 4,000 | 10,000 | 20,000 | 30,000 | 40,000 | 46,000 | 52,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 25.8 | 27.8 | 91.2 | 135 | 25.0 | 289 | 144 |
| arrival | 201 | 53.5 | 25.3 | 31.4 | 29.7 | 21.2 | 15.3 |
| look_up | 754 | 2,775 | 3,234 | 3,774 | 1,401 | 3,547 | 4,679 |
| placement | 68.2 | 14.7 | 7.8 | 8.8 | 8.3 | 3.1 | 1.6 |
| shipping | 462 | 597 | 376 | 388 | 238 | 280 | 183 |
| queue | 181 | 105 | 49.7 | 58.8 | 59.4 | 41.6 | 30.3 |
| disk | 44.7 | 6.5 | 1.9 | 2.3 | 2.0 | 0.5 | 4.9 |
| pull | 465 | 843 | 511 | 942 | 539 | 386 | 263 |
| compute | 256 | 17.1 | 5.1 | 5.2 | 6.0 | 3.9 | 3.2 |
| tasks | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| write | 12.4 | 2.6 | 16.7 | 53.4 | 52.3 | 40.0 | 82.3 |
| commit | 1,449 | 4,324 | 3,621 | 4,878 | 2,273 | 1,831 | 6,390 |
| handler | 245 | 82.6 | 42.5 | 54.3 | 57.4 | 31.1 | 20.3 |
| client, HTTP | 2,771 | 139 | 1,264 | 191 | 1,231 | 888 | 263 |
| rest | -639 | -3,124 | -3,214 | -2,881 | -905 | -662 | -2,642 |
| **all** | 6,296 | 5,863 | 6,032 | 7,642 | 5,017 | 6,700 | 9,439 |
| native CPU | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| ran twice, % | 43.1 | 77.2 | 68.2 | 66.2 | 44.4 | 33.9 | 66.9 |

### The machines' time, %

| Offered | 4,000 | 10,000 | 20,000 | 30,000 | 40,000 | 46,000 | 52,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| guest | 1.6 | 1.7 | 2.0 | 2.5 | 2.7 | 2.6 | 2.8 |
| jit | 23.1 | 19.9 | 17.2 | 13.7 | 11.4 | 10.9 | 9.0 |
| gc | 1.1 | 0.7 | 1.0 | 1.2 | 1.2 | 1.3 | 1.2 |
| kernel, for the node | 6.4 | 8.5 | 10.4 | 11.3 | 11.5 | 11.7 | 12.0 |
| platform | 24.1 | 28.9 | 29.6 | 33.1 | 34.8 | 34.0 | 34.0 |
| other programs | 8.2 | 11.9 | 14.2 | 17.2 | 18.5 | 18.3 | 18.5 |
| steal | 10.4 | 11.0 | 11.7 | 11.1 | 10.5 | 10.9 | 10.5 |
| iowait | 0.5 | 0.8 | 0.9 | 0.6 | 0.6 | 0.6 | 0.8 |
| idle | 24.6 | 16.5 | 13.0 | 9.3 | 8.8 | 9.7 | 11.2 |
| busy: least | 53.8 | 69.5 | 72.4 | 79.0 | 81.5 | 78.0 | 77.9 |
| busy: median | 74.5 | 82.7 | 85.9 | 90.6 | 91.5 | 89.9 | 87.9 |
| busy: most | 95.8 | 97.9 | 98.0 | 98.0 | 98.4 | 97.4 | 96.6 |
| busiest client | 62.2 | 52.1 | 72.0 | 72.7 | 87.1 | 86.3 | 88.4 |
| disk has requests | 20.7 | 33.1 | 41.8 | 41.0 | 40.2 | 41.2 | 42.5 |

### Calls on a machine in each phase, on average

| Offered | 4,000 | 10,000 | 20,000 | 30,000 | 40,000 | 46,000 | 52,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.2 | 0.2 | 1.3 | 3.5 | 8.1 | 15.1 | 8.8 |
| arrival | 0.7 | 0.9 | 1.2 | 3.7 | 5.3 | 4.1 | 3.3 |
| look_up | 6.2 | 17.9 | 25.9 | 80.2 | 100 | 97.7 | 75.5 |
| placement | 0.3 | 0.3 | 0.3 | 0.9 | 1.2 | 0.9 | 0.7 |
| shipping | 2.8 | 7.6 | 6.2 | 18.7 | 25.6 | 20.8 | 14.6 |
| queue | 1.3 | 2.2 | 2.9 | 7.8 | 10.6 | 9.3 | 8.2 |
| disk | 0.4 | 0.3 | 0.2 | 0.4 | 0.5 | 0.4 | 0.4 |
| pull | 1.3 | 3.3 | 4.0 | 9.7 | 11.0 | 9.5 | 6.8 |
| compute | 0.8 | 0.4 | 0.4 | 0.6 | 0.6 | 0.6 | 0.6 |
| tasks | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| write | 0.1 | 0.1 | 0.1 | 1.4 | 0.5 | 4.6 | 0.5 |
| commit | 11.2 | 41.4 | 52.2 | 146 | 190 | 165 | 136 |
| handler | 1.1 | 1.4 | 1.8 | 6.0 | 8.8 | 6.8 | 5.5 |

### For each success

| Offered | 4,000 | 10,000 | 20,000 | 30,000 | 40,000 | 46,000 | 52,000 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| all CPU, ms | 129 | 57.3 | 29.8 | 21.2 | 16.5 | 16.1 | 14.5 |
| native CPU | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| threads: guest | 3.8 | 1.6 | 1.0 | 0.9 | 0.7 | 0.7 | 0.7 |
| threads: jit | 50.9 | 17.7 | 7.7 | 4.1 | 2.6 | 2.5 | 1.9 |
| threads: gc | 2.4 | 0.7 | 0.4 | 0.4 | 0.3 | 0.3 | 0.3 |
| threads: virtual | 31.8 | 15.7 | 9.4 | 6.9 | 5.4 | 5.2 | 4.9 |
| threads: transport | 16.6 | 8.0 | 3.0 | 2.4 | 1.9 | 1.9 | 1.7 |
| threads: http | 1.1 | 0.5 | 0.4 | 0.4 | 0.3 | 0.4 | 0.3 |
| threads: disk | 0.5 | 0.2 | 0.1 | 0.1 | 0.0 | 0.0 | 0.0 |
| threads: raft | 7.1 | 4.5 | 2.6 | 1.6 | 1.2 | 1.2 | 1.2 |
| threads: rocksdb | 0.2 | 0.1 | 0.0 | 0.0 | 0.1 | 0.1 | 0.0 |
| threads: other | 1.8 | 1.1 | 0.8 | 0.7 | 0.5 | 0.5 | 0.4 |
| other programs | 17.1 | 10.0 | 6.0 | 4.8 | 4.0 | 3.9 | 3.6 |
| read, KiB | 85.1 | 21.0 | 3.0 | 0.8 | 0.3 | 0.2 | 0.1 |
| written, KiB | 123 | 97.4 | 69.6 | 42.9 | 34.7 | 34.6 | 34.3 |
| sent, KiB | 86.5 | 76.9 | 61.7 | 62.4 | 56.8 | 54.0 | 51.6 |
| requests between nodes | 18.3 | 15.2 | 11.3 | 9.8 | 8.1 | 8.0 | 7.9 |
| of them attempt.alive | 0.2 | 0.5 | 0.3 | 0.6 | 0.5 | 0.4 | 0.4 |
| of them attempt.ship | 0.9 | 0.9 | 0.8 | 0.8 | 0.8 | 0.7 | 0.7 |
| of them catalog.lease | 0.2 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them file.pull | 0.3 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.1 |
| of them group.propose | 1.1 | 1.2 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 |
| of them group.query | 1.0 | 1.2 | 1.1 | 1.2 | 1.1 | 1.1 | 1.0 |
| of them group.who-leads | 1.6 | 1.6 | 0.7 | 0.7 | 0.4 | 0.4 | 0.4 |
| of them invocation.claim | 1.0 | 1.0 | 0.9 | 0.9 | 0.8 | 0.8 | 0.8 |
| of them raft.message | 2.7 | 1.8 | 1.3 | 0.8 | 0.6 | 0.7 | 0.7 |
| of them raft.pulse | 1.2 | 0.2 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them raft.term | 1.2 | 1.1 | 1.0 | 0.9 | 0.8 | 0.8 | 0.8 |
| of them rank.exchange | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them store.time | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them witness.testify | 6.7 | 5.2 | 3.8 | 2.1 | 1.5 | 1.6 | 1.6 |
| of them store.relay-locate | 0.0 | 0.0 | 0.0 | 0.2 | 0.2 | 0.2 | 0.2 |

### The jobs, at 20,000

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| sample | 100 | 0.0 | 2.0 | 100 | 245 | 3218 |

**At 4,000,** the slowest 50 by their longest phase: {'client, HTTP': 25, 'commit': 10, 'look_up': 4, 'pull': 3, 'rest': 3};
by job: {'sample': 50}; by source: {'noise-1-0': 10, 'noise-1-5': 4, 'noise-1-1': 4}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 4,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 31 | 8 | 0 | 43.5 | 1.6 | 14.6 | 45.3 | 4.4 | 1.5 | 39.0 |
| 96 | 3 | 0 | 58.6 | 1.7 | 20.5 | 34.0 | 6.1 | 2.8 | 30.1 |
| 2 | 3 | 0 | 53.7 | 2.4 | 21.2 | 26.3 | 4.3 | 2.3 | 35.3 |
| 17 | 2 | 0 | 75.5 | 1.4 | 22.4 | 11.0 | 26.2 | 3.7 | 23.5 |
| median | 0 | 0 | 78.8 | 1.6 | 23.1 | 7.5 | 25.4 | 3.4 | 19.4 |

**At 10,000,** the slowest 249 by their longest phase: {'commit': 140, 'look_up': 69, 'pull': 31, 'rest': 5, 'shipping': 4};
by job: {'sample': 249}; by source: {'noise-1-3': 40, 'noise-1-1': 6, 'noise-1-0': 4}.
4 gateways refused 4 calls, and one of them 1.

### Where they spent most, at 10,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 24 | 0 | 54.9 | 1.1 | 15.3 | 30.0 | 2.0 | 0.4 | 42.7 |
| 31 | 14 | 0 | 61.8 | 0.8 | 12.6 | 44.3 | 3.2 | 0.4 | 45.7 |
| 24 | 12 | 0 | 124 | 1.0 | 13.1 | 40.2 | 7.2 | 1.5 | 44.0 |
| 85 | 8 | 0 | 130 | 1.6 | 17.4 | 22.6 | 7.9 | 1.5 | 42.8 |
| median | 2 | 0 | 215 | 1.7 | 20.1 | 7.7 | 16.8 | 2.1 | 32.1 |

**At 20,000,** the slowest 622 by their longest phase: {'commit': 211, 'client, HTTP': 179, 'look_up': 174, 'pull': 38, 'admission': 10};
by job: {'sample': 622}; by source: {'noise-1-0': 37, 'noise-1-26': 13, 'noise-1-62': 12}.
42 gateways refused 91 calls, and one of them 11.

### Where they spent most, at 20,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 49 | 0 | 57.4 | 0.8 | 13.2 | 33.1 | 1.9 | 0.1 | 41.9 |
| 85 | 36 | 0 | 119 | 1.2 | 11.7 | 31.1 | 5.0 | 0.2 | 48.3 |
| 93 | 32 | 0 | 149 | 1.3 | 13.4 | 36.9 | 3.2 | 0.8 | 40.7 |
| 24 | 18 | 0 | 292 | 1.9 | 17.1 | 21.5 | 7.6 | 1.2 | 34.8 |
| median | 5 | 0 | 393 | 2.0 | 17.3 | 8.0 | 13.4 | 0.6 | 41.9 |

**At 30,000,** the slowest 558 by their longest phase: {'commit': 249, 'look_up': 215, 'pull': 63, 'admission': 15, 'rest': 11};
by job: {'sample': 558}; by source: {'noise-1-0': 17, 'noise-1-1': 11, 'noise-1-2': 10}.
100 gateways refused 1,242 calls, and one of them 27.

### Where they spent most, at 30,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 85 | 46 | 0 | 114 | 0.9 | 10.6 | 42.1 | 4.9 | 0.1 | 51.5 |
| 2 | 29 | 0 | 117 | 1.3 | 13.5 | 24.4 | 1.9 | 0.3 | 37.7 |
| 35 | 25 | 0 | 418 | 1.5 | 11.3 | 32.1 | 5.1 | 0.1 | 42.7 |
| 39 | 19 | 0 | 242 | 1.6 | 13.0 | 21.9 | 3.1 | 0.4 | 33.5 |
| median | 4 | 0 | 643 | 2.6 | 13.9 | 7.5 | 9.1 | 0.2 | 40.1 |

**At 40,000,** the slowest 486 by their longest phase: {'commit': 180, 'client, HTTP': 149, 'look_up': 85, 'pull': 60, 'rest': 10};
by job: {'sample': 486}; by source: {'noise-1-1': 30, 'noise-1-0': 25, 'noise-1-2': 9}.
98 gateways refused 2,898 calls, and one of them 1,083.

### Where they spent most, at 40,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 93 | 33 | 0 | 278 | 1.8 | 11.6 | 32.1 | 2.9 | 0.3 | 42.0 |
| 2 | 18 | 0 | 183 | 1.9 | 13.5 | 17.4 | 1.5 | 0.6 | 37.6 |
| 40 | 13 | 0 | 344 | 1.4 | 8.4 | 40.3 | 4.3 | 0.1 | 55.9 |
| 50 | 10 | 0 | 524 | 1.7 | 9.4 | 38.3 | 5.0 | 0.1 | 46.3 |
| median | 4 | 0 | 817 | 2.9 | 11.6 | 7.2 | 8.2 | 0.1 | 39.7 |

**At 46,000,** the slowest 365 by their longest phase: {'look_up': 171, 'commit': 94, 'client, HTTP': 65, 'pull': 18, 'admission': 8};
by job: {'sample': 365}; by source: {'noise-1-3': 107, 'noise-1-0': 17, 'noise-1-2': 7}.
98 gateways refused 13,683 calls, and one of them 1,777.

### Where they spent most, at 46,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 93 | 32 | 0 | 69.7 | 0.3 | 9.9 | 47.2 | 3.1 | 0.0 | 41.7 |
| 56 | 21 | 0 | 587 | 1.5 | 8.5 | 25.8 | 10.2 | 0.0 | 40.9 |
| 85 | 17 | 0 | 62.9 | 0.5 | 11.0 | 37.4 | 3.6 | 0.0 | 41.0 |
| 50 | 10 | 0 | 249 | 0.8 | 7.9 | 48.8 | 4.9 | 0.1 | 51.2 |
| median | 3 | 0 | 802 | 2.8 | 11.0 | 6.2 | 9.7 | 0.0 | 40.9 |

**At 52,000,** the slowest 398 by their longest phase: {'commit': 190, 'look_up': 184, 'rest': 13, 'pull': 7, 'client, HTTP': 2};
by job: {'sample': 398}; by source: {'noise-1-14': 34, 'noise-1-27': 27, 'noise-1-0': 15}.
93 gateways refused 15,852 calls, and one of them 1,830.

### Where they spent most, at 52,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 85 | 18 | 0 | 42.8 | 0.3 | 8.5 | 45.8 | 6.5 | 0.0 | 50.9 |
| 92 | 15 | 0 | 725 | 2.1 | 8.2 | 30.6 | 7.6 | 0.0 | 51.8 |
| 29 | 10 | 0 | 847 | 2.9 | 10.4 | 1.8 | 13.0 | 0.0 | 40.7 |
| 27 | 9 | 0 | 972 | 3.0 | 7.2 | 1.5 | 17.0 | 0.0 | 46.2 |
| median | 4 | 0 | 847 | 3.0 | 8.5 | 6.2 | 11.5 | 0.0 | 42.1 |
