24 machines with 192 cores, and 2 clients, of which 2 finished.
The native limit is 2,538 a second, or 13.2 a core.
Outputs read back: 6,054. Wrong: 0.
Single calls are one in 2. {'25 17 AMD EPYC': 24}

### The machines

|  | least | 10% | median | 90% | most |
| --- | --- | --- | --- | --- | --- |
| Native CPU a request, ms | 63.1 | 67.1 | 77.1 | 88.2 | 90.1 |
| Direct reads, MiB/s | 2,205 | 2,474 | 3,203 | 3,773 | 3,991 |
| One stream, MiB/s | 14.3 | 14.6 | 16.8 | 28.4 | 49.4 |

### The steps

| Offered | s | % of 1,599 | On time, a core | On time | p50 ms | p99 ms | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,279 | 20 | 80.0 | 6.58 | 97.71% | 161 | 1401 | {'late': 591} |
| 1,279 | 35 | 80.0 | 6.70 | 99.98% | 160 | 452 | {'late': 11} |
| 1,279 | 55 | 80.0 | 6.69 | 99.97% | 252 | 632 | {'late': 22} |
| 1,279 | 10 | 80.0 | 6.78 | 99.99% | 154 | 417 | {'late': 1} |
| 1,279 | 55 | 80.0 | 6.42 | 96.71% | 316 | 4973 | {'late': 1456, 'refused service_unavailable': 575, 'failed timed_out': 279} |
| 1,279 | 25 | 80.0 | 6.29 | 94.37% | 250 | 910 | {'refused service_unavailable': 1496, 'late': 218, 'failed disk_full': 87} |
| 1,279 | 50 | 80.0 | 0.84 | 12.63% | 263 | 8105 | {'refused service_unavailable': 55390, 'failed disk_full': 423, 'late': 207, 'failed timed_out': 45} |
| 1,279 | 30 | 80.0 | 0.31 | 4.74% | 124 | 439 | {'refused service_unavailable': 36373, 'failed disk_full': 44, 'late': 11} |
| 3,198 | 30 | 200 | 0.01 | 0.04% | 529 | 982 | {'refused overloaded': 49113, 'refused service_unavailable': 46458, 'failed disk_full': 1} |
| 1,279 | 20 | 80.0 | 0.00 | 0.00% | 0 | 0 | {'refused service_unavailable': 25655, 'refused overloaded': 65} |

### Each 10 s

