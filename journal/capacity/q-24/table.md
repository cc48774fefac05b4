24 machines with 192 cores, and 2 clients, of which 2 finished.
The native limit is 2,085 a second, or 10.9 a core.
Outputs read back: 2,751. Wrong: 0.
Single calls are one in 2. {'25 17 AMD EPYC': 24}

### The machines

|  | least | 10% | median | 90% | most |
| --- | --- | --- | --- | --- | --- |
| Native CPU a request, ms | 74.1 | 78.2 | 94.1 | 106 | 116 |
| Direct reads, MiB/s | 1,931 | 2,212 | 2,854 | 3,841 | 4,116 |
| One stream, MiB/s | 69.1 | 94.8 | 202 | 272 | 333 |

### The steps

| Offered | s | % of limit | On time, a core | On time | p50 ms | p99 ms | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 208 | 15 | 10.0 | 1.03 | 97.25% | 190 | 1461 | {'late': 83, 'refused overloaded': 1} |
| 521 | 20 | 25.0 | 2.72 | 99.98% | 166 | 594 | {'late': 2} |
| 730 | 35 | 35.0 | 3.79 | 99.99% | 173 | 630 | {'late': 2} |
| 938 | 15 | 45.0 | 4.85 | 99.95% | 176 | 617 | {'late': 7} |
| 1,147 | 15 | 55.0 | 5.90 | 99.71% | 291 | 834 | {'late': 43, 'refused overloaded': 7} |
| 1,272 | 15 | 61.0 | 6.02 | 90.28% | 675 | 1242 | {'refused overloaded': 1025, 'late': 841} |
| 1,376 | 15 | 66.0 | 6.38 | 89.77% | 392 | 864 | {'refused overloaded': 2017, 'late': 76} |
| 1,459 | 15 | 70.0 | 6.52 | 85.56% | 610 | 979 | {'refused overloaded': 3039, 'late': 133} |
| 1,543 | 15 | 74.0 | 6.15 | 76.24% | 545 | 1107 | {'refused overloaded': 4993, 'late': 529} |
| 1,626 | 15 | 78.0 | 6.29 | 74.62% | 486 | 988 | {'refused overloaded': 6034, 'late': 128} |
| 2,919 | 20 | 140 | 5.47 | 36.07% | 435 | 1109 | {'refused overloaded': 36824, 'late': 415} |
| 1,147 | 20 | 55.0 | 5.93 | 98.82% | 279 | 775 | {'refused overloaded': 248, 'late': 23} |
| 1,167 | 60 | 56.0 | 6.11 | 99.69% | 370 | 837 | {'late': 216, 'refused overloaded': 6} |

