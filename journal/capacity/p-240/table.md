240 machines with 1,920 cores, and 16 clients, of which 16 finished.
The native limit is 20,097 a second, or 10.5 a core.
Outputs read back: 20,404. Wrong: 0.
Single calls are one in 4. {'25 17 AMD EPYC': 240}

### The machines

|  | least | 10% | median | 90% | most |
| --- | --- | --- | --- | --- | --- |
| Native CPU a request, ms | 62.2 | 85.4 | 96.1 | 109 | 137 |
| Direct reads, MiB/s | 926 | 1,671 | 2,469 | 3,713 | 5,351 |
| One stream, MiB/s | 7.7 | 30.7 | 85.0 | 194 | 284 |

### The steps

| Offered | s | % of limit | On time, a core | On time | p50 ms | p99 ms | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 2,010 | 15 | 10.0 | 0.99 | 95.07% | 293 | 1710 | {'late': 1474, 'refused overloaded': 11} |
| 5,024 | 20 | 25.0 | 2.59 | 99.25% | 233 | 910 | {'late': 748, 'refused overloaded': 5} |
| 7,034 | 30 | 35.0 | 3.65 | 99.47% | 214 | 857 | {'late': 1118, 'refused overloaded': 2} |
| 9,044 | 15 | 45.0 | 4.66 | 98.86% | 270 | 1000 | {'late': 1338, 'refused overloaded': 208} |
| 11,053 | 15 | 55.0 | 4.84 | 84.42% | 749 | 1916 | {'late': 21694, 'refused overloaded': 4007} |
| 12,460 | 15 | 62.0 | 5.02 | 77.57% | 635 | 1655 | {'refused overloaded': 23138, 'late': 18697} |
| 13,666 | 15 | 68.0 | 5.72 | 80.34% | 472 | 1231 | {'refused overloaded': 36500, 'late': 3789} |
| 14,872 | 15 | 74.0 | 5.67 | 73.25% | 662 | 1405 | {'refused overloaded': 50925, 'late': 8740} |
| 25,121 | 15 | 125 | 4.98 | 38.05% | 430 | 1400 | {'refused overloaded': 227825, 'late': 5822} |
| 10,048 | 15 | 50.0 | 5.07 | 96.82% | 252 | 899 | {'refused overloaded': 3883, 'late': 908} |
| 10,249 | 60 | 51.0 | 5.23 | 98.09% | 307 | 970 | {'refused overloaded': 6483, 'late': 5205, 'refused service_unavailable': 82} |

