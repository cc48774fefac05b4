24 machines with 192 cores, and 2 clients, of which 2 finished.
The native limit is 2,614 a second, or 13.6 a core.
Outputs read back: 1,237. Wrong: 0.
Single calls are one in 4. {'25 17 AMD EPYC': 24}

### The machines

|  | least | 10% | median | 90% | most |
| --- | --- | --- | --- | --- | --- |
| Native CPU a request, ms | 51.4 | 65.0 | 75.3 | 89.3 | 97.5 |
| Direct reads, MiB/s | 1,305 | 1,585 | 2,156 | 2,741 | 3,087 |
| One stream, MiB/s | 12.4 | 14.0 | 16.0 | 24.1 | 25.6 |

### The steps

| Offered | s | % of 2,614 | On time, a core | On time | p50 ms | p99 ms | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 915 | 20 | 35.0 | 4.72 | 98.37% | 155 | 1261 | {'late': 300} |
| 1,621 | 15 | 62.0 | 8.33 | 99.46% | 210 | 1115 | {'late': 129, 'refused overloaded': 1} |
| 1,830 | 15 | 70.0 | 9.11 | 95.85% | 319 | 1258 | {'refused overloaded': 962, 'late': 173} |
| 2,039 | 15 | 78.0 | 9.63 | 90.61% | 331 | 1233 | {'refused overloaded': 2651, 'late': 226} |
| 2,248 | 15 | 86.0 | 10.24 | 87.65% | 360 | 1165 | {'refused overloaded': 3995, 'late': 160} |

### Each 10 s

| From | Offered | On time | Others | Down | Viral calls on time |
| --- | --- | --- | --- | --- | --- |
| 0 | 916 | 96.74% | {'late': 299} |  |  |
| 10 | 926 | 99.99% | {'late': 1} |  |  |
| 20 | 1,612 | 99.20% | {'late': 128, 'refused overloaded': 1} |  |  |
| 30 | 1,702 | 99.92% | {'late': 13} |  |  |
| 40 | 1,836 | 93.88% | {'refused overloaded': 962, 'late': 161} |  |  |
| 50 | 2,050 | 91.39% | {'refused overloaded': 1567, 'late': 198} |  |  |
| 60 | 2,139 | 89.24% | {'refused overloaded': 2227, 'late': 76} |  |  |
| 70 | 2,238 | 86.75% | {'refused overloaded': 2852, 'late': 112} |  |  |

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 0.4 | 0.9 | 1.3 | [10, 20, 22] |
| probed | 10.4 | 14.9 | 18.4 | [22, 10, 20] |
| started | 10.4 | 14.9 | 18.4 | [22, 10, 20] |
| stocked | 18.4 | 22.2 | 25.5 | [22, 23, 10] |
| warm, from the load's start | 10.0 | 10.0 | 10.0 | [23, 22, 21] |
| drained, from its end | 0.8 | 1.4 | 1.5 | [15, 10, 14] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 915 | 1,621 | 1,830 | 2,039 | 2,248 |
| --- | --- | --- | --- | --- | --- |
| admission | 0.2 | 0.3 | 0.3 | 0.3 | 0.2 |
| arrival | 0.4 | 0.5 | 0.5 | 0.5 | 0.4 |
| look_up | 21.4 | 26.0 | 34.4 | 40.3 | 39.8 |
| placement | 1.0 | 4.9 | 12.2 | 12.2 | 12.9 |
| shipping | 12.7 | 14.7 | 18.3 | 17.4 | 18.5 |
| queue | 2.2 | 5.0 | 28.7 | 35.6 | 63.7 |
| disk | 1.7 | 1.8 | 2.2 | 1.8 | 2.1 |
| pull | 1.4 | 4.6 | 6.1 | 6.1 | 6.7 |
| compute | 39.0 | 46.2 | 58.4 | 59.7 | 60.2 |
| tasks | 4.2 | 5.1 | 5.3 | 7.2 | 5.6 |
| write | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| commit | 70.0 | 98.5 | 149 | 152 | 154 |
| handler | 0.6 | 0.6 | 0.7 | 0.6 | 0.6 |
| client, HTTP | 8.9 | 11.4 | 14.7 | 8.6 | 7.5 |
| rest | -8.0 | -8.6 | -12.2 | -11.0 | -11.9 |
| **all** | 156 | 211 | 319 | 332 | 360 |
| native CPU | 58.6 | 57.6 | 57.7 | 61.7 | 58.4 |
| ran twice, % | 0.0 | 0.1 | 0.1 | 0.2 | 0.3 |

