24 machines with 192 cores, and 2 clients, of which 2 finished.
The native limit is 1,825 a second, or 9.5 a core.
Outputs read back: 2,150. Wrong: 0.
Single calls are one in 1. {'25 1 AMD EPYC': 24}

### The machines

|  | least | 10% | median | 90% | most |
| --- | --- | --- | --- | --- | --- |
| Native CPU a request, ms | 95.1 | 98.7 | 107 | 111 | 116 |
| Direct reads, MiB/s | 2,247 | 2,311 | 2,700 | 2,926 | 3,445 |
| One stream, MiB/s | 19.5 | 80.6 | 172 | 223 | 326 |

### The steps

| Offered | s | % of limit | On time, a core | On time | p50 ms | p99 ms | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 274 | 20 | 15.0 | 1.38 | 96.60% | 156 | 1423 | {'late': 187} |
| 548 | 50 | 30.0 | 2.86 | 100.00% | 137 | 484 |  |
| 639 | 20 | 35.0 | 3.33 | 100.00% | 132 | 463 |  |
| 730 | 20 | 40.0 | 3.86 | 100.00% | 137 | 507 |  |
| 821 | 20 | 45.0 | 4.27 | 100.00% | 140 | 488 |  |
| 913 | 20 | 50.0 | 4.81 | 100.00% | 146 | 514 |  |
| 1,004 | 20 | 55.0 | 5.17 | 99.99% | 186 | 632 | {'late': 2} |
| 1,114 | 20 | 61.0 | 5.76 | 99.86% | 349 | 813 | {'late': 30} |
| 1,369 | 15 | 75.0 | 6.16 | 87.41% | 692 | 1120 | {'refused overloaded': 2075, 'late': 480} |
| 2,191 | 15 | 120 | 5.09 | 44.60% | 721 | 1143 | {'refused overloaded': 17757, 'late': 438} |
| 639 | 20 | 35.0 | 3.32 | 99.49% | 127 | 527 | {'refused overloaded': 66} |
| 657 | 45 | 36.0 | 3.41 | 99.91% | 128 | 516 | {'late': 23, 'refused overloaded': 4} |

On time in each 5 s, %: 86.7 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 99.7 99.8 100.0 100.0 88.7 86.1 87.5 43.1 44.0 46.7 98.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 99.9 99.9 99.4

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 0.2 | 0.9 | 1.6 | [6, 13, 20] |
| probed | 12.8 | 14.6 | 18.4 | [10, 19, 6] |
| started | 28.3 | 28.8 | 29.5 | [10, 14, 6] |
| stocked | 39.0 | 40.6 | 41.3 | [10, 2, 20] |
| warm, from the load's start | 25.0 | 55.0 | 55.0 | [21, 13, 12] |
| drained, from its end | 0.3 | 0.5 | 0.8 | [6, 13, 7] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 274 | 548 | 639 | 730 | 821 | 913 | 1,004 | 1,114 | 1,369 | 2,191 | 639 | 657 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.4 | 0.2 | 0.2 | 0.2 | 0.1 | 0.1 | 0.1 | 0.2 | 126 | 60.1 | 0.1 | 0.1 |
| arrival | 1.0 | 0.5 | 0.4 | 0.4 | 0.3 | 0.4 | 0.4 | 0.4 | 0.4 | 0.3 | 0.3 | 0.3 |
| look_up | 9.1 | 9.9 | 9.5 | 10.1 | 9.7 | 9.9 | 12.1 | 13.9 | 13.0 | 12.5 | 7.1 | 9.7 |
| placement | 1.4 | 0.6 | 0.5 | 0.6 | 0.7 | 1.0 | 3.3 | 7.6 | 7.9 | 7.1 | 0.5 | 0.6 |
| shipping | 7.6 | 7.0 | 6.4 | 6.4 | 6.5 | 6.9 | 8.0 | 8.4 | 8.0 | 6.9 | 4.9 | 5.7 |
| queue | 1.2 | 1.5 | 1.5 | 2.0 | 2.3 | 2.8 | 6.6 | 59.8 | 310 | 358 | 1.3 | 1.4 |
| disk | 2.6 | 2.3 | 2.2 | 2.2 | 2.3 | 2.4 | 2.5 | 2.7 | 2.4 | 2.3 | 2.1 | 2.3 |
| pull | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.2 | 0.7 | 3.1 | 1.6 | 1.9 | 0.0 | 0.0 |
| compute | 85.6 | 68.3 | 67.4 | 68.7 | 70.9 | 72.7 | 87.2 | 153 | 121 | 145 | 64.7 | 66.1 |
| tasks | 0.2 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.2 | 10.5 | 11.2 | 34.5 | 0.0 | 0.0 |
| write | 0.3 | 0.2 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| commit | 48.0 | 45.7 | 42.1 | 45.6 | 46.6 | 48.7 | 66.0 | 87.6 | 88.8 | 83.1 | 41.6 | 40.0 |
| handler | 0.8 | 0.6 | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.6 | 0.6 | 0.6 | 0.4 | 0.5 |
| client, HTTP | 7.5 | 6.4 | 6.6 | 5.9 | 5.5 | 7.5 | 7.2 | 7.2 | 8.3 | 9.1 | 7.9 | 5.5 |
| rest | -4.6 | -5.1 | -4.7 | -4.7 | -4.7 | -5.0 | -6.0 | -6.5 | -7.4 | -1.5 | -3.5 | -4.1 |
| **all** | 161 | 138 | 133 | 138 | 141 | 148 | 189 | 349 | 692 | 720 | 128 | 128 |
| native CPU | 93.0 | 71.6 | 70.7 | 70.3 | 69.7 | 69.2 | 79.1 | 127 | 90.6 | 116 | 72.5 | 71.7 |
| ran twice, % | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.7 | 0.1 | 0.0 | 0.0 |

