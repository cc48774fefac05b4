24 machines with 192 cores, and 2 clients, of which 2 finished.
The native limit is 2,792 a second, or 14.5 a core.
Outputs read back: 2,047. Wrong: 0.
Single calls are one in 2. {'26 2 AMD EPYC': 24}

### The machines

|  | least | 10% | median | 90% | most |
| --- | --- | --- | --- | --- | --- |
| Native CPU a request, ms | 50.3 | 58.0 | 70.4 | 79.6 | 82.1 |
| Direct reads, MiB/s | 1,231 | 1,471 | 2,388 | 3,277 | 3,891 |
| One stream, MiB/s | 16.3 | 17.1 | 23.3 | 34.6 | 49.5 |

### The steps

| Offered | s | % of 2,792 | On time, a core | On time | p50 ms | p99 ms | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 698 | 15 | 25.0 | 3.54 | 97.05% | 159 | 1318 | {'late': 303, 'refused overloaded': 7} |
| 1,117 | 45 | 40.0 | 5.83 | 99.98% | 140 | 473 | {'late': 9} |
| 1,340 | 15 | 48.0 | 6.98 | 99.98% | 160 | 506 | {'late': 4} |
| 1,508 | 15 | 54.0 | 7.80 | 99.97% | 205 | 592 | {'late': 6} |
| 1,675 | 15 | 60.0 | 8.80 | 99.14% | 432 | 846 | {'refused overloaded': 167, 'late': 53} |
| 1,843 | 15 | 66.0 | 8.95 | 93.89% | 397 | 840 | {'refused overloaded': 1613, 'late': 64} |
| 2,011 | 15 | 72.0 | 8.45 | 80.48% | 480 | 1037 | {'refused overloaded': 5575, 'late': 330} |
| 2,178 | 15 | 78.0 | 8.94 | 78.89% | 437 | 791 | {'refused overloaded': 6841, 'late': 45} |

### Each 10 s

| From | Offered | On time | Others | Down | Viral calls on time |
| --- | --- | --- | --- | --- | --- |
| 0 | 705 | 95.60% | {'late': 303, 'refused overloaded': 7} |  |  |
| 10 | 909 | 99.97% | {'late': 3} |  |  |
| 20 | 1,102 | 99.96% | {'late': 4} |  |  |
| 30 | 1,114 | 100.00% |  |  |  |
| 40 | 1,136 | 99.98% | {'late': 2} |  |  |
| 50 | 1,121 | 100.00% |  |  |  |
| 60 | 1,348 | 100.00% |  |  |  |
| 70 | 1,404 | 99.94% | {'late': 8} |  |  |
| 80 | 1,507 | 99.99% | {'late': 2} |  |  |
| 90 | 1,704 | 98.79% | {'refused overloaded': 162, 'late': 44} |  |  |
| 100 | 1,758 | 97.32% | {'refused overloaded': 403, 'late': 68} |  |  |
| 110 | 1,839 | 93.36% | {'refused overloaded': 1215, 'late': 5} |  |  |
| 120 | 2,010 | 78.86% | {'refused overloaded': 3937, 'late': 311} |  |  |
| 130 | 2,112 | 80.89% | {'refused overloaded': 4011, 'late': 25} |  |  |
| 140 | 2,166 | 79.19% | {'refused overloaded': 4468, 'late': 39} |  |  |

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 0.4 | 1.1 | 3.5 | [15, 13, 21] |
| probed | 8.7 | 11.8 | 14.3 | [15, 5, 14] |
| started | 26.3 | 27.6 | 28.6 | [5, 15, 13] |
| stocked | 41.6 | 44.5 | 44.6 | [5, 15, 2] |
| warm, from the load's start | 35.0 | 50.0 | 60.0 | [15, 13, 21] |
| drained, from its end | 0.4 | 0.4 | 0.5 | [4, 5, 1] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 698 | 1,117 | 1,340 | 1,508 | 1,675 | 1,843 | 2,011 | 2,178 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.4 | 0.3 | 0.2 | 0.2 | 0.3 | 0.2 | 0.2 | 0.2 |
| arrival | 0.9 | 0.5 | 0.4 | 0.4 | 0.5 | 0.4 | 0.4 | 0.4 |
| look_up | 12.0 | 12.7 | 15.9 | 18.0 | 21.9 | 21.7 | 20.9 | 20.2 |
| placement | 1.3 | 1.2 | 2.2 | 5.8 | 10.1 | 10.1 | 10.2 | 9.7 |
| shipping | 9.7 | 9.4 | 10.9 | 12.3 | 13.9 | 14.1 | 13.7 | 13.1 |
| queue | 2.1 | 2.5 | 3.9 | 12.2 | 146 | 108 | 193 | 179 |
| disk | 2.8 | 2.2 | 2.4 | 2.6 | 2.7 | 2.5 | 2.5 | 2.4 |
| pull | 0.1 | 0.1 | 0.3 | 1.0 | 1.7 | 2.0 | 1.6 | 1.0 |
| compute | 66.9 | 51.9 | 56.5 | 64.8 | 109 | 111 | 103 | 95.5 |
| tasks | 5.1 | 5.4 | 5.9 | 6.1 | 9.4 | 10.2 | 11.3 | 4.0 |
| write | 0.3 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| commit | 56.0 | 53.6 | 62.3 | 84.2 | 116 | 118 | 116 | 110 |
| handler | 0.8 | 0.5 | 0.5 | 0.5 | 0.6 | 0.6 | 0.6 | 0.6 |
| client, HTTP | 6.7 | 5.4 | 5.0 | 5.3 | 7.8 | 7.5 | 14.5 | 9.6 |
| rest | -5.1 | -5.1 | -6.1 | -7.1 | -8.1 | -8.3 | -7.5 | -7.3 |
| **all** | 160 | 141 | 160 | 206 | 432 | 398 | 480 | 437 |
| native CPU | 64.0 | 49.8 | 49.5 | 53.2 | 76.6 | 79.2 | 71.6 | 66.3 |
| ran twice, % | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |

