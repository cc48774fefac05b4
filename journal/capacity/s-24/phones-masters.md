24 machines with 192 cores, and 2 clients, of which 2 finished.
The native limit is 2,614 a second, or 13.6 a core.
Outputs read back: 1,974. Wrong: 0.
Single calls are one in 8. {'25 17 AMD EPYC': 24}

### The machines

|  | least | 10% | median | 90% | most |
| --- | --- | --- | --- | --- | --- |
| Native CPU a request, ms | 58.7 | 63.1 | 74.3 | 85.4 | 86.2 |
| Direct reads, MiB/s | 1,518 | 1,567 | 1,795 | 2,130 | 2,303 |
| One stream, MiB/s | 14.0 | 14.6 | 20.2 | 37.9 | 44.2 |

### The steps

| Offered | s | % of 2,614 | On time, a core | On time | p50 ms | p99 ms | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 784 | 15 | 30.0 | 3.86 | 95.46% | 141 | 1948 | {'late': 523, 'refused overloaded': 6} |
| 1,307 | 40 | 50.0 | 6.79 | 99.48% | 141 | 682 | {'late': 273} |
| 2,039 | 15 | 78.0 | 10.47 | 99.09% | 268 | 1015 | {'late': 273, 'refused overloaded': 3} |
| 2,300 | 15 | 88.0 | 11.85 | 99.32% | 334 | 951 | {'late': 231, 'refused overloaded': 3} |
| 2,535 | 15 | 97.0 | 11.56 | 86.93% | 488 | 1392 | {'refused overloaded': 3290, 'late': 1716} |
| 2,771 | 15 | 106 | 12.29 | 85.76% | 411 | 1133 | {'refused overloaded': 5212, 'late': 664} |

### Each 10 s

| From | Offered | On time | Others | Down | Viral calls on time |
| --- | --- | --- | --- | --- | --- |
| 0 | 774 | 93.18% | {'late': 522, 'refused overloaded': 6} |  |  |
| 10 | 1,050 | 99.99% | {'late': 1} |  |  |
| 20 | 1,306 | 100.00% |  |  |  |
| 30 | 1,307 | 98.11% | {'late': 247} |  |  |
| 40 | 1,312 | 99.80% | {'late': 26} |  |  |
| 50 | 1,674 | 98.99% | {'late': 167, 'refused overloaded': 2} |  |  |
| 60 | 2,025 | 99.47% | {'late': 106, 'refused overloaded': 1} |  |  |
| 70 | 2,286 | 99.00% | {'late': 225, 'refused overloaded': 3} |  |  |
| 80 | 2,430 | 98.14% | {'late': 448, 'refused overloaded': 4} |  |  |
| 90 | 2,551 | 82.13% | {'refused overloaded': 3286, 'late': 1274} |  |  |
| 100 | 2,758 | 85.80% | {'refused overloaded': 3427, 'late': 489} |  |  |
| 110 | 1,369 | 85.68% | {'refused overloaded': 1785, 'late': 175} |  |  |

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 1.4 | 2.6 | 5.1 | [10, 3, 20] |
| probed | 10.1 | 12.9 | 13.5 | [10, 9, 20] |
| started | 22.7 | 23.6 | 25.7 | [10, 11, 21] |
| stocked | 39.9 | 42.7 | 45.7 | [10, 21, 8] |
| warm, from the load's start | 45.0 | 45.0 | 70.0 | [10, 23, 20] |
| drained, from its end | 0.6 | 0.9 | 1.1 | [8, 17, 10] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 784 | 1,307 | 2,039 | 2,300 | 2,535 | 2,771 |
| --- | --- | --- | --- | --- | --- | --- |
| admission | 0.4 | 0.2 | 0.2 | 0.4 | 0.3 | 0.3 |
| arrival | 0.7 | 0.4 | 0.5 | 0.5 | 0.6 | 0.5 |
| look_up | 14.8 | 17.5 | 42.6 | 50.6 | 64.9 | 61.3 |
| placement | 1.1 | 0.9 | 5.9 | 12.7 | 17.0 | 16.6 |
| shipping | 10.9 | 11.0 | 21.0 | 24.4 | 28.3 | 26.4 |
| queue | 2.0 | 2.2 | 9.6 | 26.2 | 90.6 | 47.8 |
| disk | 2.0 | 1.9 | 2.6 | 3.3 | 4.3 | 3.4 |
| pull | 0.0 | 0.0 | 1.7 | 3.3 | 3.4 | 2.5 |
| compute | 45.1 | 39.3 | 58.7 | 58.4 | 70.6 | 64.9 |
| tasks | 3.9 | 2.5 | 0.5 | 1.8 | 6.5 | 0.7 |
| write | 0.2 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| commit | 54.7 | 63.5 | 131 | 162 | 208 | 191 |
| handler | 0.7 | 0.6 | 0.6 | 0.7 | 0.9 | 0.7 |
| client, HTTP | 10.3 | 7.8 | 7.9 | 8.2 | 12.0 | 13.8 |
| rest | -5.6 | -6.4 | -15.0 | -16.2 | -20.4 | -18.5 |
| **all** | 141 | 142 | 268 | 336 | 487 | 412 |
| native CPU | 94.7 | 74.2 | 70.2 | 75.8 | 85.3 | 74.7 |
| ran twice, % | 0.0 | 0.0 | 0.4 | 0.5 | 0.9 | 1.0 |