| From | Offered | On time | Others | Down | Viral calls on time |
| --- | --- | --- | --- | --- | --- |
| 0 | 1,287 | 95.46% | {'late': 584} |  | 1,037 of 1,078 |
| 10 | 1,298 | 99.95% | {'late': 7} |  | 1,178 of 1,179 |
| 20 | 1,278 | 99.91% | {'late': 11} | s20 | 1,165 of 1,165 |
| 30 | 1,305 | 100.00% |  | s20 | 1,186 of 1,186 |
| 40 | 1,287 | 100.00% |  | s20 | 1,197 of 1,197 |
| 50 | 1,288 | 99.95% | {'late': 6} | s20 | 28,722 of 30,342 |
| 60 | 1,294 | 100.00% |  |  | 60,140 of 60,140 |
| 70 | 1,283 | 99.92% | {'late': 10} |  | 60,121 of 60,127 |
| 80 | 1,272 | 100.00% |  | s10 | 60,509 of 60,509 |
| 90 | 1,277 | 99.97% | {'late': 4} | s10 | 59,856 of 59,858 |
| 100 | 1,287 | 99.98% | {'late': 2} | s10 | 59,836 of 59,836 |
| 110 | 1,302 | 99.99% | {'late': 1} | s10 |  |
| 120 | 1,280 | 96.91% | {'late': 377, 'failed timed_out': 17, 'refused service_unavailable': 2} | s10 |  |
| 130 | 1,276 | 98.72% | {'late': 136, 'failed timed_out': 22, 'refused service_unavailable': 5} |  |  |
| 140 | 1,273 | 96.07% | {'failed timed_out': 198, 'refused service_unavailable': 165, 'late': 137} | s1 |  |
| 150 | 1,267 | 96.52% | {'late': 278, 'refused service_unavailable': 121, 'failed timed_out': 42} | s1 |  |
| 160 | 1,278 | 96.00% | {'late': 302, 'refused service_unavailable': 209} | s1 |  |
| 170 | 1,288 | 95.70% | {'late': 411, 'refused service_unavailable': 143} | s1 |  |
| 180 | 1,282 | 99.58% | {'late': 33, 'refused service_unavailable': 17, 'failed disk_full': 4} | s1 |  |
| 190 | 1,272 | 88.27% | {'refused service_unavailable': 1409, 'failed disk_full': 83} |  |  |
| 200 | 1,297 | 44.07% | {'refused service_unavailable': 6903, 'failed disk_full': 202, 'late': 131} |  |  |
| 210 | 1,285 | 10.54% | {'refused service_unavailable': 11328, 'failed disk_full': 135, 'late': 25} |  |  |
| 220 | 1,282 | 5.69% | {'refused service_unavailable': 11988, 'failed disk_full': 84, 'failed timed_out': 18} |  |  |
| 230 | 1,286 | 1.53% | {'refused service_unavailable': 12636, 'late': 23, 'failed disk_full': 2} |  |  |
| 240 | 1,267 | 0.86% | {'refused service_unavailable': 12535, 'late': 27} |  |  |
| 250 | 1,274 | 2.31% | {'refused service_unavailable': 12424, 'late': 11, 'failed disk_full': 7} |  |  |
| 260 | 1,278 | 8.46% | {'refused service_unavailable': 11692, 'failed disk_full': 8} |  |  |
| 270 | 1,272 | 3.43% | {'refused service_unavailable': 12257, 'failed disk_full': 29} |  |  |
| 280 | 3,199 | 0.11% | {'refused overloaded': 17119, 'refused service_unavailable': 14835, 'failed disk_full': 1} |  |  |
| 290 | 3,165 | 0.00% | {'refused overloaded': 16163, 'refused service_unavailable': 15483} |  |  |
| 300 | 3,197 | 0.00% | {'refused service_unavailable': 16140, 'refused overloaded': 15831} |  |  |
| 310 | 1,272 | 0.00% | {'refused service_unavailable': 12655, 'refused overloaded': 65} |  |  |
| 320 | 1,300 | 0.00% | {'refused service_unavailable': 13000} |  |  |

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 1.8 | 2.6 | 4.5 | [22, 12, 11] |
| probed | 1.8 | 2.6 | 4.5 | [22, 12, 11] |
| started | 1.8 | 2.6 | 4.5 | [22, 12, 11] |
| stocked | 1.9 | 2.6 | 4.5 | [22, 12, 11] |
| warm, from the load's start | 10.0 | 10.0 | 10.0 | [23, 22, 21] |
| drained, from its end | 0.2 | 0.2 | 0.7 | [8, 15, 2] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 1,279 | 1,279 | 1,279 | 1,279 | 1,279 | 1,279 | 1,279 | 1,279 | 3,198 | 1,279 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.2 | 0.2 | 0.6 | 0.2 | 0.3 | 0.3 | 0.2 | 0.1 | 0.1 | 0.0 |
| arrival | 0.3 | 0.4 | 0.7 | 0.3 | 0.5 | 0.5 | 0.4 | 0.3 | 0.2 | 0.0 |
| look_up | 9.1 | 10.9 | 13.9 | 11.4 | 24.2 | 17.7 | 22.7 | 8.9 | 16.2 | 0.0 |
| placement | 0.8 | 0.8 | 1.3 | 0.8 | 1.2 | 1.1 | 0.9 | 0.8 | 0.4 | 0.0 |
| shipping | 8.9 | 10.1 | 12.2 | 10.2 | 16.0 | 13.8 | 15.2 | 9.0 | 9.7 | 0.0 |
| queue | 3.5 | 4.8 | 21.5 | 4.0 | 45.8 | 19.5 | 26.6 | 3.6 | 170 | 0.0 |
| disk | 3.4 | 3.6 | 4.7 | 3.4 | 5.1 | 4.4 | 3.5 | 2.2 | 3.6 | 0.0 |
| pull | 0.4 | 0.4 | 1.3 | 0.3 | 3.6 | 2.4 | 3.0 | 0.2 | 0.0 | 0.0 |
| compute | 74.9 | 65.3 | 91.1 | 60.0 | 100 | 101 | 101 | 52.0 | 113 | 0.0 |
| tasks | 0.1 | 0.0 | 0.6 | 0.0 | 8.3 | 2.5 | 7.5 | 0.0 | 117 | 0.0 |
| write | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.0 |
| commit | 59.5 | 64.1 | 104 | 62.4 | 113 | 89.8 | 91.5 | 47.0 | 63.8 | 0.0 |
| handler | 0.4 | 0.5 | 0.6 | 0.5 | 0.7 | 0.6 | 0.6 | 0.4 | 1.2 | 0.0 |
| client, HTTP | 5.6 | 5.3 | 6.4 | 5.8 | 7.5 | 6.1 | 6.0 | 4.2 | 17.6 | 0.0 |
| rest | -4.4 | -5.2 | -6.7 | -5.4 | -10.0 | -8.4 | -15.3 | -4.3 | -9.0 | 0.0 |
| **all** | 163 | 161 | 253 | 154 | 316 | 251 | 264 | 125 | 504 | 0.0 |
| native CPU | 67.5 | 54.3 | 64.5 | 53.9 | 77.4 | 76.6 | 86.3 | 47.8 | 172 | 0.0 |
| ran twice, % | 0.0 | 0.0 | 0.0 | 0.0 | 0.3 | 0.4 | 0.8 | 0.0 | 0.0 | 0.0 |

