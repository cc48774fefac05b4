24 machines with 192 cores, and 2 clients, of which 2 finished.
The native limit is 2,073 a second, or 10.8 a core.
Outputs read back: 752. Wrong: 0.
Single calls are one in 2. {'25 17 AMD EPYC': 24}

### The machines

|  | least | 10% | median | 90% | most |
| --- | --- | --- | --- | --- | --- |
| Native CPU a request, ms | 73.1 | 84.6 | 94.7 | 106 | 110 |
| Direct reads, MiB/s | 1,591 | 2,209 | 2,440 | 3,041 | 3,501 |
| One stream, MiB/s | 13.9 | 14.1 | 15.8 | 19.0 | 25.4 |

### The steps

| Offered | s | % of 2,073 | On time, a core | On time | p50 ms | p99 ms | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 622 | 15 | 30.0 | 3.07 | 95.31% | 193 | 2124 | {'late': 435} |
| 870 | 15 | 42.0 | 4.52 | 99.85% | 240 | 1404 | {'late': 20} |
| 1,016 | 15 | 49.0 | 5.25 | 99.93% | 212 | 1249 | {'late': 11} |
| 1,161 | 15 | 56.0 | 5.88 | 97.63% | 401 | 2368 | {'late': 370, 'refused overloaded': 42} |
| 1,306 | 15 | 63.0 | 5.75 | 83.59% | 658 | 2279 | {'late': 1778, 'refused overloaded': 1474} |

### Each 10 s

| From | Offered | On time | Others | Down | Viral calls on time |
| --- | --- | --- | --- | --- | --- |
| 0 | 616 | 92.96% | {'late': 434} |  |  |
| 10 | 752 | 99.85% | {'late': 11} |  |  |
| 20 | 863 | 99.88% | {'late': 10} |  |  |
| 30 | 1,021 | 99.90% | {'late': 10} |  |  |
| 40 | 1,069 | 99.60% | {'late': 43} |  |  |
| 50 | 1,158 | 96.80% | {'late': 328, 'refused overloaded': 42} |  |  |
| 60 | 1,311 | 84.31% | {'late': 1080, 'refused overloaded': 977} |  |  |
| 70 | 671 | 82.19% | {'late': 698, 'refused overloaded': 497} |  |  |

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 0.5 | 0.6 | 0.9 | [3, 0, 22] |
| probed | 11.0 | 13.7 | 14.2 | [4, 13, 11] |
| started | 11.0 | 13.7 | 14.2 | [4, 13, 11] |
| stocked | 18.3 | 20.4 | 20.7 | [11, 0, 5] |
| warm, from the load's start | 10.0 | 10.0 | 10.0 | [23, 22, 21] |
| drained, from its end | -1,799,574,995 | -1,799,574,995 | -1,799,574,995 | [23, 22, 21] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 622 | 870 | 1,016 | 1,161 | 1,306 |
| --- | --- | --- | --- | --- | --- |

### The slowest 1% of successes, mean ms

| Offered | 622 | 870 | 1,016 | 1,161 | 1,306 |
| --- | --- | --- | --- | --- | --- |

### The machines' time, %

| Offered | 622 | 870 | 1,016 | 1,161 | 1,306 |
| --- | --- | --- | --- | --- | --- |
| guest | 33.3 | 46.6 | 53.2 | 59.6 | 60.4 |
| jit | 0.6 | 0.8 | 0.4 | 0.4 | 0.5 |
| gc | 0.1 | 0.1 | 0.1 | 0.2 | 0.2 |
| kernel, for the node | 5.6 | 7.1 | 7.4 | 9.1 | 9.7 |
| platform | 6.6 | 7.5 | 8.3 | 9.5 | 10.0 |
| other programs | 6.1 | 6.9 | 7.7 | 9.3 | 9.6 |
| steal | 8.9 | 10.7 | 3.7 | 3.1 | 3.7 |
| iowait | 1.4 | 1.0 | 0.8 | 0.3 | 0.2 |
| idle | 37.3 | 19.4 | 18.3 | 8.4 | 5.7 |
| busy: least | 42.0 | 56.8 | 68.5 | 86.9 | 89.6 |
| busy: median | 61.8 | 82.4 | 82.6 | 91.2 | 93.6 |
| busy: most | 80.4 | 89.2 | 86.7 | 97.6 | 98.4 |
| busiest client | 55.6 | 47.4 | 43.5 | 37.9 | 27.5 |
| disk has requests | 22.1 | 24.8 | 19.9 | 19.7 | 21.1 |

