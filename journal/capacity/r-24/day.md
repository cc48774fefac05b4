24 machines with 192 cores, and 2 clients, of which 2 finished.
The native limit is 2,792 a second, or 14.5 a core.
Outputs read back: 7,758. Wrong: 0.
Single calls are one in 8. {'26 2 AMD EPYC': 24}

### The machines

|  | least | 10% | median | 90% | most |
| --- | --- | --- | --- | --- | --- |
| Native CPU a request, ms | 50.3 | 58.0 | 70.4 | 79.6 | 82.1 |
| Direct reads, MiB/s | 1,231 | 1,471 | 2,388 | 3,277 | 3,891 |
| One stream, MiB/s | 16.3 | 17.1 | 23.3 | 34.6 | 49.5 |

### The steps

| Offered | s | % of 1,675 | On time, a core | On time | p50 ms | p99 ms | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,340 | 20 | 80.0 | 6.75 | 96.41% | 200 | 1778 | {'late': 966} |
| 1,340 | 35 | 80.0 | 6.98 | 99.97% | 178 | 544 | {'late': 13} |
| 1,340 | 55 | 80.0 | 6.96 | 99.42% | 293 | 773 | {'refused overloaded': 307, 'late': 124} |
| 1,340 | 10 | 80.0 | 6.97 | 99.96% | 192 | 545 | {'late': 5} |
| 1,340 | 55 | 80.0 | 6.54 | 93.59% | 221 | 6942 | {'refused service_unavailable': 2626, 'late': 1772, 'failed timed_out': 337, 'refused overloaded': 1} |
| 1,340 | 25 | 80.0 | 6.83 | 97.87% | 195 | 1421 | {'late': 488, 'refused overloaded': 169, 'refused service_unavailable': 56} |
| 1,340 | 50 | 80.0 | 6.82 | 98.97% | 254 | 1625 | {'late': 681, 'refused service_unavailable': 1} |
| 1,340 | 30 | 80.0 | 6.98 | 99.58% | 198 | 706 | {'late': 164, 'refused service_unavailable': 7} |
| 3,350 | 30 | 200 | 8.25 | 47.27% | 397 | 1160 | {'refused overloaded': 52108, 'late': 901} |
| 1,340 | 20 | 80.0 | 6.97 | 99.69% | 146 | 428 | {'refused overloaded': 84} |

### Each 10 s