On time in each 5 s, %: 87.2 99.0 99.1 98.8 99.4 99.2 99.6 99.5 99.5 99.5 98.9 99.6 99.8 98.9 98.8 98.9 88.0 75.8 89.5 81.4 66.2 85.1 81.0 80.2 79.9 75.3 71.3 73.2 36.5 38.9 38.8 94.4 97.7 98.3 98.5 97.9 97.9 98.1 98.1 98.5 98.3 98.2 98.3 98.2 97.6 97.3

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 0.3 | 0.7 | 2.0 | [106, 105, 11] |
| probed | 11.0 | 14.3 | 28.7 | [105, 106, 38] |
| started | 51.2 | 53.0 | 70.8 | [105, 99, 106] |
| stocked | 64.3 | 74.2 | 94.6 | [105, 106, 99] |
| warm, from the load's start | 55.0 | 60.0 | 110 | [173, 189, 154] |
| drained, from its end | 0.5 | 5.6 | 6.4 | [16, 134, 167] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 2,010 | 5,024 | 7,034 | 9,044 | 11,053 | 12,460 | 13,666 | 14,872 | 25,121 | 10,048 | 10,249 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.6 | 0.3 | 0.3 | 0.3 | 0.3 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 |
| arrival | 1.4 | 0.8 | 0.6 | 0.5 | 0.6 | 0.4 | 0.4 | 0.4 | 0.4 | 0.4 | 0.4 |
| look_up | 21.8 | 20.7 | 20.2 | 24.0 | 32.9 | 28.6 | 26.4 | 28.3 | 23.0 | 23.0 | 25.9 |
| placement | 2.1 | 1.8 | 2.5 | 9.5 | 27.3 | 24.4 | 24.2 | 25.9 | 20.7 | 9.6 | 16.4 |
| shipping | 35.5 | 17.9 | 13.6 | 14.9 | 17.5 | 15.9 | 15.9 | 16.7 | 13.5 | 14.3 | 15.6 |
| queue | 2.3 | 2.7 | 2.8 | 6.3 | 383 | 236 | 142 | 326 | 64.7 | 6.8 | 17.7 |
| disk | 3.5 | 2.6 | 2.4 | 2.7 | 2.6 | 2.3 | 2.4 | 2.1 | 2.8 | 2.7 | 2.8 |
| pull | 0.2 | 0.1 | 0.1 | 0.9 | 4.5 | 7.7 | 2.4 | 3.5 | 4.4 | 0.9 | 1.8 |
| compute | 118 | 97.9 | 91.5 | 108 | 148 | 166 | 132 | 133 | 164 | 98.4 | 109 |
| tasks | 8.6 | 1.6 | 0.9 | 1.2 | 19.8 | 29.3 | 3.0 | 9.1 | 16.5 | 0.5 | 1.5 |
| write | 0.5 | 0.2 | 0.2 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| commit | 95.2 | 86.8 | 79.6 | 101 | 134 | 136 | 124 | 140 | 119 | 95.4 | 118 |
| handler | 1.3 | 0.8 | 0.7 | 0.6 | 0.7 | 0.7 | 0.6 | 0.7 | 0.7 | 0.6 | 0.6 |
| client, HTTP | 11.0 | 9.6 | 9.2 | 10.6 | 11.7 | 10.0 | 9.5 | 9.4 | 10.4 | 10.3 | 10.4 |
| rest | -8.5 | -9.7 | -9.4 | -10.6 | -34.4 | -25.5 | -11.4 | -33.3 | -9.7 | -10.1 | -11.0 |
| **all** | 293 | 234 | 215 | 270 | 748 | 633 | 472 | 662 | 431 | 253 | 309 |
| native CPU | 102 | 80.0 | 73.1 | 74.8 | 82.3 | 102 | 81.6 | 75.2 | 112 | 71.4 | 72.4 |
| ran twice, % | 0.1 | 0.0 | 0.0 | 0.0 | 4.8 | 3.5 | 0.1 | 4.7 | 0.0 | 0.0 | 0.0 |

### The slowest 1% of successes, mean ms

| Offered | 2,010 | 5,024 | 7,034 | 9,044 | 11,053 | 12,460 | 13,666 | 14,872 | 25,121 | 10,048 | 10,249 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 18.6 | 1.5 | 2.2 | 0.9 | 1.1 | 0.3 | 0.2 | 0.1 | 0.2 | 0.4 | 0.4 |
| arrival | 68.9 | 3.6 | 1.8 | 1.7 | 2.5 | 1.4 | 0.8 | 0.6 | 1.0 | 0.9 | 0.8 |
| look_up | 87.3 | 124 | 154 | 129 | 310 | 303 | 185 | 134 | 202 | 156 | 148 |
| placement | 74.1 | 7.9 | 13.5 | 30.0 | 29.7 | 25.2 | 26.5 | 28.3 | 19.7 | 20.2 | 24.8 |
| shipping | 266 | 132 | 79.6 | 59.5 | 62.6 | 42.2 | 54.3 | 36.4 | 40.1 | 41.5 | 35.4 |
| queue | 47.1 | 15.7 | 12.4 | 20.4 | 253 | 308 | 84.0 | 232 | 193 | 19.4 | 30.6 |
| disk | 87.9 | 10.2 | 9.5 | 12.6 | 17.4 | 6.3 | 9.7 | 12.8 | 6.9 | 7.9 | 7.8 |
| pull | 4.2 | 25.1 | 52.2 | 139 | 95.3 | 67.0 | 94.6 | 58.5 | 42.6 | 105 | 121 |
| compute | 502 | 508 | 469 | 492 | 453 | 433 | 443 | 473 | 300 | 443 | 439 |
| tasks | 208 | 155 | 159 | 142 | 324 | 334 | 235 | 163 | 300 | 120 | 168 |
| write | 5.5 | 0.6 | 0.4 | 0.2 | 0.6 | 0.1 | 0.3 | 0.2 | 0.1 | 0.2 | 0.4 |
| commit | 456 | 471 | 503 | 529 | 1,426 | 1,115 | 711 | 978 | 1,075 | 491 | 447 |
| handler | 40.5 | 3.1 | 2.9 | 2.7 | 3.5 | 2.2 | 2.1 | 2.3 | 2.0 | 2.1 | 1.9 |
| client, HTTP | 281 | 27.1 | 28.2 | 24.2 | 20.5 | 17.5 | 16.3 | 13.7 | 15.2 | 18.5 | 17.1 |
| rest | 61.4 | -286 | -324 | -252 | 11.9 | -85.6 | -74.0 | -21.7 | -34.7 | -217 | -150 |
| **all** | 2,209 | 1,199 | 1,163 | 1,330 | 3,011 | 2,569 | 1,789 | 2,112 | 2,164 | 1,210 | 1,292 |
| native CPU | 115 | 155 | 161 | 156 | 126 | 143 | 162 | 141 | 142 | 173 | 173 |
| ran twice, % | 7.9 | 41.8 | 47.1 | 32.4 | 5.5 | 7.8 | 9.3 | 4.7 | 5.6 | 29.4 | 21.6 |

