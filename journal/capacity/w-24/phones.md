24 machines with 192 cores, and 2 clients, of which 2 finished.
The native limit is 2,538 a second, or 13.2 a core.
Outputs read back: 1,831. Wrong: 0.
Single calls are one in 1. {'25 17 AMD EPYC': 24}

### The machines

|  | least | 10% | median | 90% | most |
| --- | --- | --- | --- | --- | --- |
| Native CPU a request, ms | 63.1 | 67.1 | 77.1 | 88.2 | 90.1 |
| Direct reads, MiB/s | 2,205 | 2,474 | 3,203 | 3,773 | 3,991 |
| One stream, MiB/s | 14.3 | 14.6 | 16.8 | 28.4 | 49.4 |

### The steps

| Offered | s | % of 2,538 | On time, a core | On time | p50 ms | p99 ms | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 635 | 15 | 25.0 | 3.23 | 97.08% | 154 | 1285 | {'late': 280} |
| 1,015 | 35 | 40.0 | 5.29 | 100.00% | 136 | 398 |  |
| 1,320 | 15 | 52.0 | 6.81 | 99.99% | 172 | 497 | {'late': 1} |
| 1,472 | 15 | 58.0 | 7.65 | 100.00% | 206 | 535 |  |
| 1,599 | 15 | 63.0 | 8.31 | 100.00% | 243 | 569 | {'late': 1} |
| 1,726 | 15 | 68.0 | 8.56 | 95.54% | 463 | 807 | {'refused overloaded': 1134, 'late': 18} |
| 1,853 | 15 | 73.0 | 8.82 | 91.81% | 446 | 704 | {'refused overloaded': 2264, 'late': 2} |
| 1,980 | 15 | 78.0 | 8.74 | 85.13% | 451 | 722 | {'refused overloaded': 4394, 'late': 3} |

### Each 10 s

| From | Offered | On time | Others | Down | Viral calls on time |
| --- | --- | --- | --- | --- | --- |
| 0 | 636 | 95.60% | {'late': 280} |  |  |
| 10 | 836 | 100.00% |  |  |  |
| 20 | 1,028 | 100.00% |  |  |  |
| 30 | 1,005 | 100.00% |  |  |  |
| 40 | 1,006 | 100.00% |  |  |  |
| 50 | 1,308 | 99.99% | {'late': 1} |  |  |
| 60 | 1,376 | 100.00% |  |  |  |
| 70 | 1,480 | 100.00% |  |  |  |
| 80 | 1,599 | 99.99% | {'late': 1} |  |  |
| 90 | 1,667 | 96.93% | {'refused overloaded': 497, 'late': 15} |  |  |
| 100 | 1,707 | 96.25% | {'refused overloaded': 637, 'late': 3} |  |  |
| 110 | 1,852 | 90.26% | {'refused overloaded': 1804, 'late': 1} |  |  |
| 120 | 1,902 | 89.28% | {'refused overloaded': 2037, 'late': 2} |  |  |
| 130 | 1,969 | 85.68% | {'refused overloaded': 2817, 'late': 2} |  |  |

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 2.1 | 2.6 | 2.8 | [11, 22, 7] |
| probed | 11.7 | 12.4 | 14.4 | [11, 7, 10] |
| started | 22.6 | 24.0 | 24.0 | [22, 18, 7] |
| stocked | 39.8 | 41.0 | 41.8 | [11, 14, 0] |
| warm, from the load's start | 30.0 | 40.0 | 55.0 | [12, 11, 22] |
| drained, from its end | 0.4 | 0.4 | 0.4 | [3, 0, 6] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 635 | 1,015 | 1,320 | 1,472 | 1,599 | 1,726 | 1,853 | 1,980 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.6 | 0.3 | 0.3 | 0.3 | 0.2 | 0.3 | 0.3 | 0.3 |
| arrival | 1.0 | 0.5 | 0.5 | 0.5 | 0.4 | 0.5 | 0.4 | 0.4 |
| look_up | 9.2 | 9.1 | 11.5 | 13.6 | 14.5 | 15.5 | 15.7 | 15.9 |
| placement | 1.7 | 0.9 | 0.9 | 0.9 | 0.9 | 1.0 | 1.0 | 0.9 |
| shipping | 9.3 | 9.0 | 10.6 | 11.8 | 12.0 | 12.6 | 12.4 | 12.5 |
| queue | 2.1 | 2.0 | 5.6 | 16.8 | 32.0 | 200 | 201 | 203 |
| disk | 3.0 | 2.8 | 3.7 | 4.4 | 5.0 | 5.8 | 5.3 | 5.3 |
| pull | 0.1 | 0.0 | 0.7 | 1.0 | 1.1 | 1.5 | 1.3 | 1.4 |
| compute | 72.8 | 58.2 | 69.2 | 76.0 | 79.4 | 95.9 | 87.5 | 88.1 |
| tasks | 0.3 | 0.0 | 0.2 | 0.1 | 0.5 | 10.0 | 4.8 | 4.1 |
| write | 0.3 | 0.2 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| commit | 52.9 | 52.6 | 68.7 | 81.5 | 96.8 | 120 | 116 | 117 |
| handler | 0.7 | 0.5 | 0.5 | 0.5 | 0.6 | 0.7 | 0.7 | 0.7 |
| client, HTTP | 6.6 | 5.2 | 6.3 | 5.5 | 5.8 | 6.8 | 7.2 | 7.9 |
| rest | -4.6 | -4.3 | -5.5 | -6.2 | -6.4 | -6.7 | -6.7 | -6.8 |
| **all** | 156 | 137 | 173 | 207 | 243 | 463 | 446 | 451 |
| native CPU | 69.1 | 53.7 | 57.5 | 58.5 | 62.4 | 73.0 | 65.5 | 67.1 |
| ran twice, % | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |

### The slowest 1% of successes, mean ms

| Offered | 635 | 1,015 | 1,320 | 1,472 | 1,599 | 1,726 | 1,853 | 1,980 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 13.7 | 0.4 | 0.4 | 0.4 | 0.2 | 0.6 | 0.3 | 0.9 |
| arrival | 40.8 | 0.8 | 0.4 | 0.8 | 0.5 | 1.5 | 0.5 | 0.7 |
| look_up | 36.9 | 12.7 | 15.2 | 17.2 | 17.7 | 19.2 | 16.6 | 17.1 |
| placement | 51.0 | 1.2 | 1.2 | 1.4 | 1.2 | 1.4 | 1.0 | 0.8 |
| shipping | 71.2 | 9.8 | 11.6 | 10.4 | 14.1 | 14.9 | 14.2 | 15.8 |
| queue | 144 | 4.3 | 20.2 | 25.5 | 36.4 | 307 | 186 | 222 |
| disk | 51.8 | 3.1 | 7.6 | 7.8 | 8.7 | 6.7 | 6.5 | 11.2 |
| pull | 17.0 | 8.2 | 40.9 | 42.6 | 44.0 | 15.6 | 12.8 | 12.9 |
| compute | 278 | 194 | 223 | 235 | 266 | 173 | 197 | 191 |
| tasks | 145 | 117 | 139 | 131 | 114 | 185 | 142 | 139 |
| write | 9.8 | 0.3 | 0.2 | 0.2 | 0.2 | 0.3 | 0.2 | 0.1 |
| commit | 276 | 85.2 | 105 | 125 | 144 | 149 | 174 | 161 |
| handler | 43.2 | 0.7 | 0.9 | 0.9 | 1.0 | 1.3 | 0.9 | 0.9 |
| client, HTTP | 311 | 6.3 | 8.5 | 7.5 | 7.2 | 12.2 | 9.4 | 13.3 |
| rest | -22.3 | -4.9 | -7.5 | -11.9 | -20.0 | -11.5 | -6.7 | -8.2 |
| **all** | 1,466 | 439 | 567 | 594 | 636 | 877 | 754 | 780 |
| native CPU | 114 | 201 | 184 | 184 | 182 | 132 | 136 | 129 |
| ran twice, % | 11.5 | 0.3 | 1.0 | 1.8 | 4.2 | 0.8 | 0.0 | 0.0 |

### The machines' time, %

