240 machines with 1,920 cores, and 10 clients, of which 10 finished.
The native limit is 24,456 a second, or 12.7 a core.
Outputs read back: 12,852. Wrong: 0.
Single calls are one in 4. {'25 17 AMD EPYC': 240}

### The machines

|  | least | 10% | median | 90% | most |
| --- | --- | --- | --- | --- | --- |
| Native CPU a request, ms | 61.3 | 69.3 | 79.1 | 90.5 | 104 |
| Direct reads, MiB/s | 1,199 | 2,156 | 3,192 | 4,320 | 5,405 |
| One stream, MiB/s | 14.1 | 79.8 | 156 | 257 | 426 |

### The steps

| Offered | s | % of 24,456 | On time, a core | On time | p50 ms | p99 ms | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3,668 | 10 | 15.0 | 1.73 | 90.36% | 216 | 2215 | {'late': 3532, 'refused overloaded': 2} |
| 8,560 | 30 | 35.0 | 4.44 | 99.87% | 170 | 667 | {'late': 322} |
| 13,206 | 15 | 54.0 | 6.85 | 99.63% | 268 | 811 | {'late': 731, 'refused overloaded': 4} |
| 14,429 | 20 | 59.0 | 7.38 | 98.42% | 429 | 936 | {'refused overloaded': 2462, 'late': 2067, 'refused service_unavailable': 20} |
| 15,652 | 20 | 64.0 | 7.79 | 95.54% | 459 | 893 | {'refused overloaded': 12205, 'late': 1757, 'refused service_unavailable': 15} |
| 16,875 | 15 | 69.0 | 7.81 | 88.97% | 457 | 876 | {'refused overloaded': 26836, 'late': 1053, 'refused service_unavailable': 19} |

### Each 10 s

| From | Offered | On time | Others | Down | Viral calls on time |
| --- | --- | --- | --- | --- | --- |
| 0 | 3,668 | 90.36% | {'late': 3532, 'refused overloaded': 2} |  |  |
| 10 | 8,527 | 99.65% | {'late': 298} |  |  |
| 20 | 8,528 | 99.99% | {'late': 9} | s237 |  |
| 30 | 8,555 | 99.98% | {'late': 15} | s237 s223 |  |
| 40 | 13,198 | 99.46% | {'late': 715, 'refused overloaded': 4} | s237 s223 s165 |  |
| 50 | 13,775 | 99.70% | {'late': 406, 'refused overloaded': 3} | 4 nodes |  |
| 60 | 14,435 | 97.24% | {'refused overloaded': 2455, 'late': 1513, 'refused service_unavailable': 20} | 5 nodes |  |
| 70 | 15,021 | 96.40% | {'refused overloaded': 4561, 'late': 842} | 4 nodes |  |
| 80 | 15,644 | 96.56% | {'refused overloaded': 4865, 'late': 523} | 4 nodes |  |
| 90 | 16,288 | 90.91% | {'refused overloaded': 13744, 'late': 1022, 'refused service_unavailable': 34} | 4 nodes |  |
| 100 | 16,834 | 90.22% | {'refused overloaded': 15875, 'late': 587} | s8 s14 |  |

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 0.4 | 0.7 | 1.2 | [139, 208, 122] |
| probed | 10.0 | 12.1 | 18.1 | [132, 183, 187] |
| started | 39.0 | 40.6 | 57.7 | [84, 0, 76] |
| stocked | 49.2 | 56.5 | 69.9 | [0, 84, 132] |
| warm, from the load's start | 40.0 | 70.0 | 110 | [11, 99, 72] |
| drained, from its end | 0.4 | 0.6 | 0.8 | [153, 221, 28] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 3,668 | 8,560 | 13,206 | 14,429 | 15,652 | 16,875 |
| --- | --- | --- | --- | --- | --- | --- |
| admission | 0.7 | 0.4 | 0.5 | 0.6 | 0.5 | 0.5 |
| arrival | 1.4 | 0.7 | 0.7 | 0.7 | 0.6 | 0.6 |
| look_up | 15.3 | 12.4 | 14.0 | 16.2 | 15.0 | 14.7 |
| placement | 2.6 | 1.4 | 1.3 | 1.4 | 1.3 | 1.4 |
| shipping | 13.4 | 9.2 | 10.0 | 11.0 | 10.6 | 10.6 |
| queue | 2.3 | 3.3 | 32.3 | 156 | 206 | 210 |
| disk | 3.5 | 3.1 | 4.7 | 4.9 | 4.5 | 4.3 |
| pull | 0.1 | 0.2 | 1.9 | 2.1 | 1.5 | 1.6 |
| compute | 95.3 | 74.8 | 94.9 | 105 | 92.9 | 91.0 |
| tasks | 6.1 | 0.6 | 2.0 | 8.8 | 7.7 | 8.2 |
| write | 0.4 | 0.2 | 0.2 | 0.1 | 0.1 | 0.1 |
| commit | 67.2 | 58.8 | 98.6 | 117 | 114 | 111 |
| handler | 1.0 | 0.6 | 0.8 | 0.8 | 0.8 | 0.7 |
| client, HTTP | 15.7 | 11.7 | 13.6 | 12.7 | 12.2 | 11.4 |
| rest | -6.6 | -6.2 | -7.3 | -8.0 | -7.5 | -7.5 |
| **all** | 218 | 171 | 268 | 429 | 460 | 458 |
| native CPU | 99.4 | 69.5 | 73.8 | 80.6 | 71.5 | 72.2 |
| ran twice, % | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 | 0.1 |