| From | Offered | On time | Others | Down | Viral calls on time |
| --- | --- | --- | --- | --- | --- |
| 0 | 1,329 | 92.74% | {'late': 965} |  | 942 of 1,108 |
| 10 | 1,358 | 99.99% | {'late': 1} |  | 1,164 of 1,164 |
| 20 | 1,335 | 99.95% | {'late': 7} | s20 | 1,172 of 1,172 |
| 30 | 1,345 | 100.00% |  | s20 | 1,179 of 1,179 |
| 40 | 1,356 | 99.98% | {'late': 3} | s20 | 1,168 of 1,168 |
| 50 | 1,330 | 99.88% | {'late': 16} | s20 | 18,359 of 30,378 |
| 60 | 1,339 | 97.44% | {'refused overloaded': 307, 'late': 36} |  | 55,799 of 60,229 |
| 70 | 1,346 | 99.84% | {'late': 22} |  | 60,270 of 60,308 |
| 80 | 1,350 | 99.79% | {'late': 29} | s13 | 59,930 of 59,943 |
| 90 | 1,347 | 99.85% | {'late': 20} | s13 | 60,060 of 60,060 |
| 100 | 1,342 | 99.97% | {'late': 4} | s13 | 60,341 of 60,351 |
| 110 | 1,340 | 99.96% | {'late': 5} | s13 |  |
| 120 | 1,346 | 97.39% | {'late': 310, 'refused service_unavailable': 33, 'failed timed_out': 8} | s13 |  |
| 130 | 1,335 | 98.12% | {'refused service_unavailable': 225, 'late': 25, 'failed timed_out': 1} |  |  |
| 140 | 1,346 | 92.47% | {'refused service_unavailable': 535, 'failed timed_out': 240, 'late': 239} | s17 |  |
| 150 | 1,340 | 91.44% | {'refused service_unavailable': 829, 'late': 239, 'failed timed_out': 80} | s17 |  |
| 160 | 1,344 | 89.79% | {'refused service_unavailable': 824, 'late': 539, 'failed timed_out': 8} | s17 |  |
| 170 | 1,344 | 91.46% | {'late': 747, 'refused service_unavailable': 232, 'refused overloaded': 169} | s17 |  |
| 180 | 1,338 | 98.77% | {'late': 161, 'refused service_unavailable': 4} |  |  |
| 190 | 1,340 | 100.00% |  |  |  |
| 200 | 1,318 | 97.37% | {'late': 346, 'refused service_unavailable': 1} |  |  |
| 210 | 1,308 | 97.59% | {'late': 315} |  |  |
| 220 | 1,327 | 99.89% | {'late': 15} |  |  |
| 230 | 1,324 | 99.99% | {'late': 1} |  |  |
| 240 | 1,336 | 99.97% | {'late': 4} |  |  |
| 250 | 1,339 | 98.96% | {'late': 132, 'refused service_unavailable': 7} |  |  |
| 260 | 1,351 | 99.79% | {'late': 29} |  |  |
| 270 | 1,350 | 99.98% | {'late': 3} |  |  |
| 280 | 3,357 | 44.60% | {'refused overloaded': 17722, 'late': 877} |  |  |
| 290 | 3,352 | 48.37% | {'refused overloaded': 17300, 'late': 9} |  |  |
| 300 | 3,344 | 48.85% | {'refused overloaded': 17086, 'late': 15} |  |  |
| 310 | 1,348 | 99.38% | {'refused overloaded': 84} |  |  |
| 320 | 1,338 | 100.00% |  |  |  |

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 0.1 | 0.3 | 0.8 | [15, 21, 13] |
| probed | 0.1 | 0.3 | 0.8 | [15, 21, 13] |
| started | 0.1 | 0.3 | 0.8 | [15, 21, 13] |
| stocked | 0.1 | 0.3 | 1.8 | [0, 15, 21] |
| warm, from the load's start | 10.0 | 10.0 | 10.0 | [23, 22, 21] |
| drained, from its end | 0.2 | 0.3 | 0.3 | [17, 12, 6] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 1,340 | 1,340 | 1,340 | 1,340 | 1,340 | 1,340 | 1,340 | 1,340 | 3,350 | 1,340 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.2 | 0.2 | 0.4 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 |
| arrival | 0.4 | 0.4 | 0.6 | 0.4 | 0.4 | 0.4 | 0.4 | 0.4 | 0.4 | 0.3 |
| look_up | 15.5 | 16.0 | 20.1 | 19.9 | 21.8 | 19.5 | 20.6 | 17.2 | 20.7 | 13.9 |
| placement | 2.8 | 3.7 | 8.3 | 3.3 | 5.6 | 4.4 | 7.9 | 5.0 | 8.9 | 1.4 |
| shipping | 10.2 | 11.3 | 13.8 | 12.8 | 13.0 | 12.6 | 13.8 | 12.7 | 13.3 | 9.7 |
| queue | 4.7 | 5.6 | 33.9 | 6.7 | 9.4 | 6.9 | 26.8 | 8.9 | 127 | 3.2 |
| disk | 2.4 | 2.6 | 3.0 | 2.9 | 2.8 | 2.5 | 3.2 | 2.7 | 2.9 | 2.5 |
| pull | 0.9 | 0.8 | 1.8 | 0.7 | 2.0 | 0.8 | 1.5 | 0.8 | 1.8 | 0.3 |
| compute | 74.8 | 58.1 | 86.5 | 61.8 | 72.1 | 69.6 | 73.8 | 65.3 | 103 | 49.1 |
| tasks | 9.8 | 7.3 | 5.5 | 7.2 | 4.8 | 4.1 | 4.5 | 6.2 | 7.4 | 7.1 |
| write | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| commit | 69.5 | 71.6 | 119 | 76.8 | 90.2 | 75.9 | 101 | 80.4 | 113 | 57.3 |
| handler | 0.5 | 0.5 | 0.6 | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.6 | 0.5 |
| client, HTTP | 14.7 | 6.8 | 9.2 | 7.1 | 6.1 | 5.9 | 6.8 | 5.7 | 6.0 | 4.8 |
| rest | -5.8 | -6.2 | -8.1 | -6.9 | -7.9 | -7.1 | -8.1 | -7.4 | -7.5 | -5.0 |
| **all** | 201 | 179 | 295 | 193 | 221 | 196 | 253 | 199 | 398 | 145 |
| native CPU | 65.3 | 49.1 | 58.9 | 52.5 | 55.7 | 59.4 | 57.1 | 54.6 | 72.7 | 46.4 |
| ran twice, % | 0.0 | 0.0 | 0.1 | 0.0 | 0.1 | 0.0 | 0.1 | 0.2 | 0.0 | 0.0 |