### The machines' time, %

| Offered | 2,010 | 5,024 | 7,034 | 9,044 | 11,053 | 12,460 | 13,666 | 14,872 | 25,121 | 10,048 | 10,249 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| guest | 10.6 | 26.0 | 36.5 | 47.4 | 56.2 | 58.0 | 60.1 | 60.3 | 59.5 | 51.3 | 53.4 |
| jit | 6.7 | 5.1 | 2.8 | 2.0 | 2.0 | 1.7 | 1.1 | 0.7 | 0.7 | 0.5 | 0.7 |
| gc | 0.3 | 0.2 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.2 | 0.2 | 0.2 |
| kernel, for the node | 3.1 | 4.8 | 5.6 | 6.9 | 9.3 | 8.3 | 8.1 | 8.6 | 7.8 | 6.8 | 7.3 |
| platform | 8.5 | 9.2 | 8.5 | 8.8 | 10.4 | 9.9 | 9.3 | 9.8 | 9.2 | 8.0 | 8.7 |
| other programs | 4.8 | 6.5 | 7.2 | 8.1 | 9.0 | 9.1 | 8.9 | 9.2 | 8.9 | 8.3 | 8.7 |
| steal | 13.2 | 14.3 | 12.7 | 11.5 | 9.1 | 8.5 | 8.8 | 8.4 | 8.7 | 11.0 | 10.1 |
| iowait | 0.6 | 1.0 | 1.1 | 0.8 | 0.1 | 0.2 | 0.1 | 0.1 | 0.2 | 0.7 | 0.5 |
| idle | 52.3 | 33.0 | 25.4 | 14.2 | 3.6 | 4.1 | 3.4 | 2.8 | 4.7 | 13.3 | 10.3 |
| busy: least | 24.2 | 32.8 | 42.6 | 75.9 | 93.9 | 92.9 | 91.5 | 94.1 | 90.4 | 78.0 | 43.6 |
| busy: median | 44.8 | 66.2 | 74.1 | 85.3 | 96.1 | 95.6 | 96.5 | 97.0 | 95.1 | 86.3 | 89.8 |
| busy: most | 92.7 | 94.8 | 94.0 | 93.7 | 99.4 | 99.0 | 99.5 | 99.6 | 99.6 | 93.6 | 94.6 |
| busiest client | 33.3 | 50.7 | 54.9 | 66.6 | 72.7 | 71.0 | 69.0 | 65.6 | 72.6 | 69.8 | 65.8 |
| disk has requests | 11.0 | 19.0 | 22.0 | 23.8 | 23.1 | 23.1 | 23.0 | 23.4 | 22.5 | 24.6 | 24.6 |

### Calls on a machine in each phase, on average