### The slowest 1% of successes, mean ms

| Offered | 274 | 548 | 639 | 730 | 821 | 913 | 1,004 | 1,114 | 1,369 | 2,191 | 639 | 657 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 12.1 | 0.2 | 0.2 | 0.1 | 0.2 | 0.1 | 0.3 | 0.3 | 180 | 86.3 | 30.9 | 0.4 |
| arrival | 16.7 | 0.8 | 0.5 | 0.6 | 0.5 | 0.5 | 0.6 | 0.7 | 0.8 | 0.4 | 0.3 | 16.2 |
| look_up | 33.4 | 13.1 | 12.9 | 22.5 | 12.7 | 12.7 | 27.0 | 23.2 | 18.5 | 23.2 | 10.2 | 63.7 |
| placement | 44.7 | 0.6 | 0.4 | 0.8 | 0.9 | 1.9 | 10.8 | 12.1 | 8.8 | 7.4 | 4.2 | 2.2 |
| shipping | 112 | 9.7 | 7.8 | 15.0 | 8.3 | 7.5 | 13.3 | 15.9 | 12.2 | 14.8 | 5.7 | 18.2 |
| queue | 31.3 | 2.6 | 2.3 | 5.0 | 3.6 | 5.2 | 39.1 | 127 | 233 | 312 | 164 | 6.2 |
| disk | 48.9 | 5.7 | 4.4 | 6.1 | 5.3 | 6.7 | 9.6 | 7.2 | 5.0 | 5.2 | 3.3 | 9.6 |
| pull | 0.3 | 0.0 | 0.9 | 1.6 | 0.5 | 7.5 | 35.2 | 34.6 | 24.7 | 7.5 | 2.4 | 3.7 |
| compute | 340 | 513 | 464 | 547 | 531 | 526 | 697 | 554 | 572 | 570 | 255 | 490 |
| tasks | 52.0 | 8.3 | 24.0 | 15.9 | 3.1 | 19.4 | 55.5 | 86.1 | 84.2 | 151 | 81.7 | 79.5 |
| write | 2.8 | 0.2 | 0.2 | 0.2 | 0.1 | 0.1 | 0.2 | 0.1 | 0.1 | 0.2 | 0.1 | 0.4 |
| commit | 253 | 45.5 | 40.6 | 63.0 | 47.8 | 57.2 | 132 | 127 | 106 | 90.1 | 79.4 | 138 |
| handler | 28.7 | 0.9 | 0.8 | 1.1 | 0.9 | 1.0 | 1.8 | 1.4 | 1.2 | 1.0 | 0.8 | 1.8 |
| client, HTTP | 617 | 5.7 | 6.8 | 7.1 | 5.4 | 7.4 | 8.0 | 10.8 | 9.5 | 10.6 | 9.7 | 13.1 |
| rest | 17.8 | -58.5 | -39.6 | -102 | -69.5 | -83.8 | -311 | -85.3 | -9.4 | 0.7 | -27.7 | -152 |
| **all** | 1,611 | 548 | 526 | 584 | 551 | 569 | 718 | 915 | 1,247 | 1,280 | 620 | 691 |
| native CPU | 127 | 294 | 297 | 288 | 308 | 294 | 279 | 254 | 239 | 244 | 200 | 231 |
| ran twice, % | 3.6 | 11.3 | 7.8 | 22.1 | 13.4 | 16.2 | 56.3 | 13.1 | 1.1 | 0.0 | 6.2 | 36.6 |