On time in each 5 s, %: 91.6 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 99.9 100.0 100.0 99.9 100.0 100.0 99.7 99.7 99.7 98.3 87.4 85.3 89.2 89.3 90.7 86.9 84.4 85.3 76.3 73.0 79.4 76.2 74.2 73.4 34.0 36.8 36.1 37.4 95.7 99.9 99.8 99.9 99.7 99.3 99.6 99.7 99.7 99.8 99.9 99.5 99.6 99.7 99.9 99.9

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 0.1 | 0.2 | 0.4 | [22, 2, 20] |
| probed | 10.4 | 12.3 | 13.4 | [7, 2, 22] |
| started | 21.8 | 23.9 | 25.4 | [15, 11, 20] |
| stocked | 30.7 | 33.5 | 34.9 | [8, 15, 7] |
| warm, from the load's start | 55.0 | 55.0 | 60.0 | [2, 23, 22] |
| drained, from its end | 0.4 | 0.6 | 1.0 | [17, 13, 11] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 208 | 521 | 730 | 938 | 1,147 | 1,272 | 1,376 | 1,459 | 1,543 | 1,626 | 2,919 | 1,147 | 1,167 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.5 | 0.3 | 0.3 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 |
| arrival | 1.4 | 0.7 | 0.6 | 0.5 | 0.6 | 0.5 | 0.4 | 0.4 | 0.4 | 0.4 | 0.4 | 0.4 | 0.4 |
| look_up | 14.9 | 15.1 | 15.2 | 14.7 | 18.9 | 17.8 | 16.5 | 18.8 | 17.9 | 21.2 | 18.4 | 18.9 | 16.2 |
| placement | 1.6 | 0.9 | 1.2 | 2.3 | 10.9 | 10.4 | 10.9 | 10.7 | 9.7 | 11.8 | 11.0 | 9.5 | 9.4 |
| shipping | 11.3 | 9.6 | 9.5 | 9.3 | 10.9 | 10.0 | 10.0 | 10.4 | 9.5 | 11.3 | 9.5 | 10.4 | 8.9 |
| queue | 2.0 | 2.2 | 2.7 | 4.1 | 38.6 | 404 | 116 | 344 | 227 | 195 | 133 | 29.4 | 93.4 |
| disk | 4.2 | 2.8 | 2.6 | 2.5 | 3.3 | 2.5 | 2.5 | 2.6 | 2.6 | 2.8 | 2.8 | 3.0 | 2.5 |
| pull | 0.0 | 0.0 | 0.0 | 0.3 | 1.6 | 2.1 | 1.7 | 1.3 | 3.8 | 1.8 | 3.7 | 1.9 | 2.4 |
| compute | 94.4 | 75.9 | 79.2 | 79.5 | 103 | 132 | 130 | 123 | 143 | 129 | 142 | 105 | 132 |
| tasks | 1.8 | 0.0 | 0.7 | 0.5 | 3.1 | 15.3 | 3.2 | 7.2 | 31.5 | 6.5 | 13.8 | 1.3 | 8.1 |
| write | 0.4 | 0.2 | 0.2 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| commit | 54.1 | 56.6 | 60.0 | 61.5 | 99.2 | 91.1 | 98.9 | 95.1 | 98.8 | 104 | 98.7 | 97.7 | 93.8 |
| handler | 1.3 | 0.8 | 0.7 | 0.6 | 0.7 | 0.8 | 0.6 | 0.7 | 0.7 | 0.7 | 0.7 | 0.6 | 0.6 |
| client, HTTP | 11.0 | 9.9 | 9.2 | 8.4 | 8.8 | 8.4 | 9.0 | 10.7 | 9.0 | 10.5 | 9.1 | 9.0 | 7.9 |
| rest | -6.5 | -7.1 | -7.0 | -6.7 | -8.2 | -19.3 | -7.3 | -14.8 | -8.4 | -8.4 | -7.0 | -7.7 | -6.5 |
| **all** | 192 | 168 | 175 | 178 | 292 | 676 | 393 | 611 | 546 | 486 | 436 | 280 | 370 |
| native CPU | 107 | 85.1 | 86.1 | 82.4 | 97.4 | 103 | 112 | 96.0 | 131 | 105 | 123 | 96.5 | 122 |
| ran twice, % | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 4.8 | 0.0 | 2.5 | 0.4 | 0.1 | 0.0 | 0.0 | 0.0 |

### The slowest 1% of successes, mean ms

| Offered | 208 | 521 | 730 | 938 | 1,147 | 1,272 | 1,376 | 1,459 | 1,543 | 1,626 | 2,919 | 1,147 | 1,167 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 35.9 | 0.2 | 0.2 | 0.5 | 0.1 | 0.4 | 0.2 | 0.3 | 0.2 | 0.2 | 0.5 | 0.3 | 0.8 |
| arrival | 52.4 | 1.9 | 1.4 | 1.0 | 1.2 | 0.8 | 1.3 | 0.5 | 1.5 | 1.2 | 0.7 | 1.0 | 0.8 |
| look_up | 57.6 | 37.7 | 42.8 | 45.1 | 35.9 | 23.5 | 38.7 | 25.0 | 23.3 | 33.6 | 31.9 | 32.9 | 35.9 |
| placement | 68.6 | 1.1 | 2.4 | 6.7 | 14.8 | 8.4 | 14.7 | 9.8 | 10.0 | 16.9 | 10.0 | 17.0 | 14.4 |
| shipping | 164 | 24.0 | 23.9 | 23.3 | 20.2 | 18.6 | 25.5 | 13.9 | 15.3 | 24.1 | 14.3 | 23.0 | 26.1 |
| queue | 34.6 | 8.3 | 9.0 | 15.2 | 43.4 | 486 | 123 | 254 | 490 | 140 | 443 | 63.9 | 108 |
| disk | 19.5 | 12.2 | 12.9 | 19.4 | 14.1 | 13.2 | 12.1 | 5.9 | 7.0 | 8.5 | 8.7 | 10.6 | 10.3 |
| pull | 1.8 | 0.0 | 0.8 | 26.2 | 62.5 | 8.4 | 26.3 | 15.4 | 14.2 | 45.5 | 12.1 | 57.5 | 39.4 |
| compute | 399 | 773 | 719 | 685 | 641 | 557 | 797 | 531 | 349 | 654 | 304 | 613 | 590 |
| tasks | 112 | 36.4 | 118 | 105 | 206 | 194 | 64.2 | 160 | 224 | 145 | 306 | 70.5 | 122 |
| write | 4.4 | 0.7 | 0.3 | 0.4 | 0.2 | 0.2 | 0.1 | 0.1 | 0.2 | 0.2 | 0.1 | 0.2 | 0.2 |
| commit | 124 | 135 | 112 | 113 | 145 | 127 | 141 | 129 | 116 | 162 | 127 | 138 | 153 |
| handler | 53.4 | 1.9 | 2.2 | 2.2 | 2.3 | 1.5 | 2.0 | 1.3 | 0.9 | 2.0 | 1.3 | 2.1 | 3.3 |
| client, HTTP | 490 | 9.4 | 10.1 | 12.0 | 10.3 | 12.8 | 9.9 | 11.7 | 13.5 | 14.4 | 26.4 | 11.5 | 13.5 |
| rest | 17.1 | -335 | -334 | -335 | -219 | -11.7 | -177 | -49.9 | -10.3 | -78.0 | -11.0 | -162 | -132 |
| **all** | 1,635 | 707 | 721 | 720 | 978 | 1,441 | 1,079 | 1,109 | 1,254 | 1,169 | 1,275 | 879 | 987 |
| native CPU | 142 | 252 | 255 | 243 | 257 | 209 | 228 | 243 | 190 | 242 | 176 | 231 | 227 |
| ran twice, % | 6.2 | 75.5 | 82.8 | 77.1 | 38.4 | 0.0 | 29.0 | 4.2 | 0.0 | 9.8 | 0.9 | 33.3 | 22.6 |

