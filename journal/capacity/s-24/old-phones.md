24 machines with 192 cores, and 2 clients, of which 2 finished.
The native limit is 2,132 a second, or 11.1 a core.
Outputs read back: 1,299. Wrong: 0.
Single calls are one in 4. {'25 17 AMD EPYC': 24}

### The machines

|  | least | 10% | median | 90% | most |
| --- | --- | --- | --- | --- | --- |
| Native CPU a request, ms | 75.0 | 81.1 | 92.5 | 97.4 | 99.4 |
| Direct reads, MiB/s | 1,750 | 2,031 | 2,521 | 2,858 | 3,115 |
| One stream, MiB/s | 14.0 | 14.4 | 16.1 | 23.4 | 24.9 |

### The steps

| Offered | s | % of 2,132 | On time, a core | On time | p50 ms | p99 ms | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 533 | 15 | 25.0 | 2.69 | 98.30% | 201 | 1137 | {'late': 132, 'refused overloaded': 2} |
| 853 | 45 | 40.0 | 4.46 | 100.00% | 191 | 599 | {'late': 1} |
| 1,024 | 15 | 48.0 | 5.22 | 100.00% | 210 | 609 |  |
| 1,130 | 15 | 53.0 | 5.88 | 99.88% | 317 | 800 | {'late': 20, 'refused overloaded': 1} |
| 1,237 | 15 | 58.0 | 6.38 | 99.95% | 324 | 739 | {'late': 10} |
| 1,343 | 15 | 63.0 | 6.93 | 99.91% | 429 | 847 | {'late': 17} |
| 2,346 | 15 | 110 | 5.45 | 44.98% | 783 | 1208 | {'refused overloaded': 17961, 'late': 1256} |

### Each 10 s

| From | Offered | On time | Others | Down | Viral calls on time |
| --- | --- | --- | --- | --- | --- |
| 0 | 521 | 97.43% | {'late': 132, 'refused overloaded': 2} |  |  |
| 10 | 690 | 100.00% |  |  |  |
| 20 | 870 | 100.00% |  |  |  |
| 30 | 860 | 99.99% | {'late': 1} |  |  |
| 40 | 850 | 100.00% |  |  |  |
| 50 | 850 | 100.00% |  |  |  |
| 60 | 1,006 | 100.00% |  |  |  |
| 70 | 1,064 | 99.87% | {'late': 13, 'refused overloaded': 1} |  |  |
| 80 | 1,128 | 99.94% | {'late': 7} |  |  |
| 90 | 1,221 | 99.93% | {'late': 9} |  |  |
| 100 | 1,274 | 99.98% | {'late': 2} |  |  |
| 110 | 1,342 | 99.88% | {'late': 16} |  |  |
| 120 | 2,332 | 44.72% | {'refused overloaded': 11946, 'late': 949} |  |  |
| 130 | 1,160 | 45.51% | {'refused overloaded': 6015, 'late': 307} |  |  |

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 0.1 | 0.4 | 0.7 | [22, 17, 1] |
| probed | 10.5 | 13.6 | 15.4 | [22, 1, 13] |
| started | 22.5 | 22.9 | 24.2 | [14, 11, 23] |
| stocked | 39.2 | 41.2 | 41.7 | [11, 13, 4] |
| warm, from the load's start | 35.0 | 40.0 | 40.0 | [23, 22, 20] |
| drained, from its end | -1,799,574,890 | -1,799,574,890 | -1,799,574,890 | [23, 22, 21] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 533 | 853 | 1,024 | 1,130 | 1,237 | 1,343 | 2,346 |
| --- | --- | --- | --- | --- | --- | --- | --- |

### The slowest 1% of successes, mean ms

| Offered | 533 | 853 | 1,024 | 1,130 | 1,237 | 1,343 | 2,346 |
| --- | --- | --- | --- | --- | --- | --- | --- |

### The machines' time, %

| Offered | 533 | 853 | 1,024 | 1,130 | 1,237 | 1,343 | 2,346 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| guest | 24.8 | 39.8 | 46.5 | 55.4 | 59.4 | 62.7 | 62.7 |
| jit | 10.3 | 2.7 | 1.1 | 1.3 | 1.1 | 0.7 | 1.2 |
| gc | 0.4 | 0.2 | 0.1 | 0.2 | 0.3 | 0.2 | 0.2 |
| kernel, for the node | 5.1 | 6.2 | 6.7 | 8.1 | 8.2 | 8.6 | 9.5 |
| platform | 10.5 | 9.2 | 8.8 | 9.6 | 9.8 | 9.9 | 10.5 |
| other programs | 5.3 | 6.9 | 7.5 | 8.4 | 9.0 | 9.2 | 8.5 |
| steal | 6.6 | 6.2 | 6.1 | 6.0 | 3.2 | 3.1 | 4.9 |
| iowait | 1.1 | 1.3 | 1.3 | 0.6 | 0.4 | 0.2 | 0.1 |
| idle | 36.0 | 27.5 | 21.9 | 10.4 | 8.7 | 5.3 | 2.5 |
| busy: least | 45.0 | 48.9 | 67.0 | 85.8 | 88.0 | 92.5 | 95.9 |
| busy: median | 62.4 | 72.1 | 77.3 | 89.1 | 91.0 | 94.5 | 97.2 |
| busy: most | 76.7 | 82.7 | 85.1 | 93.0 | 93.8 | 96.5 | 99.0 |
| busiest client | 23.3 | 23.1 | 37.2 | 57.6 | 67.8 | 54.8 | 64.7 |
| disk has requests | 18.0 | 23.0 | 25.2 | 25.5 | 24.3 | 23.9 | 24.9 |

