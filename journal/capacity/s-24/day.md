24 machines with 192 cores, and 2 clients, of which 2 finished.
The native limit is 2,604 a second, or 13.6 a core.
Outputs read back: 7,567. Wrong: 0.
Single calls are one in 8. {'25 17 AMD EPYC': 24}

### The machines

|  | least | 10% | median | 90% | most |
| --- | --- | --- | --- | --- | --- |
| Native CPU a request, ms | 63.2 | 64.9 | 75.0 | 82.8 | 86.7 |
| Direct reads, MiB/s | 1,121 | 1,517 | 1,971 | 2,278 | 2,335 |
| One stream, MiB/s | 14.7 | 15.1 | 20.4 | 37.1 | 48.0 |

### The steps

| Offered | s | % of 1,640 | On time, a core | On time | p50 ms | p99 ms | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1,312 | 20 | 80.0 | 5.57 | 81.42% | 417 | 3670 | {'late': 3516, 'refused overloaded': 1367} |
| 1,312 | 35 | 80.0 | 6.78 | 99.69% | 218 | 813 | {'late': 140} |
| 1,312 | 55 | 80.0 | 6.74 | 98.77% | 365 | 883 | {'refused overloaded': 538, 'late': 350} |
| 1,312 | 10 | 80.0 | 6.59 | 96.12% | 258 | 6471 | {'late': 510} |
| 1,312 | 55 | 80.0 | 5.99 | 87.49% | 325 | 16894 | {'late': 4899, 'refused service_unavailable': 1904, 'refused overloaded': 1820, 'failed timed_out': 422} |
| 1,312 | 25 | 80.0 | 6.56 | 95.90% | 296 | 1320 | {'refused overloaded': 817, 'late': 529} |
| 1,312 | 50 | 80.0 | 6.43 | 94.23% | 409 | 10290 | {'refused overloaded': 2287, 'late': 1493, 'refused service_unavailable': 1} |
| 1,312 | 30 | 80.0 | 6.81 | 99.71% | 243 | 811 | {'late': 115} |
| 3,280 | 30 | 200 | 7.74 | 45.24% | 462 | 1275 | {'refused overloaded': 52783, 'late': 1212} |
| 1,312 | 20 | 80.0 | 6.81 | 99.51% | 220 | 662 | {'refused overloaded': 128, 'late': 2} |

### Each 10 s