### The slowest 1% of successes, mean ms

| Offered | 1,279 | 1,279 | 1,279 | 1,279 | 1,279 | 1,279 | 1,279 | 1,279 | 3,198 | 1,279 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.5 | 0.3 | 0.7 | 0.1 | 0.6 | 0.5 | 0.1 | 0.3 | 0.1 | 0.0 |
| arrival | 0.5 | 0.3 | 1.5 | 0.3 | 12.6 | 0.6 | 0.7 | 0.3 | 0.4 | 0.0 |
| look_up | 18.7 | 33.7 | 34.9 | 20.1 | 3,994 | 144 | 251 | 11.1 | 35.9 | 0.0 |
| placement | 1.4 | 1.2 | 2.2 | 0.8 | 2.2 | 1.3 | 2.0 | 0.9 | 0.8 | 0.0 |
| shipping | 12.8 | 7.9 | 12.9 | 11.9 | 78.7 | 87.5 | 24.7 | 14.1 | 45.1 | 0.0 |
| queue | 106 | 12.8 | 75.7 | 7.4 | 314 | 49.8 | 28.6 | 4.0 | 444 | 0.0 |
| disk | 5.9 | 3.4 | 4.9 | 2.8 | 160 | 43.6 | 4.5 | 2.6 | 0.0 | 0.0 |
| pull | 9.7 | 44.9 | 45.9 | 31.9 | 566 | 237 | 0.0 | 8.4 | 80.6 | 0.0 |
| compute | 107 | 181 | 261 | 222 | 108 | 176 | 167 | 126 | 269 | 0.0 |
| tasks | 45.6 | 125 | 125 | 88.7 | 3,120 | 216 | 27.1 | 31.1 | 0.0 | 0.0 |
| write | 0.2 | 0.1 | 0.1 | 0.1 | 0.2 | 0.2 | 0.2 | 0.1 | 0.1 | 0.0 |
| commit | 1,012 | 119 | 157 | 102 | 4,018 | 785 | 7,189 | 1,851 | 36.1 | 0.0 |
| handler | 0.7 | 0.8 | 1.3 | 0.6 | 1.4 | 1.2 | 0.9 | 0.7 | 100 | 0.0 |
| client, HTTP | 577 | 7.0 | 13.8 | 6.6 | 25.5 | 10.2 | 13,801 | 38.0 | 4.2 | 0.0 |
| rest | -13.7 | -6.6 | -19.4 | -9.6 | 74.9 | -257 | 1,217 | -3.4 | -35.0 | 0.0 |
| **all** | 1,884 | 531 | 717 | 486 | 12,476 | 1,496 | 22,715 | 2,086 | 982 | 0.0 |
| native CPU | 92.0 | 184 | 161 | 183 | 83.0 | 115 | 83.9 | 119 | 165 | 0.0 |
| ran twice, % | 1.5 | 0.9 | 3.4 | 1.5 | 12.1 | 28.3 | 2.3 | 0.0 | 0.0 | 0.0 |

### The machines' time, %

