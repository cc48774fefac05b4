24 machines with 192 cores, and 2 clients, of which 2 finished.
The native limit is 2,376 a second, or 12.4 a core.
Outputs read back: 1,690. Wrong: 0.
Single calls are one in 2. {'26 2 AMD EPYC': 24}

### The machines

|  | least | 10% | median | 90% | most |
| --- | --- | --- | --- | --- | --- |
| Native CPU a request, ms | 59.7 | 73.8 | 81.6 | 93.6 | 99.0 |
| Direct reads, MiB/s | 1,238 | 2,087 | 3,078 | 3,949 | 4,145 |
| One stream, MiB/s | 14.0 | 17.0 | 21.8 | 27.0 | 28.9 |

### The steps

| Offered | s | % of 2,376 | On time, a core | On time | p50 ms | p99 ms | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 594 | 15 | 25.0 | 3.02 | 96.74% | 190 | 1259 | {'late': 277, 'refused overloaded': 16} |
| 950 | 45 | 40.0 | 4.95 | 99.99% | 198 | 597 | {'late': 5} |
| 1,140 | 15 | 48.0 | 5.94 | 99.85% | 254 | 744 | {'late': 25, 'refused overloaded': 1} |
| 1,307 | 15 | 55.0 | 6.76 | 99.56% | 366 | 880 | {'late': 84, 'refused overloaded': 3} |
| 1,473 | 15 | 62.0 | 7.43 | 96.68% | 648 | 1171 | {'late': 633, 'refused overloaded': 102} |
| 1,639 | 15 | 69.0 | 6.35 | 74.43% | 797 | 1280 | {'refused overloaded': 3752, 'late': 2532} |
| 1,806 | 15 | 76.0 | 6.41 | 68.52% | 778 | 1303 | {'refused overloaded': 6559, 'late': 1921} |
| 3,089 | 15 | 130 | 4.75 | 29.39% | 840 | 1555 | {'refused overloaded': 29154, 'late': 3727} |

### Each 10 s

| From | Offered | On time | Others | Down | Viral calls on time |
| --- | --- | --- | --- | --- | --- |
| 0 | 599 | 95.11% | {'late': 277, 'refused overloaded': 16} |  |  |
| 10 | 768 | 100.00% |  |  |  |
| 20 | 942 | 99.98% | {'late': 2} |  |  |
| 30 | 962 | 100.00% |  |  |  |
| 40 | 958 | 100.00% |  |  |  |
| 50 | 948 | 99.97% | {'late': 3} |  |  |
| 60 | 1,149 | 99.81% | {'late': 22} |  |  |
| 70 | 1,211 | 99.39% | {'late': 71, 'refused overloaded': 3} |  |  |
| 80 | 1,309 | 99.87% | {'late': 16, 'refused overloaded': 1} |  |  |
| 90 | 1,472 | 95.97% | {'late': 492, 'refused overloaded': 101} |  |  |
| 100 | 1,564 | 85.07% | {'refused overloaded': 1234, 'late': 1101} |  |  |
| 110 | 1,634 | 74.96% | {'refused overloaded': 2519, 'late': 1572} |  |  |
| 120 | 1,806 | 69.14% | {'refused overloaded': 4529, 'late': 1042} |  |  |
| 130 | 2,461 | 38.73% | {'refused overloaded': 12334, 'late': 2745} |  |  |
| 140 | 3,084 | 32.84% | {'refused overloaded': 18850, 'late': 1861} |  |  |

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 0.1 | 1.2 | 1.4 | [21, 1, 22] |
| probed | 9.9 | 12.1 | 13.5 | [21, 13, 1] |
| started | 20.3 | 20.5 | 20.7 | [1, 6, 21] |
| stocked | 36.6 | 38.4 | 38.7 | [4, 8, 21] |
| warm, from the load's start | 35.0 | 40.0 | 45.0 | [21, 13, 1] |
| drained, from its end | -1,799,570,180 | -1,799,570,180 | -1,799,570,180 | [23, 22, 21] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 594 | 950 | 1,140 | 1,307 | 1,473 | 1,639 | 1,806 | 3,089 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |

### The slowest 1% of successes, mean ms

| Offered | 594 | 950 | 1,140 | 1,307 | 1,473 | 1,639 | 1,806 | 3,089 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |

### The machines' time, %

| Offered | 594 | 950 | 1,140 | 1,307 | 1,473 | 1,639 | 1,806 | 3,089 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| guest | 25.0 | 40.2 | 49.2 | 56.0 | 60.0 | 59.9 | 60.5 | 59.1 |
| jit | 11.2 | 2.8 | 1.1 | 1.2 | 1.3 | 1.0 | 0.8 | 0.9 |
| gc | 0.3 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 |
| kernel, for the node | 5.5 | 6.9 | 7.7 | 9.1 | 9.9 | 9.7 | 9.7 | 9.6 |
| platform | 11.8 | 10.6 | 9.9 | 10.7 | 10.8 | 10.7 | 10.9 | 10.6 |
| other programs | 5.8 | 7.6 | 8.6 | 9.5 | 9.5 | 9.2 | 9.4 | 9.0 |
| steal | 3.8 | 6.3 | 6.9 | 5.8 | 5.6 | 7.0 | 6.1 | 8.1 |
| iowait | 1.0 | 1.2 | 0.9 | 0.4 | 0.1 | 0.1 | 0.1 | 0.1 |
| idle | 35.5 | 24.2 | 15.5 | 7.0 | 2.5 | 2.1 | 2.3 | 2.3 |
| busy: least | 48.1 | 58.8 | 76.4 | 87.9 | 95.2 | 96.4 | 96.3 | 95.8 |
| busy: median | 63.6 | 75.0 | 83.4 | 93.0 | 97.3 | 97.6 | 97.4 | 97.4 |
| busy: most | 78.8 | 85.6 | 90.6 | 97.0 | 99.5 | 99.6 | 99.7 | 99.7 |
| busiest client | 16.2 | 7.5 | 8.4 | 10.9 | 14.7 | 28.6 | 34.4 | 68.8 |
| disk has requests | 17.9 | 24.1 | 25.8 | 26.6 | 25.7 | 26.0 | 26.0 | 24.7 |

