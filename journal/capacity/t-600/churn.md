100 machines with 800 cores, and 7 clients, of which 7 finished.
The native limit is 0 a second, or 0.0 a core.
Outputs read back: 20,683. Wrong: 1.
Single calls are one in 64. {'25 17 AMD EPYC': 100}

### The machines

|  | least | 10% | median | 90% | most |
| --- | --- | --- | --- | --- | --- |
| Native CPU a request, ms | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| Direct reads, MiB/s | 1,346 | 1,759 | 2,560 | 3,432 | 4,387 |
| One stream, MiB/s | 39.2 | 59.7 | 122 | 214 | 383 |

### The steps

| Offered | s | % of 40,000 | On time, a core | On time | p50 ms | p99 ms | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4,000 | 10 | 10.0 | 2.97 | 67.97% | 478 | 24936 | {'late': 11061, 'refused service_unavailable': 137, 'failed timed_out': 4, 'refused overloaded': 2} |
| 10,000 | 10 | 25.0 | 7.30 | 67.01% | 587 | 11031 | {'late': 28396, 'refused service_unavailable': 327, 'failed timed_out': 26, 'refused overloaded': 6} |
| 20,000 | 50 | 50.0 | 16.70 | 76.36% | 391 | 11564 | {'late': 172417, 'refused service_unavailable': 16463, 'not sent': 11381, 'failed timed_out': 4045} |
| 30,000 | 10 | 75.0 | 22.46 | 68.30% | 508 | 12260 | {'late': 62358, 'refused service_unavailable': 12190, 'refused overloaded': 4014, 'failed timed_out': 3143} |
| 40,000 | 300 | 100 | 34.44 | 78.74% | 325 | 4354 | {'late': 929851, 'refused overloaded': 876049, 'not sent': 222472, 'refused service_unavailable': 194728} |

### Each 10 s

