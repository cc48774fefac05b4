240 machines with 1,920 cores, and 9 clients, of which 9 finished.
The native limit is 22,021 a second, or 11.5 a core.
Outputs read back: 17,026. Wrong: 0.
Single calls are one in 4. {'25 17 AMD EPYC': 240}

### The machines

|  | least | 10% | median | 90% | most |
| --- | --- | --- | --- | --- | --- |
| Native CPU a request, ms | 62.9 | 76.2 | 87.3 | 101 | 124 |
| Direct reads, MiB/s | 812 | 1,587 | 2,331 | 2,945 | 4,825 |
| One stream, MiB/s | 22.7 | 46.9 | 112 | 197 | 286 |

### The steps

| Offered | s | % of 22,021 | On time, a core | On time | p50 ms | p99 ms | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 3,303 | 10 | 15.0 | 1.63 | 95.93% | 198 | 1353 | {'late': 1324, 'refused overloaded': 1} |
| 7,707 | 40 | 35.0 | 4.02 | 99.96% | 162 | 563 | {'late': 109} |
| 9,909 | 20 | 45.0 | 5.16 | 99.98% | 169 | 536 | {'late': 32} |
| 11,451 | 20 | 52.0 | 5.96 | 99.97% | 202 | 610 | {'late': 59} |
| 12,992 | 20 | 59.0 | 6.78 | 99.90% | 294 | 741 | {'late': 273} |
| 14,534 | 20 | 66.0 | 7.08 | 93.84% | 518 | 979 | {'refused overloaded': 15571, 'late': 2278} |
| 16,075 | 15 | 73.0 | 7.14 | 85.17% | 501 | 894 | {'refused overloaded': 34967, 'late': 826} |
| 22,021 | 15 | 100 | 6.68 | 58.15% | 508 | 932 | {'refused overloaded': 137336, 'late': 1144} |

### Each 10 s

| From | Offered | On time | Others | Down | Viral calls on time |
| --- | --- | --- | --- | --- | --- |
| 0 | 3,259 | 95.93% | {'late': 1324, 'refused overloaded': 1} |  |  |
| 10 | 7,764 | 99.91% | {'late': 69} |  |  |
| 20 | 7,717 | 99.97% | {'late': 25} |  |  |
| 30 | 7,736 | 99.99% | {'late': 6} | s237 |  |
| 40 | 7,634 | 99.99% | {'late': 9} | s237 s223 |  |
| 50 | 9,961 | 99.98% | {'late': 16} | s237 s223 s165 |  |
| 60 | 9,867 | 99.98% | {'late': 16} | 4 nodes |  |
| 70 | 11,428 | 99.96% | {'late': 42} | 5 nodes |  |
| 80 | 11,478 | 99.99% | {'late': 17} | s165 s86 s8 |  |
| 90 | 13,046 | 99.88% | {'late': 151} | 4 nodes |  |
| 100 | 13,011 | 99.91% | {'late': 122} | 4 nodes |  |
| 110 | 14,504 | 92.62% | {'refused overloaded': 9098, 'late': 1601} | 4 nodes |  |
| 120 | 14,464 | 95.06% | {'refused overloaded': 6473, 'late': 677} | s14 s180 s193 |  |
| 130 | 16,075 | 84.83% | {'refused overloaded': 23874, 'late': 508} | s14 s180 s193 |  |
| 140 | 19,066 | 69.91% | {'refused overloaded': 56712, 'late': 660} | s180 s193 |  |
| 150 | 22,094 | 58.12% | {'refused overloaded': 91717, 'late': 802} | s193 |  |

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 0.3 | 2.0 | 4.2 | [168, 75, 163] |
| probed | 10.3 | 12.9 | 19.2 | [19, 157, 59] |
| started | 31.4 | 32.9 | 39.1 | [40, 186, 19] |
| stocked | 42.0 | 47.8 | 53.4 | [40, 59, 157] |
| warm, from the load's start | 40.0 | 50.0 | 80.0 | [184, 92, 75] |
| drained, from its end | 0.5 | 0.6 | 0.8 | [166, 61, 58] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 3,303 | 7,707 | 9,909 | 11,451 | 12,992 | 14,534 | 16,075 | 22,021 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.7 | 0.4 | 0.3 | 0.2 | 0.2 | 0.3 | 0.3 | 0.2 |
| arrival | 1.3 | 0.6 | 0.5 | 0.5 | 0.5 | 0.6 | 0.5 | 0.5 |
| look_up | 12.5 | 12.5 | 12.5 | 13.8 | 15.4 | 17.3 | 16.4 | 16.8 |
| placement | 2.1 | 1.6 | 2.5 | 6.1 | 14.6 | 18.2 | 17.5 | 17.0 |
| shipping | 13.4 | 9.3 | 9.0 | 9.7 | 10.8 | 11.7 | 11.2 | 10.7 |
| queue | 2.1 | 2.3 | 2.6 | 5.3 | 35.4 | 220 | 220 | 223 |
| disk | 3.5 | 2.9 | 2.9 | 3.6 | 4.6 | 4.2 | 4.2 | 4.0 |
| pull | 0.2 | 0.0 | 0.2 | 0.9 | 1.9 | 2.6 | 2.3 | 2.8 |
| compute | 94.5 | 72.1 | 73.2 | 81.6 | 95.5 | 109 | 102 | 105 |
| tasks | 1.0 | 0.1 | 0.0 | 0.1 | 0.8 | 5.9 | 3.6 | 7.3 |
| write | 0.5 | 0.2 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 |
| commit | 62.8 | 59.1 | 63.5 | 79.1 | 114 | 125 | 121 | 118 |
| handler | 1.0 | 0.6 | 0.6 | 0.6 | 0.7 | 0.8 | 0.7 | 0.8 |
| client, HTTP | 8.8 | 7.4 | 7.6 | 7.7 | 7.3 | 10.4 | 9.5 | 8.4 |
| rest | -6.0 | -5.8 | -5.9 | -6.4 | -7.2 | -7.8 | -7.4 | -7.0 |
| **all** | 199 | 163 | 170 | 203 | 294 | 519 | 502 | 508 |
| native CPU | 93.7 | 68.7 | 67.6 | 67.8 | 73.3 | 77.9 | 74.6 | 81.1 |
| ran twice, % | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |

### The slowest 1% of successes, mean ms

| Offered | 3,303 | 7,707 | 9,909 | 11,451 | 12,992 | 14,534 | 16,075 | 22,021 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 30.9 | 0.6 | 0.8 | 0.3 | 0.6 | 1.0 | 0.4 | 1.2 |
| arrival | 43.7 | 2.0 | 1.4 | 0.7 | 0.6 | 2.9 | 1.1 | 1.8 |
| look_up | 49.5 | 41.3 | 37.9 | 31.9 | 29.4 | 34.7 | 32.4 | 40.7 |
| placement | 62.0 | 5.7 | 7.4 | 11.9 | 14.3 | 18.3 | 19.3 | 17.6 |
| shipping | 82.4 | 33.5 | 19.0 | 14.2 | 13.5 | 19.2 | 22.2 | 23.7 |
| queue | 44.7 | 10.3 | 7.8 | 10.4 | 30.0 | 265 | 169 | 150 |
| disk | 50.7 | 9.9 | 7.4 | 8.9 | 7.5 | 7.9 | 8.9 | 13.4 |
| pull | 5.1 | 14.5 | 29.9 | 60.7 | 59.2 | 25.3 | 29.6 | 32.7 |
| compute | 307 | 370 | 318 | 314 | 313 | 318 | 307 | 286 |
| tasks | 84.5 | 158 | 156 | 196 | 195 | 236 | 183 | 279 |
| write | 4.7 | 0.5 | 0.2 | 0.3 | 0.2 | 0.2 | 0.3 | 0.7 |
| commit | 362 | 196 | 147 | 151 | 185 | 211 | 242 | 245 |
| handler | 35.6 | 2.4 | 1.5 | 1.5 | 1.8 | 1.7 | 1.8 | 2.9 |
| client, HTTP | 421 | 14.2 | 16.1 | 12.4 | 11.2 | 26.6 | 18.6 | 18.2 |
| rest | -22.2 | -163 | -107 | -101 | -9.2 | -16.6 | -12.0 | -11.8 |
| **all** | 1,561 | 695 | 644 | 714 | 853 | 1,152 | 1,024 | 1,101 |
| native CPU | 106 | 188 | 200 | 212 | 204 | 163 | 159 | 178 |
| ran twice, % | 7.3 | 40.4 | 27.6 | 22.3 | 0.2 | 2.8 | 0.4 | 1.0 |

### The machines' time, %

