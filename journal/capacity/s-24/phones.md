24 machines with 192 cores, and 2 clients, of which 2 finished.
The native limit is 2,604 a second, or 13.6 a core.
Outputs read back: 2,009. Wrong: 0.
Single calls are one in 2. {'25 17 AMD EPYC': 24}

### The machines

|  | least | 10% | median | 90% | most |
| --- | --- | --- | --- | --- | --- |
| Native CPU a request, ms | 63.2 | 64.9 | 75.0 | 82.8 | 86.7 |
| Direct reads, MiB/s | 1,121 | 1,517 | 1,971 | 2,278 | 2,335 |
| One stream, MiB/s | 14.7 | 15.1 | 20.4 | 37.1 | 48.0 |

### The steps

| Offered | s | % of 2,604 | On time, a core | On time | p50 ms | p99 ms | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 651 | 15 | 25.0 | 3.21 | 94.50% | 214 | 1541 | {'late': 532, 'refused overloaded': 6} |
| 1,042 | 45 | 40.0 | 5.42 | 99.97% | 151 | 573 | {'late': 15} |
| 1,302 | 15 | 50.0 | 6.78 | 99.98% | 180 | 538 | {'late': 4} |
| 1,432 | 15 | 55.0 | 7.38 | 99.56% | 277 | 827 | {'late': 92, 'refused overloaded': 1} |
| 1,536 | 15 | 59.0 | 8.01 | 99.97% | 255 | 656 | {'late': 5, 'refused overloaded': 1} |
| 1,640 | 15 | 63.0 | 8.55 | 100.00% | 323 | 659 | {'late': 1} |
| 1,745 | 15 | 67.0 | 8.58 | 94.56% | 494 | 855 | {'refused overloaded': 1395, 'late': 26} |
| 1,849 | 15 | 71.0 | 8.69 | 90.89% | 457 | 723 | {'refused overloaded': 2509, 'late': 1} |

### Each 10 s

| From | Offered | On time | Others | Down | Viral calls on time |
| --- | --- | --- | --- | --- | --- |
| 0 | 650 | 91.72% | {'late': 532, 'refused overloaded': 6} |  |  |
| 10 | 842 | 99.89% | {'late': 9} |  |  |
| 20 | 1,045 | 99.94% | {'late': 6} |  |  |
| 30 | 1,041 | 100.00% |  |  |  |
| 40 | 1,053 | 100.00% |  |  |  |
| 50 | 1,035 | 100.00% |  |  |  |
| 60 | 1,293 | 100.00% |  |  |  |
| 70 | 1,377 | 99.54% | {'late': 63} |  |  |
| 80 | 1,417 | 99.76% | {'late': 33, 'refused overloaded': 1} |  |  |
| 90 | 1,546 | 99.97% | {'late': 3, 'refused overloaded': 1} |  |  |
| 100 | 1,592 | 99.99% | {'late': 2} |  |  |
| 110 | 1,633 | 99.99% | {'late': 1} |  |  |
| 120 | 1,735 | 94.24% | {'refused overloaded': 973, 'late': 26} |  |  |
| 130 | 1,790 | 92.66% | {'refused overloaded': 1314} |  |  |
| 140 | 1,843 | 91.22% | {'refused overloaded': 1617, 'late': 1} |  |  |

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 0.4 | 1.3 | 3.9 | [11, 5, 13] |
| probed | 8.8 | 10.8 | 15.6 | [11, 10, 5] |
| started | 23.2 | 24.4 | 24.5 | [19, 15, 5] |
| stocked | 38.4 | 39.5 | 40.3 | [15, 16, 5] |
| warm, from the load's start | 30.0 | 40.0 | 55.0 | [7, 4, 10] |
| drained, from its end | 0.4 | 0.4 | 0.5 | [21, 22, 20] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 651 | 1,042 | 1,302 | 1,432 | 1,536 | 1,640 | 1,745 | 1,849 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.5 | 0.2 | 0.2 | 0.2 | 0.2 | 0.1 | 0.2 | 0.1 |
| arrival | 1.0 | 0.4 | 0.4 | 0.4 | 0.4 | 0.3 | 0.4 | 0.3 |
| look_up | 16.8 | 13.2 | 15.9 | 20.8 | 18.6 | 17.9 | 19.9 | 17.3 |
| placement | 2.1 | 1.3 | 3.2 | 8.6 | 8.2 | 9.4 | 9.6 | 9.0 |
| shipping | 12.5 | 9.2 | 11.4 | 13.5 | 12.6 | 13.1 | 13.8 | 13.2 |
| queue | 3.3 | 2.4 | 5.3 | 27.5 | 29.2 | 72.5 | 218 | 207 |
| disk | 3.4 | 2.4 | 2.7 | 2.8 | 2.6 | 2.5 | 2.6 | 2.3 |
| pull | 0.1 | 0.1 | 0.8 | 2.0 | 1.9 | 1.3 | 1.1 | 1.1 |
| compute | 86.3 | 60.1 | 62.1 | 92.0 | 75.2 | 88.9 | 102 | 97.9 |
| tasks | 8.1 | 5.1 | 6.5 | 6.9 | 7.1 | 5.3 | 10.6 | 2.6 |
| write | 0.4 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| commit | 72.0 | 53.8 | 71.9 | 102 | 99.1 | 110 | 115 | 106 |
| handler | 1.0 | 0.5 | 0.5 | 0.6 | 0.5 | 0.5 | 0.6 | 0.6 |
| client, HTTP | 12.8 | 7.9 | 6.9 | 8.3 | 6.5 | 8.1 | 9.9 | 6.2 |
| rest | -7.0 | -5.2 | -6.5 | -8.1 | -7.1 | -7.4 | -7.9 | -7.3 |
| **all** | 213 | 152 | 181 | 278 | 255 | 323 | 495 | 457 |
| native CPU | 78.7 | 58.4 | 51.9 | 72.4 | 61.7 | 71.8 | 75.5 | 72.0 |
| ran twice, % | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 | 0.0 | 0.1 | 0.0 |