### The machines' time, %

| Offered | 274 | 548 | 639 | 730 | 821 | 913 | 1,004 | 1,114 | 1,369 | 2,191 | 639 | 657 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| guest | 15.4 | 30.7 | 35.3 | 40.1 | 44.9 | 50.1 | 56.5 | 63.4 | 65.4 | 66.7 | 35.3 | 27.7 |
| jit | 5.0 | 2.5 | 1.0 | 1.0 | 0.7 | 0.7 | 0.8 | 1.1 | 1.1 | 1.0 | 0.2 | 0.7 |
| gc | 0.2 | 0.2 | 0.1 | 0.1 | 0.1 | 0.2 | 0.1 | 0.2 | 0.2 | 0.2 | 0.1 | 0.1 |
| kernel, for the node | 2.9 | 4.1 | 4.4 | 5.0 | 5.4 | 5.9 | 6.8 | 8.4 | 9.1 | 8.6 | 4.3 | 4.1 |
| platform | 8.6 | 7.7 | 6.2 | 8.2 | 7.8 | 8.3 | 8.4 | 9.0 | 9.8 | 9.5 | 6.6 | 14.8 |
| other programs | 3.3 | 5.1 | 5.5 | 6.0 | 6.4 | 6.7 | 7.1 | 8.0 | 8.2 | 8.1 | 5.4 | 5.5 |
| steal | 2.8 | 4.6 | 4.0 | 4.0 | 3.7 | 2.9 | 3.6 | 4.2 | 4.1 | 4.1 | 2.0 | 3.3 |
| iowait | 0.7 | 1.3 | 1.4 | 1.4 | 1.4 | 1.2 | 0.9 | 0.3 | 0.1 | 0.0 | 1.5 | 1.5 |
| idle | 61.1 | 43.9 | 42.0 | 34.1 | 29.7 | 24.1 | 15.8 | 5.6 | 2.1 | 1.8 | 44.5 | 42.2 |
| busy: least | 29.5 | 42.3 | 43.6 | 50.1 | 55.9 | 66.0 | 78.3 | 91.1 | 96.1 | 96.5 | 40.3 | 20.2 |
| busy: median | 37.6 | 53.2 | 54.2 | 64.5 | 70.6 | 73.5 | 82.9 | 94.2 | 98.3 | 98.2 | 55.8 | 55.5 |
| busy: most | 59.8 | 71.6 | 74.7 | 78.9 | 77.2 | 81.7 | 86.9 | 96.6 | 99.7 | 99.7 | 70.7 | 80.3 |
| busiest client | 15.7 | 9.6 | 22.6 | 17.3 | 16.4 | 36.9 | 35.6 | 32.5 | 46.8 | 62.4 | 36.7 | 12.7 |
| disk has requests | 9.6 | 16.5 | 17.5 | 19.5 | 20.6 | 21.1 | 21.7 | 21.3 | 20.6 | 19.0 | 18.1 | 18.8 |

### Calls on a machine in each phase, on average