### Calls on a machine in each phase, on average

| Offered | 594 | 950 | 1,140 | 1,307 | 1,473 | 1,639 | 1,806 | 3,089 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| arrival | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| look_up | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| placement | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| shipping | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| queue | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| disk | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| pull | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| compute | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| tasks | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| write | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| commit | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| handler | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |

### For each success

| Offered | 594 | 950 | 1,140 | 1,307 | 1,473 | 1,639 | 1,806 | 3,089 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all CPU, ms | 191 | 137 | 128 | 127 | 120 | 125 | 129 | 148 |
| native CPU | 68.2 | 67.5 | 68.4 | 67.8 | 66.3 | 69.4 | 70.8 | 82.2 |
| threads: guest | 86.0 | 86.5 | 88.5 | 88.4 | 84.6 | 89.9 | 92.4 | 107 |
| threads: jit | 38.5 | 6.0 | 1.9 | 2.0 | 1.8 | 1.5 | 1.1 | 1.7 |
| threads: gc | 1.2 | 0.6 | 0.4 | 0.3 | 0.3 | 0.3 | 0.3 | 0.4 |
| threads: virtual | 24.3 | 13.8 | 11.6 | 10.8 | 9.9 | 10.6 | 10.7 | 12.6 |
| threads: transport | 9.6 | 7.2 | 6.6 | 6.3 | 5.4 | 5.7 | 5.7 | 6.4 |
| threads: http | 0.7 | 0.4 | 0.3 | 0.3 | 0.3 | 0.4 | 0.4 | 0.7 |
| threads: disk | 2.1 | 1.8 | 1.9 | 2.0 | 1.6 | 1.2 | 1.2 | 1.1 |
| threads: raft | 9.3 | 5.6 | 4.3 | 3.8 | 3.6 | 3.8 | 3.8 | 4.4 |
| threads: rocksdb | 0.1 | 0.5 | 0.4 | 0.5 | 0.4 | 0.4 | 0.8 | 0.4 |
| threads: other | 0.7 | 0.9 | 0.8 | 0.8 | 0.9 | 1.1 | 1.4 | 1.3 |
| other programs | 19.2 | 15.9 | 14.9 | 14.3 | 12.6 | 13.0 | 13.4 | 15.3 |
| read, KiB | 4,579 | 4,516 | 4,605 | 4,591 | 3,360 | 3,298 | 3,327 | 3,178 |
| written, KiB | 538 | 608 | 589 | 569 | 533 | 538 | 608 | 525 |
| sent, KiB | 563 | 572 | 708 | 770 | 608 | 606 | 608 | 623 |
| requests between nodes | 23.3 | 20.3 | 18.2 | 18.1 | 17.6 | 18.4 | 19.0 | 22.4 |
| of them attempt.ship | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.3 |
| of them file.push | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.0 | 1.0 | 0.7 |
| of them file.seal | 0.5 | 0.4 | 0.5 | 0.5 | 0.5 | 0.4 | 0.4 | 0.3 |
| of them group.propose | 1.9 | 1.9 | 2.0 | 2.0 | 2.3 | 2.4 | 2.5 | 2.7 |
| of them group.query | 1.5 | 1.5 | 1.5 | 1.6 | 1.5 | 1.6 | 1.7 | 2.2 |
| of them group.who-leads | 0.2 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them invocation.claim | 1.0 | 0.9 | 0.9 | 1.1 | 1.2 | 1.1 | 1.1 | 1.0 |
| of them placement.inquire | 0.3 | 0.2 | 0.7 | 1.8 | 1.7 | 1.7 | 1.8 | 2.0 |
| of them raft.message | 3.4 | 2.8 | 2.1 | 1.8 | 1.8 | 1.9 | 2.0 | 2.3 |
| of them raft.term | 1.8 | 1.8 | 1.8 | 1.8 | 1.7 | 1.7 | 1.8 | 2.3 |
| of them task.report | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.5 | 0.6 | 1.1 |
| of them witness.testify | 10.0 | 8.0 | 5.5 | 4.0 | 3.6 | 3.8 | 4.1 | 4.9 |
| of them file.pull | 0.0 | 0.0 | 0.6 | 0.8 | 0.3 | 0.3 | 0.3 | 0.4 |
| of them invocation.ended | 0.0 | 0.0 | 0.0 | 0.0 | 0.3 | 0.4 | 0.4 | 0.5 |
| of them attempt.alive | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.2 | 0.2 | 0.5 |

### The jobs, at 1,140

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| contact_sheet json | 5.0 | 145 | 0.0 | 0.0 | 385 | 884 |
| preview mov | 3.9 | 115 | 0.0 | 0.0 | 301 | 758 |
| preview mp4 | 6.7 | 130 | 0.0 | 0.0 | 390 | 990 |
| thumbnail heic | 19.8 | 141 | 0.0 | 0.0 | 390 | 836 |
| thumbnail jpg | 59.4 | 25.1 | 0.0 | 0.0 | 190 | 523 |
| transcode m4a | 5.2 | 98.1 | 0.0 | 0.0 | 312 | 720 |