### The slowest 1% of successes, mean ms

| Offered | 651 | 1,042 | 1,302 | 1,432 | 1,536 | 1,640 | 1,745 | 1,849 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 79.1 | 0.6 | 0.2 | 0.9 | 0.2 | 0.1 | 0.3 | 0.1 |
| arrival | 52.3 | 1.8 | 1.4 | 1.6 | 0.4 | 0.3 | 1.3 | 0.3 |
| look_up | 76.3 | 45.7 | 32.8 | 127 | 38.8 | 21.7 | 26.9 | 20.3 |
| placement | 59.7 | 7.8 | 7.1 | 14.0 | 9.5 | 8.2 | 8.0 | 7.1 |
| shipping | 95.5 | 28.5 | 16.6 | 50.0 | 19.2 | 14.4 | 17.1 | 12.6 |
| queue | 256 | 12.7 | 10.5 | 25.8 | 36.6 | 65.4 | 301 | 186 |
| disk | 21.9 | 9.8 | 7.6 | 16.6 | 7.2 | 3.6 | 5.5 | 1.6 |
| pull | 8.8 | 20.3 | 34.2 | 44.9 | 42.9 | 23.1 | 10.5 | 12.9 |
| compute | 270 | 304 | 265 | 243 | 303 | 289 | 216 | 188 |
| tasks | 87.3 | 143 | 116 | 194 | 137 | 136 | 176 | 172 |
| write | 5.7 | 0.3 | 0.2 | 0.1 | 0.1 | 0.3 | 0.1 | 0.1 |
| commit | 270 | 207 | 183 | 376 | 173 | 169 | 156 | 170 |
| handler | 17.3 | 1.8 | 0.9 | 1.0 | 1.0 | 0.7 | 0.9 | 0.7 |
| client, HTTP | 669 | 17.5 | 10.0 | 25.3 | 10.2 | 10.0 | 19.6 | 6.7 |
| rest | -44.0 | -102 | -49.3 | -35.7 | -19.3 | -8.8 | -9.3 | -7.8 |
| **all** | 1,924 | 698 | 636 | 1,085 | 760 | 733 | 930 | 770 |
| native CPU | 93.2 | 185 | 203 | 144 | 210 | 202 | 132 | 145 |
| ran twice, % | 6.1 | 23.8 | 12.2 | 11.2 | 2.6 | 0.8 | 0.0 | 0.0 |