| Offered | 2,010 | 5,024 | 7,034 | 9,044 | 11,053 | 12,460 | 13,666 | 14,872 | 25,121 | 10,048 | 10,249 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| arrival | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| look_up | 0.3 | 0.6 | 0.8 | 1.3 | 2.1 | 2.1 | 1.9 | 1.9 | 1.8 | 1.3 | 1.5 |
| placement | 0.0 | 0.1 | 0.1 | 0.5 | 1.6 | 1.5 | 1.5 | 1.6 | 1.3 | 0.5 | 0.9 |
| shipping | 0.6 | 0.6 | 0.5 | 0.7 | 1.2 | 1.1 | 1.0 | 1.1 | 0.9 | 0.7 | 0.8 |
| queue | 0.0 | 0.1 | 0.1 | 0.3 | 19.1 | 15.5 | 7.6 | 17.6 | 6.5 | 0.4 | 0.8 |
| disk | 0.1 | 0.1 | 0.1 | 0.1 | 0.2 | 0.1 | 0.2 | 0.1 | 0.2 | 0.1 | 0.1 |
| pull | 0.0 | 0.0 | 0.0 | 0.3 | 0.3 | 0.4 | 0.4 | 0.3 | 0.4 | 0.3 | 0.5 |
| compute | 1.2 | 2.8 | 4.0 | 5.7 | 8.2 | 8.1 | 8.1 | 8.2 | 7.8 | 6.1 | 6.7 |
| tasks | 0.2 | 0.4 | 0.5 | 0.8 | 1.9 | 1.8 | 1.5 | 1.8 | 1.9 | 0.9 | 0.9 |
| write | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| commit | 1.0 | 1.9 | 2.3 | 3.8 | 6.7 | 6.7 | 6.8 | 7.0 | 5.6 | 4.0 | 5.0 |
| handler | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |

### For each success