### The machines' time, %

| Offered | 208 | 521 | 730 | 938 | 1,147 | 1,272 | 1,376 | 1,459 | 1,543 | 1,626 | 2,919 | 1,147 | 1,167 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| guest | 10.3 | 26.5 | 37.7 | 47.9 | 58.9 | 64.6 | 65.2 | 66.4 | 65.8 | 65.8 | 65.3 | 60.7 | 61.5 |
| jit | 5.3 | 4.6 | 2.7 | 2.0 | 1.4 | 1.3 | 1.0 | 0.5 | 0.6 | 0.5 | 0.5 | 0.2 | 1.1 |
| gc | 0.3 | 0.1 | 0.2 | 0.2 | 0.3 | 0.2 | 0.2 | 0.2 | 0.2 | 0.1 | 0.1 | 0.1 | 0.1 |
| kernel, for the node | 2.5 | 4.1 | 4.8 | 5.6 | 7.4 | 8.4 | 7.2 | 7.8 | 7.7 | 7.6 | 7.3 | 6.9 | 7.2 |
| platform | 6.6 | 7.5 | 7.3 | 7.8 | 8.2 | 8.3 | 8.0 | 8.1 | 8.1 | 7.9 | 8.1 | 7.8 | 8.4 |
| other programs | 2.8 | 4.6 | 5.4 | 6.0 | 7.0 | 6.7 | 6.9 | 6.8 | 6.9 | 6.7 | 6.7 | 7.0 | 6.8 |
| steal | 10.8 | 12.4 | 11.9 | 9.4 | 9.1 | 8.0 | 8.6 | 7.9 | 8.0 | 8.9 | 9.3 | 9.2 | 8.4 |
| iowait | 0.7 | 1.2 | 1.3 | 1.1 | 0.5 | 0.1 | 0.2 | 0.1 | 0.1 | 0.1 | 0.1 | 0.5 | 0.3 |
| idle | 60.7 | 39.1 | 28.7 | 20.0 | 7.4 | 2.3 | 2.8 | 2.1 | 2.6 | 2.3 | 2.5 | 7.5 | 6.2 |
| busy: least | 18.3 | 36.5 | 45.7 | 63.2 | 87.4 | 96.3 | 93.9 | 96.2 | 95.4 | 96.0 | 95.6 | 90.0 | 39.8 |
| busy: median | 34.6 | 60.1 | 71.7 | 79.5 | 92.3 | 97.3 | 97.1 | 97.8 | 97.2 | 97.7 | 97.5 | 91.9 | 95.9 |
| busy: most | 64.6 | 82.3 | 86.2 | 89.7 | 95.9 | 99.7 | 99.5 | 99.5 | 99.0 | 99.5 | 99.2 | 93.7 | 97.4 |
| busiest client | 17.5 | 19.2 | 18.8 | 18.4 | 24.1 | 27.8 | 47.4 | 48.0 | 39.0 | 42.7 | 57.0 | 29.9 | 29.2 |
| disk has requests | 11.2 | 19.6 | 22.4 | 23.0 | 24.3 | 23.6 | 23.5 | 22.9 | 23.6 | 25.1 | 23.5 | 25.2 | 23.8 |

### Calls on a machine in each phase, on average