### The slowest 1% of successes, mean ms

| Offered | 698 | 1,117 | 1,340 | 1,508 | 1,675 | 1,843 | 2,011 | 2,178 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 6.2 | 0.5 | 0.3 | 0.2 | 0.2 | 0.7 | 0.2 | 0.2 |
| arrival | 27.6 | 1.3 | 2.5 | 1.5 | 1.0 | 0.6 | 0.9 | 0.5 |
| look_up | 53.7 | 27.2 | 22.6 | 28.8 | 28.6 | 28.3 | 22.6 | 27.7 |
| placement | 54.3 | 3.9 | 3.1 | 7.4 | 8.6 | 8.0 | 8.3 | 8.8 |
| shipping | 85.2 | 20.9 | 19.7 | 19.1 | 20.7 | 18.5 | 14.7 | 18.5 |
| queue | 72.0 | 6.6 | 9.8 | 23.4 | 218 | 335 | 550 | 210 |
| disk | 94.2 | 7.8 | 11.3 | 6.5 | 13.2 | 6.9 | 7.1 | 7.1 |
| pull | 9.1 | 11.4 | 13.8 | 19.4 | 19.0 | 2.7 | 6.2 | 11.6 |
| compute | 294 | 351 | 332 | 320 | 328 | 253 | 240 | 294 |
| tasks | 160 | 73.1 | 85.8 | 129 | 183 | 137 | 253 | 169 |
| write | 5.7 | 0.3 | 0.2 | 0.2 | 0.1 | 0.2 | 0.2 | 0.1 |
| commit | 327 | 142 | 142 | 155 | 159 | 170 | 142 | 169 |
| handler | 69.4 | 1.2 | 0.8 | 1.2 | 1.7 | 1.1 | 1.4 | 1.0 |
| client, HTTP | 298 | 8.7 | 6.8 | 8.5 | 11.1 | 11.7 | 11.9 | 15.0 |
| rest | -34.2 | -80.3 | -50.5 | -35.2 | -13.3 | -12.1 | -9.6 | -11.1 |
| **all** | 1,522 | 575 | 601 | 685 | 979 | 962 | 1,249 | 921 |
| native CPU | 111 | 180 | 172 | 182 | 132 | 104 | 104 | 131 |
| ran twice, % | 11.3 | 17.5 | 10.9 | 8.8 | 0.0 | 0.8 | 0.0 | 0.0 |

