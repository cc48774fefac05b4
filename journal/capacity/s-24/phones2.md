24 machines with 192 cores, and 2 clients, of which 2 finished.
The native limit is 2,473 a second, or 12.9 a core.
Outputs read back: 1,602. Wrong: 0.
Single calls are one in 8. {'25 17 AMD EPYC': 24}

### The machines

|  | least | 10% | median | 90% | most |
| --- | --- | --- | --- | --- | --- |
| Native CPU a request, ms | 63.4 | 66.3 | 78.9 | 89.5 | 104 |
| Direct reads, MiB/s | 635 | 1,153 | 1,585 | 2,088 | 2,396 |
| One stream, MiB/s | 14.4 | 15.3 | 20.4 | 28.6 | 48.0 |

### The steps

| Offered | s | % of 2,473 | On time, a core | On time | p50 ms | p99 ms | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 618 | 15 | 25.0 | 3.07 | 95.60% | 243 | 1538 | {'late': 403, 'refused overloaded': 3} |
| 989 | 45 | 40.0 | 5.12 | 99.66% | 209 | 816 | {'late': 148, 'refused overloaded': 1} |
| 1,236 | 15 | 50.0 | 6.37 | 99.38% | 296 | 903 | {'late': 114} |
| 1,360 | 15 | 55.0 | 7.02 | 99.88% | 295 | 809 | {'late': 23, 'refused overloaded': 1} |
| 1,459 | 15 | 59.0 | 7.56 | 99.93% | 280 | 724 | {'late': 15, 'refused overloaded': 1} |
| 1,558 | 15 | 63.0 | 8.12 | 99.74% | 418 | 856 | {'late': 62} |
| 1,657 | 15 | 67.0 | 7.92 | 92.13% | 501 | 896 | {'refused overloaded': 1888, 'late': 61} |

### Each 10 s

| From | Offered | On time | Others | Down | Viral calls on time |
| --- | --- | --- | --- | --- | --- |
| 0 | 621 | 93.46% | {'late': 403, 'refused overloaded': 3} |  |  |
| 10 | 809 | 99.62% | {'late': 31} |  |  |
| 20 | 977 | 99.60% | {'late': 38, 'refused overloaded': 1} |  |  |
| 30 | 975 | 99.99% | {'late': 1} |  |  |
| 40 | 990 | 99.99% | {'late': 1} |  |  |
| 50 | 990 | 99.22% | {'late': 77} |  |  |
| 60 | 1,217 | 99.69% | {'late': 38} |  |  |
| 70 | 1,316 | 99.27% | {'late': 95, 'refused overloaded': 1} |  |  |
| 80 | 1,338 | 99.97% | {'late': 4} |  |  |
| 90 | 1,444 | 99.90% | {'late': 14} |  |  |
| 100 | 1,512 | 99.96% | {'late': 5, 'refused overloaded': 1} |  |  |
| 110 | 1,567 | 99.63% | {'late': 58} |  |  |
| 120 | 1,647 | 91.93% | {'refused overloaded': 1279, 'late': 50} |  |  |
| 130 | 829 | 92.52% | {'refused overloaded': 609, 'late': 11} |  |  |

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 0.4 | 1.9 | 2.4 | [3, 9, 16] |
| probed | 9.3 | 14.7 | 18.7 | [10, 9, 16] |
| started | 28.6 | 30.3 | 32.4 | [16, 9, 11] |
| stocked | 44.8 | 48.2 | 49.1 | [6, 16, 9] |
| warm, from the load's start | 35.0 | 65.0 | 80.0 | [10, 22, 13] |
| drained, from its end | 0.5 | 0.6 | 0.6 | [8, 5, 13] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 618 | 989 | 1,236 | 1,360 | 1,459 | 1,558 | 1,657 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.6 | 0.4 | 0.2 | 0.3 | 0.3 | 0.2 | 0.2 |
| arrival | 1.1 | 0.6 | 0.5 | 0.4 | 0.4 | 0.4 | 0.4 |
| look_up | 20.5 | 22.7 | 31.0 | 24.4 | 25.0 | 26.2 | 25.6 |
| placement | 2.5 | 3.1 | 9.0 | 10.0 | 9.6 | 11.9 | 11.4 |
| shipping | 15.0 | 12.0 | 16.7 | 15.6 | 14.6 | 16.6 | 14.9 |
| queue | 4.1 | 3.9 | 16.6 | 29.4 | 29.7 | 122 | 198 |
| disk | 3.9 | 2.9 | 3.3 | 3.4 | 2.6 | 3.0 | 2.7 |
| pull | 0.4 | 0.4 | 2.2 | 1.6 | 2.1 | 2.8 | 1.9 |
| compute | 90.4 | 78.9 | 91.7 | 95.4 | 80.0 | 109 | 111 |
| tasks | 7.5 | 5.6 | 6.1 | 3.4 | 7.0 | 4.6 | 7.3 |
| write | 0.3 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.2 |
| commit | 84.1 | 74.6 | 118 | 112 | 111 | 121 | 121 |
| handler | 1.1 | 0.7 | 0.7 | 0.6 | 0.5 | 0.7 | 0.6 |
| client, HTTP | 17.8 | 11.1 | 11.1 | 9.2 | 7.4 | 9.7 | 14.8 |
| rest | -8.5 | -7.3 | -10.7 | -10.1 | -8.6 | -10.0 | -8.8 |
| **all** | 241 | 210 | 297 | 296 | 282 | 417 | 501 |
| native CPU | 73.5 | 70.1 | 68.6 | 75.2 | 65.3 | 78.8 | 81.6 |
| ran twice, % | 0.0 | 0.0 | 0.2 | 0.0 | 0.0 | 0.0 | 0.0 |

