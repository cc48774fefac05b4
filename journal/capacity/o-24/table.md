24 machines with 192 cores, and 2 clients, of which 2 finished.
The native limit is 2,179 a second, or 11.3 a core.
Outputs read back: 2,480. Wrong: 0.
Single calls are one in 1. {'25 1 AMD EPYC': 24}

### The machines

|  | least | 10% | median | 90% | most |
| --- | --- | --- | --- | --- | --- |
| Native CPU a request, ms | 74.2 | 79.0 | 89.0 | 99.0 | 105 |
| Direct reads, MiB/s | 2,895 | 3,191 | 3,392 | 4,130 | 4,455 |
| One stream, MiB/s | 127 | 191 | 265 | 308 | 313 |

### The steps

| Offered | s | % of limit | On time, a core | On time | p50 ms | p99 ms | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 218 | 15 | 10.0 | 1.18 | 99.82% | 111 | 847 | {'late': 5, 'refused overloaded': 1} |
| 545 | 20 | 25.0 | 2.86 | 100.00% | 98 | 373 |  |
| 762 | 35 | 35.0 | 3.97 | 100.00% | 100 | 385 |  |
| 980 | 15 | 45.0 | 5.12 | 100.00% | 106 | 413 |  |
| 1,133 | 15 | 52.0 | 5.88 | 100.00% | 117 | 429 |  |
| 1,264 | 15 | 58.0 | 6.61 | 100.00% | 139 | 497 |  |
| 1,394 | 15 | 64.0 | 7.16 | 100.00% | 163 | 510 |  |
| 1,525 | 15 | 70.0 | 7.92 | 100.00% | 298 | 616 |  |
| 2,723 | 15 | 125 | 7.28 | 51.23% | 421 | 1111 | {'refused overloaded': 19557, 'late': 397} |
| 1,046 | 20 | 48.0 | 5.50 | 99.68% | 108 | 394 | {'refused overloaded': 67} |
| 1,067 | 60 | 49.0 | 5.58 | 100.00% | 107 | 406 | {'late': 2} |

On time in each 5 s, %: 99.4 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 46.5 54.2 53.0 98.7 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0 100.0

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 0.2 | 0.3 | 0.6 | [23, 2, 20] |
| probed | 10.8 | 11.3 | 11.7 | [22, 11, 15] |
| started | 17.9 | 18.1 | 18.2 | [18, 9, 22] |
| stocked | 25.3 | 25.9 | 26.2 | [21, 16, 7] |
| warm, from the load's start | 50.0 | 55.0 | 55.0 | [19, 18, 15] |
| drained, from its end | 0.2 | 0.3 | 0.3 | [13, 16, 10] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 218 | 545 | 762 | 980 | 1,133 | 1,264 | 1,394 | 1,525 | 2,723 | 1,046 | 1,067 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.3 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| arrival | 0.8 | 0.4 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.2 | 0.2 | 0.2 |
| look_up | 5.3 | 4.8 | 4.8 | 5.1 | 5.7 | 7.0 | 7.6 | 7.8 | 7.9 | 5.0 | 5.4 |
| placement | 1.1 | 0.5 | 0.5 | 0.5 | 0.8 | 2.3 | 3.3 | 4.9 | 4.7 | 0.5 | 0.6 |
| shipping | 6.0 | 3.7 | 3.8 | 4.1 | 4.5 | 5.2 | 5.5 | 5.2 | 5.1 | 3.7 | 4.0 |
| queue | 0.7 | 0.7 | 1.1 | 2.0 | 2.6 | 5.9 | 11.7 | 80.0 | 205 | 1.9 | 2.3 |
| disk | 2.2 | 1.6 | 1.6 | 1.6 | 1.7 | 2.0 | 2.1 | 1.9 | 1.7 | 1.9 | 1.9 |
| pull | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.6 | 1.0 | 1.5 | 1.2 | 0.0 | 0.1 |
| compute | 61.4 | 57.1 | 58.2 | 60.3 | 63.7 | 65.6 | 69.7 | 113 | 100 | 60.8 | 60.4 |
| tasks | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 7.0 | 14.6 | 0.0 | 0.0 |
| write | 0.3 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| commit | 31.6 | 28.0 | 28.5 | 31.5 | 37.2 | 51.6 | 64.2 | 76.6 | 79.8 | 34.5 | 32.4 |
| handler | 0.6 | 0.4 | 0.3 | 0.3 | 0.3 | 0.4 | 0.4 | 0.4 | 0.5 | 0.3 | 0.3 |
| client, HTTP | 4.7 | 3.3 | 3.5 | 3.4 | 3.4 | 3.5 | 3.5 | 3.6 | 3.6 | 3.1 | 3.2 |
| rest | -2.5 | -2.5 | -2.6 | -2.8 | -3.1 | -3.7 | -3.9 | -4.0 | -3.8 | -2.6 | -2.7 |
| **all** | 113 | 98.4 | 100 | 107 | 117 | 141 | 166 | 298 | 421 | 110 | 108 |
| native CPU | 60.9 | 56.5 | 55.5 | 54.8 | 56.0 | 56.1 | 58.3 | 95.1 | 82.0 | 58.2 | 56.3 |
| ran twice, % | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |

### The slowest 1% of successes, mean ms

| Offered | 218 | 545 | 762 | 980 | 1,133 | 1,264 | 1,394 | 1,525 | 2,723 | 1,046 | 1,067 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 6.0 | 0.1 | 0.1 | 0.1 | 0.1 | 0.2 | 0.2 | 0.1 | 2.8 | 0.1 | 0.8 |
| arrival | 9.3 | 0.5 | 0.4 | 0.3 | 0.3 | 0.4 | 0.4 | 0.6 | 9.4 | 0.2 | 3.7 |
| look_up | 19.5 | 4.6 | 4.8 | 5.3 | 6.2 | 9.3 | 10.5 | 14.4 | 14.2 | 5.8 | 15.0 |
| placement | 35.7 | 0.4 | 0.3 | 0.4 | 0.9 | 4.6 | 5.2 | 9.5 | 11.1 | 0.9 | 1.4 |
| shipping | 50.4 | 3.7 | 3.9 | 4.1 | 4.3 | 5.5 | 6.6 | 9.8 | 10.3 | 4.5 | 7.2 |
| queue | 10.7 | 0.7 | 1.7 | 4.6 | 5.0 | 22.4 | 28.8 | 133 | 722 | 13.9 | 6.3 |
| disk | 27.8 | 2.6 | 2.4 | 2.3 | 2.9 | 4.5 | 3.3 | 6.6 | 12.8 | 2.5 | 3.0 |
| pull | 0.1 | 0.0 | 0.1 | 0.0 | 1.7 | 21.9 | 22.7 | 14.0 | 8.2 | 1.0 | 1.2 |
| compute | 245 | 387 | 403 | 430 | 432 | 477 | 490 | 643 | 143 | 391 | 389 |
| tasks | 12.8 | 0.0 | 1.4 | 0.0 | 0.0 | 9.2 | 23.3 | 50.4 | 231 | 2.9 | 10.8 |
| write | 6.2 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.2 | 0.1 | 0.1 |
| commit | 117 | 17.9 | 21.1 | 19.8 | 26.3 | 76.7 | 80.7 | 162 | 62.1 | 29.5 | 34.2 |
| handler | 12.4 | 0.5 | 0.5 | 0.4 | 0.5 | 0.8 | 1.0 | 1.3 | 1.4 | 0.5 | 1.0 |
| client, HTTP | 384 | 3.4 | 3.5 | 3.2 | 3.7 | 3.6 | 3.5 | 3.7 | 13.4 | 3.1 | 8.5 |
| rest | 2.9 | -1.9 | -3.7 | -4.4 | -3.9 | -74.8 | -104 | -366 | -8.5 | -6.4 | 0.1 |
| **all** | 940 | 420 | 439 | 466 | 480 | 561 | 572 | 682 | 1,234 | 449 | 483 |
| native CPU | 97.4 | 225 | 221 | 229 | 223 | 214 | 213 | 197 | 112 | 220 | 214 |
| ran twice, % | 0.0 | 0.0 | 0.4 | 0.7 | 0.6 | 15.7 | 21.3 | 69.0 | 0.5 | 0.9 | 3.1 |

### The machines' time, %