### The slowest 1% of successes, mean ms

| Offered | 915 | 1,621 | 1,830 | 2,039 | 2,248 |
| --- | --- | --- | --- | --- | --- |
| admission | 0.3 | 0.3 | 6.4 | 0.3 | 0.2 |
| arrival | 0.7 | 2.0 | 4.7 | 0.9 | 0.4 |
| look_up | 39.9 | 64.7 | 53.4 | 44.1 | 45.9 |
| placement | 5.8 | 6.1 | 16.6 | 10.7 | 7.7 |
| shipping | 19.8 | 35.0 | 38.6 | 24.1 | 23.4 |
| queue | 12.0 | 19.5 | 100 | 76.4 | 83.9 |
| disk | 9.7 | 15.5 | 13.2 | 9.3 | 10.5 |
| pull | 11.1 | 12.6 | 38.8 | 17.4 | 39.1 |
| compute | 487 | 870 | 1,115 | 1,162 | 1,079 |
| tasks | 13.5 | 58.0 | 81.8 | 69.6 | 48.1 |
| write | 0.5 | 0.3 | 0.3 | 0.5 | 0.4 |
| commit | 129 | 342 | 166 | 160 | 160 |
| handler | 2.6 | 2.0 | 2.0 | 1.2 | 1.4 |
| client, HTTP | 873 | 25.1 | 22.7 | 12.0 | 11.8 |
| rest | -140 | -21.6 | -27.2 | -13.3 | -13.3 |
| **all** | 1,465 | 1,432 | 1,633 | 1,575 | 1,499 |
| native CPU | 321 | 751 | 945 | 960 | 942 |
| ran twice, % | 12.8 | 6.6 | 7.6 | 1.4 | 0.0 |

### The machines' time, %

| Offered | 915 | 1,621 | 1,830 | 2,039 | 2,248 |
| --- | --- | --- | --- | --- | --- |
| guest | 26.3 | 42.4 | 48.9 | 50.6 | 53.6 |
| jit | 0.6 | 1.1 | 0.7 | 0.6 | 0.4 |
| gc | 0.1 | 0.1 | 0.2 | 0.2 | 0.2 |
| kernel, for the node | 6.1 | 8.2 | 9.3 | 9.6 | 9.6 |
| platform | 7.1 | 9.7 | 10.2 | 10.6 | 10.9 |
| other programs | 6.9 | 8.9 | 9.3 | 9.8 | 10.2 |
| steal | 17.5 | 11.0 | 10.4 | 8.1 | 5.9 |
| iowait | 1.6 | 1.1 | 0.6 | 0.6 | 0.4 |
| idle | 33.7 | 17.5 | 10.4 | 10.0 | 8.7 |
| busy: least | 47.2 | 72.5 | 84.2 | 85.0 | 87.0 |
| busy: median | 66.7 | 82.1 | 88.5 | 89.5 | 90.8 |
| busy: most | 83.2 | 89.6 | 94.9 | 93.2 | 96.9 |
| busiest client | 28.0 | 45.3 | 66.0 | 43.9 | 43.8 |
| disk has requests | 27.9 | 27.9 | 27.9 | 25.8 | 24.6 |

### Calls on a machine in each phase, on average