### The slowest 1% of successes, mean ms

| Offered | 784 | 1,307 | 2,039 | 2,300 | 2,535 | 2,771 |
| --- | --- | --- | --- | --- | --- | --- |
| admission | 42.0 | 9.5 | 3.4 | 0.2 | 4.9 | 0.9 |
| arrival | 47.6 | 6.9 | 5.4 | 3.6 | 15.5 | 5.5 |
| look_up | 714 | 489 | 175 | 141 | 128 | 141 |
| placement | 83.1 | 13.9 | 10.8 | 8.5 | 37.7 | 9.5 |
| shipping | 55.3 | 110 | 37.0 | 49.4 | 77.1 | 47.2 |
| queue | 86.8 | 48.7 | 28.8 | 48.5 | 316 | 42.5 |
| disk | 4.5 | 14.9 | 5.5 | 7.1 | 17.7 | 8.5 |
| pull | 95.0 | 133 | 81.1 | 45.0 | 48.2 | 18.8 |
| compute | 165 | 117 | 134 | 141 | 208 | 106 |
| tasks | 306 | 230 | 365 | 347 | 401 | 455 |
| write | 0.6 | 0.2 | 0.4 | 0.1 | 0.5 | 0.1 |
| commit | 229 | 528 | 459 | 329 | 535 | 471 |
| handler | 115 | 5.0 | 4.5 | 2.7 | 4.2 | 1.7 |
| client, HTTP | 510 | 55.1 | 40.7 | 19.1 | 44.2 | 38.7 |
| rest | -32.0 | -564 | -95.5 | -19.0 | -56.0 | -61.2 |
| **all** | 2,422 | 1,196 | 1,255 | 1,124 | 1,781 | 1,285 |
| native CPU | 196 | 138 | 194 | 178 | 140 | 172 |
| ran twice, % | 13.3 | 59.1 | 12.8 | 4.7 | 22.7 | 11.1 |

### The machines' time, %

| Offered | 784 | 1,307 | 2,039 | 2,300 | 2,535 | 2,771 |
| --- | --- | --- | --- | --- | --- | --- |
| guest | 16.1 | 25.1 | 38.9 | 45.2 | 46.8 | 47.6 |
| jit | 11.8 | 3.4 | 1.7 | 1.5 | 1.5 | 1.0 |
| gc | 0.4 | 0.2 | 0.4 | 0.3 | 0.3 | 0.2 |
| kernel, for the node | 4.9 | 6.1 | 8.6 | 9.2 | 10.4 | 9.9 |
| platform | 11.0 | 10.4 | 11.7 | 12.4 | 12.0 | 11.8 |
| other programs | 5.8 | 8.2 | 10.2 | 10.7 | 10.2 | 10.6 |
| steal | 8.5 | 13.3 | 10.5 | 8.8 | 11.2 | 10.1 |
| iowait | 1.3 | 2.2 | 1.5 | 1.0 | 0.7 | 0.8 |
| idle | 40.1 | 31.0 | 16.7 | 10.9 | 7.0 | 8.0 |
| busy: least | 44.5 | 55.1 | 75.9 | 83.9 | 89.6 | 87.3 |
| busy: median | 56.1 | 64.1 | 82.0 | 88.0 | 92.4 | 91.4 |
| busy: most | 84.8 | 86.1 | 90.1 | 93.5 | 95.6 | 94.1 |
| busiest client | 43.5 | 30.1 | 37.7 | 40.2 | 55.8 | 64.4 |
| disk has requests | 19.6 | 32.0 | 34.2 | 35.1 | 36.9 | 36.5 |

### Calls on a machine in each phase, on average