### The slowest 1% of successes, mean ms

| Offered | 1,340 | 1,340 | 1,340 | 1,340 | 1,340 | 1,340 | 1,340 | 1,340 | 3,350 | 1,340 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.1 | 0.2 | 2.3 | 0.1 | 2.0 | 0.2 | 0.2 | 0.1 | 3.1 | 0.3 |
| arrival | 0.8 | 0.3 | 2.0 | 0.4 | 3.5 | 0.4 | 0.3 | 0.4 | 7.3 | 0.3 |
| look_up | 20.2 | 43.6 | 34.2 | 59.1 | 5,335 | 226 | 343 | 252 | 35.8 | 20.7 |
| placement | 14.8 | 5.0 | 9.3 | 0.8 | 17.6 | 5.6 | 8.0 | 7.6 | 15.0 | 3.2 |
| shipping | 19.0 | 28.8 | 21.1 | 13.4 | 42.1 | 69.9 | 25.8 | 134 | 20.2 | 12.8 |
| queue | 165 | 11.3 | 58.0 | 5.0 | 234 | 56.8 | 18.9 | 10.1 | 853 | 5.6 |
| disk | 2.2 | 4.8 | 9.7 | 5.8 | 361 | 157 | 8.6 | 3.1 | 9.3 | 4.4 |
| pull | 2.0 | 58.7 | 52.1 | 17.3 | 1,655 | 137 | 7.3 | 35.9 | 0.9 | 3.0 |
| compute | 129 | 287 | 378 | 322 | 151 | 117 | 98.6 | 200 | 138 | 287 |
| tasks | 19.2 | 139 | 123 | 156 | 1,519 | 385 | 44.0 | 91.3 | 144 | 63.8 |
| write | 0.1 | 0.2 | 0.2 | 0.1 | 141 | 0.2 | 0.1 | 22.6 | 0.2 | 0.1 |
| commit | 113 | 141 | 222 | 170 | 4,987 | 1,379 | 338 | 272 | 122 | 120 |
| handler | 0.5 | 1.4 | 1.7 | 1.2 | 2.5 | 0.7 | 0.6 | 0.6 | 3.1 | 0.8 |
| client, HTTP | 1,436 | 9.2 | 22.7 | 6.2 | 3,030 | 5.6 | 27,574 | 5.9 | 13.3 | 6.8 |
| rest | -10.4 | -45.7 | -17.8 | -101 | 571 | -93.2 | -198 | -75.5 | -12.8 | -22.9 |
| **all** | 1,912 | 685 | 919 | 656 | 18,051 | 2,448 | 28,268 | 960 | 1,353 | 506 |
| native CPU | 78.9 | 180 | 152 | 208 | 60.6 | 97.9 | 69.3 | 117 | 55.6 | 194 |
| ran twice, % | 0.0 | 10.2 | 1.1 | 23.5 | 13.5 | 7.1 | 8.4 | 17.6 | 1.6 | 2.9 |

### The machines' time, %

