100 machines with 800 cores, and 8 clients, of which 8 finished.
The native limit is 0 a second, or 0.0 a core.
Outputs read back: 1,173. Wrong: 1.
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
| 4,000 | 10 | 10.0 | 4.63 | 91.34% | 187 | 1947 | {'late': 3508, 'refused service_unavailable': 7, 'refused overloaded': 1} |
| 20,000 | 10 | 50.0 | 7.26 | 29.02% | 1608 | 11743 | {'late': 130065, 'refused service_unavailable': 4888, 'refused overloaded': 4323, 'not sent': 1915} |
| 40,000 | 10 | 100 | 10.18 | 20.38% | 1026 | 42311 | {'refused overloaded': 192587, 'late': 87978, 'refused service_unavailable': 19984, 'not sent': 12988} |
| 40,000 | 60 | 100 | 0.00 | 0.00% | 61113 | 87885 | {'not sent': 2035092, 'refused service_unavailable': 268721, 'refused overloaded': 76634, 'late': 10561} |
| 40,000 | 60 | 100 | 0.00 | 0.01% | 19396 | 70410 | {'not sent': 1890291, 'refused service_unavailable': 207031, 'refused overloaded': 188807, 'late': 87288} |
| 20,000 | 20 | 50.0 | 0.09 | 0.35% | 11711 | 47263 | {'not sent': 192523, 'refused overloaded': 109284, 'late': 71266, 'refused service_unavailable': 24960} |

### Each 10 s

| From | Offered | On time | Others | Down | Viral calls on time |
| --- | --- | --- | --- | --- | --- |
| 0 | 4,059 | 91.34% | {'late': 3508, 'refused service_unavailable': 7, 'refused overloaded': 1} |  |  |
| 10 | 20,011 | 29.02% | {'late': 130065, 'refused service_unavailable': 4888, 'refused overloaded': 4323} |  |  |
| 20 | 39,970 | 20.38% | {'refused overloaded': 192587, 'late': 87978, 'refused service_unavailable': 19984} |  |  |
| 30 | 39,996 | 0.00% | {'not sent': 350347, 'refused overloaded': 32199, 'refused service_unavailable': 15616} | 600 nodes |  |
| 40 | 39,996 | 0.00% | {'not sent': 348786, 'refused overloaded': 39381, 'refused service_unavailable': 11783} | 600 nodes |  |
| 50 | 39,996 | 0.00% | {'not sent': 348249, 'refused service_unavailable': 50184, 'refused overloaded': 1284} | 599 nodes |  |
| 60 | 39,997 | 0.00% | {'not sent': 323824, 'refused service_unavailable': 64022, 'late': 5356} | 489 nodes |  |
| 70 | 39,997 | 0.00% | {'not sent': 327878, 'refused service_unavailable': 66948, 'late': 2767} | 250 nodes |  |
| 80 | 39,996 | 0.00% | {'not sent': 336007, 'refused service_unavailable': 60168, 'late': 1917} | 89 nodes |  |
| 90 | 39,979 | 0.00% | {'not sent': 319071, 'refused service_unavailable': 52089, 'late': 15303} | 29 nodes |  |
| 100 | 39,977 | 0.00% | {'not sent': 342588, 'refused service_unavailable': 46550, 'late': 5823} | 8 nodes |  |
| 110 | 39,977 | 0.00% | {'not sent': 350987, 'refused service_unavailable': 32170, 'late': 8687} | s509 s12 s569 |  |
| 120 | 39,977 | 0.00% | {'not sent': 346619, 'refused service_unavailable': 24576, 'late': 13119} | s509 s12 s569 |  |
| 130 | 39,982 | 0.03% | {'not sent': 273424, 'refused overloaded': 71856, 'refused service_unavailable': 25231} | s12 |  |
| 140 | 39,983 | 0.02% | {'not sent': 257602, 'refused overloaded': 94547, 'refused service_unavailable': 26415} | s12 |  |
| 150 | 20,027 | 0.10% | {'not sent': 113640, 'refused overloaded': 38228, 'late': 35977} | s12 |  |
| 160 | 20,019 | 0.59% | {'not sent': 78883, 'refused overloaded': 71056, 'late': 35289} | s12 |  |

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 0.3 | 0.6 | 1.8 | [70, 35, 40] |
| probed | 0.3 | 0.6 | 1.8 | [70, 35, 40] |
| started | 0.3 | 0.6 | 1.8 | [70, 40, 35] |
| stocked | 0.3 | 0.6 | 1.8 | [70, 40, 35] |
| warm, from the load's start | 200 | 230 | inf | [94, 88, 87] |
| drained, from its end | 38.7 | 42.7 | 46.9 | [88, 41, 87] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 4,000 | 20,000 | 40,000 | 40,000 | 40,000 | 20,000 |
| --- | --- | --- | --- | --- | --- | --- |
| admission | 0.3 | 2.4 | 1.6 | 36,366 | 3,844 | 617 |
| arrival | 0.6 | 5.3 | 5.2 | 2,922 | 2,596 | 221 |
| look_up | 51.9 | 488 | 311 | 3,087 | 4,402 | 2,646 |
| placement | 0.6 | 1.3 | 1.4 | 12.9 | 12.3 | 5.6 |
| shipping | 21.0 | 209 | 97.6 | 694 | 544 | 353 |
| queue | 2.2 | 17.0 | 15.5 | 301 | 363 | 82.8 |
| disk | 0.8 | 1.4 | 0.9 | 38.2 | 29.2 | 3.4 |
| pull | 5.3 | 68.3 | 24.5 | 680 | 1,013 | 657 |
| compute | 1.1 | 1.9 | 1.4 | 47.4 | 40.6 | 17.3 |
| tasks | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| write | 0.2 | 3.7 | 4.1 | 887 | 534 | 152 |
| commit | 97.3 | 1,132 | 569 | 3,763 | 3,493 | 3,017 |
| handler | 1.0 | 7.6 | 7.6 | 60.4 | 53.7 | 24.7 |
| client, HTTP | 13.5 | 198 | 151 | 12,524 | 2,664 | 5,239 |
| rest | -5.5 | -504 | -153 | -881 | -95.3 | -1,041 |
| **all** | 190 | 1,632 | 1,038 | 60,504 | 19,492 | 11,996 |
| native CPU | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| ran twice, % | 0.0 | 38.5 | 27.3 | 32.6 | 32.5 | 41.0 |