| Offered | 3,303 | 7,707 | 9,909 | 11,451 | 12,992 | 14,534 | 16,075 | 22,021 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| guest | 14.9 | 34.1 | 43.6 | 50.4 | 57.2 | 60.4 | 62.1 | 63.1 |
| jit | 8.6 | 4.9 | 1.7 | 1.4 | 1.3 | 1.3 | 1.1 | 1.0 |
| gc | 0.4 | 0.3 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 |
| kernel, for the node | 3.5 | 5.1 | 5.9 | 6.7 | 7.6 | 8.2 | 7.6 | 7.5 |
| platform | 8.7 | 9.3 | 8.8 | 9.1 | 9.3 | 9.5 | 9.3 | 9.3 |
| other programs | 5.5 | 8.2 | 9.1 | 10.1 | 10.8 | 10.8 | 10.9 | 10.7 |
| steal | 7.1 | 6.9 | 6.6 | 5.6 | 5.0 | 5.4 | 5.2 | 5.2 |
| iowait | 1.7 | 2.7 | 2.7 | 2.0 | 0.9 | 0.3 | 0.2 | 0.2 |
| idle | 49.6 | 28.6 | 21.4 | 14.5 | 7.8 | 3.9 | 3.4 | 2.8 |
| busy: least | 23.9 | 36.4 | 2.3 | 5.7 | 4.5 | 7.1 | 5.5 | 79.5 |
| busy: median | 46.7 | 68.9 | 77.6 | 84.6 | 92.2 | 96.6 | 96.9 | 97.1 |
| busy: most | 82.9 | 88.4 | 89.0 | 91.2 | 97.4 | 99.4 | 99.5 | 99.5 |
| busiest client | 42.5 | 50.8 | 63.0 | 58.2 | 47.2 | 59.7 | 61.5 | 60.1 |
| disk has requests | 23.1 | 40.5 | 47.4 | 53.5 | 61.8 | 68.4 | 68.7 | 67.1 |

### Calls on a machine in each phase, on average

| Offered | 3,303 | 7,707 | 9,909 | 11,451 | 12,992 | 14,534 | 16,075 | 22,021 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| arrival | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| look_up | 0.3 | 0.5 | 0.7 | 0.8 | 1.1 | 1.3 | 1.3 | 1.4 |
| placement | 0.1 | 0.1 | 0.1 | 0.4 | 1.0 | 1.3 | 1.3 | 1.4 |
| shipping | 0.4 | 0.4 | 0.5 | 0.6 | 0.7 | 0.9 | 0.9 | 0.9 |
| queue | 0.1 | 0.1 | 0.1 | 0.3 | 1.9 | 15.4 | 15.6 | 16.6 |
| disk | 0.1 | 0.1 | 0.1 | 0.2 | 0.3 | 0.3 | 0.3 | 0.3 |
| pull | 0.0 | 0.0 | 0.1 | 0.2 | 0.3 | 0.2 | 0.2 | 0.2 |
| compute | 1.6 | 3.5 | 4.6 | 5.8 | 7.3 | 8.0 | 8.1 | 8.1 |
| tasks | 0.2 | 0.5 | 0.6 | 0.8 | 1.1 | 1.7 | 1.8 | 2.4 |
| write | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| commit | 1.0 | 1.8 | 2.4 | 3.5 | 5.9 | 7.2 | 7.2 | 6.6 |
| handler | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 | 0.1 |

### For each success