| From | Offered | On time | Others | Down | Viral calls on time |
| --- | --- | --- | --- | --- | --- |
| 0 | 3,498 | 67.97% | {'late': 11061, 'refused service_unavailable': 137, 'failed timed_out': 4} |  |  |
| 10 | 8,716 | 67.01% | {'late': 28396, 'refused service_unavailable': 327, 'failed timed_out': 26} |  |  |
| 20 | 17,205 | 51.92% | {'late': 78252, 'not sent': 2540, 'refused service_unavailable': 1102} |  |  |
| 30 | 17,326 | 75.63% | {'late': 35943, 'not sent': 2430, 'refused service_unavailable': 2104} | s207 s393 |  |
| 40 | 17,570 | 81.02% | {'late': 25880, 'refused service_unavailable': 3776, 'not sent': 2208} | 4 nodes |  |
| 50 | 17,622 | 83.83% | {'late': 19828, 'refused service_unavailable': 4851, 'not sent': 2161} | 6 nodes |  |
| 60 | 17,755 | 88.72% | {'late': 12514, 'refused service_unavailable': 4630, 'not sent': 2041} | 8 nodes |  |
| 70 | 26,301 | 68.30% | {'late': 62358, 'refused service_unavailable': 12190, 'refused overloaded': 4014} | 10 nodes |  |
| 80 | 33,763 | 41.03% | {'late': 89633, 'refused overloaded': 84269, 'refused service_unavailable': 14415} | 12 nodes |  |
| 90 | 34,402 | 45.00% | {'refused overloaded': 134958, 'late': 32692, 'refused service_unavailable': 12161} | 14 nodes |  |
| 100 | 34,736 | 54.42% | {'refused overloaded': 113116, 'late': 25341, 'refused service_unavailable': 11454} | 16 nodes |  |
| 110 | 34,402 | 66.89% | {'refused overloaded': 74458, 'late': 19137, 'refused service_unavailable': 11693} | 17 nodes |  |
| 120 | 34,693 | 73.70% | {'refused overloaded': 57784, 'late': 13104, 'refused service_unavailable': 12340} | 18 nodes |  |
| 130 | 34,484 | 70.31% | {'refused overloaded': 54368, 'late': 29596, 'refused service_unavailable': 10031} | 20 nodes |  |
| 140 | 34,801 | 72.81% | {'refused overloaded': 48800, 'late': 29482, 'refused service_unavailable': 8519} | 20 nodes |  |
| 150 | 35,250 | 81.71% | {'refused overloaded': 28702, 'late': 19547, 'refused service_unavailable': 9041} | 20 nodes |  |
| 160 | 35,580 | 84.73% | {'refused overloaded': 20055, 'late': 16376, 'refused service_unavailable': 11257} | 19 nodes |  |
| 170 | 35,269 | 83.29% | {'late': 29132, 'refused overloaded': 12857, 'refused service_unavailable': 9762} | 20 nodes |  |
| 180 | 35,358 | 87.32% | {'late': 18230, 'refused overloaded': 10535, 'refused service_unavailable': 8937} | 20 nodes |  |
| 190 | 35,676 | 92.13% | {'late': 10356, 'refused service_unavailable': 6439, 'not sent': 6398} | 22 nodes |  |
| 200 | 34,676 | 85.78% | {'late': 32563, 'not sent': 7876, 'refused service_unavailable': 5167} | 19 nodes |  |
| 210 | 35,424 | 88.91% | {'late': 20909, 'not sent': 6771, 'refused overloaded': 6728} | 19 nodes |  |
| 220 | 35,378 | 91.10% | {'late': 15835, 'not sent': 6839, 'refused overloaded': 4819} | 18 nodes |  |
| 230 | 35,147 | 91.95% | {'late': 16340, 'not sent': 7180, 'refused overloaded': 2739} | 17 nodes |  |
| 240 | 35,289 | 84.85% | {'late': 40619, 'not sent': 6970, 'refused overloaded': 3756} | 18 nodes |  |
| 250 | 35,010 | 85.22% | {'late': 35608, 'not sent': 7382, 'refused overloaded': 4977} | 18 nodes |  |
| 260 | 34,920 | 86.87% | {'late': 25184, 'refused overloaded': 8360, 'not sent': 7516} | 19 nodes |  |
| 270 | 35,287 | 85.95% | {'late': 31153, 'refused overloaded': 7318, 'not sent': 6973} | 18 nodes |  |
| 280 | 34,558 | 85.76% | {'late': 32496, 'not sent': 8052, 'refused overloaded': 5032} | 19 nodes |  |
| 290 | 34,874 | 73.46% | {'late': 63451, 'refused overloaded': 15918, 'not sent': 7585} | 18 nodes |  |
| 300 | 34,451 | 65.44% | {'late': 69371, 'refused overloaded': 36863, 'not sent': 8211} | 20 nodes |  |
| 310 | 34,400 | 75.93% | {'late': 38262, 'refused overloaded': 32544, 'not sent': 8286} | 21 nodes |  |
| 320 | 34,922 | 81.09% | {'late': 33305, 'refused overloaded': 21723, 'not sent': 7513} | 21 nodes |  |
| 330 | 34,932 | 79.14% | {'late': 39728, 'refused overloaded': 22189, 'not sent': 7499} | 21 nodes |  |
| 340 | 34,980 | 87.55% | {'late': 22309, 'refused overloaded': 10223, 'not sent': 7427} | 22 nodes |  |
| 350 | 35,668 | 86.00% | {'late': 27833, 'refused overloaded': 10766, 'not sent': 6410} | 22 nodes |  |
| 360 | 35,608 | 82.94% | {'late': 31119, 'refused overloaded': 18443, 'not sent': 6499} | 20 nodes |  |
| 370 | 35,701 | 86.89% | {'late': 21140, 'refused overloaded': 16032, 'not sent': 6361} | 21 nodes |  |

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 0.2 | 1.0 | 2.9 | [93, 85, 68] |
| probed | 0.2 | 1.0 | 2.9 | [93, 85, 68] |
| started | 0.2 | 1.0 | 2.9 | [93, 85, 68] |
| stocked | 0.2 | 1.0 | 2.9 | [93, 85, 68] |
| warm, from the load's start | 155 | 375 | 405 | [34, 12, 23] |
| drained, from its end | 16.4 | 17.9 | 45.2 | [80, 15, 16] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 4,000 | 10,000 | 20,000 | 30,000 | 40,000 |
| --- | --- | --- | --- | --- | --- |
| admission | 1.7 | 0.7 | 1.2 | 1.4 | 1.1 |
| arrival | 0.8 | 3.3 | 3.6 | 4.6 | 3.4 |
| look_up | 113 | 212 | 93.3 | 113 | 70.2 |
| placement | 0.6 | 1.2 | 1.1 | 1.4 | 1.0 |
| shipping | 57.7 | 75.9 | 33.3 | 42.2 | 20.0 |
| queue | 6.7 | 10.3 | 10.7 | 13.9 | 11.7 |
| disk | 1.0 | 1.4 | 0.6 | 0.7 | 0.6 |
| pull | 14.6 | 20.8 | 10.9 | 15.2 | 5.7 |
| compute | 1.2 | 1.6 | 1.3 | 1.1 | 1.2 |
| tasks | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| write | 0.3 | 0.3 | 0.2 | 0.1 | 0.2 |
| commit | 258 | 349 | 218 | 304 | 186 |
| handler | 2.0 | 5.2 | 5.1 | 6.6 | 5.6 |
| client, HTTP | 59.1 | 21.9 | 45.3 | 49.2 | 39.8 |
| rest | -35.6 | -114 | -26.8 | -40.9 | -18.5 |
| **all** | 480 | 591 | 398 | 512 | 328 |
| native CPU | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| ran twice, % | 5.7 | 23.2 | 4.2 | 9.4 | 1.9 |