| Offered | 218 | 545 | 762 | 980 | 1,133 | 1,264 | 1,394 | 1,525 | 2,723 | 1,046 | 1,067 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| guest | 10.7 | 26.9 | 37.6 | 48.6 | 56.6 | 61.3 | 65.4 | 68.9 | 69.0 | 51.4 | 51.5 |
| jit | 5.3 | 4.2 | 2.2 | 1.7 | 1.0 | 1.3 | 1.1 | 0.8 | 1.0 | 0.4 | 0.9 |
| gc | 0.2 | 0.1 | 0.2 | 0.1 | 0.1 | 0.2 | 0.2 | 0.2 | 0.1 | 0.1 | 0.1 |
| kernel, for the node | 2.0 | 3.4 | 4.3 | 5.1 | 5.8 | 6.8 | 7.4 | 8.4 | 8.5 | 5.1 | 5.3 |
| platform | 6.2 | 7.1 | 6.6 | 7.2 | 7.2 | 8.2 | 8.3 | 8.5 | 8.6 | 6.6 | 7.0 |
| other programs | 2.3 | 4.1 | 5.2 | 6.1 | 6.7 | 7.4 | 8.0 | 8.2 | 7.9 | 6.3 | 6.3 |
| steal | 0.0 | 0.1 | 0.1 | 0.1 | 0.1 | 0.3 | 0.7 | 3.1 | 3.7 | 0.2 | 0.1 |
| iowait | 0.5 | 1.1 | 1.3 | 1.2 | 1.1 | 0.7 | 0.5 | 0.1 | 0.0 | 1.3 | 1.2 |
| idle | 72.7 | 53.1 | 42.5 | 29.8 | 21.4 | 13.8 | 8.5 | 2.0 | 0.9 | 28.6 | 27.6 |
| busy: least | 21.6 | 35.3 | 43.3 | 54.2 | 66.7 | 80.9 | 87.9 | 95.9 | 98.0 | 59.3 | 27.9 |
| busy: median | 26.2 | 45.6 | 57.8 | 70.2 | 78.5 | 85.6 | 91.2 | 98.1 | 99.0 | 70.6 | 73.4 |
| busy: most | 34.8 | 56.7 | 68.3 | 80.5 | 85.5 | 89.7 | 93.5 | 98.7 | 99.7 | 77.3 | 79.4 |
| busiest client | 9.3 | 5.5 | 6.9 | 8.9 | 8.5 | 9.5 | 9.8 | 10.4 | 19.0 | 7.5 | 8.0 |
| disk has requests | 7.6 | 12.2 | 15.0 | 16.9 | 18.4 | 18.7 | 18.7 | 18.8 | 17.6 | 17.9 | 18.2 |

### Calls on a machine in each phase, on average

| Offered | 218 | 545 | 762 | 980 | 1,133 | 1,264 | 1,394 | 1,525 | 2,723 | 1,046 | 1,067 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| arrival | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| look_up | 0.1 | 0.1 | 0.2 | 0.3 | 0.3 | 0.4 | 0.5 | 0.7 | 0.7 | 0.3 | 0.3 |
| placement | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.2 | 0.4 | 0.4 | 0.0 | 0.0 |
| shipping | 0.1 | 0.1 | 0.1 | 0.2 | 0.3 | 0.3 | 0.4 | 0.5 | 0.5 | 0.2 | 0.2 |
| queue | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 | 0.3 | 0.6 | 6.7 | 19.4 | 0.5 | 0.1 |
| disk | 0.0 | 0.0 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.2 | 0.2 | 0.1 | 0.1 |
| pull | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.2 | 0.1 | 0.1 | 0.0 | 0.0 |
| compute | 1.0 | 2.3 | 3.3 | 4.4 | 5.3 | 6.1 | 6.8 | 7.8 | 8.1 | 4.7 | 4.8 |
| tasks | 0.1 | 0.2 | 0.4 | 0.4 | 0.6 | 0.6 | 0.8 | 1.0 | 2.1 | 0.5 | 0.5 |
| write | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| commit | 0.3 | 0.5 | 0.7 | 0.9 | 1.3 | 2.1 | 3.0 | 5.0 | 4.7 | 1.2 | 1.1 |
| handler | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |

### For each success