| Offered | 1,279 | 1,279 | 1,279 | 1,279 | 1,279 | 1,279 | 1,279 | 1,279 | 3,198 | 1,279 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| guest | 48.0 | 49.4 | 49.4 | 47.7 | 48.5 | 49.6 | 50.0 | 50.8 | 69.6 | 50.2 |
| jit | 0.8 | 1.0 | 0.9 | 1.4 | 2.0 | 1.5 | 0.9 | 0.5 | 0.5 | 0.2 |
| gc | 0.1 | 0.1 | 0.2 | 0.1 | 0.2 | 0.2 | 0.1 | 0.1 | 0.1 | 0.1 |
| kernel, for the node | 6.4 | 6.9 | 8.9 | 6.8 | 8.7 | 8.8 | 5.9 | 4.9 | 6.9 | 4.1 |
| platform | 9.4 | 9.1 | 13.2 | 9.5 | 12.1 | 13.9 | 8.5 | 7.6 | 8.3 | 6.6 |
| other programs | 9.8 | 10.0 | 11.5 | 10.0 | 11.4 | 11.0 | 8.1 | 8.0 | 8.7 | 7.4 |
| steal | 3.7 | 3.4 | 3.8 | 3.9 | 4.1 | 3.4 | 3.3 | 3.1 | 4.1 | 2.7 |
| iowait | 3.1 | 2.4 | 1.3 | 2.6 | 2.8 | 1.7 | 0.5 | 1.1 | 0.0 | 1.0 |
| idle | 18.7 | 17.6 | 10.8 | 17.9 | 10.2 | 10.0 | 22.7 | 23.9 | 2.0 | 27.9 |
| busy: least | 65.2 | 9.2 | 44.1 | 62.0 | 37.1 | 61.3 | 9.4 | 61.9 | 96.7 | 52.9 |
| busy: median | 79.5 | 83.2 | 89.8 | 81.4 | 90.5 | 90.7 | 91.0 | 77.8 | 98.1 | 73.3 |
| busy: most | 83.3 | 87.6 | 93.1 | 84.8 | 93.7 | 94.1 | 95.2 | 84.8 | 99.5 | 81.6 |
| busiest client | 27.2 | 13.7 | 48.9 | 13.7 | 14.9 | 12.4 | 12.2 | 16.3 | 30.4 | 15.7 |
| disk has requests | 53.9 | 53.2 | 58.0 | 51.1 | 68.0 | 65.8 | 27.4 | 24.8 | 19.7 | 22.8 |

### Calls on a machine in each phase, on average

| Offered | 1,279 | 1,279 | 1,279 | 1,279 | 1,279 | 1,279 | 1,279 | 1,279 | 3,198 | 1,279 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.0 | 0.0 | 0.2 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| arrival | 0.0 | 0.0 | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 |
| look_up | 0.7 | 0.8 | 13.7 | 0.9 | 8.7 | 2.2 | 1.9 | 0.7 | 1.3 | 0.5 |
| placement | 0.1 | 0.1 | 0.3 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.0 |
| shipping | 0.6 | 0.7 | 0.8 | 0.6 | 1.1 | 1.1 | 1.1 | 0.6 | 1.2 | 0.5 |
| queue | 1.1 | 0.3 | 2.7 | 0.3 | 3.1 | 2.1 | 2.0 | 0.3 | 22.3 | 0.6 |
| disk | 0.3 | 0.2 | 0.3 | 0.2 | 0.5 | 1.0 | 0.2 | 0.2 | 0.2 | 0.2 |
| pull | 0.1 | 0.2 | 0.2 | 0.1 | 0.4 | 1.9 | 0.4 | 0.1 | 0.2 | 0.0 |
| compute | 5.2 | 5.5 | 6.8 | 5.2 | 6.6 | 6.6 | 5.9 | 5.1 | 8.1 | 4.7 |
| tasks | 0.7 | 0.7 | 0.9 | 0.7 | 2.9 | 3.0 | 1.0 | 0.7 | 3.0 | 0.7 |
| write | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| commit | 3.9 | 3.2 | 24.4 | 3.2 | 10.9 | 6.7 | 9.9 | 2.6 | 2.4 | 1.4 |
| handler | 0.0 | 0.0 | 0.2 | 0.0 | 0.1 | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 |

### For each success

