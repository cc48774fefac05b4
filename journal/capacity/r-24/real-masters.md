24 machines with 192 cores, and 2 clients, of which 2 finished.
The native limit is 2,808 a second, or 14.6 a core.
Outputs read back: 1,004. Wrong: 0.
Single calls are one in 2. {'26 2 AMD EPYC': 24}

### The machines

|  | least | 10% | median | 90% | most |
| --- | --- | --- | --- | --- | --- |
| Native CPU a request, ms | 50.9 | 54.2 | 70.6 | 75.9 | 86.9 |
| Direct reads, MiB/s | 1,145 | 1,529 | 2,393 | 3,197 | 3,864 |
| One stream, MiB/s | 13.8 | 14.8 | 16.5 | 25.2 | 26.6 |

### The steps

| Offered | s | % of 2,808 | On time, a core | On time | p50 ms | p99 ms | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 983 | 20 | 35.0 | 5.12 | 99.97% | 99 | 752 | {'late': 5} |
| 1,460 | 15 | 52.0 | 7.59 | 99.99% | 115 | 643 | {'late': 3} |
| 1,853 | 15 | 66.0 | 9.68 | 99.99% | 177 | 776 | {'late': 3} |
| 2,247 | 15 | 80.0 | 11.06 | 94.31% | 365 | 1145 | {'refused overloaded': 1648, 'late': 275} |

### Each 10 s

| From | Offered | On time | Others | Down | Viral calls on time |
| --- | --- | --- | --- | --- | --- |
| 0 | 986 | 99.95% | {'late': 5} |  |  |
| 10 | 978 | 100.00% |  |  |  |
| 20 | 1,450 | 99.98% | {'late': 3} |  |  |
| 30 | 1,668 | 99.99% | {'late': 1} |  |  |
| 40 | 1,857 | 99.99% | {'late': 2} |  |  |
| 50 | 2,246 | 95.57% | {'refused overloaded': 811, 'late': 184} |  |  |
| 60 | 1,133 | 91.81% | {'refused overloaded': 837, 'late': 91} |  |  |

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 0.5 | 0.9 | 1.1 | [15, 21, 5] |
| probed | 10.5 | 12.9 | 15.6 | [15, 21, 2] |
| started | 10.5 | 12.9 | 15.6 | [15, 21, 2] |
| stocked | 18.4 | 20.2 | 21.6 | [15, 2, 21] |
| warm, from the load's start | 10.0 | 10.0 | 10.0 | [23, 22, 21] |
| drained, from its end | 0.6 | 0.9 | 1.0 | [7, 15, 18] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 983 | 1,460 | 1,853 | 2,247 |
| --- | --- | --- | --- | --- |
| admission | 0.2 | 0.2 | 0.2 | 0.3 |
| arrival | 0.3 | 0.4 | 0.4 | 0.4 |
| look_up | 13.4 | 15.5 | 24.4 | 44.9 |
| placement | 0.7 | 1.0 | 3.8 | 13.0 |
| shipping | 9.0 | 10.1 | 14.0 | 19.2 |
| queue | 1.4 | 1.9 | 4.3 | 57.4 |
| disk | 1.4 | 1.3 | 1.6 | 2.0 |
| pull | 1.1 | 1.3 | 2.9 | 5.3 |
| compute | 27.1 | 28.5 | 36.5 | 59.9 |
| tasks | 4.5 | 2.1 | 1.7 | 6.6 |
| write | 0.1 | 0.1 | 0.1 | 0.1 |
| commit | 40.6 | 53.1 | 90.3 | 163 |
| handler | 0.5 | 0.5 | 0.5 | 0.6 |
| client, HTTP | 5.3 | 5.0 | 5.2 | 6.1 |
| rest | -4.9 | -5.5 | -8.3 | -12.6 |
| **all** | 101 | 115 | 178 | 366 |
| native CPU | 44.6 | 39.2 | 39.8 | 48.7 |
| ran twice, % | 0.0 | 0.0 | 0.0 | 0.3 |

### The slowest 1% of successes, mean ms

| Offered | 983 | 1,460 | 1,853 | 2,247 |
| --- | --- | --- | --- | --- |
| admission | 0.2 | 0.2 | 0.2 | 1.5 |
| arrival | 0.7 | 0.9 | 0.5 | 0.7 |
| look_up | 44.0 | 23.4 | 25.6 | 48.8 |
| placement | 1.5 | 1.3 | 2.6 | 11.6 |
| shipping | 15.2 | 17.4 | 14.7 | 26.2 |
| queue | 9.0 | 6.4 | 9.9 | 106 |
| disk | 10.0 | 9.8 | 7.2 | 7.1 |
| pull | 7.0 | 0.0 | 22.6 | 86.6 |
| compute | 1,047 | 1,112 | 1,003 | 934 |
| tasks | 5.5 | 3.4 | 0.0 | 77.0 |
| write | 0.5 | 0.5 | 0.4 | 0.5 |
| commit | 60.1 | 62.6 | 81.3 | 179 |
| handler | 1.2 | 1.3 | 0.8 | 2.2 |
| client, HTTP | 114 | 6.0 | 5.1 | 9.2 |
| rest | -318 | -333 | -78.7 | -17.1 |
| **all** | 997 | 912 | 1,095 | 1,473 |
| native CPU | 648 | 817 | 837 | 655 |
| ran twice, % | 38.4 | 37.3 | 6.4 | 0.6 |

### The machines' time, %

