24 machines with 192 cores, and 2 clients, of which 2 finished.
The native limit is 2,665 a second, or 13.9 a core.
Outputs read back: 1,952. Wrong: 0.
Single calls are one in 4. {'26 2 AMD EPYC': 24}

### The machines

|  | least | 10% | median | 90% | most |
| --- | --- | --- | --- | --- | --- |
| Native CPU a request, ms | 62.4 | 65.5 | 71.2 | 81.4 | 87.2 |
| Direct reads, MiB/s | 1,034 | 1,299 | 1,940 | 2,314 | 2,374 |
| One stream, MiB/s | 17.5 | 18.9 | 28.4 | 36.8 | 46.1 |

### The steps

| Offered | s | % of 2,665 | On time, a core | On time | p50 ms | p99 ms | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 799 | 15 | 30.0 | 3.95 | 95.64% | 114 | 1529 | {'late': 514, 'refused overloaded': 4} |
| 1,332 | 40 | 50.0 | 6.93 | 100.00% | 97 | 314 |  |
| 1,732 | 15 | 65.0 | 9.07 | 100.00% | 117 | 332 |  |
| 2,078 | 15 | 78.0 | 10.94 | 100.00% | 181 | 508 | {'late': 1} |
| 2,425 | 15 | 91.0 | 12.54 | 99.67% | 301 | 813 | {'late': 119, 'refused overloaded': 1} |
| 2,771 | 15 | 104 | 12.97 | 90.38% | 454 | 1212 | {'refused overloaded': 2600, 'late': 1375} |

### Each 10 s

| From | Offered | On time | Others | Down | Viral calls on time |
| --- | --- | --- | --- | --- | --- |
| 0 | 798 | 93.51% | {'late': 514, 'refused overloaded': 4} |  |  |
| 10 | 1,056 | 100.00% |  |  |  |
| 20 | 1,333 | 100.00% |  |  |  |
| 30 | 1,337 | 100.00% |  |  |  |
| 40 | 1,325 | 100.00% |  |  |  |
| 50 | 1,520 | 100.00% |  |  |  |
| 60 | 1,752 | 100.00% |  |  |  |
| 70 | 2,110 | 100.00% | {'late': 1} |  |  |
| 80 | 2,250 | 99.89% | {'late': 24, 'refused overloaded': 1} |  |  |
| 90 | 2,414 | 99.61% | {'late': 95} |  |  |
| 100 | 2,760 | 89.19% | {'refused overloaded': 1727, 'late': 1255} |  |  |
| 110 | 1,374 | 92.77% | {'refused overloaded': 873, 'late': 120} |  |  |

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 1.3 | 3.6 | 3.9 | [15, 21, 1] |
| probed | 10.6 | 13.0 | 14.2 | [15, 21, 1] |
| started | 22.1 | 23.3 | 23.5 | [15, 12, 10] |
| stocked | 37.4 | 39.5 | 40.1 | [10, 7, 2] |
| warm, from the load's start | 40.0 | 45.0 | 50.0 | [15, 23, 21] |
| drained, from its end | 0.4 | 0.5 | 0.5 | [5, 19, 17] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 799 | 1,332 | 1,732 | 2,078 | 2,425 | 2,771 |
| --- | --- | --- | --- | --- | --- | --- |
| admission | 0.3 | 0.2 | 0.2 | 0.2 | 0.3 | 0.3 |
| arrival | 0.8 | 0.4 | 0.4 | 0.4 | 0.5 | 0.5 |
| look_up | 11.1 | 11.3 | 14.8 | 26.4 | 49.5 | 67.9 |
| placement | 1.0 | 0.6 | 0.7 | 2.3 | 9.0 | 13.5 |
| shipping | 8.6 | 8.7 | 10.9 | 16.5 | 25.2 | 28.3 |
| queue | 1.5 | 1.4 | 1.6 | 3.2 | 14.6 | 67.3 |
| disk | 1.7 | 1.6 | 1.6 | 1.9 | 2.6 | 3.2 |
| pull | 0.1 | 0.0 | 0.1 | 0.7 | 1.6 | 2.8 |
| compute | 34.1 | 28.0 | 30.1 | 40.3 | 52.2 | 65.8 |
| tasks | 6.8 | 2.4 | 1.8 | 2.5 | 2.2 | 9.3 |
| write | 0.2 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| commit | 46.1 | 41.5 | 55.4 | 91.8 | 153 | 208 |
| handler | 0.6 | 0.5 | 0.4 | 0.5 | 0.6 | 0.7 |
| client, HTTP | 5.5 | 5.3 | 5.0 | 5.2 | 5.6 | 6.4 |
| rest | -4.2 | -4.5 | -5.6 | -10.0 | -16.8 | -19.4 |
| **all** | 114 | 97.7 | 117 | 182 | 300 | 455 |
| native CPU | 72.3 | 54.6 | 54.7 | 58.3 | 56.9 | 66.9 |
| ran twice, % | 0.0 | 0.0 | 0.0 | 0.1 | 0.5 | 1.1 |