### The slowest 1% of successes, mean ms

| Offered | 4,000 | 20,000 | 40,000 | 40,000 | 40,000 | 20,000 |
| --- | --- | --- | --- | --- | --- | --- |
| admission | 24.1 | 926 | 29,001 | 38,183 | 23,360 | 445 |
| arrival | 20.3 | 15.6 | 2,598 | 8,630 | 1,099 | 331 |
| look_up | 386 | 4,207 | 3,697 | 7,073 | 11,082 | 4,701 |
| placement | 7.8 | 2.2 | 6.1 | 6.7 | 5.9 | 2.9 |
| shipping | 171 | 628 | 333 | 572 | 773 | 384 |
| queue | 20.0 | 40.7 | 618 | 244 | 172 | 108 |
| disk | 11.5 | 3.7 | 40.8 | 43.5 | 20.9 | 15.4 |
| pull | 0.0 | 1,228 | 674 | 0.0 | 1,512 | 120 |
| compute | 39.0 | 2.5 | 51.4 | 136 | 86.9 | 26.5 |
| tasks | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| write | 2.2 | 23.7 | 474 | 453 | 1,720 | 4,544 |
| commit | 2,530 | 7,231 | 3,014 | 2,203 | 2,711 | 1,790 |
| handler | 16.4 | 30.5 | 37.9 | 36.0 | 58.1 | 20.2 |
| client, HTTP | 1,012 | 3,008 | 31,773 | 26,588 | 25,774 | 32,431 |
| rest | -1,263 | -941 | -454 | 6,527 | 6,992 | 6,059 |
| **all** | 2,978 | 16,405 | 71,864 | 90,696 | 75,366 | 50,978 |
| native CPU | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| ran twice, % | 50.0 | 43.9 | 34.4 | 14.3 | 16.4 | 21.7 |

### The machines' time, %