### The machines' time, %

| Offered | 651 | 1,042 | 1,302 | 1,432 | 1,536 | 1,640 | 1,745 | 1,849 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| guest | 26.2 | 40.8 | 51.9 | 57.6 | 60.6 | 64.9 | 65.4 | 67.2 |
| jit | 10.8 | 3.0 | 1.0 | 1.2 | 0.8 | 0.6 | 0.9 | 0.6 |
| gc | 0.4 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 |
| kernel, for the node | 4.8 | 5.2 | 6.9 | 7.8 | 7.5 | 8.1 | 8.8 | 8.1 |
| platform | 10.0 | 8.9 | 8.4 | 8.9 | 8.8 | 9.0 | 8.9 | 8.9 |
| other programs | 5.2 | 6.7 | 7.7 | 8.2 | 8.5 | 8.7 | 8.4 | 8.6 |
| steal | 10.5 | 7.0 | 6.6 | 5.7 | 4.2 | 3.7 | 4.7 | 3.8 |
| iowait | 1.0 | 1.4 | 1.1 | 0.6 | 0.5 | 0.2 | 0.1 | 0.1 |
| idle | 31.0 | 26.8 | 16.2 | 9.8 | 8.9 | 4.5 | 2.6 | 2.6 |
| busy: least | 55.9 | 64.3 | 78.7 | 86.7 | 87.5 | 93.2 | 96.0 | 95.7 |
| busy: median | 67.2 | 70.1 | 83.1 | 89.5 | 90.9 | 95.2 | 97.1 | 97.3 |
| busy: most | 83.8 | 84.7 | 85.2 | 92.9 | 94.2 | 97.8 | 99.5 | 99.6 |
| busiest client | 49.7 | 30.2 | 30.8 | 46.1 | 39.5 | 54.7 | 61.2 | 38.1 |
| disk has requests | 20.4 | 23.5 | 26.6 | 25.7 | 23.9 | 23.9 | 22.9 | 22.6 |

### Calls on a machine in each phase, on average

| Offered | 651 | 1,042 | 1,302 | 1,432 | 1,536 | 1,640 | 1,745 | 1,849 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| arrival | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| look_up | 0.7 | 0.8 | 1.1 | 1.8 | 1.5 | 1.6 | 1.8 | 1.6 |
| placement | 0.2 | 0.1 | 0.2 | 0.6 | 0.7 | 0.9 | 0.9 | 0.8 |
| shipping | 0.5 | 0.6 | 0.8 | 1.1 | 1.1 | 1.2 | 1.2 | 1.2 |
| queue | 0.5 | 0.2 | 0.3 | 2.2 | 2.0 | 5.6 | 19.5 | 18.8 |
| disk | 0.2 | 0.1 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 |
| pull | 0.0 | 0.0 | 0.1 | 0.3 | 0.2 | 0.2 | 0.1 | 0.1 |
| compute | 3.1 | 4.3 | 5.7 | 7.0 | 7.2 | 7.9 | 8.1 | 8.1 |
| tasks | 0.4 | 0.5 | 0.6 | 1.1 | 1.0 | 1.2 | 1.9 | 1.9 |
| write | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| commit | 2.2 | 2.3 | 3.6 | 6.3 | 6.1 | 7.3 | 7.8 | 7.7 |
| handler | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 |

### For each success