| Offered | 1,340 | 1,340 | 1,340 | 1,340 | 1,340 | 1,340 | 1,340 | 1,340 | 3,350 | 1,340 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| guest | 49.1 | 49.5 | 49.8 | 48.9 | 47.2 | 48.4 | 48.7 | 50.3 | 63.1 | 48.7 |
| jit | 0.4 | 0.9 | 1.0 | 1.4 | 1.6 | 1.4 | 0.5 | 0.5 | 0.4 | 0.1 |
| gc | 0.1 | 0.1 | 0.2 | 0.2 | 0.1 | 0.1 | 0.1 | 0.1 | 0.2 | 0.1 |
| kernel, for the node | 7.0 | 7.3 | 9.0 | 7.1 | 7.6 | 7.3 | 6.6 | 7.4 | 8.9 | 6.6 |
| platform | 9.2 | 9.0 | 13.0 | 9.4 | 10.0 | 9.7 | 8.3 | 9.5 | 9.9 | 8.5 |
| other programs | 8.3 | 8.5 | 10.2 | 8.3 | 9.3 | 9.1 | 7.8 | 8.8 | 9.3 | 8.3 |
| steal | 6.5 | 5.9 | 5.6 | 7.3 | 5.6 | 4.8 | 4.3 | 5.3 | 5.3 | 5.9 |
| iowait | 1.1 | 1.0 | 0.5 | 1.1 | 3.7 | 1.3 | 0.6 | 1.0 | 0.1 | 1.4 |
| idle | 18.2 | 17.9 | 10.6 | 16.3 | 14.9 | 17.8 | 23.2 | 17.1 | 2.8 | 20.4 |
| busy: least | 75.7 | 10.2 | 40.8 | 63.5 | 37.1 | 70.7 | 8.9 | 61.9 | 95.7 | 68.8 |
| busy: median | 80.6 | 83.7 | 91.0 | 83.8 | 85.9 | 82.0 | 89.1 | 84.5 | 97.3 | 78.3 |
| busy: most | 86.3 | 87.4 | 93.0 | 88.4 | 88.7 | 87.9 | 92.0 | 88.6 | 98.7 | 86.2 |
| busiest client | 81.6 | 38.3 | 73.6 | 19.9 | 28.9 | 26.3 | 32.0 | 26.3 | 33.0 | 10.8 |
| disk has requests | 26.5 | 26.0 | 25.5 | 26.7 | 24.2 | 25.2 | 22.1 | 26.9 | 25.2 | 26.8 |

### Calls on a machine in each phase, on average

| Offered | 1,340 | 1,340 | 1,340 | 1,340 | 1,340 | 1,340 | 1,340 | 1,340 | 3,350 | 1,340 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.0 | 0.0 | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| arrival | 0.0 | 0.0 | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| look_up | 1.2 | 1.2 | 16.4 | 1.6 | 9.5 | 5.9 | 1.7 | 1.4 | 2.2 | 0.9 |
| placement | 0.2 | 0.2 | 0.8 | 0.2 | 0.4 | 0.3 | 0.5 | 0.3 | 1.0 | 0.1 |
| shipping | 0.8 | 0.8 | 1.0 | 0.9 | 0.9 | 1.1 | 1.0 | 1.2 | 1.4 | 0.7 |
| queue | 1.4 | 0.4 | 3.1 | 0.4 | 0.7 | 1.3 | 1.5 | 0.6 | 13.9 | 0.5 |
| disk | 0.2 | 0.2 | 0.2 | 0.2 | 0.3 | 0.8 | 0.2 | 0.2 | 0.3 | 0.2 |
| pull | 0.1 | 0.2 | 0.3 | 0.1 | 1.2 | 2.5 | 0.3 | 0.2 | 0.2 | 0.0 |
| compute | 5.4 | 5.6 | 7.0 | 5.6 | 5.7 | 5.7 | 5.8 | 5.7 | 8.1 | 5.2 |
| tasks | 0.7 | 0.7 | 0.9 | 0.7 | 2.2 | 2.4 | 0.8 | 0.8 | 2.5 | 0.6 |
| write | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 |
| commit | 4.0 | 4.0 | 30.3 | 4.5 | 11.4 | 9.6 | 5.6 | 4.6 | 7.5 | 3.1 |
| handler | 0.0 | 0.0 | 0.2 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 |

### For each success