| Offered | 3,303 | 7,707 | 9,909 | 11,451 | 12,992 | 14,534 | 16,075 | 22,021 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all CPU, ms | 247 | 154 | 134 | 130 | 127 | 127 | 127 | 136 |
| native CPU | 86.3 | 87.3 | 87.6 | 87.6 | 87.8 | 88.2 | 90.1 | 98.9 |
| threads: guest | 94.9 | 89.7 | 89.3 | 89.5 | 89.2 | 89.7 | 91.2 | 99.0 |
| threads: jit | 55.8 | 13.3 | 3.8 | 2.6 | 2.1 | 2.0 | 1.7 | 1.6 |
| threads: gc | 2.7 | 0.8 | 0.5 | 0.4 | 0.4 | 0.3 | 0.3 | 0.3 |
| threads: virtual | 34.0 | 15.8 | 12.7 | 12.0 | 11.0 | 10.7 | 10.5 | 11.1 |
| threads: transport | 9.2 | 5.4 | 4.4 | 4.2 | 3.9 | 3.7 | 3.6 | 3.8 |
| threads: http | 1.0 | 0.5 | 0.4 | 0.4 | 0.4 | 0.5 | 0.5 | 0.6 |
| threads: disk | 3.0 | 1.7 | 1.6 | 1.7 | 1.6 | 1.6 | 1.4 | 1.2 |
| threads: raft | 7.2 | 4.4 | 3.4 | 3.0 | 2.7 | 2.6 | 2.6 | 2.7 |
| threads: rocksdb | 0.1 | 0.4 | 0.5 | 0.5 | 0.6 | 0.6 | 0.5 | 0.6 |
| threads: other | 1.5 | 0.8 | 0.8 | 0.8 | 0.7 | 0.7 | 0.7 | 0.7 |
| other programs | 33.2 | 21.1 | 18.2 | 17.3 | 16.2 | 15.3 | 15.4 | 16.2 |
| read, KiB | 5,894 | 4,902 | 4,619 | 4,883 | 4,749 | 3,700 | 3,699 | 3,553 |
| written, KiB | 525 | 605 | 606 | 603 | 567 | 568 | 557 | 556 |
| sent, KiB | 604 | 604 | 625 | 742 | 770 | 667 | 674 | 679 |
| requests between nodes | 18.5 | 17.0 | 16.1 | 15.5 | 15.7 | 16.0 | 16.4 | 17.5 |
| of them attempt.ship | 1.2 | 1.2 | 1.2 | 1.2 | 1.2 | 1.2 | 1.3 | 1.4 |
| of them file.push | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 0.9 |
| of them file.seal | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.4 |
| of them group.propose | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 |
| of them group.query | 1.7 | 1.7 | 1.7 | 1.7 | 1.7 | 1.7 | 1.8 | 2.1 |
| of them group.who-leads | 0.6 | 0.2 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them invocation.claim | 0.9 | 0.9 | 0.9 | 0.9 | 0.9 | 0.9 | 0.9 | 0.9 |
| of them placement.inquire | 0.2 | 0.4 | 0.7 | 1.8 | 4.0 | 4.6 | 4.7 | 5.2 |
| of them raft.message | 2.2 | 1.9 | 1.5 | 1.2 | 1.0 | 1.0 | 1.0 | 1.0 |
| of them raft.pulse | 0.4 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them raft.term | 1.7 | 1.7 | 1.7 | 1.7 | 1.7 | 1.7 | 1.8 | 2.0 |
| of them task.report | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.4 | 0.4 | 0.5 |
| of them witness.testify | 6.4 | 5.9 | 5.0 | 3.2 | 1.4 | 1.3 | 1.2 | 1.3 |
| of them file.pull | 0.0 | 0.0 | 0.2 | 0.7 | 0.8 | 0.4 | 0.4 | 0.4 |
| of them invocation.forward | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.2 | 0.2 |
| of them invocation.forward.fresh | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.2 | 0.2 |

### The jobs, at 9,909

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| contact_sheet json | 5.0 | 286 | 418 | 18.7 | 352 | 725 |
| preview mov | 3.8 | 85.0 | 92.8 | 3.2 | 167 | 433 |
| preview mp4 | 6.4 | 117 | 125 | 7.2 | 201 | 457 |
| thumbnail heic | 19.7 | 170 | 229 | 40.1 | 304 | 657 |
| thumbnail jpg | 59.8 | 36.7 | 44.7 | 23.8 | 118 | 353 |
| transcode m4a | 5.2 | 133 | 153 | 7.0 | 231 | 546 |

**At 3,303,** the slowest 81 by their longest phase: {'client, HTTP': 29, 'commit': 24, 'compute': 13, 'tasks': 8, 'placement': 2};
by job: {'thumbnail jpg': 45, 'thumbnail heic': 18, 'contact_sheet json': 8, 'preview mp4': 5}; by source: {'86/media/photo-0003.heic': 1, '179/media/photo-0012.jpg': 1, '0/media/photo-0002.jpg': 1}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 3,303

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 117 | 6 | 92.1 | 23.7 | 19.5 | 10.1 | 27.1 | 22.1 | 54.8 | 35.2 |
| 92 | 6 | 121 | 19.3 | 16.0 | 13.2 | 17.2 | 19.7 | 37.1 | 39.5 |
| 53 | 4 | 98.5 | 19.4 | 12.4 | 14.4 | 27.4 | 18.2 | 38.7 | 44.6 |
| 76 | 3 | 93.0 | 32.2 | 14.7 | 10.8 | 2.9 | 48.2 | 90.2 | 21.4 |
| median | 0 | 87.3 | 26.1 | 14.6 | 8.4 | 3.4 | 51.7 | 80.2 | 21.0 |