| Offered | 4,000 | 20,000 | 40,000 | 40,000 | 40,000 | 20,000 |
| --- | --- | --- | --- | --- | --- | --- |
| guest | 0.4 | 1.6 | 0.8 | 0.0 | 0.5 | 0.8 |
| jit | 3.9 | 4.7 | 2.3 | 24.5 | 19.8 | 16.9 |
| gc | 0.3 | 1.2 | 0.7 | 1.4 | 1.1 | 1.1 |
| kernel, for the node | 5.3 | 10.7 | 5.7 | 8.1 | 16.3 | 16.4 |
| platform | 19.5 | 43.5 | 43.4 | 38.6 | 29.4 | 29.7 |
| other programs | 9.5 | 17.8 | 19.5 | 11.5 | 16.3 | 17.9 |
| steal | 13.1 | 11.4 | 13.9 | 9.9 | 12.0 | 10.6 |
| iowait | 1.0 | 0.4 | 0.8 | 0.1 | 0.1 | 0.2 |
| idle | 47.1 | 8.7 | 12.9 | 5.9 | 4.5 | 6.3 |
| busy: least | 30.0 | 79.0 | 71.4 | 85.8 | 83.7 | 76.8 |
| busy: median | 48.9 | 91.7 | 85.8 | 94.6 | 96.2 | 94.6 |
| busy: most | 91.2 | 98.1 | 98.5 | 97.2 | 98.8 | 99.0 |
| busiest client | 67.2 | 93.4 | 92.6 | 88.4 | 88.4 | 93.1 |
| disk has requests | 21.2 | 36.6 | 39.3 | 8.5 | 17.4 | 21.5 |

### Calls on a machine in each phase, on average

| Offered | 4,000 | 20,000 | 40,000 | 40,000 | 40,000 | 20,000 |
| --- | --- | --- | --- | --- | --- | --- |
| admission | 0.0 | 0.3 | 4.2 | 353 | 402 | 138 |
| arrival | 0.0 | 0.7 | 1.3 | 3.5 | 51.6 | 36.4 |
| look_up | 3.3 | 90.9 | 157 | 0.1 | 76.3 | 145 |
| placement | 0.0 | 0.2 | 0.3 | 0.0 | 0.1 | 0.2 |
| shipping | 1.2 | 34.0 | 30.1 | 0.0 | 8.2 | 14.7 |
| queue | 0.1 | 2.4 | 3.5 | 0.0 | 6.3 | 5.9 |
| disk | 0.0 | 0.2 | 0.2 | 0.0 | 0.5 | 0.3 |
| pull | 0.3 | 9.9 | 27.5 | 0.0 | 8.6 | 20.5 |
| compute | 0.1 | 0.3 | 0.3 | 0.0 | 0.7 | 0.8 |
| tasks | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| write | 0.0 | 0.2 | 1.1 | 0.0 | 10.9 | 18.2 |
| commit | 5.9 | 170 | 307 | 0.0 | 40.5 | 100 |
| handler | 0.1 | 1.0 | 1.9 | 0.0 | 0.9 | 1.2 |

### For each success