### The slowest 1% of successes, mean ms

| Offered | 4,000 | 10,000 | 20,000 | 30,000 | 40,000 |
| --- | --- | --- | --- | --- | --- |
| admission | 0.4 | 0.2 | 148 | 2.4 | 76.1 |
| arrival | 2.7 | 17.0 | 15.1 | 19.6 | 31.4 |
| look_up | 417 | 731 | 6,260 | 8,679 | 5,563 |
| placement | 0.4 | 1.1 | 1.8 | 1.5 | 2.8 |
| shipping | 80.1 | 395 | 105 | 244 | 175 |
| queue | 6.7 | 15.4 | 30.1 | 36.2 | 38.6 |
| disk | 0.1 | 0.4 | 1.4 | 1.3 | 2.3 |
| pull | 0.0 | 0.0 | 313 | 244 | 307 |
| compute | 0.8 | 2.4 | 3.1 | 10.4 | 4.0 |
| tasks | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| write | 0.5 | 0.2 | 48.9 | 604 | 41.3 |
| commit | 858 | 1,404 | 3,243 | 5,793 | 4,359 |
| handler | 6.4 | 24.5 | 17.4 | 14.5 | 18.1 |
| client, HTTP | 26,303 | 13,802 | 6,658 | 1,948 | 953 |
| rest | -130 | -1,116 | 1,286 | 6,247 | -2,146 |
| **all** | 27,546 | 15,278 | 18,131 | 23,846 | 9,426 |
| native CPU | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| ran twice, % | 33.3 | 42.9 | 45.5 | 21.1 | 58.0 |

### The machines' time, %

| Offered | 4,000 | 10,000 | 20,000 | 30,000 | 40,000 |
| --- | --- | --- | --- | --- | --- |
| guest | 0.3 | 1.0 | 1.7 | 2.1 | 2.5 |
| jit | 7.4 | 8.6 | 6.9 | 6.0 | 3.7 |
| gc | 0.4 | 1.0 | 1.0 | 1.0 | 1.0 |
| kernel, for the node | 6.0 | 9.4 | 10.9 | 11.3 | 12.1 |
| platform | 21.8 | 33.4 | 30.3 | 31.6 | 34.7 |
| other programs | 9.9 | 13.7 | 17.1 | 18.5 | 19.3 |
| steal | 17.2 | 15.2 | 15.5 | 15.0 | 10.8 |
| iowait | 0.9 | 0.9 | 1.3 | 1.0 | 1.1 |
| idle | 36.0 | 16.8 | 15.5 | 13.5 | 14.9 |
| busy: least | 38.3 | 63.6 | 72.3 | 72.8 | 75.8 |
| busy: median | 60.4 | 83.1 | 82.9 | 85.4 | 83.7 |
| busy: most | 90.9 | 96.1 | 96.8 | 96.6 | 93.5 |
| busiest client | 92.9 | 95.3 | 91.1 | 89.2 | 86.6 |
| disk has requests | 24.6 | 38.7 | 45.6 | 43.0 | 43.7 |

### Calls on a machine in each phase, on average