### The slowest 1% of successes, mean ms

| Offered | 3,668 | 8,560 | 13,206 | 14,429 | 15,652 | 16,875 |
| --- | --- | --- | --- | --- | --- | --- |
| admission | 4.1 | 3.4 | 10.9 | 4.0 | 4.8 | 7.6 |
| arrival | 26.3 | 3.7 | 9.2 | 2.6 | 3.2 | 3.8 |
| look_up | 41.0 | 41.6 | 48.5 | 118 | 47.7 | 52.5 |
| placement | 11.3 | 5.1 | 9.9 | 2.7 | 6.0 | 9.2 |
| shipping | 43.5 | 34.5 | 46.4 | 40.7 | 65.3 | 68.1 |
| queue | 21.7 | 24.0 | 125 | 167 | 277 | 183 |
| disk | 25.4 | 8.0 | 24.5 | 10.8 | 22.6 | 9.1 |
| pull | 32.9 | 106 | 58.7 | 33.4 | 39.8 | 34.3 |
| compute | 198 | 257 | 301 | 221 | 258 | 254 |
| tasks | 28.2 | 123 | 126 | 285 | 132 | 145 |
| write | 1.6 | 0.6 | 0.4 | 1.7 | 0.4 | 0.5 |
| commit | 133 | 246 | 335 | 596 | 474 | 289 |
| handler | 4.3 | 3.0 | 3.3 | 5.9 | 2.6 | 3.7 |
| client, HTTP | 1,967 | 47.5 | 68.0 | 132 | 104 | 88.0 |
| rest | -15.4 | -72.6 | -73.6 | -27.0 | -48.3 | -46.4 |
| **all** | 2,523 | 830 | 1,093 | 1,595 | 1,389 | 1,102 |
| native CPU | 105 | 157 | 135 | 138 | 126 | 129 |
| ran twice, % | 4.3 | 13.9 | 17.0 | 10.5 | 10.0 | 12.5 |

### The machines' time, %

| Offered | 3,668 | 8,560 | 13,206 | 14,429 | 15,652 | 16,875 |
| --- | --- | --- | --- | --- | --- | --- |
| guest | 14.7 | 33.0 | 51.2 | 56.5 | 58.5 | 58.9 |
| jit | 9.6 | 6.1 | 2.5 | 2.0 | 1.8 | 1.6 |
| gc | 0.4 | 0.3 | 0.3 | 0.2 | 0.2 | 0.2 |
| kernel, for the node | 4.0 | 5.8 | 7.8 | 8.0 | 7.7 | 7.8 |
| platform | 8.8 | 10.0 | 10.8 | 10.5 | 10.1 | 10.3 |
| other programs | 6.1 | 9.0 | 10.5 | 10.5 | 10.6 | 10.8 |
| steal | 11.9 | 9.8 | 6.4 | 6.0 | 5.6 | 5.3 |
| iowait | 1.9 | 2.5 | 1.2 | 0.7 | 0.5 | 0.4 |
| idle | 42.6 | 23.5 | 9.3 | 5.5 | 5.0 | 4.7 |
| busy: least | 33.8 | 37.1 | 3.5 | 11.0 | 2.1 | 2.7 |
| busy: median | 54.8 | 74.2 | 90.3 | 95.0 | 95.5 | 95.5 |
| busy: most | 75.6 | 84.8 | 96.5 | 99.6 | 99.5 | 99.5 |
| busiest client | 76.4 | 40.3 | 55.3 | 67.7 | 66.4 | 65.5 |
| disk has requests | 28.8 | 45.5 | 58.6 | 64.7 | 65.4 | 66.6 |