### Calls on a machine in each phase, on average

| Offered | 622 | 870 | 1,016 | 1,161 | 1,306 |
| --- | --- | --- | --- | --- | --- |
| admission | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| arrival | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| look_up | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| placement | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| shipping | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| queue | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| disk | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| pull | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| compute | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| tasks | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| write | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| commit | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| handler | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |

### For each success

| Offered | 622 | 870 | 1,016 | 1,161 | 1,306 |
| --- | --- | --- | --- | --- | --- |
| all CPU, ms | 163 | 152 | 146 | 146 | 142 |
| native CPU | 101 | 98.8 | 102 | 105 | 99.3 |
| threads: guest | 111 | 111 | 108 | 107 | 103 |
| threads: jit | 2.0 | 1.8 | 0.8 | 0.7 | 0.8 |
| threads: gc | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 |
| threads: virtual | 13.7 | 11.5 | 10.6 | 10.7 | 10.7 |
| threads: transport | 9.3 | 7.7 | 7.0 | 7.4 | 7.1 |
| threads: http | 0.5 | 0.3 | 0.3 | 0.3 | 0.3 |
| threads: disk | 1.1 | 1.0 | 1.1 | 1.2 | 1.2 |
| threads: raft | 6.1 | 4.8 | 4.2 | 3.8 | 3.8 |
| threads: rocksdb | 1.9 | 1.0 | 1.1 | 0.5 | 0.6 |
| threads: other | 1.1 | 0.7 | 0.6 | 0.6 | 0.7 |
| other programs | 19.4 | 15.7 | 14.9 | 15.7 | 15.3 |
| read, KiB | 2,615 | 2,512 | 2,512 | 2,440 | 2,185 |
| written, KiB | 1,047 | 746 | 773 | 608 | 601 |
| sent, KiB | 587 | 658 | 774 | 1,042 | 937 |
| requests between nodes | 23.0 | 19.1 | 18.9 | 20.0 | 19.8 |
| of them attempt.alive | 0.1 | 0.2 | 0.2 | 0.3 | 0.4 |
| of them attempt.ship | 1.1 | 1.1 | 1.1 | 1.1 | 1.0 |
| of them file.push | 1.1 | 1.0 | 1.0 | 1.0 | 1.0 |
| of them file.seal | 0.4 | 0.3 | 0.3 | 0.3 | 0.3 |
| of them group.propose | 2.0 | 2.0 | 2.0 | 2.1 | 2.3 |
| of them group.query | 1.5 | 1.5 | 1.5 | 1.5 | 1.5 |
| of them invocation.claim | 0.8 | 0.8 | 0.8 | 1.1 | 0.9 |
| of them raft.message | 3.5 | 2.5 | 2.3 | 2.0 | 2.0 |
| of them raft.term | 1.8 | 1.7 | 1.7 | 1.7 | 1.7 |
| of them task.report | 0.3 | 0.3 | 0.3 | 0.3 | 0.4 |
| of them witness.testify | 10.2 | 6.7 | 6.2 | 4.5 | 4.3 |
| of them file.pull | 0.0 | 0.4 | 0.9 | 2.0 | 1.6 |
| of them placement.inquire | 0.0 | 0.3 | 0.5 | 1.7 | 1.8 |
| of them invocation.ended | 0.0 | 0.0 | 0.0 | 0.1 | 0.3 |

### The jobs, at 870

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| contact_sheet json | 4.8 | 154 | 0.0 | 0.0 | 345 | 663 |
| preview mov | 3.6 | 805 | 0.0 | 0.0 | 807 | 3839 |
| preview mp4 | 6.4 | 275 | 0.0 | 0.0 | 570 | 1429 |
| thumbnail heic | 19.5 | 112 | 0.0 | 0.0 | 292 | 557 |
| thumbnail jpg | 60.8 | 26.7 | 0.0 | 0.0 | 188 | 503 |
| transcode m4a | 5.0 | 140 | 0.0 | 0.0 | 337 | 669 |

