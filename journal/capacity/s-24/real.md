24 machines with 192 cores, and 2 clients, of which 2 finished.
The native limit is 2,763 a second, or 14.4 a core.
Outputs read back: 1,027. Wrong: 0.
Single calls are one in 2. {'25 17 AMD EPYC': 24}

### The machines

|  | least | 10% | median | 90% | most |
| --- | --- | --- | --- | --- | --- |
| Native CPU a request, ms | 56.4 | 60.3 | 70.1 | 79.0 | 79.6 |
| Direct reads, MiB/s | 1,701 | 1,856 | 2,326 | 2,709 | 3,037 |
| One stream, MiB/s | 13.9 | 14.1 | 16.1 | 21.5 | 23.7 |

### The steps

| Offered | s | % of 2,763 | On time, a core | On time | p50 ms | p99 ms | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 829 | 15 | 30.0 | 4.36 | 99.63% | 157 | 953 | {'late': 46} |
| 1,326 | 15 | 48.0 | 6.99 | 99.88% | 204 | 964 | {'late': 23, 'refused overloaded': 1} |
| 1,519 | 15 | 55.0 | 7.96 | 99.95% | 268 | 949 | {'late': 12} |
| 1,658 | 15 | 60.0 | 8.35 | 97.31% | 374 | 1022 | {'refused overloaded': 621, 'late': 45} |
| 1,796 | 15 | 65.0 | 8.60 | 91.49% | 380 | 1125 | {'refused overloaded': 2197, 'late': 109} |

### Each 10 s

| From | Offered | On time | Others | Down | Viral calls on time |
| --- | --- | --- | --- | --- | --- |
| 0 | 832 | 99.45% | {'late': 46} |  |  |
| 10 | 1,104 | 100.00% |  |  |  |
| 20 | 1,337 | 99.82% | {'late': 23, 'refused overloaded': 1} |  |  |
| 30 | 1,523 | 99.93% | {'late': 11} |  |  |
| 40 | 1,587 | 99.92% | {'late': 13} |  |  |
| 50 | 1,656 | 96.05% | {'refused overloaded': 621, 'late': 33} |  |  |
| 60 | 1,808 | 89.83% | {'refused overloaded': 1733, 'late': 105} |  |  |
| 70 | 901 | 94.81% | {'refused overloaded': 464, 'late': 4} |  |  |

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 0.3 | 0.6 | 0.8 | [23, 20, 5] |
| probed | 9.7 | 10.8 | 11.6 | [20, 23, 4] |
| started | 9.7 | 10.8 | 11.6 | [20, 23, 4] |
| stocked | 17.6 | 18.8 | 19.7 | [5, 7, 20] |
| warm, from the load's start | 10.0 | 10.0 | 10.0 | [23, 22, 21] |
| drained, from its end | 0.6 | 0.9 | 1.1 | [1, 3, 2] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 829 | 1,326 | 1,519 | 1,658 | 1,796 |
| --- | --- | --- | --- | --- | --- |
| admission | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 |
| arrival | 0.3 | 0.4 | 0.4 | 0.4 | 0.3 |
| look_up | 14.8 | 19.9 | 22.5 | 26.2 | 25.3 |
| placement | 0.6 | 3.6 | 9.2 | 12.2 | 11.8 |
| shipping | 9.9 | 12.3 | 14.4 | 16.3 | 14.8 |
| queue | 1.5 | 4.6 | 18.9 | 69.7 | 86.1 |
| disk | 1.8 | 1.8 | 1.7 | 2.0 | 1.9 |
| pull | 0.3 | 1.9 | 4.5 | 6.7 | 6.7 |
| compute | 63.8 | 71.7 | 77.8 | 96.0 | 92.4 |
| tasks | 6.0 | 4.0 | 4.2 | 6.8 | 7.1 |
| write | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| commit | 55.2 | 84.7 | 113 | 135 | 130 |
| handler | 0.5 | 0.5 | 0.6 | 0.6 | 0.5 |
| client, HTTP | 7.4 | 6.6 | 8.7 | 11.9 | 11.7 |
| rest | -5.9 | -7.3 | -8.7 | -10.1 | -8.7 |
| **all** | 157 | 205 | 267 | 374 | 380 |
| native CPU | 64.7 | 60.0 | 59.7 | 68.0 | 67.6 |
| ran twice, % | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 |

