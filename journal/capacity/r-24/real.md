24 machines with 192 cores, and 2 clients, of which 2 finished.
The native limit is 2,856 a second, or 14.9 a core.
Outputs read back: 1,045. Wrong: 0.
Single calls are one in 1. {'26 2 AMD EPYC': 24}

### The machines

|  | least | 10% | median | 90% | most |
| --- | --- | --- | --- | --- | --- |
| Native CPU a request, ms | 48.9 | 56.9 | 69.5 | 78.5 | 87.3 |
| Direct reads, MiB/s | 1,128 | 1,683 | 2,521 | 3,881 | 4,742 |
| One stream, MiB/s | 10.2 | 13.9 | 15.4 | 22.6 | 25.9 |

### The steps

| Offered | s | % of 2,856 | On time, a core | On time | p50 ms | p99 ms | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 857 | 15 | 30.0 | 4.47 | 99.07% | 117 | 1032 | {'late': 121} |
| 1,200 | 15 | 42.0 | 6.21 | 100.00% | 127 | 640 |  |
| 1,485 | 15 | 52.0 | 7.69 | 99.98% | 161 | 710 | {'late': 4} |
| 1,714 | 15 | 60.0 | 8.87 | 99.91% | 280 | 908 | {'late': 22} |
| 1,942 | 15 | 68.0 | 8.95 | 89.14% | 367 | 1053 | {'refused overloaded': 3027, 'late': 115} |

### Each 10 s

| From | Offered | On time | Others | Down | Viral calls on time |
| --- | --- | --- | --- | --- | --- |
| 0 | 865 | 98.60% | {'late': 121} |  |  |
| 10 | 1,023 | 100.00% |  |  |  |
| 20 | 1,200 | 100.00% |  |  |  |
| 30 | 1,476 | 99.97% | {'late': 4} |  |  |
| 40 | 1,594 | 99.99% | {'late': 2} |  |  |
| 50 | 1,703 | 99.88% | {'late': 20} |  |  |
| 60 | 1,938 | 87.09% | {'refused overloaded': 2393, 'late': 109} |  |  |
| 70 | 955 | 93.30% | {'refused overloaded': 634, 'late': 6} |  |  |

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 0.4 | 0.6 | 0.7 | [23, 17, 21] |
| probed | 10.1 | 11.6 | 16.3 | [15, 13, 6] |
| started | 10.1 | 11.6 | 16.3 | [15, 13, 6] |
| stocked | 18.5 | 19.6 | 22.2 | [15, 21, 7] |
| warm, from the load's start | 10.0 | 10.0 | 10.0 | [23, 22, 21] |
| drained, from its end | 0.6 | 0.7 | 0.8 | [1, 21, 7] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 857 | 1,200 | 1,485 | 1,714 | 1,942 |
| --- | --- | --- | --- | --- | --- |
| admission | 0.1 | 0.1 | 0.2 | 0.2 | 0.2 |
| arrival | 0.3 | 0.3 | 0.4 | 0.4 | 0.4 |
| look_up | 7.9 | 10.5 | 14.2 | 24.6 | 26.6 |
| placement | 0.5 | 0.7 | 1.9 | 9.6 | 11.8 |
| shipping | 6.1 | 8.0 | 10.4 | 15.7 | 15.5 |
| queue | 1.0 | 1.8 | 3.4 | 26.8 | 75.1 |
| disk | 1.2 | 1.4 | 1.5 | 1.9 | 1.8 |
| pull | 0.4 | 0.5 | 0.9 | 3.6 | 5.7 |
| compute | 49.8 | 48.2 | 57.4 | 74.4 | 90.3 |
| tasks | 5.8 | 6.0 | 5.1 | 5.6 | 8.3 |
| write | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| commit | 37.4 | 46.5 | 63.6 | 119 | 132 |
| handler | 0.4 | 0.4 | 0.5 | 0.6 | 0.6 |
| client, HTTP | 8.5 | 5.6 | 7.8 | 7.2 | 8.9 |
| rest | -3.2 | -4.2 | -5.7 | -9.6 | -9.5 |
| **all** | 116 | 126 | 161 | 280 | 368 |
| native CPU | 57.2 | 51.2 | 55.1 | 57.3 | 67.9 |
| ran twice, % | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 |