| Offered | 1,279 | 1,279 | 1,279 | 1,279 | 1,279 | 1,279 | 1,279 | 1,279 | 3,198 | 1,279 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all CPU, ms | 110 | 114 | 125 | 111 | 126 | 134 | 846 | 2,264 | 154,439 | 2,620,330 |
| native CPU | 74.3 | 76.1 | 75.4 | 75.5 | 75.4 | 76.6 | 73.9 | 73.8 | 108 | 0.0 |
| threads: guest | 75.0 | 77.7 | 79.1 | 74.0 | 78.7 | 82.9 | 608 | 1,674 | 120,628 | 2,000,160 |
| threads: jit | 1.4 | 1.7 | 1.5 | 2.3 | 3.3 | 2.6 | 10.8 | 18.7 | 836 | 6,830 |
| threads: gc | 0.2 | 0.2 | 0.3 | 0.2 | 0.3 | 0.3 | 1.3 | 2.7 | 189 | 2,810 |
| threads: virtual | 10.4 | 11.0 | 15.9 | 10.5 | 12.1 | 12.0 | 76.4 | 200 | 12,820 | 226,870 |
| threads: transport | 3.4 | 3.7 | 3.7 | 3.6 | 4.2 | 4.0 | 26.0 | 70.9 | 3,676 | 77,770 |
| threads: http | 0.5 | 0.4 | 1.3 | 0.4 | 0.3 | 0.4 | 2.5 | 6.8 | 885 | 8,100 |
| threads: disk | 1.3 | 1.3 | 1.3 | 1.3 | 1.5 | 1.3 | 7.1 | 18.6 | 841 | 20,100 |
| threads: raft | 2.8 | 2.9 | 4.2 | 3.2 | 2.8 | 3.0 | 3.9 | 9.2 | 238 | 5,120 |
| threads: rocksdb | 0.8 | 0.8 | 1.1 | 1.3 | 4.5 | 9.1 | 15.1 | 17.5 | 90.3 | 280 |
| threads: other | 0.6 | 0.7 | 0.8 | 0.9 | 1.6 | 1.7 | 8.2 | 12.2 | 553 | 8,800 |
| other programs | 14.8 | 15.2 | 17.4 | 14.9 | 17.6 | 17.5 | 95.1 | 256 | 14,340 | 286,680 |
| read, KiB | 5,439 | 5,548 | 5,398 | 5,365 | 5,388 | 5,611 | 40,322 | 116,243 | 4,505,150 | 138,256,324 |
| written, KiB | 668 | 648 | 703 | 769 | 1,477 | 2,633 | 3,567 | 5,763 | 75,591 | 1,642,788 |
| sent, KiB | 603 | 639 | 688 | 625 | 916 | 920 | 5,643 | 11,421 | 708,763 | 11,604,076 |
| requests between nodes | 15.0 | 15.6 | 18.5 | 15.1 | 17.0 | 15.7 | 107 | 299 | 19,055 | 351,861 |
| of them attempt.ship | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.2 | 8.6 | 24.2 | 1,754 | 28,870 |
| of them file.pull | 0.2 | 0.4 | 0.6 | 0.3 | 1.4 | 1.3 | 7.4 | 10.0 | 663 | 2,850 |
| of them file.push | 0.6 | 0.6 | 0.6 | 0.6 | 0.6 | 0.7 | 6.6 | 10.9 | 453 | 12,214 |
| of them file.seal | 0.5 | 0.4 | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.8 | 3.7 | 37.0 |
| of them group.propose | 1.0 | 1.0 | 5.4 | 1.0 | 1.1 | 1.0 | 7.6 | 21.6 | 1,267 | 25,043 |
| of them group.query | 1.6 | 1.6 | 1.9 | 1.7 | 2.8 | 1.7 | 20.6 | 51.7 | 3,776 | 62,343 |
| of them invocation.claim | 0.8 | 0.8 | 0.8 | 0.8 | 0.9 | 0.9 | 6.9 | 18.4 | 1,040 | 22,053 |
| of them placement.inquire | 0.8 | 0.7 | 0.4 | 0.7 | 0.6 | 0.7 | 3.2 | 16.5 | 1,013 | 23,131 |
| of them raft.message | 1.5 | 1.5 | 1.9 | 1.4 | 1.2 | 1.3 | 3.0 | 9.1 | 368 | 9,891 |
| of them raft.term | 1.8 | 1.9 | 2.1 | 1.9 | 1.9 | 1.9 | 19.6 | 59.0 | 4,140 | 71,964 |
| of them task.report | 0.3 | 0.3 | 0.3 | 0.2 | 0.3 | 0.3 | 2.1 | 5.8 | 745 | 7,344 |
| of them witness.testify | 4.6 | 5.0 | 2.2 | 4.8 | 2.7 | 3.2 | 6.8 | 15.4 | 273 | 6,326 |
| of them invocation.forward | 0.0 | 0.0 | 0.2 | 0.0 | 0.0 | 0.0 | 0.4 | 0.9 | 227 | 987 |
| of them invocation.forward.fresh | 0.0 | 0.0 | 0.2 | 0.0 | 0.0 | 0.0 | 0.4 | 0.9 | 120 | 981 |
| of them store.relay-locate | 0.0 | 0.0 | 0.2 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them attempt.alive | 0.0 | 0.0 | 0.0 | 0.0 | 0.4 | 0.2 | 0.9 | 0.4 | 0.0 | 0.0 |
| of them attempt.progress | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 | 0.9 | 0.1 | 4.4 | 0.0 |
| of them group.relay | 0.0 | 0.0 | 0.0 | 0.0 | 0.2 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them group.who-leads | 0.0 | 0.0 | 0.0 | 0.0 | 0.8 | 0.0 | 0.3 | 1.0 | 1.5 | 142 |
| of them map.sync | 0.0 | 0.0 | 0.0 | 0.0 | 0.2 | 0.2 | 0.4 | 3.1 | 194 | 5,066 |
| of them raft.status | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 8.0 | 34.7 | 2,289 | 52,980 |
| of them file.seek | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 1.5 | 9.4 | 548 | 15,427 |
| of them invocation.drop-note | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.2 | 1.6 | 0.0 | 0.0 |
| of them invocation.keep-note | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.2 | 1.1 | 0.0 | 0.0 |
| of them raft.barrier | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.3 | 19.9 | 295 |
| of them raft.pulse | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.4 | 16.8 | 70.0 |
| of them raft.snapshot | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.2 | 1.5 | 111 | 3,337 |
| of them rank.exchange | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.4 | 20.4 | 479 |
| of them attempt.ship-bulky | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 1.3 | 0.0 |
| of them store.time | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 3.9 | 31.0 |