| Offered | 274 | 548 | 639 | 730 | 821 | 913 | 1,004 | 1,114 | 1,369 | 2,191 | 639 | 657 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 5.7 | 3.5 | 0.1 | 0.0 |
| arrival | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| look_up | 0.2 | 0.3 | 0.3 | 0.4 | 0.4 | 0.4 | 0.6 | 0.9 | 0.9 | 0.9 | 0.2 | 0.3 |
| placement | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.5 | 0.5 | 0.5 | 0.0 | 0.0 |
| shipping | 0.2 | 0.2 | 0.2 | 0.2 | 0.3 | 0.3 | 0.4 | 0.5 | 0.5 | 0.5 | 0.2 | 0.2 |
| queue | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 | 0.1 | 0.3 | 4.6 | 20.2 | 25.7 | 1.1 | 0.0 |
| disk | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.2 | 0.2 | 0.1 | 0.1 | 0.1 |
| pull | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.2 | 0.1 | 0.1 | 0.0 | 0.0 |
| compute | 1.5 | 2.8 | 3.2 | 3.8 | 4.3 | 4.9 | 5.9 | 7.5 | 8.2 | 8.3 | 3.3 | 3.2 |
| tasks | 0.2 | 0.3 | 0.4 | 0.4 | 0.5 | 0.5 | 0.7 | 1.0 | 1.9 | 3.1 | 0.5 | 0.4 |
| write | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| commit | 0.5 | 0.8 | 0.8 | 1.0 | 1.2 | 1.4 | 2.2 | 4.2 | 4.2 | 3.3 | 0.9 | 0.8 |
| handler | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |

### For each success

| Offered | 274 | 548 | 639 | 730 | 821 | 913 | 1,004 | 1,114 | 1,369 | 2,191 | 639 | 657 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all CPU, ms | 249 | 176 | 158 | 156 | 153 | 149 | 154 | 155 | 148 | 179 | 157 | 155 |
| native CPU | 108 | 107 | 108 | 107 | 107 | 107 | 108 | 108 | 110 | 132 | 107 | 107 |
| threads: guest | 115 | 112 | 110 | 108 | 109 | 108 | 114 | 116 | 110 | 135 | 111 | 84.6 |
| threads: jit | 37.3 | 9.3 | 3.1 | 2.8 | 1.7 | 1.5 | 1.6 | 2.1 | 1.8 | 1.9 | 0.6 | 2.1 |
| threads: gc | 2.1 | 0.7 | 0.4 | 0.4 | 0.4 | 0.4 | 0.2 | 0.3 | 0.3 | 0.4 | 0.3 | 0.3 |
| threads: virtual | 27.1 | 14.7 | 12.6 | 11.9 | 11.4 | 10.7 | 10.6 | 10.4 | 10.3 | 12.5 | 11.5 | 11.7 |
| threads: transport | 12.3 | 9.0 | 8.3 | 8.0 | 7.6 | 7.1 | 7.2 | 7.4 | 6.7 | 7.6 | 7.9 | 8.1 |
| threads: http | 0.9 | 0.5 | 0.4 | 0.4 | 0.4 | 0.4 | 0.3 | 0.4 | 0.4 | 0.7 | 0.4 | 0.4 |
| threads: disk | 3.2 | 2.0 | 1.9 | 1.9 | 1.8 | 1.7 | 2.0 | 2.3 | 1.7 | 1.4 | 1.4 | 1.2 |
| threads: raft | 8.0 | 5.1 | 4.5 | 4.3 | 4.0 | 3.6 | 3.3 | 3.2 | 3.3 | 4.0 | 4.1 | 4.4 |
| threads: rocksdb | 0.3 | 0.5 | 0.6 | 0.5 | 0.5 | 0.7 | 0.7 | 0.7 | 0.8 | 0.4 | 3.5 | 2.2 |
| threads: other | 1.4 | 0.7 | 0.6 | 0.6 | 0.5 | 0.5 | 0.6 | 0.6 | 0.8 | 1.0 | 1.1 | 1.0 |
| other programs | 23.9 | 18.3 | 17.0 | 15.9 | 15.1 | 14.0 | 13.9 | 13.9 | 13.1 | 15.5 | 16.7 | 16.5 |
| read, KiB | 5,372 | 5,129 | 5,143 | 5,176 | 4,981 | 4,961 | 5,000 | 4,774 | 3,696 | 3,879 | 5,398 | 5,419 |
| written, KiB | 505 | 564 | 563 | 572 | 571 | 572 | 588 | 546 | 543 | 515 | 1,064 | 851 |
| sent, KiB | 572 | 553 | 545 | 554 | 551 | 561 | 673 | 790 | 618 | 650 | 560 | 541 |
| requests between nodes | 18.7 | 17.0 | 16.7 | 16.5 | 16.0 | 15.3 | 14.7 | 14.5 | 15.2 | 18.3 | 16.5 | 16.4 |
| of them attempt.ship | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.3 | 1.0 | 1.0 |
| of them file.push | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.2 | 1.0 | 0.8 | 1.1 | 1.0 |
| of them file.seal | 0.5 | 0.5 | 0.4 | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.4 | 0.4 | 0.5 | 0.4 |
| of them group.propose | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.1 | 1.4 | 1.7 | 1.0 | 1.0 |
| of them group.query | 1.6 | 1.5 | 1.6 | 1.5 | 1.5 | 1.5 | 1.5 | 1.6 | 1.5 | 2.0 | 1.5 | 1.6 |
| of them group.who-leads | 0.2 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them invocation.claim | 1.0 | 0.8 | 0.8 | 0.8 | 0.9 | 0.9 | 0.9 | 1.1 | 1.2 | 1.0 | 0.8 | 0.8 |
| of them raft.message | 2.4 | 2.2 | 2.1 | 2.0 | 1.9 | 1.6 | 1.4 | 1.3 | 1.4 | 1.8 | 2.1 | 2.0 |
| of them raft.pulse | 0.6 | 0.2 | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 |
| of them raft.term | 2.1 | 1.9 | 1.9 | 1.9 | 1.8 | 1.8 | 1.8 | 1.8 | 1.8 | 2.3 | 1.9 | 1.8 |
| of them task.report | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.5 | 0.9 | 0.3 | 0.3 |
| of them witness.testify | 6.6 | 6.3 | 6.2 | 6.1 | 5.9 | 5.4 | 3.9 | 1.7 | 2.2 | 2.8 | 5.8 | 6.2 |
| of them placement.inquire | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.2 | 0.6 | 1.8 | 1.8 | 2.1 | 0.0 | 0.0 |
| of them file.pull | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.5 | 0.9 | 0.4 | 0.5 | 0.0 | 0.0 |
| of them attempt.alive | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.2 | 0.0 | 0.0 |
| of them invocation.ended | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.4 | 0.5 | 0.0 | 0.0 |