### Calls on a machine in each phase, on average

| Offered | 3,668 | 8,560 | 13,206 | 14,429 | 15,652 | 16,875 |
| --- | --- | --- | --- | --- | --- | --- |
| admission | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 |
| arrival | 0.1 | 0.0 | 0.1 | 0.1 | 0.1 | 0.1 |
| look_up | 0.4 | 0.6 | 1.0 | 1.4 | 1.3 | 1.3 |
| placement | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| shipping | 0.3 | 0.4 | 0.7 | 0.9 | 1.0 | 1.0 |
| queue | 0.1 | 0.2 | 2.1 | 11.2 | 15.4 | 16.0 |
| disk | 0.1 | 0.1 | 0.3 | 0.4 | 0.4 | 0.4 |
| pull | 0.0 | 0.1 | 0.3 | 0.2 | 0.2 | 0.1 |
| compute | 1.7 | 3.8 | 7.0 | 7.9 | 7.9 | 8.0 |
| tasks | 0.2 | 0.5 | 1.0 | 1.4 | 1.5 | 1.6 |
| write | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| commit | 1.2 | 2.1 | 5.4 | 7.4 | 7.4 | 7.6 |
| handler | 0.0 | 0.0 | 0.1 | 0.1 | 0.1 | 0.1 |

### For each success

| Offered | 3,668 | 8,560 | 13,206 | 14,429 | 15,652 | 16,875 |
| --- | --- | --- | --- | --- | --- | --- |
| all CPU, ms | 229 | 144 | 121 | 118 | 113 | 114 |
| native CPU | 82.5 | 82.0 | 82.2 | 82.1 | 82.4 | 83.9 |
| threads: guest | 83.8 | 79.2 | 79.4 | 80.8 | 78.9 | 79.3 |
| threads: jit | 55.7 | 15.2 | 4.1 | 3.0 | 2.5 | 2.2 |
| threads: gc | 2.4 | 0.8 | 0.6 | 0.4 | 0.3 | 0.3 |
| threads: virtual | 32.8 | 15.9 | 11.5 | 10.5 | 9.9 | 10.1 |
| threads: transport | 9.6 | 5.6 | 3.8 | 3.4 | 3.3 | 3.2 |
| threads: http | 1.1 | 0.5 | 0.4 | 0.4 | 0.4 | 0.4 |
| threads: disk | 2.7 | 1.6 | 1.8 | 1.6 | 1.4 | 1.3 |
| threads: raft | 7.0 | 4.3 | 2.8 | 2.6 | 2.4 | 2.5 |
| threads: rocksdb | 0.1 | 0.4 | 0.4 | 0.5 | 0.5 | 0.8 |
| threads: other | 1.5 | 0.8 | 0.7 | 0.7 | 0.7 | 0.8 |
| other programs | 33.6 | 21.2 | 15.6 | 14.4 | 13.7 | 14.0 |
| read, KiB | 5,742 | 4,956 | 4,709 | 3,979 | 3,667 | 3,651 |
| written, KiB | 545 | 601 | 548 | 552 | 547 | 609 |
| sent, KiB | 623 | 652 | 743 | 672 | 650 | 654 |
| requests between nodes | 22.0 | 19.8 | 14.9 | 13.7 | 13.6 | 14.0 |
| of them attempt.ship | 1.2 | 1.2 | 1.2 | 1.2 | 1.2 | 1.2 |
| of them file.pull | 0.1 | 0.3 | 0.7 | 0.4 | 0.3 | 0.3 |
| of them file.push | 0.6 | 0.6 | 0.6 | 0.6 | 0.6 | 0.6 |
| of them file.seal | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 |
| of them group.propose | 1.0 | 1.1 | 1.0 | 1.0 | 1.0 | 1.0 |
| of them group.query | 1.7 | 1.7 | 1.7 | 1.7 | 1.7 | 1.8 |
| of them group.who-leads | 0.6 | 0.3 | 0.2 | 0.1 | 0.1 | 0.1 |
| of them invocation.claim | 0.9 | 0.9 | 0.9 | 0.9 | 0.9 | 0.9 |
| of them placement.inquire | 3.8 | 3.2 | 2.7 | 2.6 | 2.5 | 2.6 |
| of them raft.message | 2.2 | 1.8 | 1.1 | 0.9 | 0.9 | 0.9 |
| of them raft.pulse | 0.3 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them raft.term | 1.8 | 1.7 | 1.7 | 1.7 | 1.7 | 1.7 |
| of them task.report | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 |
| of them witness.testify | 6.6 | 5.7 | 1.9 | 1.2 | 1.1 | 1.2 |
| of them invocation.forward | 0.0 | 0.1 | 0.1 | 0.1 | 0.3 | 0.3 |
| of them invocation.forward.fresh | 0.0 | 0.1 | 0.1 | 0.1 | 0.2 | 0.2 |
| of them attempt.progress | 0.0 | 0.0 | 0.0 | 0.2 | 0.1 | 0.0 |
| of them map.sync | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.2 |