| From | Offered | On time | Others | Down | Viral calls on time |
| --- | --- | --- | --- | --- | --- |
| 0 | 1,316 | 68.12% | {'late': 3257, 'refused overloaded': 939} |  | 749 of 1,069 |
| 10 | 1,311 | 94.76% | {'refused overloaded': 428, 'late': 259} |  | 1,166 of 1,168 |
| 20 | 1,319 | 99.10% | {'late': 119} | s5 | 1,212 of 1,215 |
| 30 | 1,302 | 99.84% | {'late': 21} | s5 | 1,149 of 1,149 |
| 40 | 1,290 | 100.00% |  | s5 | 1,243 of 1,243 |
| 50 | 1,314 | 99.76% | {'late': 31} | s5 | 15,965 of 29,268 |
| 60 | 1,309 | 99.30% | {'late': 77, 'refused overloaded': 14} | s5 | 40,283 of 49,818 |
| 70 | 1,312 | 95.46% | {'refused overloaded': 521, 'late': 75} |  | 55,707 of 60,140 |
| 80 | 1,319 | 98.98% | {'late': 134, 'refused overloaded': 1} | s11 | 59,477 of 59,660 |
| 90 | 1,310 | 99.82% | {'late': 22, 'refused overloaded': 2} | s11 | 59,777 of 59,778 |
| 100 | 1,300 | 99.92% | {'late': 11} | s11 | 60,309 of 60,309 |
| 110 | 1,315 | 96.12% | {'late': 510} | s11 |  |
| 120 | 1,334 | 95.27% | {'late': 631} | s11 |  |
| 130 | 1,306 | 98.67% | {'late': 158, 'failed timed_out': 8, 'refused service_unavailable': 5} |  |  |
| 140 | 1,309 | 88.31% | {'refused service_unavailable': 650, 'failed timed_out': 399, 'late': 283} | s4 |  |
| 150 | 1,293 | 88.27% | {'late': 844, 'refused service_unavailable': 657, 'failed timed_out': 15} | s4 |  |
| 160 | 1,340 | 84.82% | {'late': 1142, 'refused service_unavailable': 529, 'refused overloaded': 363} | s4 |  |
| 170 | 1,301 | 68.53% | {'refused overloaded': 2071, 'late': 1959, 'refused service_unavailable': 63} | s4 |  |
| 180 | 1,305 | 99.74% | {'late': 33, 'refused overloaded': 1} | s4 |  |
| 190 | 1,325 | 97.14% | {'late': 378, 'refused overloaded': 1} |  |  |
| 200 | 1,332 | 96.67% | {'late': 433, 'refused overloaded': 11} |  |  |
| 210 | 1,310 | 92.97% | {'late': 689, 'refused overloaded': 232} |  |  |
| 220 | 1,295 | 89.46% | {'refused overloaded': 1165, 'late': 200} |  |  |
| 230 | 1,323 | 92.82% | {'refused overloaded': 849, 'late': 101} |  |  |
| 240 | 1,293 | 99.22% | {'late': 70, 'refused overloaded': 30, 'refused service_unavailable': 1} |  |  |
| 250 | 1,315 | 99.60% | {'late': 52} |  |  |
| 260 | 1,303 | 99.84% | {'late': 21} |  |  |
| 270 | 1,317 | 99.68% | {'late': 42} |  |  |
| 280 | 3,310 | 40.51% | {'refused overloaded': 18574, 'late': 1114} |  |  |
| 290 | 3,286 | 47.42% | {'refused overloaded': 17215, 'late': 63} |  |  |
| 300 | 3,264 | 47.84% | {'refused overloaded': 16994, 'late': 35} |  |  |
| 310 | 1,316 | 99.02% | {'refused overloaded': 128, 'late': 1} |  |  |
| 320 | 1,313 | 99.99% | {'late': 1} |  |  |

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 0.1 | 0.1 | 0.4 | [5, 0, 23] |
| probed | 0.1 | 0.1 | 0.4 | [5, 0, 23] |
| started | 0.1 | 0.1 | 0.4 | [5, 0, 23] |
| stocked | 0.1 | 0.1 | 2.4 | [0, 5, 23] |
| warm, from the load's start | 10.0 | 10.0 | 10.0 | [23, 22, 21] |
| drained, from its end | 0.4 | 0.5 | 0.7 | [22, 16, 3] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 1,312 | 1,312 | 1,312 | 1,312 | 1,312 | 1,312 | 1,312 | 1,312 | 3,280 | 1,312 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.3 | 0.2 | 0.3 | 0.2 | 0.3 | 0.3 | 0.3 | 0.2 | 0.2 | 0.2 |
| arrival | 0.6 | 0.3 | 0.5 | 0.4 | 0.4 | 0.5 | 0.4 | 0.3 | 0.3 | 0.5 |
| look_up | 41.1 | 18.0 | 23.2 | 21.9 | 29.9 | 29.4 | 28.9 | 24.5 | 22.8 | 19.0 |
| placement | 11.2 | 5.4 | 9.1 | 7.5 | 9.0 | 8.2 | 10.5 | 6.7 | 9.7 | 4.7 |
| shipping | 19.5 | 12.0 | 14.5 | 14.6 | 15.7 | 15.4 | 14.7 | 14.1 | 12.9 | 12.4 |
| queue | 34.0 | 12.7 | 64.5 | 14.8 | 27.3 | 21.6 | 98.1 | 9.8 | 192 | 9.5 |
| disk | 3.8 | 2.5 | 2.8 | 3.2 | 3.1 | 3.4 | 2.7 | 2.9 | 2.6 | 2.8 |
| pull | 4.9 | 1.4 | 2.8 | 2.1 | 3.3 | 2.1 | 3.1 | 1.7 | 2.4 | 0.6 |
| compute | 144 | 79.0 | 110 | 75.4 | 114 | 96.3 | 120 | 79.9 | 103 | 72.4 |
| tasks | 11.2 | 5.4 | 7.2 | 7.4 | 7.6 | 8.4 | 10.1 | 7.3 | 5.8 | 7.8 |
| write | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| commit | 135 | 80.6 | 128 | 108 | 114 | 111 | 119 | 93.1 | 110 | 85.3 |
| handler | 0.8 | 0.5 | 0.7 | 0.5 | 0.6 | 0.7 | 0.7 | 0.6 | 0.6 | 0.5 |
| client, HTTP | 26.2 | 8.6 | 10.6 | 11.2 | 10.6 | 8.8 | 9.8 | 10.4 | 7.9 | 12.3 |
| rest | -12.3 | -7.0 | -8.9 | -8.4 | -10.2 | -9.0 | -9.4 | -8.4 | -7.2 | -7.5 |
| **all** | 420 | 220 | 365 | 259 | 326 | 297 | 409 | 243 | 463 | 220 |
| native CPU | 102 | 67.7 | 77.5 | 57.5 | 88.1 | 76.2 | 89.2 | 67.7 | 78.9 | 62.0 |
| ran twice, % | 1.1 | 0.0 | 0.1 | 0.0 | 0.2 | 0.1 | 0.1 | 0.1 | 0.0 | 0.0 |