| Offered | 218 | 545 | 762 | 980 | 1,133 | 1,264 | 1,394 | 1,525 | 2,723 | 1,046 | 1,067 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all CPU, ms | 229 | 161 | 141 | 134 | 131 | 128 | 126 | 120 | 129 | 127 | 127 |
| native CPU | 84.5 | 85.7 | 85.0 | 84.2 | 85.2 | 84.5 | 84.6 | 85.1 | 94.2 | 85.7 | 85.4 |
| threads: guest | 98.1 | 98.3 | 98.1 | 98.3 | 99.6 | 96.4 | 95.0 | 91.2 | 98.1 | 96.6 | 95.5 |
| threads: jit | 48.2 | 15.5 | 5.8 | 3.4 | 1.7 | 2.1 | 1.6 | 1.1 | 1.5 | 0.7 | 1.6 |
| threads: gc | 2.4 | 0.4 | 0.6 | 0.3 | 0.3 | 0.3 | 0.3 | 0.2 | 0.2 | 0.2 | 0.2 |
| threads: virtual | 25.7 | 12.9 | 10.2 | 8.8 | 8.3 | 7.9 | 7.6 | 7.0 | 7.8 | 8.0 | 8.1 |
| threads: transport | 10.5 | 6.9 | 6.3 | 5.8 | 5.5 | 5.5 | 5.5 | 5.1 | 5.2 | 5.5 | 5.5 |
| threads: http | 0.8 | 0.4 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.5 | 0.3 | 0.3 |
| threads: disk | 3.5 | 2.1 | 1.9 | 1.6 | 1.5 | 1.6 | 1.7 | 1.6 | 1.5 | 1.3 | 1.2 |
| threads: raft | 6.6 | 4.9 | 3.7 | 3.2 | 2.8 | 2.5 | 2.4 | 2.2 | 2.4 | 2.8 | 2.9 |
| threads: rocksdb | 0.5 | 0.3 | 0.5 | 0.4 | 0.4 | 0.9 | 0.4 | 0.7 | 0.5 | 0.8 | 1.0 |
| threads: other | 1.5 | 0.5 | 0.5 | 0.4 | 0.4 | 0.5 | 0.4 | 0.4 | 0.4 | 0.4 | 0.5 |
| other programs | 20.7 | 14.8 | 13.4 | 12.1 | 11.5 | 11.2 | 11.2 | 10.4 | 10.7 | 11.5 | 11.4 |
| read, KiB | 6,941 | 5,849 | 5,397 | 4,966 | 4,960 | 4,998 | 5,177 | 4,613 | 4,031 | 5,237 | 5,262 |
| written, KiB | 545 | 535 | 563 | 547 | 556 | 622 | 526 | 560 | 518 | 642 | 644 |
| sent, KiB | 550 | 547 | 547 | 546 | 567 | 690 | 779 | 701 | 641 | 553 | 553 |
| requests between nodes | 19.3 | 16.9 | 16.5 | 15.8 | 15.0 | 14.0 | 13.5 | 12.9 | 13.9 | 15.4 | 15.3 |
| of them attempt.ship | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.2 | 1.0 | 1.1 |
| of them file.push | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.0 | 1.1 | 1.0 |
| of them file.seal | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.4 | 0.5 | 0.4 |
| of them group.propose | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.1 | 1.0 | 1.0 |
| of them group.query | 1.6 | 1.5 | 1.5 | 1.5 | 1.5 | 1.5 | 1.5 | 1.5 | 1.8 | 1.5 | 1.5 |
| of them group.who-leads | 0.3 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them invocation.claim | 0.8 | 0.8 | 0.8 | 0.8 | 0.8 | 0.9 | 0.9 | 1.0 | 0.9 | 0.8 | 0.8 |
| of them map.sync | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them raft.message | 2.5 | 2.2 | 2.1 | 1.9 | 1.5 | 1.3 | 1.2 | 1.1 | 1.2 | 1.7 | 1.6 |
| of them raft.pulse | 1.0 | 0.2 | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them raft.term | 2.2 | 1.9 | 1.8 | 1.8 | 1.8 | 1.8 | 1.8 | 1.8 | 2.0 | 1.8 | 1.8 |
| of them rank.exchange | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them task.report | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.4 | 0.3 | 0.3 |
| of them witness.testify | 6.7 | 6.2 | 6.1 | 5.8 | 5.1 | 3.4 | 2.2 | 1.1 | 1.4 | 5.4 | 5.5 |
| of them placement.inquire | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.6 | 1.0 | 1.7 | 1.9 | 0.0 | 0.0 |
| of them file.pull | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.6 | 1.0 | 0.6 | 0.4 | 0.0 | 0.0 |
| of them invocation.ended | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 | 0.0 |