| Offered | 1,340 | 1,340 | 1,340 | 1,340 | 1,340 | 1,340 | 1,340 | 1,340 | 3,350 | 1,340 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all CPU, ms | 106 | 107 | 119 | 107 | 112 | 109 | 104 | 109 | 109 | 103 |
| native CPU | 71.8 | 70.5 | 69.0 | 71.2 | 68.4 | 69.4 | 69.8 | 69.2 | 75.8 | 68.5 |
| threads: guest | 74.8 | 75.3 | 76.9 | 74.5 | 75.4 | 74.4 | 75.1 | 76.3 | 80.4 | 74.1 |
| threads: jit | 0.6 | 1.4 | 1.6 | 2.2 | 2.6 | 2.2 | 0.7 | 0.8 | 0.5 | 0.2 |
| threads: gc | 0.2 | 0.2 | 0.4 | 0.3 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 |
| threads: virtual | 10.5 | 10.9 | 15.6 | 10.8 | 12.3 | 11.3 | 10.1 | 10.9 | 9.7 | 10.7 |
| threads: transport | 3.1 | 3.3 | 3.5 | 3.4 | 3.8 | 3.4 | 3.0 | 3.4 | 2.7 | 3.1 |
| threads: http | 0.5 | 0.4 | 1.4 | 0.5 | 0.4 | 0.3 | 0.3 | 0.3 | 0.7 | 0.3 |
| threads: disk | 1.4 | 1.5 | 1.5 | 1.5 | 1.5 | 1.4 | 1.3 | 1.5 | 1.3 | 1.4 |
| threads: raft | 2.7 | 2.8 | 3.7 | 3.1 | 2.6 | 2.9 | 2.2 | 2.9 | 2.3 | 2.8 |
| threads: rocksdb | 1.2 | 1.4 | 1.2 | 1.2 | 1.4 | 1.5 | 1.3 | 1.7 | 1.1 | 0.9 |
| threads: other | 0.5 | 0.6 | 0.6 | 0.8 | 0.8 | 0.7 | 0.5 | 0.7 | 0.5 | 0.4 |
| other programs | 12.2 | 12.4 | 15.0 | 12.3 | 14.2 | 13.4 | 11.5 | 12.8 | 11.3 | 12.2 |
| read, KiB | 4,490 | 4,650 | 4,550 | 4,760 | 4,687 | 4,685 | 4,690 | 4,805 | 3,967 | 4,784 |
| written, KiB | 703 | 671 | 904 | 650 | 646 | 809 | 599 | 793 | 598 | 631 |
| sent, KiB | 622 | 661 | 746 | 661 | 831 | 784 | 672 | 725 | 634 | 576 |
| requests between nodes | 13.6 | 13.7 | 18.2 | 13.5 | 17.3 | 14.9 | 12.8 | 13.5 | 12.8 | 13.9 |
| of them attempt.ship | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.2 | 1.1 |
| of them file.pull | 0.3 | 0.5 | 0.8 | 0.4 | 1.1 | 0.8 | 0.8 | 0.7 | 0.4 | 0.1 |
| of them file.push | 1.1 | 1.0 | 1.1 | 1.1 | 1.1 | 1.1 | 0.9 | 1.0 | 0.9 | 1.1 |
| of them file.seal | 0.5 | 0.4 | 0.5 | 0.5 | 0.5 | 0.5 | 0.4 | 0.4 | 0.4 | 0.5 |
| of them group.propose | 1.0 | 1.0 | 5.2 | 1.0 | 1.4 | 1.1 | 0.9 | 1.0 | 1.0 | 1.0 |
| of them group.query | 1.6 | 1.6 | 1.7 | 1.8 | 2.9 | 1.7 | 1.8 | 1.6 | 1.8 | 1.5 |
| of them invocation.claim | 0.9 | 0.9 | 0.8 | 0.9 | 1.0 | 0.9 | 0.8 | 0.8 | 0.8 | 0.8 |
| of them placement.inquire | 0.5 | 0.6 | 1.4 | 0.5 | 1.0 | 0.7 | 1.3 | 0.7 | 1.9 | 0.2 |
| of them raft.message | 1.3 | 1.2 | 1.6 | 1.2 | 1.1 | 1.3 | 1.0 | 1.2 | 1.0 | 1.3 |
| of them raft.term | 1.8 | 1.8 | 2.1 | 1.9 | 1.9 | 1.7 | 1.7 | 1.7 | 1.9 | 1.8 |
| of them task.report | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.5 | 0.3 |
| of them witness.testify | 3.4 | 3.1 | 1.3 | 2.9 | 2.5 | 3.4 | 1.8 | 2.8 | 1.1 | 4.2 |
| of them store.relay-locate | 0.0 | 0.0 | 0.2 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them attempt.alive | 0.0 | 0.0 | 0.0 | 0.0 | 0.4 | 0.2 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them group.who-leads | 0.0 | 0.0 | 0.0 | 0.0 | 0.7 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them map.sync | 0.0 | 0.0 | 0.0 | 0.0 | 0.2 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |

### The jobs, at 1,340

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| contact_sheet json | 5.6 | 145 | 231 | 12.9 | 299 | 716 |
| preview mov | 3.5 | 66.9 | 66.7 | 2.3 | 164 | 368 |
| preview mp4 | 5.4 | 88.2 | 96.9 | 5.2 | 192 | 516 |
| thumbnail heic | 20.9 | 160 | 228 | 47.3 | 333 | 641 |
| thumbnail jpg | 59.6 | 28.1 | 42.8 | 25.4 | 145 | 427 |
| transcode m4a | 5.0 | 116 | 139 | 6.9 | 253 | 511 |