### The slowest 1% of successes, mean ms

| Offered | 799 | 1,332 | 1,732 | 2,078 | 2,425 | 2,771 |
| --- | --- | --- | --- | --- | --- | --- |
| admission | 7.9 | 0.8 | 0.1 | 2.8 | 19.1 | 6.9 |
| arrival | 20.9 | 1.4 | 1.9 | 0.8 | 1.3 | 8.5 |
| look_up | 767 | 26.6 | 38.7 | 63.7 | 116 | 103 |
| placement | 27.4 | 1.5 | 6.4 | 10.4 | 16.3 | 27.3 |
| shipping | 34.4 | 22.2 | 19.1 | 25.9 | 29.9 | 45.7 |
| queue | 31.3 | 8.9 | 13.2 | 12.0 | 33.8 | 120 |
| disk | 30.4 | 4.0 | 5.2 | 3.4 | 3.7 | 4.4 |
| pull | 55.5 | 0.7 | 8.8 | 61.9 | 71.6 | 28.6 |
| compute | 162 | 143 | 171 | 118 | 76.2 | 124 |
| tasks | 204 | 51.6 | 50.9 | 129 | 391 | 543 |
| write | 2.1 | 0.2 | 0.7 | 0.6 | 0.1 | 0.4 |
| commit | 208 | 152 | 165 | 215 | 259 | 406 |
| handler | 55.2 | 2.7 | 1.6 | 2.5 | 2.4 | 5.7 |
| client, HTTP | 251 | 9.7 | 10.4 | 9.7 | 13.2 | 24.5 |
| rest | -12.1 | -24.0 | -30.4 | -58.8 | -98.1 | -20.9 |
| **all** | 1,845 | 401 | 463 | 597 | 935 | 1,426 |
| native CPU | 138 | 101 | 107 | 137 | 147 | 133 |
| ran twice, % | 3.3 | 3.7 | 7.6 | 16.5 | 16.5 | 6.2 |

### The machines' time, %

| Offered | 799 | 1,332 | 1,732 | 2,078 | 2,425 | 2,771 |
| --- | --- | --- | --- | --- | --- | --- |
| guest | 15.1 | 22.3 | 29.1 | 35.6 | 41.8 | 45.2 |
| jit | 13.1 | 3.2 | 1.1 | 1.3 | 1.4 | 1.5 |
| gc | 0.4 | 0.2 | 0.2 | 0.3 | 0.3 | 0.3 |
| kernel, for the node | 5.3 | 6.0 | 7.5 | 8.6 | 10.4 | 11.9 |
| platform | 11.8 | 10.9 | 10.7 | 11.7 | 12.4 | 12.9 |
| other programs | 6.3 | 8.7 | 10.2 | 11.1 | 11.8 | 11.8 |
| steal | 5.8 | 7.3 | 7.0 | 7.0 | 6.6 | 6.2 |
| iowait | 1.2 | 2.3 | 2.6 | 2.1 | 1.3 | 0.8 |
| idle | 40.9 | 39.1 | 31.6 | 22.2 | 14.1 | 9.2 |
| busy: least | 44.9 | 46.3 | 49.7 | 70.0 | 78.5 | 84.5 |
| busy: median | 58.6 | 58.1 | 67.5 | 76.8 | 85.4 | 90.4 |
| busy: most | 79.6 | 78.9 | 79.2 | 82.4 | 89.1 | 93.4 |
| busiest client | 16.4 | 22.7 | 26.6 | 23.6 | 18.1 | 26.0 |
| disk has requests | 18.8 | 28.2 | 32.5 | 34.3 | 34.1 | 32.3 |

### Calls on a machine in each phase, on average