| Offered | 208 | 521 | 730 | 938 | 1,147 | 1,272 | 1,376 | 1,459 | 1,543 | 1,626 | 2,919 | 1,147 | 1,167 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| arrival | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| look_up | 0.2 | 0.4 | 0.6 | 0.7 | 1.1 | 1.2 | 1.2 | 1.3 | 1.3 | 1.4 | 1.4 | 1.2 | 1.1 |
| placement | 0.0 | 0.0 | 0.0 | 0.1 | 0.6 | 0.7 | 0.8 | 0.7 | 0.7 | 0.8 | 0.8 | 0.6 | 0.6 |
| shipping | 0.2 | 0.2 | 0.3 | 0.4 | 0.6 | 0.7 | 0.7 | 0.7 | 0.7 | 0.8 | 0.7 | 0.6 | 0.6 |
| queue | 0.0 | 0.1 | 0.1 | 0.2 | 1.8 | 25.2 | 7.1 | 21.9 | 18.7 | 12.4 | 10.4 | 1.8 | 6.0 |
| disk | 0.1 | 0.1 | 0.1 | 0.1 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 |
| pull | 0.0 | 0.0 | 0.0 | 0.1 | 0.3 | 0.1 | 0.2 | 0.1 | 0.2 | 0.2 | 0.2 | 0.3 | 0.2 |
| compute | 1.1 | 2.6 | 3.9 | 5.0 | 7.2 | 8.2 | 8.1 | 8.2 | 8.1 | 8.2 | 8.1 | 7.2 | 7.6 |
| tasks | 0.1 | 0.3 | 0.5 | 0.6 | 1.0 | 2.0 | 1.2 | 1.8 | 1.9 | 1.5 | 2.0 | 1.0 | 1.1 |
| write | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| commit | 0.5 | 1.0 | 1.5 | 2.0 | 4.4 | 4.5 | 5.2 | 5.1 | 4.8 | 5.5 | 4.4 | 4.4 | 4.8 |
| handler | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |

### For each success