### The jobs, at 13,206

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| contact_sheet json | 5.2 | 270 | 488 | 19.3 | 450 | 1047 |
| preview mov | 3.7 | 81.9 | 118 | 3.3 | 275 | 810 |
| preview mp4 | 6.3 | 119 | 152 | 7.3 | 305 | 798 |
| thumbnail heic | 19.7 | 162 | 252 | 38.0 | 388 | 925 |
| thumbnail jpg | 60.0 | 31.1 | 55.6 | 25.6 | 207 | 677 |
| transcode m4a | 5.1 | 138 | 164 | 6.4 | 332 | 787 |

**At 3,668,** the slowest 91 by their longest phase: {'client, HTTP': 84, 'compute': 5, 'pull': 1, 'commit': 1};
by job: {'thumbnail jpg': 40, 'thumbnail heic': 27, 'preview mp4': 7, 'transcode m4a': 7}; by source: {'29/media/photo-0007.heic': 3, '1/media/clip-0000.mp4': 2, '35/media/clip-0000.mp4': 2}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 3,668

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 42 | 4 | 86.1 | 3.1 | 1.9 | 4.4 | 50.1 | 27.1 | 20.3 | 51.4 |
| 31 | 3 | 92.6 | 30.9 | 17.8 | 10.9 | 16.0 | 32.3 | 99.9 | 32.8 |
| 201 | 3 | 88.8 | 31.3 | 16.6 | 10.5 | 8.3 | 40.7 | 97.7 | 26.1 |
| 27 | 3 | 73.2 | 33.8 | 17.5 | 10.5 | 9.6 | 40.7 | 137 | 29.4 |
| median | 0 | 79.1 | 32.1 | 16.1 | 9.9 | 7.1 | 43.6 | 91.8 | 26.6 |

**At 8,560,** the slowest 640 by their longest phase: {'compute': 227, 'commit': 175, 'tasks': 117, 'pull': 72, 'client, HTTP': 23};
by job: {'thumbnail heic': 277, 'thumbnail jpg': 132, 'contact_sheet json': 127, 'preview mp4': 45}; by source: {'0/media/clip-0000.mp4': 7, '3/media/photo-0003.heic': 6, '0/media/sheet-0000.json': 5}.
1 gateways refused 1 calls, and one of them 1.

### Where they spent most, at 8,560

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 149 | 15 | 80.8 | 16.4 | 14.0 | 4.9 | 40.1 | 17.4 | 48.5 | 68.7 |
| 224 | 12 | 85.9 | 21.7 | 7.8 | 3.8 | 33.3 | 33.5 | 41.2 | 53.0 |
| 201 | 10 | 88.8 | 62.9 | 26.6 | 8.5 | 16.4 | 19.1 | 113 | 50.2 |
| 187 | 9 | 104 | 16.7 | 9.7 | 5.7 | 40.8 | 16.3 | 48.8 | 71.9 |
| median | 2 | 79.1 | 74.4 | 35.5 | 6.1 | 5.1 | 23.4 | 173 | 43.9 |

**At 13,206,** the slowest 494 by their longest phase: {'compute': 173, 'commit': 116, 'tasks': 75, 'queue': 54, 'client, HTTP': 29};
by job: {'thumbnail heic': 185, 'thumbnail jpg': 162, 'contact_sheet json': 77, 'preview mp4': 28}; by source: {'0/media/sheet-0000.json': 6, '0/media/photo-0004.jpg': 4, '66/media/photo-0003.heic': 3}.
4 gateways refused 42 calls, and one of them 19.