| Offered | 635 | 1,015 | 1,320 | 1,472 | 1,599 | 1,726 | 1,853 | 1,980 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| guest | 25.3 | 39.2 | 50.6 | 56.4 | 60.5 | 63.9 | 64.9 | 65.3 |
| jit | 10.9 | 3.3 | 1.5 | 1.2 | 0.9 | 1.0 | 1.0 | 0.6 |
| gc | 0.4 | 0.3 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 |
| kernel, for the node | 4.9 | 5.7 | 7.4 | 7.9 | 7.9 | 8.5 | 7.8 | 7.8 |
| platform | 10.1 | 9.7 | 10.1 | 10.1 | 9.5 | 9.3 | 9.4 | 9.1 |
| other programs | 6.6 | 8.6 | 10.3 | 10.7 | 10.6 | 10.2 | 10.1 | 10.1 |
| steal | 5.2 | 4.9 | 4.0 | 3.1 | 3.3 | 4.1 | 4.1 | 4.2 |
| iowait | 2.5 | 3.1 | 2.3 | 1.5 | 1.0 | 0.3 | 0.2 | 0.2 |
| idle | 34.2 | 25.2 | 13.7 | 8.8 | 6.1 | 2.4 | 2.5 | 2.4 |
| busy: least | 48.1 | 64.0 | 79.5 | 85.2 | 87.7 | 95.4 | 95.7 | 95.6 |
| busy: median | 64.8 | 72.5 | 84.0 | 89.9 | 93.4 | 97.4 | 97.5 | 97.2 |
| busy: most | 72.1 | 79.3 | 90.7 | 95.0 | 96.6 | 99.6 | 99.5 | 99.6 |
| busiest client | 19.8 | 12.8 | 23.6 | 15.5 | 18.9 | 16.5 | 17.7 | 16.1 |
| disk has requests | 36.1 | 45.4 | 56.7 | 62.3 | 66.1 | 70.0 | 70.3 | 69.9 |

### Calls on a machine in each phase, on average

| Offered | 635 | 1,015 | 1,320 | 1,472 | 1,599 | 1,726 | 1,853 | 1,980 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| arrival | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 | 0.0 |
| look_up | 0.4 | 0.5 | 0.8 | 1.0 | 1.2 | 1.4 | 1.4 | 1.5 |
| placement | 0.1 | 0.0 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| shipping | 0.4 | 0.5 | 0.7 | 0.9 | 1.0 | 1.2 | 1.2 | 1.2 |
| queue | 0.3 | 0.1 | 0.4 | 1.1 | 2.2 | 17.4 | 17.3 | 17.9 |
| disk | 0.2 | 0.1 | 0.2 | 0.3 | 0.4 | 0.5 | 0.5 | 0.5 |
| pull | 0.0 | 0.0 | 0.2 | 0.2 | 0.2 | 0.2 | 0.1 | 0.1 |
| compute | 2.8 | 4.0 | 5.8 | 6.8 | 7.4 | 8.1 | 8.1 | 8.1 |
| tasks | 0.4 | 0.5 | 0.8 | 0.9 | 1.0 | 1.8 | 1.7 | 1.8 |
| write | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| commit | 1.6 | 1.9 | 3.3 | 4.5 | 6.0 | 8.1 | 8.3 | 8.4 |
| handler | 0.1 | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 | 0.1 | 0.1 |

### For each success