| Offered | 208 | 521 | 730 | 938 | 1,147 | 1,272 | 1,376 | 1,459 | 1,543 | 1,626 | 2,919 | 1,147 | 1,167 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all CPU, ms | 264 | 175 | 153 | 143 | 140 | 142 | 138 | 137 | 141 | 140 | 157 | 139 | 139 |
| native CPU | 110 | 112 | 112 | 111 | 111 | 112 | 112 | 112 | 113 | 112 | 126 | 111 | 111 |
| threads: guest | 105 | 104 | 106 | 104 | 106 | 110 | 108 | 107 | 111 | 111 | 125 | 109 | 107 |
| threads: jit | 53.8 | 18.3 | 7.7 | 4.3 | 2.6 | 2.3 | 1.6 | 0.9 | 1.0 | 0.8 | 1.0 | 0.4 | 1.9 |
| threads: gc | 2.8 | 0.6 | 0.6 | 0.5 | 0.5 | 0.3 | 0.3 | 0.3 | 0.4 | 0.3 | 0.3 | 0.2 | 0.3 |
| threads: virtual | 32.2 | 16.2 | 12.3 | 10.8 | 11.1 | 10.4 | 10.3 | 10.2 | 10.4 | 10.4 | 11.7 | 10.8 | 10.3 |
| threads: transport | 9.8 | 5.2 | 4.4 | 3.8 | 3.8 | 3.2 | 3.3 | 3.2 | 3.3 | 3.3 | 3.5 | 3.8 | 3.5 |
| threads: http | 1.1 | 0.5 | 0.5 | 0.4 | 0.4 | 0.5 | 0.4 | 0.4 | 0.4 | 0.4 | 0.8 | 0.4 | 0.4 |
| threads: disk | 3.8 | 2.4 | 2.0 | 1.9 | 2.2 | 2.0 | 1.6 | 1.6 | 1.5 | 1.7 | 1.5 | 1.8 | 1.6 |
| threads: raft | 7.8 | 5.6 | 3.9 | 3.3 | 2.9 | 2.8 | 2.6 | 2.7 | 2.7 | 2.7 | 2.9 | 2.7 | 2.8 |
| threads: rocksdb | 0.4 | 0.4 | 0.5 | 0.5 | 0.4 | 0.6 | 0.4 | 0.5 | 0.5 | 0.5 | 0.9 | 0.7 | 1.5 |
| threads: other | 5.6 | 3.1 | 2.6 | 2.2 | 1.2 | 1.4 | 1.0 | 1.1 | 1.2 | 1.1 | 1.2 | 1.2 | 1.2 |
| other programs | 27.4 | 17.5 | 14.9 | 12.8 | 12.1 | 10.9 | 11.0 | 10.6 | 11.1 | 10.8 | 12.2 | 12.2 | 11.4 |
| read, KiB | 7,209 | 5,966 | 5,094 | 5,067 | 4,957 | 3,570 | 4,524 | 3,726 | 4,088 | 4,228 | 4,615 | 5,163 | 4,723 |
| written, KiB | 516 | 553 | 573 | 560 | 530 | 550 | 511 | 524 | 537 | 537 | 571 | 573 | 695 |
| sent, KiB | 550 | 558 | 571 | 610 | 818 | 644 | 704 | 636 | 681 | 679 | 719 | 857 | 756 |
| requests between nodes | 19.4 | 17.1 | 16.3 | 15.2 | 14.2 | 14.0 | 13.3 | 13.2 | 14.0 | 13.2 | 14.7 | 14.1 | 13.4 |
| of them attempt.ship | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.3 | 1.1 | 1.1 |
| of them file.push | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.2 | 1.1 | 1.1 | 1.2 | 1.1 | 0.9 | 1.2 | 1.1 |
| of them file.seal | 0.5 | 0.5 | 0.5 | 0.4 | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.4 | 0.5 | 0.5 |
| of them group.propose | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 |
| of them group.query | 1.5 | 1.6 | 1.5 | 1.5 | 1.6 | 1.6 | 1.6 | 1.6 | 1.6 | 1.6 | 1.9 | 1.6 | 1.6 |
| of them group.who-leads | 0.3 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them invocation.claim | 0.8 | 0.8 | 0.9 | 0.9 | 0.9 | 0.8 | 0.9 | 0.8 | 0.8 | 0.8 | 0.8 | 0.9 | 0.8 |
| of them map.sync | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them raft.message | 2.5 | 2.1 | 1.8 | 1.5 | 1.2 | 1.2 | 1.1 | 1.1 | 1.2 | 1.1 | 1.2 | 1.2 | 1.1 |
| of them raft.pulse | 0.9 | 0.2 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them raft.term | 2.1 | 1.9 | 1.8 | 1.8 | 1.8 | 1.8 | 1.8 | 1.8 | 1.8 | 1.8 | 2.1 | 1.8 | 1.8 |
| of them rank.exchange | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them task.report | 0.2 | 0.3 | 0.3 | 0.3 | 0.3 | 0.5 | 0.3 | 0.4 | 0.4 | 0.3 | 0.5 | 0.3 | 0.3 |
| of them witness.testify | 7.0 | 6.4 | 5.9 | 4.9 | 1.8 | 2.2 | 1.3 | 1.6 | 1.9 | 1.4 | 1.7 | 1.6 | 1.4 |
| of them placement.inquire | 0.0 | 0.0 | 0.1 | 0.3 | 1.9 | 1.9 | 2.1 | 1.9 | 1.9 | 2.0 | 2.3 | 1.8 | 1.9 |
| of them file.pull | 0.0 | 0.0 | 0.0 | 0.2 | 1.1 | 0.3 | 0.6 | 0.3 | 0.5 | 0.5 | 0.7 | 1.2 | 0.8 |

### The jobs, at 1,147

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| contact_sheet json | 5.3 | 268 | 422 | 14.2 | 487 | 1044 |
| preview mov | 3.6 | 193 | 260 | 6.0 | 398 | 991 |
| preview mp4 | 6.4 | 196 | 326 | 13.4 | 439 | 1067 |
| thumbnail heic | 19.6 | 216 | 307 | 38.5 | 429 | 941 |
| thumbnail jpg | 59.8 | 45.5 | 55.6 | 21.3 | 214 | 546 |
| transcode m4a | 5.2 | 149 | 198 | 6.6 | 371 | 814 |

**At 208,** the slowest 15 by their longest phase: {'compute': 6, 'client, HTTP': 6, 'tasks': 3};
by job: {'thumbnail jpg': 7, 'thumbnail heic': 4, 'contact_sheet json': 3, 'transcode m4a': 1}; by source: {'1/media/sheet-0000.json': 2, '13/media/photo-0027.heic': 1, '5/media/photo-0003.heic': 1}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 208

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8 | 4 | 105 | 13.7 | 9.5 | 7.0 | 28.3 | 40.5 | 45.0 | 14.8 |
| 15 | 4 | 94.1 | 12.6 | 8.1 | 4.6 | 35.5 | 39.3 | 45.6 | 15.5 |
| 7 | 3 | 114 | 14.7 | 11.6 | 5.5 | 26.1 | 40.5 | 71.9 | 16.1 |
| 2 | 3 | 116 | 11.0 | 6.9 | 4.6 | 41.6 | 34.6 | 32.6 | 17.6 |
| median | 0 | 94.1 | 15.7 | 10.2 | 5.4 | 8.0 | 66.7 | 60.7 | 10.4 |