### Calls on a machine in each phase, on average

| Offered | 533 | 853 | 1,024 | 1,130 | 1,237 | 1,343 | 2,346 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| arrival | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| look_up | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| placement | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| shipping | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| queue | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| disk | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| pull | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| compute | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| tasks | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| write | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| commit | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| handler | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |

### For each success

| Offered | 533 | 853 | 1,024 | 1,130 | 1,237 | 1,343 | 2,346 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| all CPU, ms | 206 | 145 | 135 | 141 | 137 | 132 | 157 |
| native CPU | 86.9 | 86.4 | 87.7 | 85.8 | 87.2 | 89.0 | 102 |
| threads: guest | 96.4 | 94.1 | 94.0 | 100 | 98.1 | 95.7 | 114 |
| threads: jit | 40.2 | 6.4 | 2.2 | 2.3 | 1.7 | 1.1 | 2.1 |
| threads: gc | 1.5 | 0.6 | 0.3 | 0.4 | 0.4 | 0.3 | 0.4 |
| threads: virtual | 23.5 | 13.3 | 11.4 | 11.2 | 10.5 | 9.9 | 12.3 |
| threads: transport | 10.4 | 7.7 | 7.1 | 7.1 | 6.7 | 6.2 | 6.9 |
| threads: http | 0.6 | 0.4 | 0.3 | 0.3 | 0.3 | 0.3 | 0.7 |
| threads: disk | 2.1 | 1.7 | 1.6 | 1.9 | 1.7 | 1.6 | 1.1 |
| threads: raft | 9.0 | 5.5 | 4.6 | 3.9 | 3.7 | 3.6 | 4.3 |
| threads: rocksdb | 0.1 | 0.5 | 0.4 | 0.4 | 0.6 | 0.4 | 1.1 |
| threads: other | 0.8 | 0.5 | 0.5 | 0.5 | 0.5 | 0.4 | 1.0 |
| other programs | 20.0 | 15.8 | 14.7 | 14.6 | 14.2 | 13.5 | 14.6 |
| read, KiB | 4,599 | 4,582 | 4,480 | 4,605 | 4,597 | 4,193 | 3,324 |
| written, KiB | 557 | 618 | 600 | 584 | 595 | 560 | 686 |
| sent, KiB | 560 | 573 | 578 | 781 | 765 | 708 | 619 |
| requests between nodes | 23.8 | 21.3 | 19.4 | 18.7 | 18.5 | 18.0 | 21.7 |
| of them attempt.ship | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 1.3 |
| of them file.push | 1.0 | 1.1 | 1.1 | 1.1 | 1.1 | 1.1 | 0.8 |
| of them file.seal | 0.4 | 0.5 | 0.5 | 0.5 | 0.5 | 0.5 | 0.3 |
| of them group.propose | 1.9 | 1.9 | 1.9 | 2.0 | 2.0 | 2.0 | 2.6 |
| of them group.query | 1.5 | 1.5 | 1.5 | 1.6 | 1.5 | 1.5 | 2.0 |
| of them group.who-leads | 0.2 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them invocation.claim | 0.9 | 0.9 | 0.9 | 1.0 | 1.0 | 1.0 | 1.0 |
| of them placement.inquire | 0.1 | 0.1 | 0.2 | 1.5 | 1.7 | 1.8 | 2.1 |
| of them raft.message | 3.6 | 3.1 | 2.6 | 2.0 | 2.0 | 1.9 | 2.3 |
| of them raft.term | 1.9 | 1.8 | 1.8 | 1.8 | 1.8 | 1.8 | 2.2 |
| of them task.report | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.9 |
| of them witness.testify | 10.6 | 8.8 | 7.4 | 4.7 | 4.5 | 4.2 | 4.9 |
| of them file.pull | 0.0 | 0.0 | 0.1 | 0.9 | 0.8 | 0.6 | 0.4 |
| of them attempt.alive | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.3 |
| of them invocation.ended | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.5 |

### The jobs, at 1,024

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| contact_sheet json | 4.8 | 196 | 0.0 | 0.0 | 296 | 651 |
| preview mov | 3.8 | 135 | 0.0 | 0.0 | 267 | 722 |
| preview mp4 | 6.5 | 145 | 0.0 | 0.0 | 355 | 739 |
| thumbnail heic | 20.5 | 185 | 0.0 | 0.0 | 362 | 669 |
| thumbnail jpg | 59.3 | 32.0 | 0.0 | 0.0 | 152 | 369 |
| transcode m4a | 5.1 | 134 | 0.0 | 0.0 | 276 | 506 |