### The jobs, at 1,279

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| contact_sheet json | 4.4 | 244 | 359 | 16.7 | 306 | 502 |
| preview mov | 3.5 | 77.5 | 81.8 | 3.0 | 159 | 354 |
| preview mp4 | 6.0 | 106 | 115 | 7.3 | 184 | 447 |
| thumbnail heic | 21.3 | 155 | 192 | 43.2 | 267 | 469 |
| thumbnail jpg | 60.1 | 28.0 | 36.8 | 23.4 | 109 | 274 |
| transcode m4a | 4.7 | 128 | 130 | 6.5 | 210 | 364 |

**At 1,279,** the slowest 129 by their longest phase: {'client, HTTP': 66, 'commit': 62, 'tasks': 1};
by job: {'thumbnail jpg': 64, 'thumbnail heic': 28, 'transcode m4a': 12, 'contact_sheet json': 11}; by source: {'0/media/photo-0000.jpg': 4, '6/media/photo-0000.jpg': 3, '2/media/photo-0000.jpg': 2}.
1 gateways refused 2 calls, and one of them 2.

### Where they spent most, at 1,279

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7 | 12 | 81.8 | 103 | 52.6 | 0.8 | 1.0 | 20.7 | 307 | 47.5 |
| 15 | 11 | 63.3 | 136 | 49.5 | 0.9 | 2.4 | 18.0 | 357 | 53.3 |
| 0 | 9 | 77.1 | 93.5 | 46.5 | 0.9 | 4.4 | 19.7 | 228 | 53.2 |
| 9 | 9 | 63.1 | 125 | 51.7 | 0.6 | 0.4 | 19.9 | 316 | 48.3 |
| median | 5 | 77.1 | 108 | 50.5 | 0.8 | 1.4 | 17.7 | 297 | 53.3 |