### The machines' time, %

| Offered | 698 | 1,117 | 1,340 | 1,508 | 1,675 | 1,843 | 2,011 | 2,178 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| guest | 25.8 | 40.4 | 48.3 | 54.3 | 61.6 | 62.7 | 62.3 | 63.7 |
| jit | 11.6 | 3.0 | 1.0 | 1.1 | 1.0 | 0.9 | 0.8 | 0.4 |
| gc | 0.4 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 |
| kernel, for the node | 4.7 | 6.1 | 7.1 | 7.8 | 9.6 | 8.6 | 9.1 | 8.6 |
| platform | 11.0 | 9.7 | 8.6 | 9.1 | 9.3 | 9.4 | 9.5 | 9.4 |
| other programs | 5.5 | 7.4 | 8.1 | 8.9 | 9.1 | 9.2 | 9.1 | 9.2 |
| steal | 5.2 | 6.5 | 6.7 | 5.6 | 5.5 | 5.3 | 6.2 | 5.8 |
| iowait | 1.0 | 1.4 | 1.3 | 0.8 | 0.2 | 0.2 | 0.1 | 0.1 |
| idle | 34.8 | 25.3 | 18.8 | 12.2 | 3.5 | 3.5 | 2.7 | 2.6 |
| busy: least | 50.7 | 58.9 | 70.6 | 82.5 | 93.2 | 94.4 | 94.7 | 95.4 |
| busy: median | 65.1 | 73.8 | 81.4 | 87.6 | 96.4 | 96.7 | 97.5 | 97.1 |
| busy: most | 80.6 | 85.5 | 88.7 | 90.5 | 99.1 | 98.7 | 99.1 | 99.3 |
| busiest client | 18.8 | 13.2 | 11.1 | 16.9 | 34.9 | 42.4 | 59.1 | 69.8 |
| disk has requests | 17.5 | 23.9 | 26.2 | 25.5 | 24.9 | 24.8 | 24.7 | 25.0 |

### Calls on a machine in each phase, on average

| Offered | 698 | 1,117 | 1,340 | 1,508 | 1,675 | 1,843 | 2,011 | 2,178 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| arrival | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| look_up | 0.6 | 0.7 | 1.0 | 1.4 | 2.0 | 2.0 | 2.0 | 2.0 |
| placement | 0.2 | 0.1 | 0.1 | 0.4 | 1.0 | 1.0 | 0.9 | 0.9 |
| shipping | 0.5 | 0.6 | 0.8 | 1.0 | 1.3 | 1.3 | 1.3 | 1.3 |
| queue | 0.4 | 0.1 | 0.2 | 0.8 | 13.7 | 11.9 | 18.9 | 16.2 |
| disk | 0.2 | 0.1 | 0.2 | 0.2 | 0.3 | 0.2 | 0.2 | 0.2 |
| pull | 0.0 | 0.0 | 0.1 | 0.2 | 0.2 | 0.2 | 0.2 | 0.1 |
| compute | 3.0 | 4.2 | 5.3 | 6.4 | 7.9 | 8.0 | 8.1 | 8.1 |
| tasks | 0.3 | 0.4 | 0.6 | 0.8 | 1.6 | 1.6 | 2.1 | 1.9 |
| write | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| commit | 1.9 | 2.4 | 3.3 | 5.0 | 8.1 | 8.4 | 7.9 | 8.3 |
| handler | 0.1 | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 | 0.1 | 0.1 |

### For each success