| Offered | 2,010 | 5,024 | 7,034 | 9,044 | 11,053 | 12,460 | 13,666 | 14,872 | 25,121 | 10,048 | 10,249 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all CPU, ms | 327 | 199 | 166 | 156 | 156 | 154 | 150 | 148 | 166 | 147 | 150 |
| native CPU | 86.6 | 86.6 | 87.2 | 87.1 | 88.4 | 88.9 | 88.7 | 88.8 | 100 | 87.7 | 87.2 |
| threads: guest | 111 | 108 | 107 | 108 | 109 | 110 | 110 | 108 | 123 | 108 | 109 |
| threads: jit | 69.8 | 21.5 | 8.3 | 4.7 | 3.9 | 3.3 | 2.0 | 1.3 | 1.5 | 1.1 | 1.4 |
| threads: gc | 3.8 | 0.8 | 0.9 | 0.7 | 0.6 | 0.5 | 0.5 | 0.5 | 0.5 | 0.3 | 0.4 |
| threads: virtual | 38.2 | 19.4 | 14.6 | 12.7 | 12.1 | 11.5 | 10.8 | 11.0 | 12.3 | 11.1 | 11.1 |
| threads: transport | 30.9 | 13.8 | 9.5 | 8.5 | 8.0 | 7.9 | 7.6 | 7.5 | 8.3 | 7.8 | 8.3 |
| threads: http | 1.2 | 0.5 | 0.4 | 0.4 | 0.5 | 0.4 | 0.4 | 0.4 | 0.7 | 0.4 | 0.4 |
| threads: disk | 3.1 | 2.0 | 1.9 | 2.2 | 2.2 | 1.6 | 1.7 | 1.5 | 1.5 | 1.8 | 1.8 |
| threads: raft | 10.5 | 6.7 | 4.7 | 3.7 | 3.7 | 3.4 | 3.2 | 3.4 | 3.4 | 3.4 | 3.3 |
| threads: rocksdb | 0.3 | 0.5 | 0.5 | 0.5 | 0.4 | 0.5 | 0.4 | 1.1 | 0.6 | 0.6 | 1.0 |
| threads: other | 2.1 | 0.9 | 0.7 | 0.7 | 0.7 | 0.7 | 0.6 | 0.8 | 0.7 | 0.6 | 0.7 |
| other programs | 47.6 | 26.1 | 20.4 | 18.0 | 16.5 | 16.4 | 15.7 | 15.7 | 17.7 | 16.9 | 17.1 |
| read, KiB | 5,071 | 4,345 | 4,189 | 4,511 | 3,336 | 3,662 | 3,997 | 3,389 | 4,199 | 4,568 | 4,611 |
| written, KiB | 512 | 596 | 566 | 563 | 534 | 555 | 541 | 657 | 539 | 573 | 636 |
| sent, KiB | 624 | 622 | 631 | 773 | 697 | 741 | 750 | 706 | 819 | 793 | 882 |
| requests between nodes | 22.0 | 19.0 | 17.8 | 16.8 | 20.5 | 19.8 | 18.0 | 19.3 | 19.5 | 16.1 | 16.8 |
| of them attempt.ship | 1.2 | 1.3 | 1.2 | 1.2 | 1.2 | 1.2 | 1.3 | 1.3 | 1.4 | 1.2 | 1.2 |
| of them catalog.lease | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them file.push | 1.1 | 1.2 | 1.2 | 1.2 | 1.2 | 1.2 | 1.2 | 1.2 | 1.0 | 1.2 | 1.2 |
| of them file.seal | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.4 | 0.5 | 0.5 |
| of them group.propose | 1.1 | 1.1 | 1.0 | 1.1 | 1.7 | 1.5 | 1.3 | 1.6 | 1.3 | 1.1 | 1.1 |
| of them group.query | 1.7 | 1.7 | 1.7 | 1.8 | 1.8 | 1.8 | 1.8 | 1.8 | 2.1 | 1.8 | 1.8 |
| of them group.who-leads | 1.0 | 0.7 | 0.4 | 0.2 | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them invocation.claim | 1.1 | 1.0 | 1.0 | 1.0 | 1.5 | 1.2 | 1.3 | 1.4 | 1.1 | 1.0 | 1.1 |
| of them raft.message | 2.7 | 2.2 | 1.9 | 1.4 | 1.5 | 1.4 | 1.2 | 1.4 | 1.3 | 1.3 | 1.3 |
| of them raft.pulse | 1.0 | 0.2 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them raft.term | 1.8 | 1.7 | 1.7 | 1.7 | 1.7 | 1.7 | 1.7 | 1.7 | 2.0 | 1.7 | 1.7 |
| of them rank.exchange | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them task.report | 0.3 | 0.3 | 0.3 | 0.3 | 0.5 | 0.4 | 0.3 | 0.4 | 0.6 | 0.3 | 0.3 |
| of them witness.testify | 7.8 | 6.7 | 6.0 | 3.5 | 2.4 | 2.2 | 1.6 | 1.9 | 1.9 | 3.0 | 2.0 |
| of them placement.inquire | 0.0 | 0.3 | 0.5 | 1.9 | 4.7 | 4.6 | 4.7 | 4.7 | 5.0 | 2.0 | 3.2 |
| of them file.pull | 0.0 | 0.0 | 0.1 | 0.7 | 0.5 | 0.6 | 0.6 | 0.5 | 0.9 | 0.8 | 1.2 |
| of them attempt.alive | 0.0 | 0.0 | 0.0 | 0.0 | 0.7 | 0.7 | 0.2 | 0.3 | 0.3 | 0.0 | 0.0 |
| of them invocation.ended | 0.0 | 0.0 | 0.0 | 0.0 | 0.6 | 0.5 | 0.2 | 0.5 | 0.2 | 0.0 | 0.0 |

### The jobs, at 9,044

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| contact_sheet json | 5.0 | 225 | 417 | 13.4 | 502 | 1406 |
| preview mov | 3.6 | 163 | 267 | 6.3 | 404 | 1205 |
| preview mp4 | 6.2 | 164 | 298 | 12.0 | 413 | 1115 |
| thumbnail heic | 20.1 | 169 | 303 | 39.7 | 423 | 1174 |
| thumbnail jpg | 60.0 | 32.2 | 56.7 | 22.1 | 187 | 668 |
| transcode m4a | 5.1 | 129 | 197 | 6.5 | 339 | 1103 |

**At 2,010,** the slowest 75 by their longest phase: {'compute': 29, 'commit': 17, 'tasks': 10, 'client, HTTP': 9, 'shipping': 4};
by job: {'thumbnail jpg': 38, 'thumbnail heic': 18, 'contact_sheet json': 11, 'preview mov': 3}; by source: {'0/media/photo-0003.heic': 3, '1/media/photo-0003.heic': 2, '128/media/photo-0011.heic': 1}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 2,010

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 106 | 11 | 129 | 10.2 | 10.3 | 7.5 | 59.3 | 6.9 | 11.2 | 37.4 |
| 105 | 7 | 137 | 10.7 | 6.2 | 7.4 | 60.7 | 9.3 | 29.0 | 35.6 |
| 195 | 6 | 91.0 | 18.7 | 15.0 | 10.9 | 11.5 | 37.1 | 33.5 | 9.6 |
| 86 | 5 | 120 | 12.7 | 8.2 | 5.6 | 56.8 | 13.2 | 26.8 | 28.8 |
| median | 0 | 96.1 | 15.8 | 10.2 | 6.6 | 9.1 | 54.6 | 40.3 | 9.9 |