### The slowest 1% of successes, mean ms

| Offered | 857 | 1,200 | 1,485 | 1,714 | 1,942 |
| --- | --- | --- | --- | --- | --- |
| admission | 0.1 | 0.2 | 0.3 | 0.2 | 15.4 |
| arrival | 0.4 | 0.6 | 0.6 | 0.8 | 5.6 |
| look_up | 11.2 | 14.4 | 17.3 | 26.7 | 32.8 |
| placement | 0.5 | 0.9 | 2.0 | 6.3 | 26.6 |
| shipping | 8.9 | 12.9 | 13.5 | 17.9 | 24.1 |
| queue | 3.2 | 3.6 | 8.0 | 37.1 | 195 |
| disk | 5.5 | 7.5 | 7.1 | 8.6 | 7.3 |
| pull | 0.4 | 0.0 | 6.3 | 30.5 | 26.3 |
| compute | 426 | 1,175 | 986 | 970 | 940 |
| tasks | 12.0 | 0.0 | 4.4 | 11.4 | 31.2 |
| write | 0.3 | 0.5 | 0.4 | 0.3 | 0.4 |
| commit | 45.9 | 42.9 | 57.5 | 118 | 133 |
| handler | 0.8 | 0.9 | 0.9 | 1.5 | 1.6 |
| client, HTTP | 840 | 5.7 | 8.4 | 8.5 | 15.0 |
| rest | -148 | -346 | -131 | -17.8 | -7.5 |
| **all** | 1,207 | 919 | 982 | 1,219 | 1,447 |
| native CPU | 286 | 970 | 899 | 850 | 705 |
| ran twice, % | 14.5 | 39.7 | 13.5 | 0.8 | 2.3 |

### The machines' time, %

| Offered | 857 | 1,200 | 1,485 | 1,714 | 1,942 |
| --- | --- | --- | --- | --- | --- |
| guest | 30.0 | 40.6 | 48.7 | 55.1 | 57.6 |
| jit | 0.4 | 0.7 | 0.6 | 0.3 | 0.3 |
| gc | 0.1 | 0.1 | 0.2 | 0.2 | 0.2 |
| kernel, for the node | 5.4 | 6.5 | 7.6 | 9.2 | 9.4 |
| platform | 7.0 | 8.4 | 8.9 | 9.8 | 9.9 |
| other programs | 6.6 | 7.9 | 8.7 | 9.9 | 9.9 |
| steal | 5.3 | 5.7 | 5.9 | 5.6 | 6.1 |
| iowait | 1.4 | 1.4 | 1.0 | 0.5 | 0.3 |
| idle | 43.8 | 28.7 | 18.5 | 9.3 | 6.3 |
| busy: least | 43.8 | 57.6 | 72.5 | 87.7 | 89.4 |
| busy: median | 54.9 | 69.6 | 81.9 | 90.5 | 93.5 |
| busy: most | 69.8 | 79.8 | 85.6 | 92.4 | 96.5 |
| busiest client | 58.7 | 30.1 | 52.0 | 47.0 | 54.0 |
| disk has requests | 19.7 | 23.0 | 23.1 | 22.6 | 22.0 |

### Calls on a machine in each phase, on average