| Offered | 4,000 | 20,000 | 40,000 | 40,000 | 40,000 | 20,000 |
| --- | --- | --- | --- | --- | --- | --- |
| all CPU, ms | 76.7 | 33.8 | 34.2 | 3,825 | 457 | 182 |
| native CPU | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| threads: guest | 0.9 | 0.9 | 0.5 | 0.5 | 3.4 | 2.1 |
| threads: jit | 8.6 | 2.2 | 1.2 | 1,188 | 119 | 40.8 |
| threads: gc | 0.7 | 0.6 | 0.4 | 72.0 | 6.8 | 2.7 |
| threads: virtual | 15.5 | 7.8 | 5.2 | 439 | 80.2 | 34.8 |
| threads: transport | 29.3 | 12.7 | 4.5 | 874 | 119 | 45.6 |
| threads: http | 0.8 | 0.8 | 0.6 | 135 | 8.7 | 2.9 |
| threads: disk | 0.3 | 0.1 | 0.0 | 0.1 | 0.5 | 0.3 |
| threads: raft | 3.9 | 1.5 | 0.9 | 145 | 8.8 | 4.8 |
| threads: rocksdb | 0.6 | 0.0 | 0.0 | 1.1 | 0.4 | 0.2 |
| threads: other | 1.5 | 0.8 | 1.0 | 400 | 29.0 | 12.1 |
| other programs | 20.2 | 7.9 | 9.8 | 533 | 92.4 | 40.8 |
| read, KiB | 9.4 | 1.2 | 1.0 | 1,671 | 66.9 | 27.8 |
| written, KiB | 148 | 50.4 | 63.6 | 712 | 224 | 128 |
| sent, KiB | 74.0 | 70.8 | 86.1 | 1,252 | 443 | 263 |
| requests between nodes | 18.0 | 13.8 | 10.3 | 219 | 103 | 56.7 |
| of them attempt.ship | 0.7 | 0.9 | 0.6 | 0.0 | 0.6 | 0.6 |
| of them catalog.lease | 0.2 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them file.pull | 0.2 | 0.2 | 0.1 | 0.0 | 0.5 | 0.5 |
| of them group.propose | 1.2 | 1.1 | 0.9 | 0.0 | 1.9 | 1.5 |
| of them group.query | 1.0 | 1.3 | 1.1 | 166 | 41.4 | 18.6 |
| of them group.who-leads | 0.7 | 2.9 | 2.2 | 0.3 | 10.1 | 6.2 |
| of them invocation.claim | 0.7 | 1.3 | 1.0 | 0.0 | 1.8 | 2.1 |
| of them raft.message | 2.7 | 1.0 | 0.5 | 5.3 | 2.4 | 1.5 |
| of them raft.pulse | 1.4 | 0.2 | 0.2 | 8.8 | 3.4 | 1.6 |
| of them raft.term | 1.1 | 0.9 | 0.6 | 8.1 | 4.9 | 2.6 |
| of them rank.exchange | 0.1 | 0.0 | 0.0 | 1.0 | 0.2 | 0.1 |
| of them store.time | 0.1 | 0.0 | 0.0 | 0.0 | 0.3 | 0.0 |
| of them witness.testify | 7.8 | 3.1 | 1.6 | 24.7 | 11.8 | 6.8 |
| of them attempt.alive | 0.0 | 0.8 | 1.1 | 1.6 | 18.7 | 10.6 |
| of them group.relay | 0.0 | 0.0 | 0.1 | 0.0 | 0.5 | 0.5 |
| of them invocation.forward | 0.0 | 0.0 | 0.0 | 1.2 | 0.1 | 0.1 |
| of them invocation.keep-note | 0.0 | 0.0 | 0.0 | 0.1 | 2.4 | 1.3 |
| of them map.sync | 0.0 | 0.0 | 0.0 | 0.8 | 0.3 | 0.2 |
| of them raft.status | 0.0 | 0.0 | 0.0 | 1.4 | 0.4 | 0.2 |
| of them invocation.drop-note | 0.0 | 0.0 | 0.0 | 0.0 | 1.3 | 0.8 |
| of them invocation.ended | 0.0 | 0.0 | 0.0 | 0.0 | 0.4 | 0.5 |

### The jobs, at 40,000

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| sample | 100 | 0.0 | 1.6 | 100 | 1026 | 42311 |

**At 4,000,** the slowest 25 by their longest phase: {'client, HTTP': 12, 'commit': 12, 'look_up': 1};
by job: {'sample': 25}; by source: {'noise-1-1': 2, 'noise-1-17': 1, 'noise-1-455': 1}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 4,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 90 | 2 | 0 | 71.2 | 0.3 | 1.3 | 11.8 | 52.3 | 0.0 | 19.2 |
| 17 | 2 | 0 | 69.2 | 0.5 | 9.8 | 3.7 | 48.0 | 1.5 | 20.4 |
| 1 | 2 | 0 | 75.7 | 0.4 | 6.1 | 0.3 | 62.8 | 0.6 | 13.6 |
| 63 | 1 | 0 | 70.8 | 0.5 | 7.7 | 8.0 | 42.9 | 0.6 | 15.4 |
| median | 0 | 0 | 71.3 | 0.3 | 2.8 | 8.0 | 50.5 | 0.2 | 19.2 |

**At 20,000,** the slowest 117 by their longest phase: {'commit': 51, 'look_up': 24, 'client, HTTP': 21, 'pull': 13, 'rest': 5};
by job: {'sample': 117}; by source: {'noise-1-0': 3, 'noise-1-8': 3, 'noise-1-1': 2}.
100 gateways refused 1,184 calls, and one of them 120.

### Where they spent most, at 20,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 70 | 9 | 0 | 84.7 | 1.2 | 8.9 | 8.8 | 2.5 | 0.0 | 25.0 |
| 40 | 7 | 0 | 210 | 0.9 | 2.6 | 37.9 | 4.7 | 0.0 | 51.2 |
| 72 | 4 | 0 | 372 | 1.8 | 8.1 | 6.9 | 7.2 | 0.1 | 33.7 |
| 22 | 4 | 0 | 355 | 1.7 | 4.8 | 5.6 | 8.3 | 0.0 | 34.5 |
| median | 1 | 0 | 348 | 1.7 | 4.6 | 6.9 | 8.0 | 0.0 | 35.6 |