| Offered | 915 | 1,621 | 1,830 | 2,039 | 2,248 |
| --- | --- | --- | --- | --- | --- |
| admission | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| arrival | 0.0 | 0.0 | 0.1 | 0.1 | 0.1 |
| look_up | 1.1 | 2.5 | 3.2 | 4.0 | 4.3 |
| placement | 0.1 | 0.4 | 1.1 | 1.2 | 1.3 |
| shipping | 0.6 | 1.3 | 1.7 | 1.8 | 1.9 |
| queue | 0.1 | 0.5 | 4.3 | 4.8 | 6.3 |
| disk | 0.1 | 0.2 | 0.2 | 0.2 | 0.2 |
| pull | 0.1 | 0.4 | 0.6 | 0.6 | 0.7 |
| compute | 2.8 | 5.4 | 6.9 | 7.2 | 7.6 |
| tasks | 0.4 | 0.8 | 1.4 | 1.7 | 1.9 |
| write | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| commit | 2.8 | 7.2 | 10.4 | 11.7 | 12.5 |
| handler | 0.0 | 0.1 | 0.1 | 0.1 | 0.1 |

### For each success

| Offered | 915 | 1,621 | 1,830 | 2,039 | 2,248 |
| --- | --- | --- | --- | --- | --- |
| all CPU, ms | 98.1 | 83.7 | 85.5 | 83.5 | 82.3 |
| native CPU | 80.5 | 84.0 | 81.7 | 84.1 | 82.6 |
| threads: guest | 61.4 | 55.8 | 59.0 | 57.3 | 56.9 |
| threads: jit | 1.5 | 1.4 | 0.9 | 0.6 | 0.5 |
| threads: gc | 0.2 | 0.2 | 0.2 | 0.3 | 0.2 |
| threads: virtual | 12.1 | 9.7 | 9.5 | 9.3 | 8.9 |
| threads: transport | 4.3 | 3.3 | 3.2 | 3.1 | 3.0 |
| threads: http | 0.5 | 0.3 | 0.4 | 0.4 | 0.3 |
| threads: disk | 1.0 | 1.1 | 1.2 | 1.3 | 1.2 |
| threads: raft | 3.5 | 2.7 | 2.4 | 2.3 | 2.2 |
| threads: rocksdb | 2.3 | 1.1 | 0.6 | 0.7 | 0.6 |
| threads: other | 1.1 | 0.6 | 0.5 | 0.5 | 0.4 |
| other programs | 15.0 | 11.0 | 10.5 | 10.4 | 10.2 |
| read, KiB | 2,347 | 2,242 | 2,166 | 2,220 | 2,215 |
| written, KiB | 1,035 | 683 | 546 | 535 | 534 |
| sent, KiB | 588 | 676 | 728 | 720 | 735 |
| requests between nodes | 15.2 | 12.3 | 11.8 | 11.7 | 11.6 |
| of them attempt.ship | 1.1 | 1.1 | 1.0 | 1.0 | 1.0 |
| of them file.push | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 |
| of them file.seal | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 |
| of them group.propose | 1.0 | 1.0 | 1.0 | 1.0 | 0.9 |
| of them group.query | 1.5 | 1.5 | 1.5 | 1.5 | 1.5 |
| of them invocation.claim | 0.8 | 0.8 | 0.8 | 0.7 | 0.7 |
| of them placement.inquire | 0.1 | 0.7 | 1.4 | 1.6 | 1.7 |
| of them raft.message | 1.7 | 1.1 | 0.9 | 0.8 | 0.8 |
| of them raft.term | 1.7 | 1.6 | 1.5 | 1.5 | 1.5 |
| of them rendition.first | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them task.report | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 |
| of them witness.testify | 5.3 | 2.4 | 1.2 | 1.0 | 0.9 |
| of them file.pull | 0.0 | 0.5 | 0.8 | 0.7 | 0.8 |

### The jobs, at 1,621

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| contact_sheet json | 5.0 | 142 | 127 | 7.7 | 338 | 1178 |
| preview mov | 4.0 | 487 | 483 | 23.3 | 522 | 1981 |
| preview mp4 | 6.6 | 198 | 241 | 19.4 | 391 | 1268 |
| thumbnail heic | 20.0 | 106 | 38.1 | 9.3 | 183 | 712 |
| thumbnail jpg | 59.4 | 26.8 | 41.2 | 29.7 | 184 | 744 |
| transcode m4a | 5.0 | 147 | 173 | 10.6 | 316 | 751 |