| Offered | 635 | 1,015 | 1,320 | 1,472 | 1,599 | 1,726 | 1,853 | 1,980 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all CPU, ms | 175 | 126 | 117 | 113 | 108 | 109 | 105 | 106 |
| native CPU | 75.7 | 76.7 | 76.7 | 75.8 | 75.3 | 77.3 | 76.8 | 78.5 |
| threads: guest | 80.6 | 77.7 | 78.5 | 77.8 | 76.8 | 79.0 | 77.4 | 78.7 |
| threads: jit | 35.2 | 6.7 | 2.5 | 1.8 | 1.2 | 1.3 | 1.2 | 0.8 |
| threads: gc | 1.2 | 0.6 | 0.4 | 0.3 | 0.2 | 0.2 | 0.2 | 0.2 |
| threads: virtual | 22.4 | 13.2 | 11.5 | 10.4 | 9.3 | 9.0 | 8.6 | 8.5 |
| threads: transport | 5.1 | 4.0 | 3.6 | 3.2 | 2.9 | 2.6 | 2.5 | 2.5 |
| threads: http | 0.7 | 0.4 | 0.4 | 0.3 | 0.3 | 0.4 | 0.4 | 0.4 |
| threads: disk | 2.2 | 1.6 | 1.7 | 1.7 | 1.6 | 1.6 | 1.3 | 1.3 |
| threads: raft | 5.3 | 3.6 | 3.0 | 2.7 | 2.4 | 2.3 | 2.2 | 2.2 |
| threads: rocksdb | 0.1 | 0.4 | 0.4 | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 |
| threads: other | 0.9 | 0.7 | 0.6 | 0.6 | 0.6 | 0.6 | 0.6 | 0.6 |
| other programs | 20.2 | 16.6 | 15.3 | 14.2 | 12.9 | 12.0 | 11.5 | 11.7 |
| read, KiB | 6,209 | 5,796 | 5,555 | 5,466 | 5,304 | 4,192 | 4,121 | 4,056 |
| written, KiB | 533 | 612 | 609 | 578 | 559 | 534 | 537 | 535 |
| sent, KiB | 576 | 567 | 664 | 679 | 647 | 589 | 570 | 578 |
| requests between nodes | 17.3 | 16.4 | 15.2 | 13.4 | 11.6 | 10.7 | 10.5 | 10.7 |
| of them attempt.ship | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 |
| of them file.push | 0.6 | 0.6 | 0.6 | 0.6 | 0.6 | 0.6 | 0.6 | 0.6 |
| of them file.seal | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.4 |
| of them group.propose | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 0.9 | 1.0 | 1.0 |
| of them group.query | 1.6 | 1.5 | 1.5 | 1.5 | 1.5 | 1.6 | 1.6 | 1.6 |
| of them invocation.claim | 0.8 | 0.8 | 0.8 | 0.8 | 0.8 | 0.8 | 0.8 | 0.8 |
| of them placement.inquire | 1.4 | 1.0 | 0.8 | 0.7 | 0.7 | 0.6 | 0.6 | 0.6 |
| of them raft.message | 1.9 | 1.8 | 1.5 | 1.2 | 1.0 | 0.9 | 0.9 | 0.9 |
| of them raft.pulse | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them raft.term | 1.9 | 1.8 | 1.8 | 1.7 | 1.7 | 1.8 | 1.7 | 1.8 |
| of them task.report | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 |
| of them witness.testify | 5.8 | 5.7 | 4.7 | 3.3 | 1.9 | 1.0 | 0.9 | 0.9 |
| of them file.pull | 0.0 | 0.0 | 0.5 | 0.6 | 0.4 | 0.2 | 0.2 | 0.2 |
| of them attempt.progress | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.2 | 0.0 | 0.0 |
| of them invocation.forward | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.2 | 0.2 |
| of them invocation.forward.fresh | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 |

### The jobs, at 1,320

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| contact_sheet json | 5.1 | 246 | 399 | 19.3 | 339 | 616 |
| preview mov | 3.8 | 80.2 | 91.6 | 3.3 | 179 | 464 |
| preview mp4 | 6.4 | 107 | 129 | 7.7 | 213 | 464 |
| thumbnail heic | 20.0 | 155 | 211 | 39.7 | 299 | 565 |
| thumbnail jpg | 59.7 | 28.3 | 42.7 | 23.9 | 124 | 335 |
| transcode m4a | 4.9 | 128 | 134 | 6.1 | 228 | 463 |

**At 635,** the slowest 95 by their longest phase: {'compute': 25, 'commit': 22, 'client, HTTP': 19, 'tasks': 16, 'queue': 12};
by job: {'thumbnail jpg': 39, 'thumbnail heic': 29, 'contact_sheet json': 16, 'preview mp4': 6}; by source: {'0/media/photo-0016.jpg': 2, '17/media/photo-0003.heic': 2, '14/media/photo-0003.heic': 2}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 635

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 11 | 19 | 80.1 | 18.6 | 15.8 | 7.5 | 8.9 | 48.6 | 134 | 28.8 |
| 14 | 11 | 88.2 | 52.1 | 35.3 | 13.5 | 0.6 | 26.3 | 164 | 31.8 |
| 18 | 8 | 81.1 | 45.5 | 28.1 | 12.1 | 8.1 | 25.8 | 136 | 39.7 |
| 21 | 8 | 82.0 | 47.9 | 25.5 | 11.5 | 12.3 | 26.9 | 139 | 41.4 |
| median | 3 | 77.1 | 51.1 | 26.3 | 10.9 | 3.1 | 33.2 | 164 | 36.1 |