### The jobs, at 821

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| contact_sheet json | 4.9 | 272 | 344 | 13.3 | 318 | 448 |
| preview mov | 3.9 | 192 | 221 | 6.8 | 278 | 557 |
| preview mp4 | 6.1 | 195 | 265 | 13.0 | 283 | 634 |
| thumbnail heic | 20.1 | 203 | 244 | 39.3 | 294 | 472 |
| thumbnail jpg | 60.1 | 42.8 | 43.5 | 20.9 | 86 | 238 |
| transcode m4a | 4.9 | 162 | 171 | 6.7 | 222 | 353 |

**At 274,** the slowest 54 by their longest phase: {'client, HTTP': 37, 'compute': 11, 'tasks': 3, 'commit': 2, 'rest': 1};
by job: {'thumbnail jpg': 30, 'thumbnail heic': 7, 'preview mov': 5, 'transcode m4a': 5}; by source: {'11/media/clip-0001.mov': 2, '16/media/photo-0003.heic': 2, '14/media/photo-0000.jpg': 1}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 274

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 10 | 7 | 116 | 17.8 | 14.4 | 5.5 | 17.7 | 46.5 | 46.0 | 11.7 |
| 7 | 6 | 108 | 21.0 | 18.0 | 4.9 | 1.6 | 57.9 | 47.9 | 8.8 |
| 15 | 5 | 109 | 22.6 | 17.2 | 4.9 | 1.0 | 61.3 | 62.7 | 9.1 |
| 23 | 4 | 102 | 23.5 | 17.2 | 4.5 | 0.3 | 62.4 | 68.2 | 9.4 |
| median | 2 | 107 | 21.0 | 15.2 | 4.9 | 1.0 | 62.3 | 60.4 | 9.3 |