| Offered | 857 | 1,200 | 1,485 | 1,714 | 1,942 |
| --- | --- | --- | --- | --- | --- |
| admission | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| arrival | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 |
| look_up | 0.4 | 0.7 | 1.1 | 2.3 | 2.5 |
| placement | 0.0 | 0.0 | 0.2 | 0.9 | 1.1 |
| shipping | 0.3 | 0.5 | 0.9 | 1.4 | 1.5 |
| queue | 0.1 | 0.1 | 0.3 | 2.5 | 9.0 |
| disk | 0.1 | 0.1 | 0.1 | 0.2 | 0.2 |
| pull | 0.0 | 0.0 | 0.1 | 0.5 | 0.5 |
| compute | 2.8 | 4.1 | 5.4 | 7.1 | 7.8 |
| tasks | 0.2 | 0.3 | 0.5 | 1.1 | 1.6 |
| write | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| commit | 1.3 | 2.2 | 3.9 | 8.2 | 9.0 |
| handler | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 |

### For each success

| Offered | 857 | 1,200 | 1,485 | 1,714 | 1,942 |
| --- | --- | --- | --- | --- | --- |
| all CPU, ms | 110 | 103 | 96.6 | 95.1 | 96.9 |
| native CPU | 73.6 | 73.3 | 72.9 | 72.1 | 74.0 |
| threads: guest | 72.2 | 70.2 | 68.1 | 67.4 | 69.9 |
| threads: jit | 1.1 | 1.1 | 0.8 | 0.4 | 0.4 |
| threads: gc | 0.3 | 0.2 | 0.2 | 0.2 | 0.2 |
| threads: virtual | 12.4 | 11.3 | 10.1 | 9.6 | 9.4 |
| threads: transport | 4.0 | 3.5 | 3.0 | 3.0 | 2.8 |
| threads: http | 0.5 | 0.3 | 0.3 | 0.3 | 0.4 |
| threads: disk | 1.1 | 1.1 | 1.2 | 1.4 | 1.2 |
| threads: raft | 3.7 | 3.4 | 2.8 | 2.5 | 2.4 |
| threads: rocksdb | 1.9 | 1.3 | 0.6 | 0.5 | 0.6 |
| threads: other | 0.7 | 0.6 | 0.4 | 0.4 | 0.4 |
| other programs | 15.0 | 13.1 | 11.7 | 11.5 | 11.2 |
| read, KiB | 2,586 | 2,490 | 2,424 | 2,453 | 2,306 |
| written, KiB | 961 | 798 | 580 | 541 | 538 |
| sent, KiB | 569 | 572 | 628 | 770 | 744 |
| requests between nodes | 15.8 | 14.7 | 13.0 | 12.4 | 12.1 |
| of them attempt.ship | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 |
| of them file.push | 1.0 | 1.1 | 1.0 | 1.1 | 1.0 |
| of them file.seal | 0.3 | 0.4 | 0.3 | 0.4 | 0.3 |
| of them group.propose | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 |
| of them group.query | 1.5 | 1.5 | 1.5 | 1.5 | 1.5 |
| of them invocation.claim | 0.8 | 0.8 | 0.8 | 0.8 | 0.8 |
| of them raft.message | 2.0 | 1.7 | 1.2 | 0.9 | 0.9 |
| of them raft.term | 1.8 | 1.7 | 1.7 | 1.6 | 1.6 |
| of them task.report | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 |
| of them witness.testify | 5.8 | 5.0 | 3.3 | 1.3 | 1.0 |
| of them file.pull | 0.0 | 0.0 | 0.3 | 0.9 | 0.9 |
| of them placement.inquire | 0.0 | 0.0 | 0.3 | 1.5 | 1.7 |

### The jobs, at 1,200

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| contact_sheet json | 5.1 | 120 | 161 | 9.9 | 178 | 366 |
| preview mov | 3.7 | 437 | 464 | 20.9 | 308 | 1387 |
| preview mp4 | 6.4 | 171 | 190 | 14.7 | 230 | 597 |
| thumbnail heic | 19.8 | 93.8 | 111 | 26.6 | 170 | 332 |
| thumbnail jpg | 60.1 | 24.4 | 28.0 | 20.4 | 86 | 246 |
| transcode m4a | 4.9 | 137 | 125 | 7.4 | 193 | 331 |