### The jobs, at 980

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| contact_sheet json | 4.7 | 222 | 298 | 12.9 | 261 | 347 |
| preview mov | 4.0 | 140 | 188 | 6.9 | 222 | 461 |
| preview mp4 | 6.4 | 147 | 220 | 13.1 | 232 | 533 |
| thumbnail heic | 19.8 | 161 | 216 | 39.5 | 252 | 381 |
| thumbnail jpg | 59.9 | 34.3 | 37.0 | 20.5 | 63 | 178 |
| transcode m4a | 5.2 | 124 | 149 | 7.1 | 181 | 285 |

**At 218,** the slowest 33 by their longest phase: {'client, HTTP': 24, 'compute': 8, 'tasks': 1};
by job: {'thumbnail jpg': 16, 'thumbnail heic': 9, 'transcode m4a': 3, 'preview mov': 2}; by source: {'14/media/photo-0019.heic': 1, '21/media/photo-0015.heic': 1, '0/media/recording-0001.m4a': 1}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 218

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 15 | 4 | 87.4 | 14.9 | 10.0 | 5.3 | 0.0 | 73.3 | 52.9 | 7.0 |
| 3 | 4 | 89.0 | 13.9 | 9.5 | 4.8 | 0.0 | 74.6 | 53.9 | 7.3 |
| 22 | 3 | 105 | 15.1 | 8.1 | 5.1 | 0.1 | 75.4 | 65.8 | 9.0 |
| 0 | 3 | 92.8 | 20.3 | 13.3 | 6.1 | 0.0 | 69.7 | 81.0 | 9.5 |
| median | 1 | 89.0 | 17.0 | 11.0 | 5.2 | 0.0 | 73.4 | 65.8 | 7.5 |

**At 545,** the slowest 109 by their longest phase: {'compute': 109};
by job: {'preview mp4': 85, 'preview mov': 20, 'thumbnail heic': 4}; by source: {'0/media/clip-0000.mp4': 9, '1/media/clip-0000.mp4': 8, '6/media/clip-0000.mp4': 5}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 545

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 17 | 97.9 | 41.6 | 36.8 | 4.6 | 0.0 | 42.4 | 114 | 10.5 |
| 9 | 9 | 80.2 | 42.0 | 25.0 | 3.9 | 0.0 | 55.7 | 135 | 11.9 |
| 11 | 9 | 95.1 | 42.7 | 29.7 | 5.0 | 0.0 | 48.5 | 152 | 14.0 |
| 6 | 8 | 100 | 42.9 | 31.1 | 4.4 | 0.0 | 49.4 | 148 | 11.2 |
| median | 4 | 89.0 | 42.0 | 26.4 | 4.3 | 0.0 | 53.6 | 132 | 11.9 |

**At 762,** the slowest 267 by their longest phase: {'compute': 266, 'tasks': 1};
by job: {'preview mp4': 184, 'preview mov': 59, 'thumbnail heic': 23, 'contact_sheet json': 1}; by source: {'1/media/clip-0000.mp4': 17, '0/media/clip-0000.mp4': 11, '6/media/clip-0000.mp4': 10}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 762

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 35 | 97.9 | 56.3 | 49.3 | 2.2 | 0.1 | 30.7 | 161 | 14.4 |
| 4 | 26 | 86.6 | 58.7 | 43.0 | 2.2 | 0.0 | 37.3 | 171 | 15.1 |
| 15 | 19 | 87.4 | 56.3 | 39.8 | 2.4 | 0.1 | 39.7 | 152 | 14.6 |
| 18 | 17 | 99.0 | 54.8 | 32.6 | 2.3 | 0.2 | 45.7 | 161 | 15.8 |
| median | 12 | 89.0 | 57.7 | 38.0 | 2.2 | 0.0 | 42.0 | 163 | 14.9 |