| Offered | 784 | 1,307 | 2,039 | 2,300 | 2,535 | 2,771 |
| --- | --- | --- | --- | --- | --- | --- |
| admission | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 |
| arrival | 0.1 | 0.0 | 0.1 | 0.1 | 0.1 | 0.1 |
| look_up | 1.3 | 1.7 | 5.2 | 6.7 | 8.4 | 8.5 |
| placement | 0.2 | 0.1 | 0.8 | 1.6 | 2.1 | 2.0 |
| shipping | 0.6 | 0.9 | 2.3 | 3.1 | 3.7 | 3.6 |
| queue | 0.4 | 0.2 | 0.9 | 2.5 | 12.1 | 5.0 |
| disk | 0.2 | 0.1 | 0.3 | 0.4 | 0.5 | 0.4 |
| pull | 0.1 | 0.2 | 0.6 | 0.6 | 0.5 | 0.5 |
| compute | 2.2 | 2.9 | 5.6 | 7.0 | 7.7 | 7.6 |
| tasks | 0.3 | 0.6 | 1.7 | 2.2 | 3.2 | 2.8 |
| write | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| commit | 2.5 | 4.1 | 12.1 | 16.3 | 20.8 | 20.6 |
| handler | 0.1 | 0.0 | 0.1 | 0.1 | 0.1 | 0.1 |

### For each success

| Offered | 784 | 1,307 | 2,039 | 2,300 | 2,535 | 2,771 |
| --- | --- | --- | --- | --- | --- | --- |
| all CPU, ms | 124 | 78.0 | 67.2 | 66.3 | 66.5 | 64.6 |
| native CPU | 88.5 | 86.9 | 86.4 | 87.5 | 86.4 | 86.2 |
| threads: guest | 43.7 | 40.3 | 40.3 | 41.3 | 42.7 | 41.6 |
| threads: jit | 31.6 | 5.6 | 1.8 | 1.4 | 1.4 | 0.8 |
| threads: gc | 1.3 | 0.4 | 0.4 | 0.3 | 0.3 | 0.2 |
| threads: virtual | 20.6 | 12.2 | 9.6 | 9.0 | 8.7 | 8.3 |
| threads: transport | 4.9 | 3.8 | 3.0 | 2.8 | 2.6 | 2.6 |
| threads: http | 0.7 | 0.4 | 0.3 | 0.3 | 0.4 | 0.3 |
| threads: disk | 1.6 | 1.3 | 1.3 | 1.2 | 1.5 | 1.5 |
| threads: raft | 4.9 | 3.2 | 2.2 | 2.0 | 1.8 | 1.8 |
| threads: rocksdb | 0.2 | 0.3 | 0.3 | 0.3 | 0.4 | 0.5 |
| threads: other | 0.8 | 0.5 | 0.5 | 0.5 | 0.5 | 0.4 |
| other programs | 14.9 | 12.7 | 10.1 | 9.3 | 8.8 | 8.8 |
| read, KiB | 4,416 | 4,083 | 3,807 | 3,772 | 3,353 | 3,651 |
| written, KiB | 504 | 547 | 509 | 498 | 487 | 484 |
| sent, KiB | 604 | 566 | 616 | 600 | 573 | 579 |
| requests between nodes | 15.7 | 14.7 | 12.1 | 11.5 | 11.1 | 11.1 |
| of them attempt.ship | 1.1 | 1.1 | 1.1 | 1.1 | 1.0 | 1.1 |
| of them file.push | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 |
| of them file.seal | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 |
| of them group.propose | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 |
| of them group.query | 1.5 | 1.5 | 1.5 | 1.5 | 1.5 | 1.5 |
| of them invocation.claim | 0.8 | 0.8 | 0.8 | 0.8 | 0.8 | 0.8 |
| of them placement.inquire | 0.3 | 0.0 | 0.8 | 1.5 | 1.8 | 1.8 |
| of them raft.message | 1.8 | 1.7 | 0.9 | 0.8 | 0.6 | 0.7 |
| of them raft.term | 1.8 | 1.7 | 1.4 | 1.3 | 1.3 | 1.2 |
| of them rendition.first | 0.2 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them task.report | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 |
| of them witness.testify | 5.1 | 4.7 | 2.3 | 1.3 | 1.0 | 1.0 |
| of them file.pull | 0.0 | 0.0 | 0.1 | 0.2 | 0.1 | 0.1 |
| of them rendition.later | 0.0 | 0.0 | 0.1 | 0.1 | 0.0 | 0.0 |

### The jobs, at 2,039

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| contact_sheet json | 5.3 | 240 | 164 | 12.8 | 522 | 2154 |
| preview mov | 3.8 | 72.8 | 85.6 | 4.9 | 252 | 824 |
| preview mp4 | 6.3 | 94.1 | 137 | 12.8 | 308 | 1153 |
| thumbnail heic | 20.0 | 189 | 32.3 | 9.6 | 254 | 1129 |
| thumbnail jpg | 60.1 | 34.4 | 53.7 | 47.7 | 246 | 884 |
| transcode m4a | 4.5 | 144 | 182 | 12.2 | 386 | 977 |