**At 40,000,** the slowest 107 by their longest phase: {'client, HTTP': 67, 'admission': 40};
by job: {'sample': 107}; by source: {'noise-1-1': 4, 'noise-1-31': 3, 'noise-1-5': 3}.
100 gateways refused 13,254 calls, and one of them 575.

### Where they spent most, at 40,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 33 | 6 | 0 | 524 | 1.0 | 1.9 | 0.6 | 22.9 | 0.1 | 37.5 |
| 55 | 5 | 0 | 455 | 0.8 | 1.1 | 0.8 | 26.9 | 0.0 | 39.0 |
| 26 | 4 | 0 | 448 | 0.7 | 1.1 | 34.2 | 10.2 | 0.0 | 47.9 |
| 78 | 4 | 0 | 670 | 1.1 | 0.9 | 0.8 | 25.0 | 0.2 | 31.2 |
| median | 1 | 0 | 442 | 0.9 | 2.0 | 9.8 | 13.6 | 0.1 | 40.2 |

**At 40,000,** the slowest 6 by their longest phase: {'admission': 6};
by job: {'sample': 6}; by source: {'noise-1-17565': 1, 'noise-1-2355': 1, 'noise-1-5': 1}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 40,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 31 | 1 | 0 | 0.5 | 0.0 | 23.1 | 13.4 | 5.4 | 2.7 | 9.9 |
| 95 | 1 | 0 | 0.1 | 0.0 | 22.2 | 22.1 | 2.9 | 0.7 | 15.8 |
| 29 | 1 | 0 | 0.7 | 0.0 | 22.9 | 15.3 | 4.8 | 4.6 | 11.8 |
| 56 | 1 | 0 | 1.0 | 0.0 | 25.2 | 5.6 | 8.0 | 3.9 | 7.4 |
| median | 0 | 0 | 0.7 | 0.0 | 25.0 | 6.1 | 5.4 | 2.8 | 6.8 |

**At 40,000,** the slowest 54 by their longest phase: {'client, HTTP': 28, 'admission': 20, 'look_up': 4, 'rest': 2};
by job: {'sample': 54}; by source: {'noise-1-0': 6, 'noise-1-375': 2, 'noise-1-21120': 1}.
74 gateways refused 50,718 calls, and one of them 10,449.

### Where they spent most, at 40,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | 4 | 0 | 33.2 | 0.6 | 21.3 | 7.1 | 2.9 | 0.5 | 11.0 |
| 17 | 2 | 0 | 44.5 | 0.7 | 19.2 | 6.8 | 4.1 | 1.0 | 12.6 |
| 64 | 2 | 0 | 45.6 | 0.5 | 19.7 | 6.4 | 4.9 | 0.6 | 12.2 |
| 32 | 2 | 0 | 56.8 | 0.7 | 21.0 | 6.4 | 5.1 | 1.5 | 16.3 |
| median | 0 | 0 | 44.8 | 0.6 | 20.2 | 7.9 | 3.8 | 0.9 | 15.8 |

**At 20,000,** the slowest 45 by their longest phase: {'client, HTTP': 42, 'rest': 2, 'write': 1};
by job: {'sample': 45}; by source: {'noise-1-0': 3, 'noise-1-314': 2, 'noise-1-1': 2}.
80 gateways refused 58,707 calls, and one of them 6,079.

### Where they spent most, at 20,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 89 | 3 | 0 | 103 | 0.6 | 14.7 | 22.0 | 4.1 | 0.9 | 37.7 |
| 1 | 3 | 0 | 248 | 1.0 | 15.0 | 3.3 | 11.2 | 1.3 | 17.0 |
| 40 | 2 | 0 | 67.4 | 0.6 | 15.2 | 25.1 | 3.0 | 1.0 | 34.2 |
| 31 | 2 | 0 | 114 | 0.8 | 16.5 | 16.1 | 2.6 | 1.0 | 23.5 |
| median | 0 | 0 | 96.2 | 0.8 | 17.3 | 7.3 | 5.4 | 1.0 | 20.3 |