| Offered | 799 | 1,332 | 1,732 | 2,078 | 2,425 | 2,771 |
| --- | --- | --- | --- | --- | --- | --- |
| admission | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 |
| arrival | 0.1 | 0.0 | 0.0 | 0.1 | 0.1 | 0.1 |
| look_up | 1.3 | 0.8 | 1.3 | 3.0 | 6.6 | 9.2 |
| placement | 0.3 | 0.0 | 0.1 | 0.3 | 1.2 | 1.9 |
| shipping | 0.5 | 0.6 | 1.0 | 1.7 | 3.1 | 4.0 |
| queue | 0.4 | 0.1 | 0.2 | 0.4 | 1.5 | 12.1 |
| disk | 0.2 | 0.1 | 0.2 | 0.2 | 0.3 | 0.4 |
| pull | 0.1 | 0.0 | 0.0 | 0.3 | 0.6 | 0.5 |
| compute | 2.1 | 2.3 | 3.2 | 4.5 | 6.2 | 7.3 |
| tasks | 0.3 | 0.3 | 0.5 | 1.0 | 2.2 | 3.3 |
| write | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| commit | 2.4 | 2.6 | 4.3 | 8.5 | 16.4 | 21.9 |
| handler | 0.2 | 0.0 | 0.0 | 0.1 | 0.1 | 0.1 |

### For each success

| Offered | 799 | 1,332 | 1,732 | 2,078 | 2,425 | 2,771 |
| --- | --- | --- | --- | --- | --- | --- |
| all CPU, ms | 126 | 73.8 | 64.6 | 62.5 | 61.9 | 62.2 |
| native CPU | 64.5 | 64.8 | 64.7 | 66.0 | 64.7 | 65.7 |
| threads: guest | 40.3 | 34.9 | 35.0 | 35.7 | 36.4 | 37.3 |
| threads: jit | 34.1 | 5.1 | 1.3 | 1.3 | 1.2 | 1.2 |
| threads: gc | 1.2 | 0.4 | 0.2 | 0.3 | 0.3 | 0.3 |
| threads: virtual | 22.7 | 12.5 | 10.4 | 9.5 | 8.9 | 8.5 |
| threads: transport | 4.8 | 3.6 | 3.1 | 2.8 | 2.5 | 2.3 |
| threads: http | 0.8 | 0.4 | 0.3 | 0.3 | 0.3 | 0.4 |
| threads: disk | 2.0 | 1.4 | 1.5 | 1.3 | 1.7 | 1.8 |
| threads: raft | 5.3 | 3.3 | 3.0 | 2.5 | 2.0 | 1.9 |
| threads: rocksdb | 0.3 | 0.3 | 0.4 | 0.3 | 0.4 | 0.5 |
| threads: other | 1.0 | 0.5 | 0.4 | 0.4 | 0.5 | 0.4 |
| other programs | 15.8 | 13.1 | 11.8 | 10.6 | 9.7 | 9.1 |
| read, KiB | 4,518 | 4,255 | 4,099 | 3,981 | 3,942 | 3,455 |
| written, KiB | 519 | 551 | 541 | 512 | 499 | 489 |
| sent, KiB | 612 | 553 | 556 | 583 | 599 | 583 |
| requests between nodes | 15.9 | 15.2 | 14.1 | 12.5 | 11.4 | 10.8 |
| of them attempt.ship | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.0 |
| of them file.push | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 |
| of them file.seal | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.4 |
| of them group.propose | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 |
| of them group.query | 1.5 | 1.5 | 1.5 | 1.5 | 1.5 | 1.5 |
| of them invocation.claim | 0.8 | 0.8 | 0.9 | 0.8 | 0.8 | 0.8 |
| of them placement.inquire | 0.3 | 0.0 | 0.0 | 0.3 | 1.1 | 1.5 |
| of them raft.message | 1.8 | 1.9 | 1.7 | 1.3 | 0.8 | 0.6 |
| of them raft.term | 1.8 | 1.7 | 1.7 | 1.6 | 1.4 | 1.2 |
| of them rendition.first | 0.2 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them task.report | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 |
| of them witness.testify | 5.2 | 5.2 | 4.3 | 2.9 | 1.6 | 1.1 |
| of them rendition.later | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 | 0.0 |
| of them file.pull | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.2 |

### The jobs, at 1,732

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| contact_sheet json | 5.1 | 170 | 92.0 | 10.8 | 182 | 539 |
| preview mov | 3.9 | 58.9 | 62.1 | 5.6 | 133 | 318 |
| preview mp4 | 5.7 | 80.1 | 91.3 | 11.9 | 165 | 447 |
| thumbnail heic | 19.5 | 149 | 19.2 | 8.5 | 102 | 320 |
| thumbnail jpg | 60.7 | 23.6 | 34.5 | 47.8 | 106 | 299 |
| transcode m4a | 5.0 | 112 | 134 | 15.4 | 210 | 573 |