### The slowest 1% of successes, mean ms

| Offered | 829 | 1,326 | 1,519 | 1,658 | 1,796 |
| --- | --- | --- | --- | --- | --- |
| admission | 0.1 | 0.3 | 0.1 | 0.2 | 0.1 |
| arrival | 0.7 | 1.1 | 0.5 | 0.4 | 0.4 |
| look_up | 25.7 | 30.4 | 27.3 | 25.1 | 30.0 |
| placement | 1.2 | 5.9 | 5.8 | 6.5 | 8.8 |
| shipping | 16.0 | 24.9 | 17.7 | 16.7 | 20.9 |
| queue | 7.3 | 18.6 | 43.0 | 107 | 187 |
| disk | 12.7 | 12.1 | 7.4 | 6.8 | 5.8 |
| pull | 2.8 | 12.4 | 19.4 | 18.5 | 27.2 |
| compute | 945 | 1,078 | 1,130 | 1,154 | 1,021 |
| tasks | 10.5 | 8.6 | 9.7 | 14.0 | 17.7 |
| write | 0.3 | 0.3 | 0.3 | 0.4 | 0.4 |
| commit | 65.9 | 129 | 108 | 120 | 127 |
| handler | 1.5 | 1.0 | 1.2 | 1.0 | 1.2 |
| client, HTTP | 363 | 8.5 | 8.4 | 12.0 | 11.7 |
| rest | -295 | -70.7 | -10.2 | -10.7 | -9.0 |
| **all** | 1,158 | 1,261 | 1,368 | 1,472 | 1,450 |
| native CPU | 570 | 848 | 867 | 831 | 725 |
| ran twice, % | 31.7 | 5.0 | 0.0 | 0.0 | 0.0 |

### The machines' time, %

| Offered | 829 | 1,326 | 1,519 | 1,658 | 1,796 |
| --- | --- | --- | --- | --- | --- |
| guest | 32.5 | 49.0 | 55.7 | 59.2 | 60.8 |
| jit | 0.5 | 0.7 | 0.6 | 0.3 | 0.3 |
| gc | 0.1 | 0.1 | 0.2 | 0.2 | 0.2 |
| kernel, for the node | 5.4 | 7.3 | 8.2 | 8.9 | 8.8 |
| platform | 6.1 | 8.8 | 9.1 | 9.4 | 9.5 |
| other programs | 6.4 | 7.8 | 8.9 | 9.1 | 9.3 |
| steal | 13.1 | 9.0 | 6.3 | 5.9 | 4.3 |
| iowait | 1.4 | 1.0 | 0.5 | 0.3 | 0.3 |
| idle | 34.5 | 16.1 | 10.5 | 6.8 | 6.6 |
| busy: least | 44.6 | 71.3 | 86.5 | 89.8 | 90.3 |
| busy: median | 66.0 | 82.9 | 89.0 | 92.2 | 93.1 |
| busy: most | 78.8 | 90.6 | 91.4 | 97.0 | 97.7 |
| busiest client | 26.5 | 19.1 | 49.1 | 70.2 | 72.8 |
| disk has requests | 23.5 | 25.9 | 22.5 | 22.2 | 21.2 |

### Calls on a machine in each phase, on average