**At 1,015,** the slowest 355 by their longest phase: {'compute': 232, 'tasks': 120, 'pull': 2, 'commit': 1};
by job: {'thumbnail heic': 220, 'contact_sheet json': 120, 'transcode m4a': 8, 'preview mp4': 4}; by source: {'3/media/photo-0003.heic': 14, '0/media/sheet-0001.json': 11, '10/media/photo-0003.heic': 8}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 1,015

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 18 | 47 | 81.1 | 64.5 | 39.8 | 3.1 | 10.4 | 18.4 | 163 | 50.4 |
| 12 | 35 | 90.1 | 72.4 | 36.2 | 4.1 | 0.7 | 24.4 | 184 | 44.9 |
| 14 | 30 | 88.2 | 79.1 | 48.4 | 3.9 | 0.8 | 18.5 | 228 | 44.9 |
| 21 | 27 | 82.0 | 76.7 | 40.9 | 3.6 | 6.0 | 23.1 | 208 | 45.3 |
| median | 12 | 77.1 | 79.2 | 40.4 | 3.3 | 1.5 | 25.2 | 236 | 44.8 |

**At 1,320,** the slowest 196 by their longest phase: {'compute': 127, 'tasks': 58, 'pull': 7, 'commit': 2, 'shipping': 1};
by job: {'thumbnail heic': 116, 'contact_sheet json': 58, 'thumbnail jpg': 7, 'transcode m4a': 6}; by source: {'0/media/sheet-0000.json': 6, '17/media/photo-0003.heic': 5, '5/media/photo-0003.heic': 5}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 1,320

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 12 | 19 | 90.1 | 87.7 | 46.8 | 2.0 | 0.8 | 12.5 | 201 | 58.3 |
| 21 | 14 | 82.0 | 96.0 | 46.5 | 1.8 | 8.9 | 13.7 | 245 | 60.5 |
| 18 | 13 | 81.1 | 89.0 | 47.4 | 1.7 | 6.2 | 13.4 | 242 | 55.4 |
| 10 | 13 | 78.3 | 93.3 | 52.4 | 1.6 | 2.5 | 12.0 | 249 | 58.0 |
| median | 8 | 77.1 | 100 | 52.4 | 1.4 | 1.4 | 13.7 | 303 | 56.6 |

**At 1,472,** the slowest 220 by their longest phase: {'compute': 144, 'tasks': 60, 'pull': 8, 'queue': 5, 'commit': 3};
by job: {'thumbnail heic': 128, 'contact_sheet json': 60, 'preview mp4': 12, 'transcode m4a': 9}; by source: {'2/media/photo-0031.heic': 6, '10/media/photo-0003.heic': 5, '14/media/photo-0003.heic': 5}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 1,472

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 22 | 28 | 75.2 | 37.7 | 36.6 | 1.3 | 30.1 | 9.1 | 182 | 76.3 |
| 21 | 21 | 82.0 | 106 | 51.0 | 1.7 | 7.2 | 10.2 | 293 | 64.3 |
| 1 | 16 | 77.3 | 109 | 52.4 | 1.3 | 4.2 | 9.7 | 365 | 67.6 |
| 14 | 15 | 88.2 | 109 | 59.7 | 1.5 | 1.9 | 4.2 | 347 | 66.3 |
| median | 9 | 77.1 | 112 | 57.6 | 1.2 | 1.6 | 9.1 | 334 | 62.5 |

**At 1,599,** the slowest 239 by their longest phase: {'compute': 163, 'tasks': 56, 'queue': 8, 'pull': 6, 'commit': 5};
by job: {'thumbnail heic': 141, 'contact_sheet json': 56, 'transcode m4a': 17, 'preview mp4': 13}; by source: {'0/media/photo-0003.heic': 8, '3/media/photo-0003.heic': 4, '6/media/photo-0011.heic': 4}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 1,599

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 22 | 39 | 75.2 | 37.5 | 34.9 | 1.1 | 33.6 | 8.0 | 173 | 78.4 |
| 18 | 25 | 81.1 | 113 | 56.3 | 1.5 | 2.4 | 7.8 | 291 | 68.8 |
| 12 | 21 | 90.1 | 108 | 56.2 | 1.5 | 2.0 | 5.4 | 262 | 68.0 |
| 14 | 16 | 88.2 | 115 | 62.8 | 0.8 | 2.6 | 3.1 | 305 | 67.4 |
| median | 8 | 77.1 | 124 | 61.2 | 0.9 | 1.9 | 6.1 | 342 | 66.8 |