| Offered | 4,000 | 10,000 | 20,000 | 30,000 | 40,000 |
| --- | --- | --- | --- | --- | --- |
| admission | 0.1 | 1.2 | 9.5 | 14.1 | 8.2 |
| arrival | 0.0 | 0.3 | 1.1 | 1.4 | 1.6 |
| look_up | 7.4 | 26.4 | 83.0 | 99.3 | 79.9 |
| placement | 0.0 | 0.1 | 0.3 | 0.4 | 0.4 |
| shipping | 2.9 | 10.9 | 14.2 | 17.3 | 12.1 |
| queue | 0.2 | 1.0 | 2.9 | 4.2 | 4.7 |
| disk | 0.0 | 0.1 | 0.2 | 0.2 | 0.2 |
| pull | 0.8 | 4.1 | 9.6 | 7.6 | 6.5 |
| compute | 0.1 | 0.2 | 0.3 | 0.4 | 0.5 |
| tasks | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| write | 0.0 | 0.0 | 1.3 | 3.2 | 2.8 |
| commit | 13.3 | 52.5 | 119 | 145 | 133 |
| handler | 0.1 | 0.4 | 1.5 | 2.2 | 2.5 |

### For each success

| Offered | 4,000 | 10,000 | 20,000 | 30,000 | 40,000 |
| --- | --- | --- | --- | --- | --- |
| all CPU, ms | 106 | 61.8 | 32.2 | 23.3 | 19.1 |
| native CPU | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| threads: guest | 1.0 | 1.2 | 1.1 | 0.9 | 0.9 |
| threads: jit | 19.5 | 9.0 | 3.8 | 2.3 | 1.1 |
| threads: gc | 1.0 | 1.1 | 0.6 | 0.4 | 0.3 |
| threads: virtual | 18.7 | 13.5 | 10.0 | 7.5 | 6.5 |
| threads: transport | 41.0 | 22.6 | 5.7 | 3.6 | 2.8 |
| threads: http | 1.2 | 0.6 | 0.4 | 0.5 | 0.4 |
| threads: disk | 0.2 | 0.1 | 0.1 | 0.0 | 0.1 |
| threads: raft | 4.5 | 3.3 | 2.4 | 1.6 | 1.7 |
| threads: rocksdb | 0.2 | 0.0 | 0.2 | 0.0 | 0.1 |
| threads: other | 2.4 | 1.3 | 1.6 | 1.4 | 0.9 |
| other programs | 24.9 | 13.6 | 8.8 | 6.6 | 5.3 |
| read, KiB | 4.0 | 0.7 | 2.4 | 0.3 | 4.9 |
| written, KiB | 146 | 114 | 113 | 126 | 56.3 |
| sent, KiB | 107 | 101 | 84.9 | 72.8 | 60.8 |
| requests between nodes | 22.2 | 19.3 | 17.3 | 13.4 | 11.2 |
| of them attempt.alive | 0.4 | 0.7 | 1.5 | 1.1 | 0.6 |
| of them attempt.ship | 1.1 | 1.2 | 1.1 | 1.0 | 0.8 |
| of them catalog.lease | 0.2 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them file.pull | 0.2 | 0.3 | 0.3 | 0.2 | 0.2 |
| of them group.propose | 1.3 | 1.4 | 1.5 | 1.3 | 1.3 |
| of them group.query | 1.3 | 1.4 | 2.1 | 1.9 | 1.5 |
| of them group.who-leads | 1.1 | 1.8 | 1.6 | 1.4 | 0.9 |
| of them invocation.claim | 1.2 | 1.3 | 1.3 | 1.1 | 0.9 |
| of them raft.message | 3.0 | 2.1 | 1.4 | 1.0 | 0.9 |
| of them raft.pulse | 1.6 | 0.3 | 0.1 | 0.1 | 0.0 |
| of them raft.term | 1.4 | 1.3 | 1.4 | 1.2 | 1.1 |
| of them rank.exchange | 0.2 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them store.time | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them witness.testify | 8.9 | 7.1 | 4.6 | 2.8 | 2.6 |
| of them invocation.ended | 0.0 | 0.1 | 0.1 | 0.0 | 0.0 |
| of them map.sync | 0.0 | 0.0 | 0.2 | 0.1 | 0.0 |
| of them store.relay-locate | 0.0 | 0.0 | 0.0 | 0.0 | 0.2 |

### The jobs, at 10,000

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| sample | 100 | 0.0 | 2.0 | 100 | 587 | 11031 |

**At 4,000,** the slowest 5 by their longest phase: {'client, HTTP': 5};
by job: {'sample': 5}; by source: {'noise-1-4832': 1, 'noise-1-2007': 1, 'noise-1-91': 1}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 4,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 73 | 1 | 0 | 77.6 | 0.3 | 5.3 | 7.0 | 51.1 | 0.1 | 18.9 |
| 69 | 1 | 0 | 70.9 | 0.2 | 6.1 | 1.6 | 54.3 | 0.1 | 21.2 |
| 86 | 1 | 0 | 91.5 | 0.3 | 7.6 | 26.9 | 26.1 | 0.1 | 28.1 |
| 44 | 1 | 0 | 139 | 0.5 | 7.9 | 33.6 | 15.5 | 0.1 | 35.6 |
| median | 0 | 0 | 79.9 | 0.3 | 6.8 | 14.9 | 38.8 | 0.1 | 22.0 |