**At 1,279,** the slowest 225 by their longest phase: {'compute': 120, 'tasks': 66, 'pull': 18, 'commit': 11, 'look_up': 9};
by job: {'thumbnail heic': 120, 'contact_sheet json': 67, 'preview mp4': 17, 'thumbnail jpg': 10}; by source: {'6/media/photo-0003.heic': 4, '17/media/photo-0003.heic': 4, '1/media/photo-0019.heic': 4}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 1,279

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | 26 | 90.1 | 97.7 | 49.5 | 1.6 | 1.3 | 10.5 | 239 | 57.4 |
| 11 | 18 | 80.1 | 93.4 | 42.5 | 1.5 | 12.5 | 13.8 | 261 | 59.9 |
| 18 | 18 | 81.1 | 105 | 55.5 | 1.0 | 1.6 | 10.8 | 300 | 54.4 |
| 22 | 17 | 75.2 | 41.5 | 33.2 | 0.6 | 28.8 | 14.4 | 251 | 68.5 |
| median | 9 | 77.1 | 110 | 52.5 | 0.9 | 1.3 | 14.5 | 305 | 55.2 |

**At 1,279,** the slowest 353 by their longest phase: {'compute': 195, 'tasks': 83, 'queue': 40, 'pull': 13, 'commit': 11};
by job: {'thumbnail heic': 157, 'contact_sheet json': 83, 'thumbnail jpg': 44, 'transcode m4a': 34}; by source: {'14/media/photo-0003.heic': 7, '5/media/photo-0003.heic': 7, '0/media/clip-0000.mp4': 5}.
1 gateways refused 649 calls, and one of them 649.

### Where they spent most, at 1,279

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 22 | 42 | 75.2 | 54.3 | 42.0 | 0.6 | 24.3 | 8.0 | 285 | 66.2 |
| 12 | 32 | 90.1 | 330 | 43.7 | 0.9 | 1.9 | 8.9 | 197 | 60.3 |
| 11 | 32 | 80.1 | 311 | 33.3 | 0.8 | 18.1 | 11.7 | 247 | 63.0 |
| 23 | 19 | 67.8 | 414 | 50.3 | 0.7 | 0.9 | 12.0 | 221 | 52.6 |
| median | 13 | 77.1 | 355 | 51.6 | 0.6 | 1.5 | 8.9 | 291 | 59.8 |

**At 1,279,** the slowest 65 by their longest phase: {'compute': 47, 'tasks': 14, 'pull': 3, 'commit': 1};
by job: {'thumbnail heic': 42, 'contact_sheet json': 14, 'preview mp4': 6, 'preview mov': 1}; by source: {'13/media/photo-0003.heic': 3, '10/media/photo-0003.heic': 2, '9/media/sheet-0002.json': 2}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 1,279

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 8 | 82.9 | 97.5 | 48.1 | 0.6 | 2.9 | 17.8 | 191 | 50.7 |
| 16 | 7 | 90.1 | 92.9 | 51.3 | 0.4 | 1.5 | 17.0 | 212 | 48.4 |
| 17 | 7 | 70.5 | 103 | 45.6 | 0.2 | 10.7 | 13.6 | 299 | 55.5 |
| 21 | 6 | 82.0 | 96.2 | 46.8 | 0.1 | 11.8 | 15.2 | 228 | 57.2 |
| median | 2 | 77.1 | 109 | 49.7 | 0.3 | 0.9 | 17.0 | 299 | 51.4 |

**At 1,279,** the slowest 346 by their longest phase: {'commit': 162, 'look_up': 121, 'tasks': 47, 'pull': 8, 'rest': 5};
by job: {'thumbnail jpg': 221, 'contact_sheet json': 61, 'thumbnail heic': 34, 'preview mp4': 16}; by source: {'18/media/photo-0002.jpg': 26, '3/media/photo-0005.jpg': 20, '19/media/photo-0004.jpg': 18}.
5 gateways refused 24 calls, and one of them 15.

### Where they spent most, at 1,279

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 22 | 69.0 | 123 | 56.2 | 1.4 | 1.1 | 9.1 | 384 | 65.9 |
| 19 | 22 | 70.7 | 101 | 52.5 | 1.5 | 4.5 | 8.2 | 314 | 66.6 |
| 18 | 21 | 81.1 | 92.4 | 50.4 | 1.8 | 2.7 | 6.7 | 272 | 68.5 |
| 20 | 21 | 71.9 | 108 | 56.0 | 1.9 | 1.3 | 7.1 | 339 | 65.1 |
| median | 15 | 77.1 | 100 | 50.7 | 1.7 | 2.0 | 8.2 | 300 | 66.4 |