**At 7,707,** the slowest 771 by their longest phase: {'compute': 444, 'tasks': 177, 'commit': 120, 'shipping': 11, 'pull': 7};
by job: {'thumbnail heic': 413, 'contact_sheet json': 182, 'thumbnail jpg': 97, 'transcode m4a': 45}; by source: {'0/media/photo-0003.heic': 9, '0/media/photo-0019.heic': 9, '0/media/recording-0000.m4a': 7}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 7,707

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 186 | 47 | 80.3 | 28.8 | 8.2 | 4.7 | 57.3 | 9.1 | 18.9 | 81.3 |
| 92 | 33 | 121 | 43.5 | 27.7 | 10.1 | 14.5 | 11.2 | 61.0 | 59.1 |
| 75 | 33 | 124 | 37.4 | 22.1 | 5.5 | 36.5 | 9.5 | 47.4 | 74.3 |
| 40 | 26 | 108 | 41.3 | 23.3 | 5.2 | 37.7 | 9.8 | 43.4 | 69.4 |
| median | 2 | 87.3 | 63.0 | 34.0 | 4.7 | 3.8 | 28.8 | 154 | 38.8 |

**At 9,909,** the slowest 495 by their longest phase: {'compute': 292, 'tasks': 130, 'commit': 47, 'pull': 13, 'look_up': 8};
by job: {'thumbnail heic': 279, 'contact_sheet json': 130, 'thumbnail jpg': 33, 'transcode m4a': 29}; by source: {'2/media/photo-0027.heic': 6, '1/media/sheet-0000.json': 6, '0/media/sheet-0001.json': 6}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 9,909

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 75 | 22 | 124 | 47.1 | 25.9 | 2.4 | 36.0 | 9.1 | 34.7 | 75.8 |
| 186 | 21 | 80.3 | 37.5 | 6.9 | 2.1 | 51.4 | 17.2 | 17.4 | 72.1 |
| 61 | 19 | 100 | 56.5 | 29.3 | 1.9 | 31.5 | 12.8 | 74.3 | 67.4 |
| 92 | 17 | 121 | 52.6 | 30.5 | 2.9 | 15.6 | 11.5 | 59.5 | 66.7 |
| median | 1 | 87.3 | 81.0 | 44.9 | 1.6 | 3.0 | 19.9 | 191 | 46.8 |

**At 11,451,** the slowest 572 by their longest phase: {'compute': 318, 'tasks': 170, 'commit': 52, 'pull': 29, 'shipping': 2};
by job: {'thumbnail heic': 326, 'contact_sheet json': 170, 'thumbnail jpg': 26, 'transcode m4a': 22}; by source: {'1/media/sheet-0001.json': 7, '0/media/sheet-0002.json': 7, '1/media/sheet-0000.json': 6}.
1 gateways refused 1 calls, and one of them 1.

### Where they spent most, at 11,451

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 75 | 28 | 124 | 51.0 | 24.4 | 2.0 | 38.9 | 8.0 | 55.6 | 79.6 |
| 46 | 19 | 107 | 58.5 | 26.4 | 1.8 | 33.4 | 9.4 | 92.1 | 72.3 |
| 59 | 17 | 99.8 | 60.2 | 27.4 | 3.1 | 20.8 | 13.1 | 104 | 66.1 |
| 92 | 15 | 121 | 66.5 | 33.4 | 2.5 | 11.2 | 11.9 | 103 | 61.8 |
| median | 1 | 87.3 | 92.8 | 52.6 | 1.2 | 2.6 | 13.4 | 226 | 53.6 |

**At 12,992,** the slowest 651 by their longest phase: {'compute': 354, 'tasks': 188, 'commit': 65, 'pull': 36, 'queue': 7};
by job: {'thumbnail heic': 336, 'contact_sheet json': 188, 'thumbnail jpg': 45, 'preview mp4': 36}; by source: {'1/media/sheet-0000.json': 8, '19/media/photo-0003.heic': 8, '1/media/photo-0003.heic': 6}.
2 gateways refused 62 calls, and one of them 58.