| Offered | 651 | 1,042 | 1,302 | 1,432 | 1,536 | 1,640 | 1,745 | 1,849 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all CPU, ms | 169 | 119 | 112 | 113 | 108 | 107 | 108 | 107 |
| native CPU | 78.1 | 78.6 | 78.0 | 78.9 | 78.6 | 79.7 | 79.6 | 79.5 |
| threads: guest | 82.7 | 79.4 | 80.8 | 82.6 | 79.7 | 80.0 | 80.8 | 81.3 |
| threads: jit | 34.3 | 6.0 | 1.6 | 1.7 | 1.1 | 0.8 | 1.1 | 0.7 |
| threads: gc | 1.3 | 0.5 | 0.3 | 0.4 | 0.2 | 0.2 | 0.2 | 0.2 |
| threads: virtual | 22.0 | 12.1 | 10.5 | 10.0 | 9.3 | 8.9 | 8.9 | 8.6 |
| threads: transport | 5.0 | 3.8 | 3.4 | 3.2 | 3.0 | 2.8 | 2.6 | 2.6 |
| threads: http | 0.8 | 0.4 | 0.3 | 0.3 | 0.3 | 0.3 | 0.4 | 0.4 |
| threads: disk | 2.0 | 1.3 | 1.9 | 2.0 | 1.9 | 1.8 | 1.8 | 1.6 |
| threads: raft | 5.1 | 3.1 | 2.7 | 2.5 | 2.3 | 2.2 | 2.2 | 2.2 |
| threads: rocksdb | 0.2 | 0.3 | 0.4 | 0.6 | 0.4 | 0.5 | 0.4 | 0.6 |
| threads: other | 0.8 | 0.5 | 0.4 | 0.5 | 0.4 | 0.4 | 0.4 | 0.4 |
| other programs | 15.8 | 12.6 | 11.6 | 11.4 | 10.9 | 10.4 | 9.8 | 9.9 |
| read, KiB | 4,968 | 4,580 | 4,488 | 4,543 | 4,534 | 4,320 | 3,470 | 3,549 |
| written, KiB | 482 | 561 | 532 | 523 | 501 | 503 | 490 | 504 |
| sent, KiB | 574 | 572 | 635 | 707 | 698 | 643 | 587 | 588 |
| requests between nodes | 15.7 | 15.2 | 13.4 | 12.9 | 12.7 | 12.1 | 11.8 | 11.8 |
| of them attempt.ship | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 |
| of them file.pull | 0.1 | 0.1 | 0.4 | 0.6 | 0.6 | 0.4 | 0.2 | 0.2 |
| of them file.push | 1.0 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 |
| of them file.seal | 0.4 | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 |
| of them group.propose | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 0.9 | 1.0 |
| of them group.query | 1.5 | 1.5 | 1.5 | 1.5 | 1.5 | 1.5 | 1.6 | 1.6 |
| of them invocation.claim | 0.8 | 0.8 | 0.8 | 0.8 | 0.8 | 0.8 | 0.8 | 0.8 |
| of them placement.inquire | 0.4 | 0.2 | 0.5 | 1.5 | 1.6 | 1.8 | 1.7 | 1.7 |
| of them raft.message | 1.8 | 1.7 | 1.2 | 1.1 | 1.0 | 1.0 | 0.9 | 0.9 |
| of them raft.term | 1.8 | 1.8 | 1.7 | 1.7 | 1.7 | 1.7 | 1.7 | 1.7 |
| of them task.report | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 |
| of them witness.testify | 5.2 | 5.1 | 3.3 | 1.6 | 1.4 | 1.0 | 1.0 | 0.9 |

### The jobs, at 1,302

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| contact_sheet json | 4.7 | 195 | 309 | 13.7 | 303 | 659 |
| preview mov | 3.8 | 70.1 | 76.4 | 2.8 | 165 | 411 |
| preview mp4 | 5.9 | 90.3 | 107 | 5.9 | 206 | 475 |
| thumbnail heic | 19.6 | 178 | 236 | 43.8 | 334 | 633 |
| thumbnail jpg | 60.7 | 31.2 | 44.9 | 25.8 | 135 | 359 |
| transcode m4a | 5.3 | 131 | 162 | 8.1 | 263 | 563 |

