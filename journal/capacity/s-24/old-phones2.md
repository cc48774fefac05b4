24 machines with 192 cores, and 2 clients, of which 2 finished.
The native limit is 2,161 a second, or 11.3 a core.
Outputs read back: 1,191. Wrong: 0.
Single calls are one in 4. {'25 17 AMD EPYC': 24}

### The machines

|  | least | 10% | median | 90% | most |
| --- | --- | --- | --- | --- | --- |
| Native CPU a request, ms | 75.3 | 81.7 | 89.7 | 99.1 | 101 |
| Direct reads, MiB/s | 1,134 | 1,243 | 1,654 | 1,957 | 2,337 |
| One stream, MiB/s | 13.2 | 17.2 | 23.9 | 32.1 | 45.8 |

### The steps

| Offered | s | % of 2,161 | On time, a core | On time | p50 ms | p99 ms | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 540 | 15 | 25.0 | 2.42 | 85.13% | 402 | 3024 | {'late': 1060, 'refused overloaded': 156} |
| 864 | 45 | 40.0 | 4.10 | 90.95% | 414 | 2043 | {'late': 3419, 'refused overloaded': 103} |
| 1,037 | 15 | 48.0 | 4.84 | 90.11% | 486 | 1765 | {'late': 1512, 'refused overloaded': 17} |
| 1,145 | 15 | 53.0 | 5.22 | 87.16% | 657 | 1874 | {'late': 2197, 'refused overloaded': 17} |
| 1,253 | 15 | 58.0 | 4.81 | 73.82% | 821 | 1920 | {'late': 4160, 'refused overloaded': 758} |
| 1,362 | 15 | 63.0 | 4.67 | 66.09% | 844 | 2097 | {'late': 4752, 'refused overloaded': 2149} |

### Each 10 s

| From | Offered | On time | Others | Down | Viral calls on time |
| --- | --- | --- | --- | --- | --- |
| 0 | 546 | 78.85% | {'late': 999, 'refused overloaded': 156} |  |  |
| 10 | 711 | 86.96% | {'late': 923, 'refused overloaded': 4} |  |  |
| 20 | 858 | 85.60% | {'late': 1147, 'refused overloaded': 89} |  |  |
| 30 | 869 | 89.25% | {'late': 926, 'refused overloaded': 8} |  |  |
| 40 | 857 | 96.75% | {'late': 279} |  |  |
| 50 | 867 | 97.61% | {'late': 205, 'refused overloaded': 2} |  |  |
| 60 | 1,026 | 90.21% | {'late': 990, 'refused overloaded': 14} |  |  |
| 70 | 1,103 | 87.48% | {'late': 1374, 'refused overloaded': 7} |  |  |
| 80 | 1,142 | 88.11% | {'late': 1345, 'refused overloaded': 13} |  |  |
| 90 | 1,251 | 73.78% | {'late': 2803, 'refused overloaded': 477} |  |  |
| 100 | 1,302 | 68.99% | {'late': 3065, 'refused overloaded': 972} |  |  |
| 110 | 1,361 | 66.91% | {'late': 3044, 'refused overloaded': 1458} |  |  |

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 0.8 | 2.1 | 2.7 | [20, 13, 10] |
| probed | 10.2 | 12.0 | 12.6 | [20, 12, 13] |
| started | 26.2 | 27.9 | 51.9 | [3, 22, 17] |
| stocked | 42.9 | 64.4 | 77.1 | [3, 11, 19] |
| warm, from the load's start | 35.0 | 40.0 | 50.0 | [3, 10, 16] |
| drained, from its end | -1,799,576,180 | -1,799,576,180 | -1,799,576,180 | [23, 22, 21] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 540 | 864 | 1,037 | 1,145 | 1,253 | 1,362 |
| --- | --- | --- | --- | --- | --- | --- |

### The slowest 1% of successes, mean ms

| Offered | 540 | 864 | 1,037 | 1,145 | 1,253 | 1,362 |
| --- | --- | --- | --- | --- | --- | --- |

### The machines' time, %

| Offered | 540 | 864 | 1,037 | 1,145 | 1,253 | 1,362 |
| --- | --- | --- | --- | --- | --- | --- |
| guest | 27.0 | 42.6 | 50.5 | 56.1 | 57.3 | 58.1 |
| jit | 11.1 | 3.3 | 1.2 | 1.1 | 1.0 | 0.7 |
| gc | 0.4 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 |
| kernel, for the node | 5.6 | 6.3 | 7.0 | 7.9 | 8.3 | 8.3 |
| platform | 10.8 | 9.4 | 9.0 | 9.4 | 9.4 | 9.5 |
| other programs | 5.4 | 6.8 | 7.5 | 7.8 | 8.0 | 8.2 |
| steal | 17.3 | 17.2 | 16.2 | 13.9 | 12.7 | 12.1 |
| iowait | 0.9 | 0.9 | 0.6 | 0.2 | 0.2 | 0.1 |
| idle | 21.4 | 13.3 | 8.0 | 3.2 | 2.9 | 2.9 |
| busy: least | 60.7 | 75.3 | 86.4 | 95.3 | 95.6 | 95.9 |
| busy: median | 78.0 | 85.6 | 91.2 | 96.2 | 96.6 | 96.6 |
| busy: most | 92.6 | 93.6 | 94.4 | 99.6 | 99.7 | 99.8 |
| busiest client | 48.5 | 28.9 | 23.0 | 28.8 | 36.1 | 24.3 |
| disk has requests | 24.2 | 29.9 | 30.6 | 30.9 | 29.2 | 28.2 |