**At 5,024,** the slowest 250 by their longest phase: {'compute': 111, 'commit': 73, 'tasks': 35, 'shipping': 14, 'look_up': 11};
by job: {'thumbnail heic': 97, 'thumbnail jpg': 62, 'contact_sheet json': 36, 'preview mp4': 30}; by source: {'0/media/photo-0003.heic': 15, '2/media/clip-0002.mp4': 8, '1/media/photo-0011.heic': 3}.
1 gateways refused 3 calls, and one of them 3.

### Where they spent most, at 5,024

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 106 | 30 | 129 | 17.5 | 10.8 | 6.9 | 60.3 | 4.6 | 6.6 | 46.5 |
| 38 | 16 | 129 | 27.1 | 21.6 | 5.6 | 42.8 | 8.4 | 22.7 | 34.4 |
| 136 | 14 | 94.6 | 26.7 | 15.2 | 4.5 | 52.6 | 9.0 | 40.9 | 40.3 |
| 105 | 12 | 137 | 22.9 | 8.7 | 7.4 | 56.8 | 7.4 | 41.8 | 51.0 |
| median | 0 | 96.1 | 40.6 | 25.7 | 4.9 | 11.3 | 33.1 | 86.7 | 17.9 |

**At 7,034,** the slowest 528 by their longest phase: {'compute': 199, 'commit': 191, 'tasks': 64, 'shipping': 28, 'look_up': 27};
by job: {'thumbnail heic': 225, 'thumbnail jpg': 102, 'contact_sheet json': 77, 'preview mp4': 62}; by source: {'0/media/photo-0003.heic': 38, '2/media/clip-0002.mp4': 5, '0/media/photo-0031.heic': 5}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 7,034

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 106 | 66 | 129 | 23.0 | 10.0 | 4.3 | 64.0 | 4.8 | 5.3 | 58.7 |
| 105 | 30 | 137 | 26.6 | 9.8 | 5.0 | 58.7 | 7.3 | 25.8 | 55.1 |
| 60 | 16 | 119 | 36.3 | 17.5 | 2.4 | 51.0 | 10.4 | 34.4 | 43.8 |
| 136 | 14 | 94.6 | 37.2 | 17.9 | 2.2 | 52.9 | 9.2 | 45.1 | 44.0 |
| median | 1 | 96.1 | 57.4 | 36.9 | 2.7 | 9.8 | 24.9 | 120 | 21.3 |

**At 9,044,** the slowest 338 by their longest phase: {'compute': 126, 'commit': 120, 'tasks': 39, 'pull': 31, 'look_up': 15};
by job: {'thumbnail heic': 141, 'thumbnail jpg': 66, 'contact_sheet json': 49, 'preview mp4': 36}; by source: {'0/media/photo-0031.heic': 12, '0/media/photo-0003.heic': 9, '99/media/photo-0007.heic': 3}.
1 gateways refused 212 calls, and one of them 212.

### Where they spent most, at 9,044

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 106 | 29 | 129 | 23.4 | 10.4 | 4.1 | 62.0 | 5.3 | 5.6 | 54.9 |
| 105 | 25 | 137 | 32.1 | 9.6 | 2.9 | 60.4 | 6.2 | 26.0 | 55.3 |
| 38 | 10 | 129 | 48.4 | 30.9 | 2.5 | 33.5 | 8.5 | 47.7 | 33.4 |
| 193 | 9 | 93.4 | 45.8 | 19.0 | 2.5 | 49.2 | 8.0 | 52.4 | 44.2 |
| median | 1 | 96.1 | 73.9 | 49.3 | 1.9 | 7.9 | 14.0 | 166 | 22.7 |