| Offered | 829 | 1,326 | 1,519 | 1,658 | 1,796 |
| --- | --- | --- | --- | --- | --- |
| admission | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| arrival | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| look_up | 0.7 | 1.5 | 1.9 | 2.3 | 2.3 |
| placement | 0.0 | 0.3 | 0.7 | 1.0 | 1.0 |
| shipping | 0.5 | 0.9 | 1.2 | 1.4 | 1.4 |
| queue | 0.1 | 0.3 | 1.5 | 7.3 | 9.1 |
| disk | 0.1 | 0.2 | 0.2 | 0.2 | 0.2 |
| pull | 0.0 | 0.2 | 0.5 | 0.5 | 0.6 |
| compute | 3.2 | 5.7 | 7.0 | 7.8 | 7.9 |
| tasks | 0.3 | 0.6 | 0.9 | 1.4 | 1.6 |
| write | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| commit | 2.0 | 4.8 | 7.0 | 8.8 | 8.9 |
| handler | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 |

### For each success

| Offered | 829 | 1,326 | 1,519 | 1,658 | 1,796 |
| --- | --- | --- | --- | --- | --- |
| all CPU, ms | 117 | 105 | 104 | 104 | 103 |
| native CPU | 75.9 | 77.0 | 76.2 | 76.1 | 76.8 |
| threads: guest | 80.7 | 75.6 | 75.3 | 76.1 | 75.6 |
| threads: jit | 1.2 | 1.1 | 0.9 | 0.4 | 0.4 |
| threads: gc | 0.3 | 0.2 | 0.2 | 0.3 | 0.2 |
| threads: virtual | 12.2 | 9.9 | 9.6 | 9.5 | 9.1 |
| threads: transport | 4.3 | 3.3 | 3.3 | 3.2 | 3.0 |
| threads: http | 0.5 | 0.3 | 0.3 | 0.4 | 0.3 |
| threads: disk | 1.1 | 1.0 | 1.3 | 1.3 | 1.2 |
| threads: raft | 3.6 | 2.7 | 2.5 | 2.3 | 2.3 |
| threads: rocksdb | 0.8 | 2.1 | 0.6 | 0.6 | 0.7 |
| threads: other | 0.6 | 0.7 | 0.4 | 0.4 | 0.4 |
| other programs | 15.1 | 11.6 | 11.4 | 11.0 | 10.9 |
| read, KiB | 2,545 | 2,438 | 2,436 | 2,283 | 2,269 |
| written, KiB | 661 | 900 | 553 | 548 | 700 |
| sent, KiB | 564 | 677 | 797 | 777 | 777 |
| requests between nodes | 15.3 | 12.8 | 12.6 | 12.5 | 12.4 |
| of them attempt.ship | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 |
| of them file.push | 1.0 | 1.0 | 1.0 | 1.1 | 1.0 |
| of them file.seal | 0.3 | 0.3 | 0.3 | 0.4 | 0.3 |
| of them group.propose | 0.9 | 1.0 | 1.0 | 1.0 | 1.0 |
| of them group.query | 1.5 | 1.5 | 1.5 | 1.5 | 1.5 |
| of them invocation.claim | 0.8 | 0.8 | 0.8 | 0.8 | 0.8 |
| of them raft.message | 1.8 | 1.2 | 1.0 | 0.9 | 0.9 |
| of them raft.term | 1.8 | 1.7 | 1.6 | 1.6 | 1.6 |
| of them task.report | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 |
| of them witness.testify | 5.6 | 2.8 | 1.4 | 1.1 | 1.0 |
| of them file.pull | 0.0 | 0.5 | 1.0 | 1.0 | 1.0 |
| of them placement.inquire | 0.0 | 0.6 | 1.5 | 1.8 | 1.8 |

### The jobs, at 1,326

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| contact_sheet json | 4.8 | 129 | 220 | 10.2 | 328 | 825 |
| preview mov | 3.6 | 431 | 514 | 18.0 | 462 | 1948 |
| preview mp4 | 6.7 | 192 | 235 | 15.1 | 349 | 873 |
| thumbnail heic | 20.6 | 101 | 138 | 27.4 | 251 | 596 |
| thumbnail jpg | 59.5 | 25.3 | 38.0 | 21.8 | 155 | 493 |
| transcode m4a | 4.7 | 137 | 165 | 7.5 | 289 | 577 |