| Offered | 983 | 1,460 | 1,853 | 2,247 |
| --- | --- | --- | --- | --- |
| guest | 25.3 | 35.6 | 44.4 | 51.0 |
| jit | 0.6 | 0.8 | 0.8 | 0.6 |
| gc | 0.1 | 0.1 | 0.2 | 0.2 |
| kernel, for the node | 5.9 | 7.3 | 8.9 | 10.7 |
| platform | 7.6 | 9.4 | 10.2 | 11.1 |
| other programs | 7.4 | 8.9 | 10.1 | 11.1 |
| steal | 8.6 | 7.0 | 6.7 | 6.1 |
| iowait | 1.6 | 1.6 | 1.1 | 0.5 |
| idle | 43.0 | 29.2 | 17.7 | 8.6 |
| busy: least | 36.4 | 50.5 | 75.2 | 87.1 |
| busy: median | 53.2 | 67.6 | 81.2 | 90.8 |
| busy: most | 81.9 | 85.7 | 86.8 | 95.2 |
| busiest client | 20.2 | 15.3 | 15.6 | 18.5 |
| disk has requests | 23.0 | 26.1 | 25.8 | 24.6 |

### Calls on a machine in each phase, on average

| Offered | 983 | 1,460 | 1,853 | 2,247 |
| --- | --- | --- | --- | --- |
| admission | 0.0 | 0.0 | 0.0 | 0.0 |
| arrival | 0.0 | 0.0 | 0.0 | 0.1 |
| look_up | 0.8 | 1.1 | 2.3 | 4.9 |
| placement | 0.0 | 0.1 | 0.3 | 1.4 |
| shipping | 0.5 | 0.7 | 1.3 | 2.2 |
| queue | 0.1 | 0.2 | 0.4 | 7.5 |
| disk | 0.1 | 0.1 | 0.2 | 0.2 |
| pull | 0.1 | 0.1 | 0.4 | 0.7 |
| compute | 2.5 | 3.8 | 5.5 | 7.5 |
| tasks | 0.2 | 0.4 | 0.8 | 1.9 |
| write | 0.0 | 0.0 | 0.0 | 0.0 |
| commit | 1.8 | 3.3 | 7.0 | 14.1 |
| handler | 0.0 | 0.0 | 0.1 | 0.1 |

### For each success

| Offered | 983 | 1,460 | 1,853 | 2,247 |
| --- | --- | --- | --- | --- |
| all CPU, ms | 91.5 | 81.4 | 76.7 | 75.9 |
| native CPU | 63.8 | 62.0 | 63.4 | 63.3 |
| threads: guest | 55.1 | 51.5 | 50.5 | 50.8 |
| threads: jit | 1.4 | 1.1 | 0.9 | 0.6 |
| threads: gc | 0.2 | 0.2 | 0.2 | 0.2 |
| threads: virtual | 12.3 | 10.5 | 9.2 | 8.6 |
| threads: transport | 4.0 | 3.2 | 2.8 | 2.6 |
| threads: http | 0.4 | 0.3 | 0.3 | 0.4 |
| threads: disk | 1.0 | 1.0 | 1.2 | 1.2 |
| threads: raft | 3.7 | 3.2 | 2.5 | 2.1 |
| threads: rocksdb | 1.5 | 1.0 | 0.6 | 0.6 |
| threads: other | 0.8 | 0.6 | 0.4 | 0.4 |
| other programs | 15.0 | 12.2 | 10.8 | 10.2 |
| read, KiB | 2,401 | 2,240 | 2,293 | 2,151 |
| written, KiB | 861 | 719 | 559 | 532 |
| sent, KiB | 584 | 573 | 660 | 712 |
| requests between nodes | 15.6 | 13.9 | 11.7 | 11.3 |
| of them attempt.ship | 1.1 | 1.0 | 1.0 | 1.0 |
| of them file.push | 1.0 | 1.0 | 1.0 | 1.0 |
| of them file.seal | 0.3 | 0.3 | 0.3 | 0.3 |
| of them group.propose | 1.0 | 1.0 | 1.0 | 0.9 |
| of them group.query | 1.5 | 1.5 | 1.5 | 1.5 |
| of them invocation.claim | 0.8 | 0.8 | 0.8 | 0.7 |
| of them raft.message | 1.9 | 1.6 | 1.0 | 0.7 |
| of them raft.term | 1.8 | 1.7 | 1.6 | 1.4 |
| of them rendition.first | 0.1 | 0.0 | 0.0 | 0.0 |
| of them task.report | 0.3 | 0.3 | 0.2 | 0.2 |
| of them witness.testify | 5.6 | 4.4 | 2.1 | 1.0 |
| of them placement.inquire | 0.0 | 0.1 | 0.5 | 1.6 |
| of them file.pull | 0.0 | 0.0 | 0.4 | 0.7 |

### The jobs, at 1,460

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| contact_sheet json | 4.7 | 112 | 89.1 | 6.8 | 183 | 561 |
| preview mov | 3.5 | 387 | 453 | 25.9 | 315 | 1454 |
| preview mp4 | 6.4 | 155 | 191 | 19.7 | 239 | 663 |
| thumbnail heic | 20.5 | 81.5 | 27.6 | 9.1 | 99 | 290 |
| thumbnail jpg | 60.0 | 18.0 | 29.3 | 28.4 | 100 | 315 |
| transcode m4a | 4.9 | 115 | 128 | 10.1 | 207 | 371 |