### Where they spent most, at 13,206

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 213 | 23 | 79.4 | 49.7 | 38.5 | 2.2 | 26.3 | 8.5 | 139 | 62.2 |
| 29 | 15 | 86.3 | 81.5 | 31.3 | 4.6 | 9.0 | 9.8 | 135 | 60.9 |
| 187 | 15 | 104 | 32.5 | 22.7 | 2.5 | 40.0 | 7.2 | 122 | 80.0 |
| 229 | 12 | 94.0 | 48.7 | 36.6 | 3.5 | 22.7 | 9.5 | 233 | 66.2 |
| median | 1 | 79.1 | 113 | 54.1 | 2.3 | 2.4 | 8.5 | 254 | 59.0 |

**At 14,429,** the slowest 713 by their longest phase: {'commit': 196, 'tasks': 162, 'compute': 148, 'queue': 100, 'look_up': 61};
by job: {'thumbnail jpg': 259, 'thumbnail heic': 180, 'contact_sheet json': 171, 'transcode m4a': 43}; by source: {'0/media/sheet-0000.json': 21, '0/media/photo-0004.jpg': 14, '0/media/sheet-0001.json': 12}.
233 gateways refused 7,733 calls, and one of them 116.

### Where they spent most, at 14,429

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 139 | 17 | 95.4 | 54.2 | 51.3 | 1.9 | 17.5 | 4.2 | 146 | 60.1 |
| 4 | 17 | 76.6 | 64.8 | 56.1 | 1.7 | 15.9 | 3.9 | 210 | 59.3 |
| 42 | 16 | 86.1 | 74.0 | 28.0 | 2.7 | 32.2 | 9.4 | 123 | 65.6 |
| 11 | 15 | 72.2 | 100 | 33.6 | 3.3 | 6.9 | 8.5 | 157 | 59.0 |
| median | 2 | 79.1 | 120 | 59.4 | 1.8 | 3.6 | 4.5 | 235 | 65.6 |

**At 15,652,** the slowest 752 by their longest phase: {'compute': 195, 'queue': 190, 'commit': 147, 'tasks': 101, 'client, HTTP': 68};
by job: {'thumbnail jpg': 302, 'thumbnail heic': 229, 'contact_sheet json': 108, 'transcode m4a': 43}; by source: {'0/media/photo-0004.jpg': 7, '5/media/photo-0001.jpg': 6, '2/media/sheet-0000.json': 6}.
237 gateways refused 46,419 calls, and one of them 660.

### Where they spent most, at 15,652

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 42 | 66 | 86.1 | 67.3 | 38.9 | 1.6 | 30.1 | 6.3 | 138 | 58.2 |
| 132 | 34 | 85.8 | 49.9 | 17.5 | 1.5 | 51.6 | 3.8 | 79.4 | 90.4 |
| 119 | 27 | 88.7 | 78.5 | 46.6 | 2.5 | 13.2 | 5.7 | 221 | 63.3 |
| 139 | 22 | 95.4 | 88.8 | 53.9 | 2.6 | 11.8 | 4.5 | 156 | 57.0 |
| median | 2 | 79.1 | 121 | 61.2 | 1.6 | 3.3 | 4.1 | 224 | 66.4 |

**At 16,875,** the slowest 565 by their longest phase: {'compute': 154, 'commit': 138, 'tasks': 96, 'queue': 91, 'client, HTTP': 44};
by job: {'thumbnail jpg': 214, 'thumbnail heic': 167, 'contact_sheet json': 99, 'transcode m4a': 30}; by source: {'0/media/sheet-0000.json': 6, '0/media/photo-0004.jpg': 5, '0/media/photo-0015.heic': 4}.
239 gateways refused 57,892 calls, and one of them 603.

### Where they spent most, at 16,875

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 42 | 43 | 86.1 | 74.9 | 34.8 | 1.2 | 33.9 | 5.5 | 124 | 68.3 |
| 132 | 18 | 85.8 | 99.9 | 0.9 | 1.9 | 65.2 | 8.5 | 6.8 | 95.8 |
| 170 | 15 | 88.7 | 83.7 | 45.3 | 2.1 | 14.1 | 4.9 | 155 | 68.1 |
| 188 | 14 | 94.1 | 88.3 | 43.4 | 1.4 | 24.4 | 3.9 | 140 | 65.8 |
| median | 1 | 79.1 | 118 | 61.6 | 1.3 | 3.2 | 4.1 | 220 | 67.5 |