### The slowest 1% of successes, mean ms

| Offered | 618 | 989 | 1,236 | 1,360 | 1,459 | 1,558 | 1,657 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 17.9 | 0.4 | 0.4 | 0.1 | 0.2 | 0.2 | 0.9 |
| arrival | 22.9 | 2.3 | 1.8 | 0.7 | 0.4 | 2.0 | 0.2 |
| look_up | 55.8 | 139 | 54.3 | 43.0 | 32.2 | 48.9 | 35.4 |
| placement | 99.8 | 8.8 | 9.4 | 10.1 | 11.8 | 14.2 | 11.4 |
| shipping | 80.1 | 30.4 | 22.7 | 14.9 | 14.6 | 34.3 | 15.6 |
| queue | 52.3 | 16.8 | 23.3 | 53.7 | 39.7 | 194 | 195 |
| disk | 40.1 | 14.7 | 13.6 | 4.4 | 8.3 | 5.2 | 16.0 |
| pull | 0.0 | 30.0 | 19.2 | 32.8 | 35.0 | 14.9 | 0.0 |
| compute | 417 | 358 | 341 | 254 | 351 | 312 | 248 |
| tasks | 196 | 366 | 229 | 234 | 124 | 102 | 240 |
| write | 3.4 | 0.3 | 0.2 | 0.3 | 0.1 | 0.1 | 0.1 |
| commit | 308 | 239 | 389 | 244 | 191 | 208 | 209 |
| handler | 29.2 | 2.1 | 2.2 | 1.1 | 1.1 | 0.8 | 1.1 |
| client, HTTP | 458 | 20.5 | 16.8 | 16.8 | 10.7 | 16.9 | 19.0 |
| rest | -26.3 | -212 | -46.8 | -8.7 | -8.8 | -12.0 | -9.7 |
| **all** | 1,753 | 1,018 | 1,076 | 902 | 811 | 941 | 981 |
| native CPU | 154 | 224 | 201 | 226 | 215 | 142 | 161 |
| ran twice, % | 8.3 | 26.8 | 4.2 | 0.0 | 0.0 | 0.0 | 0.0 |

### The machines' time, %

| Offered | 618 | 989 | 1,236 | 1,360 | 1,459 | 1,558 | 1,657 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| guest | 25.9 | 40.0 | 50.3 | 54.7 | 58.3 | 63.2 | 64.3 |
| jit | 11.3 | 3.6 | 1.3 | 1.1 | 0.8 | 0.8 | 0.7 |
| gc | 0.4 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.1 |
| kernel, for the node | 5.1 | 5.6 | 6.9 | 7.0 | 7.0 | 7.7 | 7.7 |
| platform | 10.0 | 9.2 | 8.8 | 8.9 | 8.9 | 9.1 | 8.7 |
| other programs | 5.3 | 6.7 | 7.6 | 7.9 | 8.3 | 8.2 | 7.9 |
| steal | 14.6 | 12.5 | 13.5 | 10.1 | 7.6 | 7.1 | 7.8 |
| iowait | 1.0 | 1.2 | 0.9 | 0.6 | 0.6 | 0.2 | 0.1 |
| idle | 26.4 | 20.9 | 10.6 | 9.4 | 8.3 | 3.4 | 2.5 |
| busy: least | 57.6 | 68.9 | 81.1 | 85.3 | 87.4 | 93.3 | 95.7 |
| busy: median | 72.3 | 76.6 | 89.1 | 89.8 | 91.2 | 96.3 | 97.6 |
| busy: most | 86.6 | 88.2 | 92.6 | 93.3 | 94.9 | 98.4 | 99.1 |
| busiest client | 55.9 | 32.7 | 36.1 | 33.4 | 29.9 | 45.6 | 75.6 |
| disk has requests | 22.5 | 26.2 | 30.6 | 27.3 | 26.3 | 25.8 | 25.9 |

### Calls on a machine in each phase, on average