### The slowest 1% of successes, mean ms

| Offered | 1,312 | 1,312 | 1,312 | 1,312 | 1,312 | 1,312 | 1,312 | 1,312 | 3,280 | 1,312 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 1.9 | 2.0 | 0.2 | 0.1 | 0.7 | 0.5 | 0.3 | 0.3 | 0.2 | 0.1 |
| arrival | 6.5 | 3.2 | 1.0 | 0.7 | 3.8 | 0.3 | 0.6 | 1.6 | 1.7 | 0.4 |
| look_up | 59.0 | 68.8 | 59.8 | 29.3 | 9,395 | 923 | 31.5 | 88.5 | 40.4 | 29.9 |
| placement | 19.4 | 12.2 | 7.6 | 517 | 23.9 | 10.1 | 11.3 | 7.6 | 9.8 | 8.8 |
| shipping | 50.1 | 37.9 | 23.8 | 15.4 | 66.0 | 29.7 | 24.5 | 50.7 | 20.8 | 13.2 |
| queue | 380 | 22.8 | 97.4 | 2,627 | 373 | 63.3 | 73.1 | 23.5 | 693 | 42.6 |
| disk | 9.4 | 7.8 | 6.9 | 0.2 | 100 | 23.1 | 6.2 | 23.2 | 8.5 | 3.9 |
| pull | 0.0 | 20.1 | 44.5 | 6,409 | 56.6 | 10.2 | 4.5 | 24.6 | 8.0 | 71.8 |
| compute | 221 | 298 | 353 | 269 | 156 | 214 | 124 | 216 | 155 | 279 |
| tasks | 50.8 | 161 | 150 | 0.0 | 4,768 | 377 | 33.1 | 223 | 388 | 176 |
| write | 0.2 | 0.2 | 0.1 | 0.4 | 5.8 | 0.1 | 0.1 | 0.1 | 0.2 | 0.1 |
| commit | 310 | 414 | 312 | 105 | 3,435 | 878 | 117 | 332 | 165 | 148 |
| handler | 2.1 | 1.4 | 1.1 | 1.2 | 2.8 | 1.9 | 0.7 | 1.6 | 1.1 | 0.8 |
| client, HTTP | 3,110 | 21.0 | 22.9 | 10.0 | 1,395 | 36,434 | 31,696 | 20.2 | 23.2 | 15.4 |
| rest | -36.9 | -26.8 | -16.6 | 166 | 2,191 | -395 | -15.7 | -56.9 | -10.7 | -31.4 |
| **all** | 4,183 | 1,044 | 1,063 | 10,149 | 21,973 | 38,571 | 32,107 | 955 | 1,504 | 758 |
| native CPU | 92.1 | 157 | 170 | 145 | 110 | 101 | 98.5 | 163 | 101 | 196 |
| ran twice, % | 12.5 | 8.6 | 3.3 | 0.0 | 8.2 | 15.0 | 2.5 | 10.0 | 1.7 | 6.1 |

### The machines' time, %