**At 521,** the slowest 52 by their longest phase: {'compute': 48, 'tasks': 3, 'commit': 1};
by job: {'thumbnail heic': 26, 'preview mp4': 13, 'preview mov': 9, 'contact_sheet json': 3}; by source: {'3/media/clip-0000.mp4': 4, '7/media/photo-0003.heic': 3, '12/media/photo-0019.heic': 2}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 521

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 17 | 116 | 28.4 | 19.7 | 5.4 | 42.1 | 16.4 | 63.6 | 32.8 |
| 7 | 11 | 114 | 34.7 | 23.3 | 4.3 | 33.4 | 20.3 | 113 | 29.9 |
| 15 | 5 | 94.1 | 38.2 | 27.5 | 4.8 | 24.9 | 25.2 | 123 | 20.1 |
| 17 | 5 | 75.9 | 30.8 | 22.2 | 5.1 | 34.4 | 19.5 | 92.9 | 29.5 |
| median | 1 | 94.1 | 41.0 | 27.3 | 4.6 | 9.4 | 40.1 | 123 | 17.2 |

**At 730,** the slowest 127 by their longest phase: {'compute': 107, 'tasks': 20};
by job: {'thumbnail heic': 64, 'preview mp4': 28, 'contact_sheet json': 20, 'preview mov': 11}; by source: {'0/media/photo-0007.heic': 5, '7/media/photo-0003.heic': 5, '12/media/photo-0007.heic': 4}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 730

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 2 | 29 | 116 | 45.2 | 26.2 | 2.9 | 31.7 | 21.0 | 87.5 | 29.4 |
| 12 | 22 | 87.2 | 40.6 | 23.7 | 2.6 | 43.6 | 12.8 | 65.4 | 28.8 |
| 17 | 18 | 75.9 | 43.2 | 26.5 | 2.5 | 34.6 | 16.6 | 109 | 38.0 |
| 7 | 15 | 114 | 48.2 | 33.0 | 2.7 | 30.2 | 14.6 | 122 | 32.6 |
| median | 3 | 94.1 | 56.2 | 39.5 | 2.7 | 8.9 | 27.5 | 155 | 19.9 |

**At 938,** the slowest 69 by their longest phase: {'compute': 59, 'tasks': 9, 'commit': 1};
by job: {'thumbnail heic': 31, 'preview mp4': 24, 'contact_sheet json': 9, 'preview mov': 3}; by source: {'12/media/clip-0002.mp4': 5, '0/media/photo-0007.heic': 3, '0/media/clip-0002.mp4': 3}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 938

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 17 | 24 | 75.9 | 44.1 | 23.3 | 1.7 | 47.9 | 8.9 | 55.1 | 44.6 |
| 12 | 11 | 87.2 | 49.9 | 25.6 | 1.5 | 42.8 | 12.3 | 86.1 | 31.2 |
| 8 | 7 | 105 | 62.8 | 39.8 | 1.9 | 16.8 | 16.4 | 141 | 21.9 |
| 7 | 6 | 114 | 62.8 | 38.5 | 2.1 | 25.6 | 13.6 | 171 | 31.8 |
| median | 1 | 94.1 | 73.6 | 51.4 | 1.9 | 5.0 | 19.9 | 200 | 21.7 |

**At 1,147,** the slowest 85 by their longest phase: {'compute': 64, 'tasks': 19, 'commit': 1, 'queue': 1};
by job: {'thumbnail heic': 31, 'preview mp4': 23, 'contact_sheet json': 20, 'preview mov': 8}; by source: {'0/media/clip-0001.mov': 3, '0/media/photo-0007.heic': 3, '5/media/clip-0000.mp4': 2}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 1,147

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 17 | 22 | 75.9 | 53.7 | 26.3 | 1.9 | 45.0 | 6.1 | 84.6 | 48.2 |
| 12 | 17 | 87.2 | 66.7 | 35.2 | 1.5 | 35.2 | 7.5 | 117 | 28.9 |
| 8 | 7 | 105 | 73.0 | 45.6 | 1.7 | 19.3 | 7.1 | 160 | 26.9 |
| 15 | 4 | 94.1 | 88.3 | 55.1 | 1.1 | 15.4 | 7.2 | 260 | 25.4 |
| median | 2 | 94.1 | 90.8 | 63.6 | 1.3 | 4.2 | 7.5 | 235 | 23.2 |

**At 1,272,** the slowest 90 by their longest phase: {'compute': 48, 'queue': 29, 'tasks': 13};
by job: {'thumbnail jpg': 23, 'preview mp4': 22, 'thumbnail heic': 22, 'contact_sheet json': 13}; by source: {'0/media/clip-0002.mp4': 4, '1/media/clip-0002.mp4': 3, '0/media/photo-0004.jpg': 3}.
2 gateways refused 1,030 calls, and one of them 681.