| Offered | 618 | 989 | 1,236 | 1,360 | 1,459 | 1,558 | 1,657 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| arrival | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| look_up | 0.8 | 1.3 | 2.2 | 1.8 | 1.9 | 2.2 | 2.2 |
| placement | 0.2 | 0.2 | 0.6 | 0.7 | 0.8 | 1.0 | 1.0 |
| shipping | 0.6 | 0.7 | 1.2 | 1.1 | 1.2 | 1.3 | 1.3 |
| queue | 0.4 | 0.2 | 1.0 | 1.9 | 2.1 | 9.0 | 16.5 |
| disk | 0.2 | 0.2 | 0.3 | 0.2 | 0.2 | 0.2 | 0.2 |
| pull | 0.1 | 0.1 | 0.3 | 0.3 | 0.3 | 0.2 | 0.2 |
| compute | 3.3 | 4.6 | 6.3 | 6.9 | 7.2 | 8.0 | 8.1 |
| tasks | 0.4 | 0.6 | 1.0 | 1.0 | 1.1 | 1.4 | 1.9 |
| write | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| commit | 2.4 | 3.3 | 6.1 | 6.4 | 6.5 | 8.1 | 8.1 |
| handler | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 |

### For each success

| Offered | 618 | 989 | 1,236 | 1,360 | 1,459 | 1,558 | 1,657 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| all CPU, ms | 180 | 127 | 117 | 113 | 110 | 109 | 113 |
| native CPU | 80.7 | 80.1 | 80.8 | 81.0 | 80.4 | 80.6 | 83.8 |
| threads: guest | 88.0 | 83.8 | 84.8 | 83.3 | 82.0 | 82.6 | 86.4 |
| threads: jit | 38.7 | 7.8 | 2.3 | 1.8 | 1.2 | 1.1 | 1.0 |
| threads: gc | 1.4 | 0.5 | 0.3 | 0.4 | 0.3 | 0.3 | 0.2 |
| threads: virtual | 24.6 | 13.6 | 11.7 | 10.6 | 10.0 | 9.5 | 9.3 |
| threads: transport | 5.6 | 4.1 | 3.7 | 3.4 | 3.2 | 2.9 | 2.8 |
| threads: http | 0.8 | 0.4 | 0.4 | 0.4 | 0.3 | 0.4 | 0.4 |
| threads: disk | 2.1 | 1.5 | 1.6 | 1.3 | 1.3 | 1.3 | 1.3 |
| threads: raft | 5.8 | 3.4 | 2.8 | 2.5 | 2.4 | 2.3 | 2.3 |
| threads: rocksdb | 0.1 | 0.3 | 0.3 | 0.4 | 0.3 | 0.3 | 0.5 |
| threads: other | 0.8 | 0.6 | 0.5 | 0.5 | 0.5 | 0.4 | 0.5 |
| other programs | 17.4 | 13.7 | 12.3 | 11.6 | 11.3 | 10.3 | 10.1 |
| read, KiB | 5,133 | 4,708 | 4,538 | 4,494 | 4,486 | 3,992 | 3,652 |
| written, KiB | 469 | 561 | 512 | 507 | 509 | 487 | 546 |
| sent, KiB | 602 | 611 | 675 | 680 | 699 | 611 | 601 |
| requests between nodes | 16.1 | 14.9 | 13.3 | 12.9 | 12.8 | 11.9 | 12.1 |
| of them attempt.ship | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 |
| of them file.pull | 0.2 | 0.2 | 0.5 | 0.6 | 0.6 | 0.3 | 0.2 |
| of them file.push | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 |
| of them file.seal | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 |
| of them group.propose | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 0.9 | 1.0 |
| of them group.query | 1.6 | 1.5 | 1.5 | 1.5 | 1.5 | 1.5 | 1.6 |
| of them invocation.claim | 0.8 | 0.8 | 0.8 | 0.8 | 0.8 | 0.8 | 0.8 |
| of them placement.inquire | 0.4 | 0.5 | 1.3 | 1.5 | 1.7 | 1.8 | 1.8 |
| of them raft.message | 1.7 | 1.5 | 1.1 | 1.1 | 1.0 | 0.9 | 1.0 |
| of them raft.term | 1.9 | 1.7 | 1.7 | 1.7 | 1.7 | 1.6 | 1.7 |
| of them task.report | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 |
| of them witness.testify | 5.3 | 4.5 | 2.3 | 1.7 | 1.4 | 1.1 | 1.1 |

### The jobs, at 1,236

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| contact_sheet json | 4.4 | 206 | 377 | 13.2 | 514 | 1410 |
| preview mov | 3.7 | 66.1 | 87.5 | 2.6 | 265 | 860 |
| preview mp4 | 7.3 | 82.3 | 127 | 7.3 | 291 | 985 |
| thumbnail heic | 20.0 | 184 | 272 | 43.3 | 452 | 1055 |
| thumbnail jpg | 59.6 | 33.3 | 54.7 | 25.9 | 233 | 716 |
| transcode m4a | 4.9 | 135 | 196 | 7.7 | 381 | 784 |