| Offered | 1,312 | 1,312 | 1,312 | 1,312 | 1,312 | 1,312 | 1,312 | 1,312 | 3,280 | 1,312 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| guest | 49.7 | 51.4 | 52.1 | 52.6 | 50.1 | 51.8 | 50.8 | 53.1 | 64.7 | 53.6 |
| jit | 0.7 | 1.0 | 1.1 | 1.8 | 1.8 | 1.4 | 0.4 | 0.4 | 0.3 | 0.1 |
| gc | 0.1 | 0.1 | 0.2 | 0.2 | 0.2 | 0.2 | 0.1 | 0.1 | 0.1 | 0.1 |
| kernel, for the node | 7.4 | 6.7 | 8.7 | 7.2 | 8.1 | 7.1 | 6.6 | 7.1 | 8.1 | 6.7 |
| platform | 8.9 | 8.6 | 12.7 | 9.3 | 10.1 | 9.1 | 7.8 | 9.1 | 9.3 | 8.4 |
| other programs | 7.3 | 7.7 | 9.3 | 8.2 | 8.9 | 8.0 | 6.7 | 8.4 | 8.3 | 7.8 |
| steal | 13.7 | 6.8 | 6.5 | 7.5 | 7.4 | 9.7 | 9.1 | 7.4 | 6.0 | 8.0 |
| iowait | 0.7 | 0.9 | 0.5 | 1.9 | 2.1 | 0.7 | 0.3 | 1.2 | 0.2 | 1.1 |
| idle | 11.3 | 16.8 | 9.0 | 11.5 | 11.4 | 12.0 | 18.2 | 13.3 | 3.0 | 14.1 |
| busy: least | 83.1 | 10.0 | 42.6 | 64.7 | 39.8 | 78.5 | 10.0 | 80.2 | 94.9 | 79.4 |
| busy: median | 88.2 | 85.4 | 92.7 | 88.7 | 89.5 | 88.5 | 94.6 | 86.0 | 96.9 | 84.9 |
| busy: most | 91.5 | 88.9 | 95.2 | 91.7 | 92.2 | 92.2 | 96.9 | 90.2 | 98.0 | 89.6 |
| busiest client | 69.1 | 42.1 | 71.5 | 27.0 | 48.0 | 31.5 | 36.6 | 43.8 | 47.8 | 63.5 |
| disk has requests | 31.7 | 24.9 | 25.3 | 25.5 | 24.8 | 28.0 | 24.1 | 28.7 | 24.7 | 27.8 |

### Calls on a machine in each phase, on average

| Offered | 1,312 | 1,312 | 1,312 | 1,312 | 1,312 | 1,312 | 1,312 | 1,312 | 3,280 | 1,312 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.0 | 0.0 | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| arrival | 0.0 | 0.0 | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| look_up | 3.0 | 1.5 | 18.6 | 2.0 | 24.5 | 2.7 | 2.4 | 1.8 | 2.5 | 1.3 |
| placement | 0.8 | 0.4 | 0.8 | 0.5 | 0.7 | 0.6 | 0.8 | 0.5 | 1.0 | 0.3 |
| shipping | 1.4 | 0.9 | 1.0 | 1.0 | 1.3 | 1.2 | 1.2 | 1.2 | 1.3 | 0.9 |
| queue | 5.4 | 1.0 | 5.1 | 1.0 | 5.5 | 3.6 | 6.9 | 0.7 | 18.5 | 1.1 |
| disk | 0.3 | 0.2 | 0.2 | 0.2 | 0.6 | 0.8 | 0.2 | 0.2 | 0.3 | 0.2 |
| pull | 0.4 | 0.2 | 0.3 | 0.5 | 3.1 | 0.5 | 0.3 | 0.2 | 0.2 | 0.2 |
| compute | 6.5 | 6.0 | 7.4 | 6.2 | 6.6 | 6.6 | 6.5 | 6.3 | 8.1 | 6.1 |
| tasks | 1.4 | 0.8 | 1.1 | 0.8 | 6.6 | 2.2 | 1.3 | 0.9 | 3.0 | 0.8 |
| write | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| commit | 8.0 | 4.9 | 32.1 | 6.6 | 13.2 | 6.6 | 7.6 | 5.5 | 7.2 | 4.5 |
| handler | 0.1 | 0.0 | 0.2 | 0.0 | 0.1 | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 |

### For each success