**At 11,053,** the slowest 402 by their longest phase: {'commit': 216, 'compute': 70, 'tasks': 47, 'look_up': 35, 'pull': 18};
by job: {'thumbnail jpg': 148, 'thumbnail heic': 114, 'contact_sheet json': 57, 'transcode m4a': 37}; by source: {'0/media/photo-0003.heic': 12, '0/media/photo-0031.heic': 10, '200/media/photo-0003.heic': 7}.
9 gateways refused 3,969 calls, and one of them 1,012.

### Where they spent most, at 11,053

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 106 | 21 | 129 | 8.7 | 14.3 | 2.2 | 64.4 | 3.2 | 13.9 | 48.3 |
| 105 | 19 | 137 | 20.8 | 12.1 | 2.0 | 63.8 | 4.4 | 33.9 | 55.4 |
| 136 | 10 | 94.6 | 54.5 | 26.0 | 2.0 | 48.5 | 2.8 | 69.2 | 46.1 |
| 150 | 9 | 97.2 | 62.9 | 31.0 | 2.5 | 37.7 | 3.1 | 69.1 | 30.4 |
| median | 1 | 96.1 | 87.7 | 58.4 | 2.0 | 5.4 | 3.8 | 142 | 22.4 |

**At 12,460,** the slowest 408 by their longest phase: {'commit': 165, 'compute': 85, 'tasks': 56, 'look_up': 47, 'queue': 38};
by job: {'thumbnail jpg': 132, 'thumbnail heic': 112, 'contact_sheet json': 78, 'preview mp4': 31}; by source: {'0/media/photo-0031.heic': 17, '0/media/photo-0003.heic': 11, '0/media/photo-0000.jpg': 7}.
47 gateways refused 23,212 calls, and one of them 1,164.

### Where they spent most, at 12,460

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 106 | 18 | 129 | 9.5 | 14.1 | 2.1 | 65.2 | 3.0 | 10.9 | 64.4 |
| 38 | 17 | 129 | 44.0 | 42.8 | 1.6 | 23.9 | 4.8 | 69.8 | 36.1 |
| 11 | 11 | 129 | 76.3 | 54.2 | 2.6 | 11.2 | 3.6 | 107 | 25.2 |
| 105 | 10 | 137 | 7.8 | 6.6 | 2.0 | 66.5 | 5.9 | 20.1 | 61.0 |
| median | 1 | 96.1 | 90.9 | 60.2 | 1.7 | 4.6 | 4.2 | 158 | 22.3 |

**At 13,666,** the slowest 420 by their longest phase: {'compute': 143, 'commit': 142, 'tasks': 64, 'look_up': 40, 'pull': 18};
by job: {'thumbnail heic': 124, 'thumbnail jpg': 102, 'contact_sheet json': 81, 'preview mp4': 64}; by source: {'0/media/photo-0003.heic': 14, '0/media/photo-0031.heic': 9, '67/media/photo-0000.jpg': 7}.
36 gateways refused 36,494 calls, and one of them 1,219.

### Where they spent most, at 13,666

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 106 | 21 | 129 | 11.3 | 15.1 | 2.9 | 57.4 | 4.0 | 16.4 | 56.6 |
| 105 | 18 | 137 | 13.9 | 10.9 | 1.6 | 62.4 | 7.2 | 40.8 | 60.2 |
| 154 | 13 | 110 | 72.3 | 37.3 | 1.4 | 28.9 | 5.3 | 120 | 40.3 |
| 193 | 12 | 93.4 | 66.0 | 26.6 | 1.6 | 43.6 | 4.9 | 82.4 | 35.0 |
| median | 1 | 96.1 | 95.8 | 62.8 | 1.0 | 4.6 | 3.5 | 183 | 21.8 |

**At 14,872,** the slowest 429 by their longest phase: {'commit': 197, 'compute': 136, 'tasks': 37, 'look_up': 24, 'queue': 16};
by job: {'thumbnail jpg': 142, 'thumbnail heic': 111, 'preview mp4': 57, 'contact_sheet json': 52}; by source: {'0/media/photo-0003.heic': 14, '0/media/photo-0031.heic': 9, '2/media/photo-0014.jpg': 4}.
41 gateways refused 51,057 calls, and one of them 1,519.