**At 548,** the slowest 274 by their longest phase: {'compute': 269, 'tasks': 5};
by job: {'preview mp4': 182, 'thumbnail heic': 43, 'preview mov': 40, 'contact_sheet json': 5}; by source: {'0/media/clip-0000.mp4': 14, '2/media/clip-0000.mp4': 13, '3/media/clip-0000.mp4': 13}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 548

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 37 | 107 | 34.8 | 19.4 | 2.6 | 31.3 | 27.2 | 74.7 | 26.7 |
| 10 | 30 | 116 | 37.1 | 31.5 | 3.0 | 16.0 | 31.4 | 83.5 | 18.3 |
| 19 | 29 | 111 | 36.6 | 29.7 | 3.1 | 9.5 | 37.4 | 96.2 | 17.4 |
| 5 | 28 | 105 | 45.3 | 39.3 | 2.5 | 2.2 | 36.2 | 128 | 16.8 |
| median | 7 | 107 | 42.5 | 31.0 | 2.5 | 2.0 | 45.6 | 114 | 16.3 |

**At 639,** the slowest 127 by their longest phase: {'compute': 120, 'tasks': 7};
by job: {'preview mp4': 72, 'preview mov': 29, 'thumbnail heic': 19, 'contact_sheet json': 7}; by source: {'0/media/clip-0000.mp4': 10, '2/media/clip-0000.mp4': 8, '1/media/clip-0000.mp4': 7}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 639

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 23 | 107 | 39.1 | 23.0 | 1.2 | 33.6 | 24.0 | 69.1 | 29.0 |
| 7 | 18 | 108 | 48.1 | 42.0 | 1.3 | 3.9 | 34.3 | 110 | 16.3 |
| 19 | 13 | 111 | 43.8 | 33.8 | 1.1 | 1.1 | 45.7 | 111 | 17.7 |
| 14 | 13 | 96.7 | 51.3 | 43.2 | 1.0 | 12.9 | 24.6 | 143 | 21.7 |
| median | 4 | 107 | 50.4 | 35.3 | 1.0 | 1.6 | 44.7 | 137 | 17.2 |

**At 730,** the slowest 148 by their longest phase: {'compute': 141, 'tasks': 4, 'commit': 3};
by job: {'preview mp4': 94, 'thumbnail heic': 28, 'preview mov': 17, 'contact_sheet json': 4}; by source: {'0/media/clip-0000.mp4': 13, '1/media/clip-0000.mp4': 7, '3/media/clip-0000.mp4': 7}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 730

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 41 | 107 | 42.5 | 22.5 | 1.4 | 36.4 | 19.6 | 88.5 | 36.5 |
| 14 | 14 | 96.7 | 60.9 | 45.7 | 0.9 | 7.2 | 20.1 | 181 | 21.6 |
| 6 | 11 | 104 | 58.6 | 47.7 | 0.9 | 3.2 | 29.7 | 160 | 17.0 |
| 7 | 11 | 108 | 55.6 | 44.5 | 1.2 | 5.9 | 27.7 | 129 | 19.7 |
| median | 6 | 107 | 57.8 | 42.0 | 1.0 | 1.4 | 34.1 | 160 | 18.9 |

**At 821,** the slowest 163 by their longest phase: {'compute': 162, 'tasks': 1};
by job: {'preview mp4': 117, 'preview mov': 25, 'thumbnail heic': 20, 'contact_sheet json': 1}; by source: {'1/media/clip-0000.mp4': 14, '0/media/clip-0000.mp4': 12, '5/media/clip-0000.mp4': 7}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 821

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 3 | 22 | 107 | 52.4 | 32.6 | 1.0 | 19.1 | 26.1 | 132 | 26.0 |
| 7 | 19 | 108 | 60.0 | 50.3 | 0.6 | 6.4 | 22.2 | 123 | 20.4 |
| 10 | 16 | 116 | 56.9 | 47.0 | 1.2 | 4.2 | 28.3 | 124 | 19.8 |
| 22 | 11 | 106 | 58.1 | 39.8 | 0.7 | 5.2 | 32.8 | 129 | 21.8 |
| median | 6 | 107 | 63.6 | 45.0 | 0.7 | 2.3 | 28.3 | 166 | 20.4 |