| Offered | 698 | 1,117 | 1,340 | 1,508 | 1,675 | 1,843 | 2,011 | 2,178 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all CPU, ms | 162 | 114 | 104 | 104 | 103 | 101 | 106 | 102 |
| native CPU | 70.2 | 70.0 | 69.8 | 70.4 | 70.0 | 70.4 | 72.5 | 70.8 |
| threads: guest | 75.5 | 73.5 | 73.6 | 74.0 | 75.1 | 74.3 | 77.9 | 75.8 |
| threads: jit | 33.9 | 5.5 | 1.6 | 1.5 | 1.2 | 1.1 | 1.1 | 0.5 |
| threads: gc | 1.2 | 0.4 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.2 |
| threads: virtual | 22.7 | 12.7 | 10.7 | 10.1 | 9.3 | 9.0 | 9.6 | 9.0 |
| threads: transport | 4.8 | 3.5 | 3.1 | 2.9 | 2.6 | 2.5 | 2.6 | 2.5 |
| threads: http | 0.8 | 0.4 | 0.3 | 0.3 | 0.4 | 0.4 | 0.5 | 0.4 |
| threads: disk | 1.8 | 1.7 | 2.0 | 1.9 | 2.1 | 1.7 | 1.8 | 1.6 |
| threads: raft | 5.5 | 3.4 | 2.8 | 2.6 | 2.4 | 2.2 | 2.4 | 2.3 |
| threads: rocksdb | 0.2 | 0.4 | 0.5 | 0.6 | 0.4 | 0.6 | 0.4 | 0.6 |
| threads: other | 0.8 | 0.5 | 0.4 | 0.4 | 0.4 | 0.4 | 0.4 | 0.4 |
| other programs | 15.6 | 13.0 | 11.9 | 11.7 | 10.5 | 10.5 | 10.9 | 10.4 |
| read, KiB | 4,649 | 4,587 | 4,534 | 4,629 | 3,873 | 3,905 | 3,631 | 3,722 |
| written, KiB | 483 | 561 | 543 | 526 | 486 | 494 | 494 | 493 |
| sent, KiB | 574 | 566 | 600 | 696 | 611 | 611 | 602 | 592 |
| requests between nodes | 15.8 | 15.1 | 13.7 | 12.8 | 11.9 | 11.8 | 12.2 | 11.7 |
| of them attempt.ship | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 |
| of them file.pull | 0.1 | 0.0 | 0.2 | 0.6 | 0.3 | 0.3 | 0.3 | 0.2 |
| of them file.push | 1.0 | 1.1 | 1.1 | 1.1 | 1.0 | 1.0 | 1.1 | 1.0 |
| of them file.seal | 0.4 | 0.5 | 0.5 | 0.5 | 0.4 | 0.4 | 0.5 | 0.4 |
| of them group.propose | 1.0 | 1.0 | 1.0 | 1.0 | 0.9 | 1.0 | 1.0 | 1.0 |
| of them group.query | 1.5 | 1.5 | 1.5 | 1.5 | 1.5 | 1.5 | 1.6 | 1.6 |
| of them invocation.claim | 0.8 | 0.8 | 0.8 | 0.9 | 0.8 | 0.8 | 0.8 | 0.8 |
| of them placement.inquire | 0.3 | 0.1 | 0.3 | 1.0 | 1.7 | 1.7 | 1.7 | 1.7 |
| of them raft.message | 1.8 | 1.7 | 1.3 | 1.1 | 0.9 | 0.9 | 1.0 | 0.9 |
| of them raft.term | 1.8 | 1.8 | 1.7 | 1.7 | 1.7 | 1.6 | 1.7 | 1.7 |
| of them task.report | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 |
| of them witness.testify | 5.3 | 5.2 | 3.9 | 2.1 | 1.0 | 1.0 | 1.2 | 0.9 |

### The jobs, at 1,340

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| contact_sheet json | 4.7 | 161 | 265 | 13.2 | 264 | 628 |
| preview mov | 3.8 | 65.0 | 69.8 | 2.8 | 142 | 369 |
| preview mp4 | 6.2 | 87.8 | 92.5 | 6.1 | 171 | 426 |
| thumbnail heic | 20.0 | 161 | 218 | 46.0 | 298 | 632 |
| thumbnail jpg | 60.3 | 27.1 | 39.2 | 24.9 | 117 | 339 |
| transcode m4a | 4.9 | 116 | 136 | 7.0 | 213 | 511 |