**At 1,726,** the slowest 246 by their longest phase: {'queue': 128, 'tasks': 64, 'compute': 49, 'commit': 3, 'pull': 2};
by job: {'thumbnail jpg': 94, 'contact_sheet json': 64, 'thumbnail heic': 42, 'transcode m4a': 16}; by source: {'2/media/sheet-0000.json': 6, '1/media/photo-0000.jpg': 5, '16/media/photo-0000.jpg': 4}.
24 gateways refused 2,062 calls, and one of them 204.

### Where they spent most, at 1,726

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 22 | 50 | 75.2 | 68.4 | 50.8 | 1.3 | 21.1 | 3.4 | 268 | 73.1 |
| 18 | 26 | 81.1 | 110 | 61.5 | 1.1 | 2.6 | 3.7 | 240 | 66.0 |
| 11 | 17 | 80.1 | 113 | 55.6 | 1.0 | 10.9 | 4.1 | 289 | 68.2 |
| 1 | 16 | 77.3 | 127 | 64.0 | 1.0 | 2.1 | 3.7 | 315 | 73.6 |
| median | 9 | 77.1 | 127 | 64.0 | 1.0 | 3.1 | 2.6 | 284 | 69.6 |

**At 1,853,** the slowest 253 by their longest phase: {'compute': 93, 'queue': 92, 'tasks': 60, 'commit': 6, 'pull': 2};
by job: {'thumbnail jpg': 86, 'thumbnail heic': 74, 'contact_sheet json': 60, 'preview mp4': 13}; by source: {'0/media/sheet-0000.json': 6, '2/media/sheet-0000.json': 6, '0/media/photo-0000.jpg': 4}.
24 gateways refused 4,160 calls, and one of them 536.

### Where they spent most, at 1,853

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 22 | 33 | 75.2 | 76.4 | 49.5 | 1.0 | 23.6 | 3.5 | 278 | 76.3 |
| 12 | 26 | 90.1 | 112 | 59.2 | 1.2 | 3.8 | 1.8 | 231 | 72.4 |
| 18 | 25 | 81.1 | 107 | 61.3 | 1.0 | 2.6 | 4.0 | 250 | 67.2 |
| 14 | 20 | 88.2 | 109 | 64.2 | 1.0 | 2.0 | 3.9 | 265 | 73.1 |
| median | 9 | 77.1 | 130 | 65.2 | 1.0 | 3.1 | 2.7 | 293 | 70.7 |

**At 1,980,** the slowest 251 by their longest phase: {'queue': 107, 'compute': 81, 'tasks': 56, 'commit': 5, 'pull': 2};
by job: {'thumbnail jpg': 89, 'thumbnail heic': 63, 'contact_sheet json': 56, 'preview mp4': 16}; by source: {'16/media/photo-0000.jpg': 6, '0/media/photo-0001.jpg': 5, '1/media/photo-0000.jpg': 4}.
24 gateways refused 7,212 calls, and one of them 1,083.

### Where they spent most, at 1,980

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 22 | 60 | 75.2 | 96.5 | 44.1 | 1.0 | 27.0 | 3.7 | 273 | 78.2 |
| 14 | 25 | 88.2 | 90.9 | 64.9 | 0.7 | 2.4 | 3.4 | 222 | 69.7 |
| 18 | 25 | 81.1 | 91.5 | 62.0 | 0.8 | 3.3 | 3.0 | 223 | 70.7 |
| 12 | 20 | 90.1 | 115 | 60.0 | 1.0 | 4.3 | 1.1 | 205 | 67.8 |
| median | 6 | 77.1 | 129 | 66.5 | 0.6 | 3.1 | 2.9 | 295 | 69.7 |