**At 10,000,** the slowest 13 by their longest phase: {'client, HTTP': 12, 'commit': 1};
by job: {'sample': 13}; by source: {'noise-1-3933': 1, 'noise-1-80': 1, 'noise-1-3': 1}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 10,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 2 | 0 | 279 | 1.0 | 5.4 | 12.9 | 23.9 | 0.0 | 39.9 |
| 12 | 2 | 0 | 195 | 0.7 | 6.4 | 36.1 | 8.6 | 0.0 | 53.1 |
| 75 | 1 | 0 | 240 | 0.8 | 6.3 | 4.8 | 26.2 | 0.0 | 39.6 |
| 74 | 1 | 0 | 208 | 1.1 | 7.1 | 22.2 | 10.9 | 0.1 | 39.9 |
| median | 0 | 0 | 223 | 1.0 | 7.9 | 10.9 | 16.0 | 0.0 | 38.8 |

**At 20,000,** the slowest 131 by their longest phase: {'client, HTTP': 65, 'look_up': 42, 'commit': 13, 'rest': 9, 'pull': 2};
by job: {'sample': 131}; by source: {'noise-1-18': 18, 'noise-1-0': 4, 'noise-1-2': 3}.
99 gateways refused 1,291 calls, and one of them 45.

### Where they spent most, at 20,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 30 | 5 | 0 | 496 | 1.9 | 6.1 | 19.1 | 12.9 | 0.0 | 48.7 |
| 47 | 4 | 0 | 543 | 1.7 | 4.9 | 0.5 | 25.3 | 0.4 | 40.1 |
| 69 | 4 | 0 | 434 | 1.7 | 5.1 | 12.5 | 18.3 | 0.5 | 53.5 |
| 73 | 4 | 0 | 447 | 1.7 | 5.1 | 9.0 | 21.2 | 0.6 | 46.6 |
| median | 1 | 0 | 454 | 1.7 | 6.1 | 11.9 | 16.3 | 0.5 | 46.1 |

**At 30,000,** the slowest 37 by their longest phase: {'look_up': 22, 'commit': 8, 'rest': 6, 'client, HTTP': 1};
by job: {'sample': 37}; by source: {'noise-1-113': 2, 'noise-1-8224': 1, 'noise-1-21': 1}.
94 gateways refused 1,283 calls, and one of them 244.

### Where they spent most, at 30,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 92 | 3 | 0 | 106 | 0.5 | 2.8 | 50.6 | 9.0 | 0.0 | 39.1 |
| 62 | 2 | 0 | 712 | 2.2 | 2.9 | 0.9 | 25.4 | 0.0 | 41.7 |
| 72 | 2 | 0 | 705 | 2.6 | 4.0 | 6.5 | 17.9 | 0.0 | 43.6 |
| 11 | 2 | 0 | 632 | 2.7 | 5.9 | 2.7 | 14.9 | 0.0 | 32.9 |
| median | 0 | 0 | 575 | 2.3 | 5.4 | 9.0 | 13.5 | 0.0 | 43.1 |

**At 40,000,** the slowest 1438 by their longest phase: {'look_up': 651, 'commit': 501, 'client, HTTP': 195, 'pull': 39, 'rest': 34};
by job: {'sample': 1438}; by source: {'noise-1-0': 44, 'noise-1-1': 23, 'noise-1-2': 23}.
100 gateways refused 199,177 calls, and one of them 14,244.

### Where they spent most, at 40,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 17 | 37 | 0 | 232 | 0.8 | 3.2 | 51.4 | 6.6 | 1.5 | 55.5 |
| 85 | 25 | 0 | 175 | 1.1 | 7.1 | 14.5 | 12.2 | 1.2 | 18.1 |
| 78 | 25 | 0 | 796 | 3.0 | 2.0 | 3.4 | 17.8 | 1.4 | 39.7 |
| 41 | 24 | 0 | 717 | 2.6 | 3.4 | 3.8 | 17.4 | 1.5 | 42.3 |
| median | 14 | 0 | 670 | 2.6 | 3.4 | 8.0 | 15.3 | 1.4 | 43.7 |