### Where they spent most, at 1,272

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 17 | 30 | 75.9 | 70.4 | 37.7 | 1.6 | 36.5 | 2.7 | 126 | 44.1 |
| 12 | 16 | 87.2 | 76.9 | 43.3 | 1.2 | 31.9 | 3.2 | 113 | 32.7 |
| 8 | 13 | 105 | 70.6 | 49.1 | 1.8 | 19.8 | 2.5 | 123 | 24.5 |
| 7 | 8 | 114 | 91.3 | 62.2 | 1.5 | 10.2 | 2.5 | 165 | 26.0 |
| median | 1 | 94.1 | 97.1 | 67.6 | 1.4 | 4.1 | 2.6 | 177 | 22.3 |

**At 1,376,** the slowest 92 by their longest phase: {'compute': 80, 'tasks': 6, 'queue': 5, 'commit': 1};
by job: {'thumbnail heic': 37, 'preview mp4': 28, 'preview mov': 8, 'thumbnail jpg': 7}; by source: {'5/media/clip-0000.mp4': 3, '0/media/clip-0002.mp4': 3, '15/media/photo-0007.heic': 3}.
2 gateways refused 2,014 calls, and one of them 1,021.

### Where they spent most, at 1,376

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 17 | 31 | 75.9 | 67.2 | 34.5 | 1.2 | 39.8 | 3.8 | 106 | 46.3 |
| 12 | 22 | 87.2 | 70.4 | 34.2 | 0.9 | 39.6 | 5.7 | 115 | 33.4 |
| 23 | 11 | 106 | 84.4 | 54.3 | 1.2 | 18.2 | 3.3 | 182 | 31.2 |
| 2 | 5 | 116 | 92.8 | 63.7 | 1.2 | 10.5 | 3.0 | 227 | 23.1 |
| median | 1 | 94.1 | 99.5 | 70.0 | 0.9 | 3.9 | 2.9 | 225 | 20.9 |

**At 1,459,** the slowest 94 by their longest phase: {'compute': 65, 'tasks': 17, 'queue': 11, 'commit': 1};
by job: {'preview mp4': 33, 'thumbnail heic': 23, 'contact_sheet json': 17, 'thumbnail jpg': 12}; by source: {'0/media/sheet-0000.json': 6, '2/media/clip-0000.mp4': 5, '6/media/clip-0000.mp4': 5}.
2 gateways refused 3,044 calls, and one of them 1,531.

### Where they spent most, at 1,459

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | 24 | 87.2 | 79.9 | 44.2 | 0.8 | 30.2 | 3.5 | 143 | 29.6 |
| 17 | 16 | 75.9 | 85.4 | 51.4 | 0.6 | 24.6 | 2.4 | 159 | 36.4 |
| 8 | 9 | 105 | 50.5 | 53.1 | 1.0 | 19.2 | 2.5 | 137 | 26.3 |
| 23 | 8 | 106 | 94.2 | 60.7 | 0.6 | 11.4 | 3.0 | 190 | 26.7 |
| median | 2 | 94.1 | 103 | 69.0 | 0.5 | 4.9 | 2.2 | 194 | 22.5 |

**At 1,543,** the slowest 91 by their longest phase: {'queue': 38, 'compute': 33, 'tasks': 19, 'pull': 1};
by job: {'thumbnail jpg': 32, 'contact_sheet json': 19, 'preview mp4': 15, 'thumbnail heic': 15}; by source: {'3/media/clip-0000.mp4': 3, '2/media/photo-0000.jpg': 3, '3/media/sheet-0000.json': 3}.
4 gateways refused 5,008 calls, and one of them 1,613.

### Where they spent most, at 1,543

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 17 | 16 | 75.9 | 74.5 | 40.5 | 0.5 | 34.2 | 3.1 | 118 | 40.6 |
| 12 | 13 | 87.2 | 77.9 | 45.7 | 0.6 | 28.8 | 4.0 | 122 | 27.9 |
| 7 | 10 | 114 | 90.7 | 59.2 | 0.8 | 16.3 | 2.0 | 177 | 33.1 |
| 1 | 9 | 92.9 | 91.4 | 64.0 | 0.4 | 8.2 | 3.0 | 194 | 29.1 |
| median | 2 | 94.1 | 103 | 69.3 | 0.6 | 4.1 | 2.7 | 214 | 22.8 |