**At 980,** the slowest 147 by their longest phase: {'compute': 147};
by job: {'preview mp4': 111, 'preview mov': 31, 'thumbnail heic': 5}; by source: {'0/media/clip-0000.mp4': 13, '8/media/clip-0000.mp4': 7, '6/media/clip-0000.mp4': 7}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 980

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 9 | 15 | 80.2 | 75.1 | 48.6 | 1.7 | 0.1 | 28.6 | 195 | 16.6 |
| 18 | 13 | 99.0 | 72.3 | 43.9 | 1.8 | 0.2 | 33.8 | 205 | 17.9 |
| 5 | 13 | 97.9 | 74.1 | 60.4 | 1.5 | 0.2 | 18.6 | 191 | 14.8 |
| 15 | 12 | 87.4 | 70.7 | 51.1 | 1.9 | 0.2 | 26.4 | 156 | 15.9 |
| median | 6 | 89.0 | 75.1 | 49.8 | 1.7 | 0.1 | 28.9 | 200 | 17.2 |

**At 1,133,** the slowest 169 by their longest phase: {'compute': 169};
by job: {'preview mp4': 125, 'preview mov': 38, 'thumbnail heic': 6}; by source: {'0/media/clip-0000.mp4': 13, '1/media/clip-0000.mp4': 10, '10/media/clip-0000.mp4': 7}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 1,133

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 17 | 97.9 | 81.5 | 65.7 | 0.7 | 0.3 | 13.9 | 191 | 15.4 |
| 14 | 14 | 82.1 | 84.0 | 57.2 | 1.2 | 0.2 | 19.0 | 205 | 19.6 |
| 18 | 13 | 99.0 | 84.5 | 54.9 | 1.0 | 0.1 | 22.1 | 224 | 19.7 |
| 11 | 13 | 95.1 | 92.1 | 59.8 | 1.2 | 0.1 | 17.4 | 272 | 19.7 |
| median | 7 | 89.0 | 86.0 | 57.2 | 1.0 | 0.1 | 21.0 | 224 | 18.6 |

**At 1,264,** the slowest 190 by their longest phase: {'compute': 187, 'tasks': 3};
by job: {'preview mp4': 105, 'thumbnail heic': 49, 'preview mov': 33, 'contact_sheet json': 3}; by source: {'0/media/clip-0000.mp4': 9, '3/media/clip-0000.mp4': 8, '10/media/clip-0000.mp4': 7}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 1,264

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 17 | 97.9 | 90.3 | 64.5 | 1.4 | 0.8 | 9.8 | 223 | 17.8 |
| 6 | 16 | 100 | 94.9 | 62.6 | 1.1 | 0.5 | 12.9 | 243 | 17.7 |
| 14 | 14 | 82.1 | 93.5 | 60.1 | 1.2 | 0.3 | 13.8 | 240 | 19.0 |
| 15 | 14 | 87.4 | 90.1 | 61.6 | 0.9 | 0.3 | 13.5 | 196 | 17.5 |
| median | 8 | 89.0 | 98.2 | 61.5 | 1.3 | 0.3 | 13.7 | 257 | 18.9 |

**At 1,394,** the slowest 206 by their longest phase: {'compute': 192, 'tasks': 11, 'queue': 3};
by job: {'preview mp4': 120, 'preview mov': 38, 'thumbnail heic': 34, 'contact_sheet json': 11}; by source: {'0/media/clip-0000.mp4': 14, '0/media/clip-0002.mp4': 8, '19/media/clip-0000.mp4': 6}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 1,394

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 15 | 20 | 87.4 | 98.9 | 64.8 | 1.2 | 0.6 | 8.3 | 236 | 18.1 |
| 14 | 16 | 82.1 | 97.5 | 64.8 | 1.2 | 0.5 | 8.4 | 248 | 18.6 |
| 18 | 14 | 99.0 | 102 | 64.5 | 1.1 | 0.6 | 9.0 | 309 | 18.8 |
| 23 | 13 | 82.7 | 104 | 65.0 | 1.0 | 0.6 | 9.0 | 237 | 18.0 |
| median | 8 | 89.0 | 105 | 65.3 | 1.1 | 0.6 | 8.8 | 283 | 18.6 |