### Where they spent most, at 12,992

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 75 | 27 | 124 | 65.3 | 32.6 | 1.8 | 30.5 | 6.8 | 93.5 | 72.1 |
| 40 | 22 | 108 | 65.2 | 30.5 | 1.1 | 38.4 | 6.3 | 59.8 | 74.7 |
| 59 | 21 | 99.8 | 65.3 | 28.6 | 1.9 | 20.9 | 9.5 | 102 | 70.6 |
| 130 | 19 | 104 | 75.0 | 46.9 | 1.9 | 13.4 | 6.8 | 152 | 65.2 |
| median | 2 | 87.3 | 106 | 60.1 | 1.1 | 2.7 | 6.9 | 256 | 62.9 |

**At 14,534,** the slowest 686 by their longest phase: {'compute': 236, 'queue': 202, 'tasks': 166, 'commit': 64, 'pull': 10};
by job: {'thumbnail jpg': 199, 'thumbnail heic': 198, 'contact_sheet json': 168, 'transcode m4a': 46}; by source: {'0/media/photo-0000.jpg': 10, '0/media/photo-0004.jpg': 9, '0/media/sheet-0000.json': 7}.
237 gateways refused 38,056 calls, and one of them 734.

### Where they spent most, at 14,534

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 92 | 35 | 121 | 53.1 | 44.5 | 2.3 | 9.7 | 3.7 | 101 | 66.6 |
| 59 | 28 | 99.8 | 57.5 | 38.3 | 2.1 | 19.4 | 5.6 | 129 | 72.1 |
| 40 | 27 | 108 | 57.8 | 42.8 | 1.5 | 28.6 | 3.1 | 85.4 | 72.2 |
| 130 | 24 | 104 | 56.2 | 51.5 | 1.6 | 10.8 | 4.0 | 109 | 67.8 |
| median | 1 | 87.3 | 110 | 62.9 | 1.1 | 4.0 | 3.1 | 209 | 69.2 |

**At 16,075,** the slowest 515 by their longest phase: {'compute': 210, 'tasks': 113, 'commit': 96, 'queue': 82, 'pull': 10};
by job: {'thumbnail jpg': 161, 'thumbnail heic': 159, 'contact_sheet json': 113, 'transcode m4a': 42}; by source: {'1/media/photo-0001.jpg': 5, '0/media/sheet-0000.json': 4, '19/media/photo-0003.heic': 4}.
238 gateways refused 55,886 calls, and one of them 845.

### Where they spent most, at 16,075

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 157 | 23 | 111 | 88.1 | 38.6 | 1.3 | 30.7 | 3.4 | 102 | 70.8 |
| 92 | 22 | 121 | 55.2 | 51.9 | 1.8 | 6.2 | 3.8 | 125 | 63.5 |
| 40 | 21 | 108 | 50.6 | 44.9 | 1.0 | 27.5 | 3.3 | 109 | 70.1 |
| 123 | 19 | 87.0 | 114 | 34.6 | 1.1 | 35.3 | 4.4 | 149 | 71.6 |
| median | 1 | 87.3 | 110 | 64.2 | 0.9 | 4.0 | 2.9 | 207 | 69.1 |

**At 22,021,** the slowest 484 by their longest phase: {'compute': 170, 'tasks': 149, 'commit': 89, 'queue': 56, 'pull': 11};
by job: {'contact_sheet json': 152, 'thumbnail heic': 115, 'thumbnail jpg': 102, 'transcode m4a': 60}; by source: {'0/media/sheet-0000.json': 15, '0/media/sheet-0002.json': 7, '1/media/photo-0003.heic': 6}.
240 gateways refused 145,188 calls, and one of them 1,314.

### Where they spent most, at 22,021

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 75 | 21 | 124 | 48.8 | 43.5 | 0.6 | 27.6 | 2.9 | 87.2 | 67.0 |
| 24 | 20 | 99.6 | 67.2 | 45.2 | 0.8 | 23.1 | 2.8 | 70.9 | 64.0 |
| 19 | 19 | 112 | 55.9 | 44.5 | 1.0 | 26.7 | 3.1 | 93.4 | 69.1 |
| 59 | 18 | 99.8 | 56.7 | 49.7 | 1.9 | 8.5 | 4.6 | 133 | 63.9 |
| median | 1 | 87.3 | 100 | 65.1 | 0.7 | 3.9 | 2.7 | 187 | 67.7 |