**At 913,** the slowest 184 by their longest phase: {'compute': 178, 'tasks': 6};
by job: {'preview mp4': 115, 'preview mov': 34, 'thumbnail heic': 28, 'contact_sheet json': 6}; by source: {'0/media/clip-0000.mp4': 11, '14/media/clip-0000.mp4': 7, '1/media/clip-0000.mp4': 6}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 913

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 23 | 24 | 102 | 69.0 | 45.7 | 0.9 | 10.1 | 21.6 | 172 | 23.7 |
| 3 | 20 | 107 | 63.1 | 39.3 | 0.7 | 18.1 | 20.4 | 148 | 27.2 |
| 4 | 15 | 99.2 | 65.0 | 51.8 | 0.8 | 9.2 | 17.4 | 187 | 23.0 |
| 19 | 14 | 111 | 65.0 | 50.8 | 0.8 | 1.4 | 25.6 | 167 | 20.6 |
| median | 7 | 107 | 71.8 | 50.6 | 0.8 | 1.3 | 25.4 | 186 | 20.6 |

**At 1,004,** the slowest 198 by their longest phase: {'compute': 179, 'tasks': 18, 'queue': 1};
by job: {'preview mp4': 91, 'thumbnail heic': 44, 'preview mov': 39, 'contact_sheet json': 18}; by source: {'0/media/clip-0000.mp4': 13, '17/media/clip-0000.mp4': 7, '2/media/clip-0000.mp4': 7}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 1,004

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 23 | 26 | 102 | 70.0 | 49.4 | 0.7 | 14.4 | 13.0 | 161 | 28.1 |
| 3 | 25 | 107 | 65.2 | 41.1 | 0.8 | 22.2 | 13.2 | 142 | 31.0 |
| 7 | 19 | 108 | 67.5 | 51.6 | 1.1 | 11.3 | 12.8 | 134 | 25.0 |
| 8 | 15 | 98.7 | 78.6 | 59.5 | 1.1 | 4.2 | 12.3 | 208 | 22.9 |
| median | 7 | 107 | 78.6 | 57.5 | 0.8 | 1.1 | 16.6 | 208 | 20.8 |

**At 1,114,** the slowest 221 by their longest phase: {'compute': 170, 'tasks': 26, 'queue': 21, 'commit': 4};
by job: {'preview mp4': 86, 'preview mov': 44, 'thumbnail heic': 38, 'contact_sheet json': 26}; by source: {'0/media/clip-0000.mp4': 10, '1/media/clip-0000.mp4': 9, '8/media/clip-0000.mp4': 7}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 1,114

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7 | 33 | 108 | 65.5 | 48.5 | 1.2 | 20.1 | 5.2 | 121 | 34.7 |
| 23 | 22 | 102 | 79.8 | 57.3 | 1.1 | 9.9 | 6.3 | 196 | 26.4 |
| 22 | 21 | 106 | 83.4 | 62.8 | 1.4 | 1.4 | 6.3 | 200 | 19.7 |
| 3 | 20 | 107 | 83.1 | 57.5 | 1.4 | 5.4 | 8.5 | 173 | 23.6 |
| median | 6 | 107 | 86.3 | 64.0 | 1.1 | 2.5 | 5.7 | 226 | 19.7 |

**At 1,369,** the slowest 182 by their longest phase: {'compute': 105, 'admission': 42, 'queue': 18, 'tasks': 14, 'pull': 3};
by job: {'thumbnail heic': 64, 'preview mp4': 54, 'preview mov': 23, 'thumbnail jpg': 19}; by source: {'0/media/clip-0000.mp4': 11, '13/media/photo-0007.heic': 7, '1/media/photo-0003.heic': 6}.
22 gateways refused 2,055 calls, and one of them 183.