**At 1,525,** the slowest 228 by their longest phase: {'compute': 191, 'queue': 23, 'tasks': 14};
by job: {'preview mp4': 113, 'preview mov': 43, 'thumbnail heic': 30, 'thumbnail jpg': 23}; by source: {'0/media/clip-0000.mp4': 9, '0/media/clip-0002.mp4': 8, '0/media/clip-0001.mov': 7}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 1,525

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | 24 | 100 | 112 | 66.3 | 0.7 | 3.8 | 1.2 | 271 | 19.1 |
| 5 | 19 | 97.9 | 104 | 68.3 | 0.7 | 3.2 | 1.9 | 248 | 18.1 |
| 15 | 16 | 87.4 | 112 | 68.8 | 0.7 | 3.1 | 1.8 | 247 | 18.9 |
| 14 | 14 | 82.1 | 110 | 67.4 | 0.9 | 2.8 | 2.4 | 247 | 18.9 |
| median | 8 | 89.0 | 116 | 68.9 | 0.8 | 3.2 | 1.8 | 286 | 18.9 |

**At 2,723,** the slowest 213 by their longest phase: {'queue': 164, 'tasks': 45, 'compute': 4};
by job: {'thumbnail jpg': 117, 'contact_sheet json': 45, 'thumbnail heic': 22, 'preview mp4': 12}; by source: {'0/media/photo-0000.jpg': 9, '13/media/photo-0000.jpg': 7, '4/media/photo-0000.jpg': 4}.
20 gateways refused 19,578 calls, and one of them 1,772.

### Where they spent most, at 2,723

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 6 | 50 | 100 | 88.7 | 66.6 | 1.3 | 4.4 | 0.3 | 187 | 14.5 |
| 1 | 27 | 95.4 | 114 | 68.5 | 1.1 | 4.1 | 0.4 | 240 | 19.3 |
| 17 | 26 | 80.5 | 91.2 | 67.7 | 1.5 | 3.9 | 1.0 | 227 | 18.6 |
| 16 | 25 | 92.7 | 97.9 | 66.7 | 1.6 | 3.4 | 1.8 | 229 | 17.7 |
| median | 5 | 89.0 | 110 | 69.4 | 1.0 | 3.9 | 1.0 | 237 | 17.9 |

**At 1,046,** the slowest 211 by their longest phase: {'compute': 204, 'queue': 5, 'tasks': 2};
by job: {'preview mp4': 147, 'preview mov': 41, 'thumbnail heic': 16, 'thumbnail jpg': 3}; by source: {'0/media/clip-0000.mp4': 16, '2/media/clip-0000.mp4': 9, '2/media/clip-0002.mp4': 9}.
8 gateways refused 40 calls, and one of them 9.

### Where they spent most, at 1,046

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 14 | 22 | 82.1 | 75.3 | 56.1 | 0.7 | 0.1 | 24.2 | 196 | 17.0 |
| 15 | 16 | 87.4 | 76.8 | 54.9 | 0.3 | 0.1 | 25.0 | 188 | 17.5 |
| 9 | 16 | 80.2 | 80.9 | 55.7 | 0.5 | 2.3 | 21.5 | 214 | 20.6 |
| 4 | 15 | 86.6 | 79.2 | 57.5 | 0.4 | 0.2 | 21.6 | 219 | 19.0 |
| median | 8 | 89.0 | 79.5 | 51.8 | 0.4 | 0.1 | 28.6 | 222 | 17.8 |

**At 1,067,** the slowest 642 by their longest phase: {'compute': 593, 'commit': 13, 'look_up': 10, 'tasks': 9, 'rest': 7};
by job: {'preview mp4': 415, 'preview mov': 144, 'thumbnail heic': 37, 'thumbnail jpg': 34}; by source: {'0/media/clip-0000.mp4': 44, '1/media/clip-0000.mp4': 39, '2/media/clip-0000.mp4': 24}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 1,067

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 4 | 56 | 86.6 | 79.6 | 59.1 | 0.4 | 0.1 | 20.1 | 221 | 19.0 |
| 5 | 55 | 97.9 | 81.9 | 59.6 | 0.8 | 0.1 | 20.1 | 239 | 17.1 |
| 18 | 51 | 99.0 | 82.7 | 53.0 | 0.7 | 0.1 | 25.7 | 238 | 18.7 |
| 9 | 49 | 80.2 | 84.4 | 55.3 | 0.7 | 0.5 | 22.0 | 219 | 19.2 |
| median | 24 | 89.0 | 82.7 | 55.0 | 0.6 | 0.1 | 25.7 | 239 | 18.8 |