### Calls on a machine in each phase, on average

| Offered | 540 | 864 | 1,037 | 1,145 | 1,253 | 1,362 |
| --- | --- | --- | --- | --- | --- | --- |
| admission | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| arrival | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| look_up | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| placement | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| shipping | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| queue | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| disk | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| pull | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| compute | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| tasks | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| write | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| commit | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| handler | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |

### For each success

| Offered | 540 | 864 | 1,037 | 1,145 | 1,253 | 1,362 |
| --- | --- | --- | --- | --- | --- | --- |
| all CPU, ms | 216 | 152 | 140 | 138 | 134 | 134 |
| native CPU | 92.4 | 92.7 | 91.1 | 91.9 | 93.7 | 94.1 |
| threads: guest | 107 | 105 | 104 | 103 | 101 | 101 |
| threads: jit | 44.9 | 8.6 | 2.7 | 2.2 | 1.8 | 1.2 |
| threads: gc | 1.7 | 0.6 | 0.5 | 0.4 | 0.4 | 0.3 |
| threads: virtual | 26.8 | 14.3 | 11.8 | 11.0 | 10.8 | 10.9 |
| threads: transport | 11.4 | 8.2 | 7.5 | 6.8 | 6.5 | 6.5 |
| threads: http | 0.8 | 0.4 | 0.4 | 0.4 | 0.4 | 0.4 |
| threads: disk | 1.9 | 1.5 | 1.5 | 1.4 | 1.3 | 1.1 |
| threads: raft | 9.1 | 4.8 | 4.0 | 3.7 | 3.8 | 3.8 |
| threads: rocksdb | 0.1 | 0.3 | 0.3 | 0.4 | 0.3 | 0.3 |
| threads: other | 0.9 | 0.7 | 0.7 | 0.6 | 0.7 | 0.8 |
| other programs | 20.8 | 16.3 | 15.1 | 13.8 | 13.4 | 13.6 |
| read, KiB | 4,680 | 4,554 | 4,521 | 3,914 | 3,419 | 3,451 |
| written, KiB | 528 | 599 | 565 | 567 | 541 | 543 |
| sent, KiB | 672 | 732 | 776 | 682 | 612 | 621 |
| requests between nodes | 22.9 | 19.7 | 19.0 | 18.7 | 19.1 | 19.5 |
| of them attempt.alive | 0.2 | 0.2 | 0.2 | 0.3 | 0.4 | 0.5 |
| of them attempt.ship | 1.2 | 1.1 | 1.2 | 1.1 | 1.1 | 1.1 |
| of them file.pull | 0.4 | 0.7 | 0.9 | 0.5 | 0.3 | 0.4 |
| of them file.push | 1.1 | 1.1 | 1.1 | 1.2 | 1.1 | 1.0 |
| of them file.seal | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.4 |
| of them group.propose | 2.0 | 2.1 | 2.1 | 2.3 | 2.5 | 2.5 |
| of them group.query | 1.6 | 1.6 | 1.6 | 1.6 | 1.6 | 1.6 |
| of them group.who-leads | 0.3 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them invocation.claim | 1.2 | 1.1 | 1.2 | 1.3 | 1.2 | 1.2 |
| of them placement.inquire | 0.8 | 1.2 | 2.0 | 2.1 | 1.9 | 1.9 |
| of them raft.message | 2.8 | 2.1 | 1.8 | 1.8 | 1.9 | 1.9 |
| of them raft.term | 1.9 | 1.7 | 1.7 | 1.6 | 1.6 | 1.7 |
| of them task.report | 0.3 | 0.3 | 0.3 | 0.3 | 0.4 | 0.5 |
| of them witness.testify | 8.2 | 5.7 | 4.4 | 3.9 | 4.2 | 4.3 |
| of them invocation.ended | 0.0 | 0.1 | 0.1 | 0.3 | 0.5 | 0.5 |

### The jobs, at 1,037

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| contact_sheet json | 5.1 | 221 | 0.0 | 0.0 | 807 | 2425 |
| preview mov | 4.1 | 127 | 0.0 | 0.0 | 535 | 1985 |
| preview mp4 | 6.8 | 146 | 0.0 | 0.0 | 626 | 1780 |
| thumbnail heic | 18.5 | 196 | 0.0 | 0.0 | 629 | 2052 |
| thumbnail jpg | 60.8 | 35.6 | 0.0 | 0.0 | 386 | 1391 |
| transcode m4a | 4.6 | 147 | 0.0 | 0.0 | 565 | 1687 |