### Where they spent most, at 14,872

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 106 | 17 | 129 | 11.3 | 16.1 | 1.1 | 62.1 | 3.7 | 15.1 | 55.1 |
| 30 | 13 | 116 | 74.6 | 44.4 | 1.9 | 14.1 | 3.5 | 98.0 | 23.9 |
| 164 | 12 | 111 | 80.7 | 44.2 | 1.3 | 23.3 | 2.3 | 119 | 45.4 |
| 105 | 12 | 137 | 16.6 | 16.1 | 1.4 | 59.0 | 4.7 | 54.8 | 60.4 |
| median | 1 | 96.1 | 98.0 | 62.5 | 0.6 | 4.9 | 2.9 | 157 | 22.7 |

**At 25,121,** the slowest 373 by their longest phase: {'commit': 178, 'tasks': 59, 'look_up': 51, 'queue': 38, 'compute': 34};
by job: {'thumbnail jpg': 111, 'contact_sheet json': 81, 'thumbnail heic': 78, 'transcode m4a': 56}; by source: {'0/media/photo-0003.heic': 23, '0/media/sheet-0002.json': 9, '0/media/photo-0031.heic': 6}.
210 gateways refused 227,745 calls, and one of them 2,051.

### Where they spent most, at 25,121

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 106 | 20 | 129 | 7.2 | 10.7 | 1.0 | 69.4 | 3.5 | 11.4 | 64.7 |
| 105 | 11 | 137 | 12.5 | 10.8 | 1.4 | 63.3 | 5.8 | 37.9 | 65.4 |
| 232 | 8 | 94.7 | 93.9 | 53.8 | 1.2 | 9.4 | 7.0 | 101 | 27.3 |
| 15 | 7 | 93.2 | 93.3 | 50.7 | 0.3 | 23.0 | 4.7 | 142 | 25.5 |
| median | 1 | 96.1 | 77.1 | 62.5 | 0.7 | 4.7 | 4.7 | 167 | 21.2 |

**At 10,048,** the slowest 367 by their longest phase: {'compute': 138, 'commit': 125, 'tasks': 38, 'look_up': 34, 'pull': 25};
by job: {'thumbnail heic': 138, 'preview mp4': 66, 'thumbnail jpg': 58, 'contact_sheet json': 52}; by source: {'0/media/photo-0003.heic': 13, '0/media/photo-0031.heic': 8, '0/media/sheet-0002.json': 5}.
160 gateways refused 3,573 calls, and one of them 672.

### Where they spent most, at 10,048

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 106 | 19 | 129 | 11.3 | 13.8 | 1.1 | 62.4 | 5.1 | 8.9 | 58.9 |
| 105 | 15 | 137 | 15.2 | 12.1 | 1.3 | 62.3 | 7.1 | 31.4 | 57.1 |
| 193 | 14 | 93.4 | 49.9 | 21.2 | 0.8 | 49.9 | 8.6 | 64.0 | 38.6 |
| 136 | 11 | 94.6 | 42.0 | 23.0 | 0.6 | 49.4 | 8.5 | 64.5 | 44.9 |
| median | 1 | 96.1 | 80.1 | 53.7 | 0.5 | 7.3 | 13.1 | 179 | 24.1 |

**At 10,249,** the slowest 1521 by their longest phase: {'compute': 583, 'commit': 472, 'tasks': 208, 'pull': 132, 'look_up': 104};
by job: {'thumbnail heic': 566, 'preview mp4': 291, 'contact_sheet json': 249, 'thumbnail jpg': 229}; by source: {'0/media/photo-0003.heic': 82, '0/media/photo-0031.heic': 30, '0/media/sheet-0002.json': 22}.
4 gateways refused 6,214 calls, and one of them 3,042.

### Where they spent most, at 10,249

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 106 | 79 | 129 | 13.2 | 15.5 | 1.4 | 58.1 | 5.4 | 17.8 | 54.5 |
| 105 | 59 | 137 | 14.3 | 12.1 | 0.9 | 62.4 | 6.5 | 35.5 | 64.6 |
| 154 | 27 | 110 | 67.4 | 37.9 | 0.8 | 24.9 | 10.0 | 142 | 35.8 |
| 107 | 25 | 119 | 67.8 | 36.8 | 0.8 | 28.5 | 8.1 | 141 | 36.7 |
| median | 5 | 96.1 | 82.8 | 55.8 | 0.6 | 7.2 | 9.7 | 186 | 23.9 |