**At 1,279,** the slowest 151 by their longest phase: {'commit': 65, 'pull': 28, 'tasks': 20, 'look_up': 13, 'shipping': 10};
by job: {'thumbnail jpg': 57, 'thumbnail heic': 49, 'contact_sheet json': 25, 'preview mp4': 7}; by source: {'4/media/photo-0015.heic': 6, '20/media/photo-0003.heic': 4, '19/media/sheet-0000.json': 3}.
1 gateways refused 38 calls, and one of them 38.

### Where they spent most, at 1,279

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 7 | 23 | 81.8 | 61.8 | 40.1 | 1.4 | 0.5 | 35.7 | 59.3 | 34.1 |
| 16 | 20 | 90.1 | 95.7 | 52.9 | 1.3 | 1.3 | 7.8 | 270 | 64.8 |
| 19 | 11 | 70.7 | 103 | 55.4 | 1.0 | 1.9 | 8.3 | 322 | 66.4 |
| 13 | 10 | 75.2 | 122 | 50.7 | 1.0 | 0.5 | 10.2 | 409 | 65.4 |
| median | 5 | 77.1 | 103 | 52.9 | 1.0 | 1.3 | 7.8 | 275 | 68.2 |

**At 1,279,** the slowest 42 by their longest phase: {'commit': 22, 'client, HTTP': 20};
by job: {'thumbnail jpg': 29, 'thumbnail heic': 7, 'contact_sheet json': 4, 'preview mp4': 2}; by source: {'7/media/photo-0000.jpg': 3, '17/media/photo-0006.jpg': 2, '6/media/photo-0008.jpg': 1}.
7 gateways refused 34 calls, and one of them 12.

### Where they spent most, at 1,279

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 13 | 5 | 75.2 | 142 | 60.3 | 0.8 | 0.9 | 11.5 | 474 | 28.9 |
| 10 | 4 | 78.3 | 114 | 62.7 | 1.4 | 1.8 | 6.7 | 338 | 33.6 |
| 19 | 4 | 70.7 | 131 | 66.4 | 0.6 | 0.6 | 8.6 | 397 | 30.8 |
| 4 | 3 | 82.9 | 117 | 61.2 | 0.9 | 1.3 | 8.2 | 280 | 34.1 |
| median | 2 | 77.1 | 114 | 60.3 | 0.8 | 1.5 | 8.5 | 312 | 30.5 |

**At 1,279,** the slowest 9 by their longest phase: {'commit': 6, 'compute': 2, 'tasks': 1};
by job: {'thumbnail heic': 4, 'thumbnail jpg': 4, 'contact_sheet json': 1}; by source: {'3/media/sheet-0000.json': 1, '17/media/photo-0003.heic': 1, '11/media/photo-0007.heic': 1}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 1,279

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9 | 2 | 63.1 | 130 | 56.9 | 0.4 | 0.3 | 22.3 | 332 | 25.9 |
| 3 | 1 | 76.4 | 128 | 57.8 | 0.4 | 0.7 | 19.5 | 332 | 24.3 |
| 23 | 1 | 67.8 | 76.3 | 41.4 | 1.1 | 2.6 | 32.0 | 164 | 28.9 |
| 16 | 1 | 90.1 | 100 | 57.9 | 0.6 | 0.4 | 19.7 | 247 | 20.3 |
| median | 0 | 77.1 | 104 | 53.8 | 0.4 | 1.1 | 21.4 | 283 | 24.3 |

**At 3,198,** the slowest 1 by their longest phase: {'queue': 1};
by job: {'thumbnail heic': 1}; by source: {'4/media/photo-0007.heic': 1}.
24 gateways refused 52,803 calls, and one of them 3,553.

### Where they spent most, at 3,198

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 22 | 1 | 75.2 | 121 | 61.5 | 0.7 | 14.4 | 2.5 | 257 | 26.8 |
| median | 0 | 77.1 | 111 | 71.2 | 0.4 | 3.4 | 2.1 | 211 | 17.4 |

**At 1,279,** the slowest 0 by their longest phase: {};
by job: {}; by source: {}.
12 gateways refused 48 calls, and one of them 7.

### Where they spent most, at 1,279

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| median | 0 | 77.1 | 101 | 52.3 | 0.1 | 1.1 | 26.6 | 281 | 20.8 |