**At 1,626,** the slowest 91 by their longest phase: {'compute': 68, 'tasks': 14, 'queue': 7, 'look_up': 1, 'commit': 1};
by job: {'thumbnail heic': 32, 'preview mp4': 19, 'contact_sheet json': 14, 'preview mov': 13}; by source: {'10/media/clip-0000.mp4': 3, '20/media/photo-0003.heic': 3, '12/media/clip-0000.mp4': 3}.
4 gateways refused 6,044 calls, and one of them 1,612.

### Where they spent most, at 1,626

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 17 | 32 | 75.9 | 74.1 | 41.8 | 0.5 | 33.0 | 3.3 | 121 | 43.0 |
| 7 | 15 | 114 | 89.3 | 55.2 | 0.3 | 21.1 | 2.0 | 167 | 36.0 |
| 12 | 14 | 87.2 | 78.1 | 41.3 | 0.5 | 34.5 | 3.5 | 117 | 31.8 |
| 8 | 5 | 105 | 55.7 | 56.9 | 0.4 | 16.5 | 2.2 | 177 | 33.3 |
| median | 1 | 94.1 | 100 | 69.1 | 0.4 | 4.8 | 2.3 | 221 | 24.1 |

**At 2,919,** the slowest 107 by their longest phase: {'queue': 52, 'tasks': 30, 'compute': 25};
by job: {'thumbnail jpg': 40, 'contact_sheet json': 30, 'preview mp4': 17, 'thumbnail heic': 12}; by source: {'20/media/clip-0000.mp4': 4, '15/media/photo-0000.jpg': 4, '16/media/sheet-0000.json': 3}.
19 gateways refused 36,819 calls, and one of them 3,469.

### Where they spent most, at 2,919

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 17 | 26 | 75.9 | 40.3 | 34.1 | 1.0 | 40.9 | 3.7 | 96.0 | 44.1 |
| 7 | 17 | 114 | 59.5 | 48.3 | 0.9 | 26.9 | 3.3 | 159 | 34.7 |
| 12 | 15 | 87.2 | 78.3 | 45.0 | 0.6 | 29.9 | 4.1 | 134 | 27.8 |
| 8 | 9 | 105 | 48.5 | 51.0 | 0.6 | 20.4 | 3.5 | 141 | 28.2 |
| median | 2 | 94.1 | 82.8 | 70.4 | 0.5 | 3.1 | 2.5 | 209 | 22.1 |

**At 1,147,** the slowest 113 by their longest phase: {'compute': 100, 'tasks': 10, 'queue': 2, 'commit': 1};
by job: {'thumbnail heic': 40, 'preview mp4': 33, 'preview mov': 17, 'contact_sheet json': 10}; by source: {'0/media/clip-0002.mp4': 4, '1/media/clip-0000.mp4': 3, '1/media/photo-0015.heic': 3}.
11 gateways refused 212 calls, and one of them 87.

### Where they spent most, at 1,147

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9 | 28 | 78.2 | 66.2 | 36.4 | 0.2 | 37.0 | 6.3 | 135 | 43.5 |
| 12 | 24 | 87.2 | 68.5 | 37.1 | 0.3 | 35.2 | 8.1 | 135 | 32.1 |
| 17 | 15 | 75.9 | 63.0 | 36.8 | 0.6 | 33.9 | 7.2 | 147 | 38.8 |
| 8 | 10 | 105 | 78.1 | 47.1 | 0.4 | 18.8 | 7.8 | 177 | 27.0 |
| median | 1 | 94.1 | 91.3 | 66.4 | 0.2 | 3.1 | 7.5 | 252 | 22.4 |

**At 1,167,** the slowest 353 by their longest phase: {'compute': 255, 'tasks': 55, 'queue': 22, 'commit': 14, 'pull': 4};
by job: {'thumbnail heic': 109, 'preview mp4': 84, 'contact_sheet json': 55, 'thumbnail jpg': 42}; by source: {'1/media/clip-0000.mp4': 15, '1/media/clip-0002.mp4': 9, '7/media/clip-0000.mp4': 5}.
1 gateways refused 154 calls, and one of them 154.

### Where they spent most, at 1,167

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9 | 78 | 78.2 | 72.0 | 41.8 | 1.0 | 32.1 | 4.3 | 128 | 41.8 |
| 17 | 74 | 75.9 | 66.8 | 33.0 | 0.9 | 40.0 | 4.9 | 119 | 40.8 |
| 7 | 38 | 114 | 82.2 | 52.6 | 0.7 | 20.0 | 4.2 | 199 | 35.5 |
| 12 | 31 | 87.2 | 80.3 | 47.4 | 0.8 | 25.1 | 5.0 | 177 | 29.6 |
| median | 6 | 94.1 | 98.0 | 68.6 | 0.8 | 2.9 | 4.0 | 233 | 22.0 |