### Where they spent most, at 1,369

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7 | 61 | 108 | 71.3 | 53.2 | 1.0 | 12.6 | 3.3 | 115 | 31.0 |
| 20 | 13 | 105 | 82.3 | 59.2 | 0.9 | 13.0 | 2.6 | 187 | 30.0 |
| 19 | 10 | 111 | 85.5 | 64.6 | 0.9 | 2.8 | 2.9 | 181 | 22.7 |
| 3 | 10 | 107 | 90.5 | 65.3 | 1.4 | 2.0 | 3.7 | 150 | 18.7 |
| median | 6 | 107 | 91.9 | 66.0 | 1.0 | 3.4 | 2.1 | 185 | 20.1 |

**At 2,191,** the slowest 150 by their longest phase: {'compute': 95, 'queue': 23, 'tasks': 20, 'admission': 11, 'commit': 1};
by job: {'preview mp4': 71, 'preview mov': 23, 'contact_sheet json': 21, 'thumbnail jpg': 16}; by source: {'0/media/clip-0000.mp4': 16, '13/media/clip-0000.mp4': 5, '3/media/clip-0003.mov': 4}.
24 gateways refused 17,786 calls, and one of them 1,952.

### Where they spent most, at 2,191

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7 | 61 | 108 | 55.7 | 55.0 | 1.0 | 14.6 | 2.5 | 106 | 26.7 |
| 15 | 14 | 109 | 73.0 | 67.5 | 1.0 | 4.0 | 0.9 | 159 | 20.7 |
| 23 | 8 | 102 | 67.7 | 64.9 | 1.0 | 3.0 | 3.1 | 154 | 22.2 |
| 5 | 8 | 105 | 73.9 | 66.5 | 1.0 | 3.7 | 1.1 | 168 | 17.8 |
| median | 4 | 107 | 76.3 | 67.5 | 1.0 | 3.7 | 1.8 | 159 | 18.0 |

**At 639,** the slowest 127 by their longest phase: {'compute': 62, 'queue': 43, 'tasks': 19, 'admission': 3};
by job: {'thumbnail jpg': 35, 'thumbnail heic': 33, 'preview mp4': 24, 'contact_sheet json': 19}; by source: {'0/media/clip-0000.mp4': 6, '5/media/photo-0000.jpg': 2, '2/media/clip-0000.mp4': 2}.
14 gateways refused 53 calls, and one of them 13.

### Where they spent most, at 639

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7 | 20 | 108 | 41.4 | 33.7 | 0.3 | 19.0 | 27.9 | 86.7 | 26.6 |
| 21 | 11 | 107 | 50.9 | 38.4 | 0.2 | 0.4 | 42.6 | 162 | 19.0 |
| 6 | 9 | 104 | 53.7 | 40.3 | 0.2 | 0.7 | 42.8 | 156 | 16.0 |
| 11 | 9 | 110 | 47.4 | 29.5 | 0.2 | 0.5 | 51.5 | 130 | 17.4 |
| median | 4 | 107 | 49.0 | 35.9 | 0.2 | 0.9 | 43.7 | 137 | 17.7 |

**At 657,** the slowest 294 by their longest phase: {'compute': 208, 'tasks': 31, 'commit': 30, 'look_up': 13, 'rest': 5};
by job: {'preview mp4': 107, 'thumbnail heic': 87, 'contact_sheet json': 32, 'thumbnail jpg': 30}; by source: {'0/media/clip-0000.mp4': 24, '1/media/clip-0000.mp4': 11, '7/media/photo-0003.heic': 7}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 657

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7 | 124 | 108 | 36.0 | 15.6 | 0.9 | 36.3 | 18.2 | 64.6 | 37.3 |
| 3 | 20 | 107 | 6.5 | 0.0 | 2.8 | 0.3 | 79.4 | 14.0 | 5.0 |
| 23 | 12 | 102 | 56.1 | 34.7 | 0.7 | 1.2 | 35.0 | 157 | 19.2 |
| 17 | 11 | 107 | 48.4 | 28.1 | 0.7 | 4.0 | 40.9 | 136 | 20.3 |
| median | 7 | 107 | 50.0 | 28.4 | 0.6 | 1.2 | 43.5 | 146 | 18.2 |