| Offered | 1,312 | 1,312 | 1,312 | 1,312 | 1,312 | 1,312 | 1,312 | 1,312 | 3,280 | 1,312 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all CPU, ms | 114 | 111 | 124 | 115 | 122 | 116 | 110 | 114 | 114 | 112 |
| native CPU | 80.2 | 79.2 | 79.2 | 77.2 | 78.2 | 77.4 | 78.9 | 78.0 | 85.0 | 81.1 |
| threads: guest | 83.6 | 80.3 | 82.8 | 81.5 | 83.9 | 83.5 | 82.8 | 82.6 | 86.7 | 83.6 |
| threads: jit | 1.3 | 1.6 | 1.7 | 2.8 | 2.9 | 2.2 | 0.7 | 0.6 | 0.4 | 0.2 |
| threads: gc | 0.2 | 0.2 | 0.4 | 0.3 | 0.3 | 0.3 | 0.2 | 0.2 | 0.2 | 0.2 |
| threads: virtual | 10.9 | 10.3 | 15.3 | 10.5 | 12.8 | 10.8 | 9.6 | 10.6 | 9.4 | 10.5 |
| threads: transport | 3.5 | 3.4 | 3.6 | 3.7 | 4.3 | 3.6 | 3.1 | 3.6 | 2.8 | 3.4 |
| threads: http | 0.6 | 0.3 | 1.4 | 0.5 | 0.4 | 0.4 | 0.3 | 0.3 | 0.6 | 0.3 |
| threads: disk | 1.5 | 1.3 | 1.4 | 1.5 | 1.5 | 1.4 | 1.3 | 1.5 | 1.2 | 1.4 |
| threads: raft | 2.6 | 2.5 | 3.6 | 2.8 | 2.5 | 2.7 | 2.1 | 2.8 | 2.3 | 2.5 |
| threads: rocksdb | 1.4 | 1.6 | 1.3 | 1.2 | 1.5 | 1.5 | 1.6 | 1.6 | 1.2 | 1.0 |
| threads: other | 0.6 | 0.7 | 0.6 | 0.8 | 0.9 | 0.8 | 0.6 | 0.8 | 0.5 | 0.5 |
| other programs | 11.9 | 11.7 | 14.0 | 12.2 | 14.2 | 12.4 | 10.5 | 12.6 | 10.6 | 11.8 |
| read, KiB | 4,212 | 4,563 | 4,381 | 4,567 | 4,444 | 4,609 | 4,194 | 4,853 | 3,745 | 4,760 |
| written, KiB | 707 | 725 | 663 | 656 | 650 | 773 | 610 | 791 | 602 | 617 |
| sent, KiB | 688 | 670 | 716 | 735 | 870 | 768 | 600 | 781 | 607 | 667 |
| requests between nodes | 13.4 | 13.6 | 18.1 | 13.2 | 19.8 | 13.6 | 12.1 | 13.7 | 12.9 | 13.3 |
| of them attempt.ship | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.2 | 1.1 |
| of them file.pull | 0.6 | 0.6 | 0.7 | 0.8 | 1.3 | 0.9 | 0.5 | 0.8 | 0.4 | 0.5 |
| of them file.push | 1.1 | 1.0 | 1.0 | 1.0 | 1.1 | 1.1 | 0.9 | 1.1 | 0.8 | 1.1 |
| of them file.seal | 0.5 | 0.4 | 0.4 | 0.4 | 0.5 | 0.5 | 0.4 | 0.5 | 0.4 | 0.5 |
| of them group.propose | 1.0 | 1.1 | 5.1 | 1.0 | 1.1 | 1.0 | 0.9 | 1.0 | 0.9 | 1.0 |
| of them group.query | 1.6 | 1.6 | 1.8 | 1.7 | 4.1 | 1.6 | 1.8 | 1.6 | 1.9 | 1.6 |
| of them invocation.claim | 0.9 | 0.8 | 0.8 | 0.8 | 1.0 | 0.8 | 0.8 | 0.9 | 0.8 | 0.8 |
| of them placement.inquire | 1.5 | 1.0 | 1.5 | 1.3 | 1.4 | 1.3 | 1.6 | 1.0 | 1.9 | 0.8 |
| of them raft.message | 1.1 | 1.2 | 1.5 | 1.0 | 1.1 | 1.1 | 0.9 | 1.2 | 1.0 | 1.2 |
| of them raft.term | 1.7 | 1.8 | 2.1 | 1.8 | 2.1 | 1.7 | 1.6 | 1.7 | 2.0 | 1.7 |
| of them task.report | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.5 | 0.3 |
| of them witness.testify | 1.9 | 2.5 | 1.3 | 1.8 | 2.0 | 2.0 | 1.2 | 2.3 | 1.2 | 2.7 |
| of them store.relay-locate | 0.0 | 0.0 | 0.2 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them attempt.alive | 0.0 | 0.0 | 0.0 | 0.0 | 0.7 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them group.who-leads | 0.0 | 0.0 | 0.0 | 0.0 | 1.6 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them map.sync | 0.0 | 0.0 | 0.0 | 0.0 | 0.2 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |

### The jobs, at 1,312

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| contact_sheet json | 5.0 | 195 | 362 | 15.0 | 472 | 5012 |
| preview mov | 3.5 | 67.0 | 86.2 | 2.5 | 248 | 11025 |
| preview mp4 | 5.9 | 88.9 | 118 | 5.8 | 284 | 6471 |
| thumbnail heic | 19.2 | 178 | 270 | 43.1 | 414 | 11616 |
| thumbnail jpg | 61.5 | 31.3 | 51.6 | 26.4 | 194 | 2796 |
| transcode m4a | 4.9 | 131 | 178 | 7.2 | 352 | 6215 |

