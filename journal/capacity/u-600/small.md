200 machines with 1,600 cores, and 14 clients, of which 14 finished.
The native limit is 0 a second, or 0.0 a core.
Outputs read back: 47,273. Wrong: 0.
Single calls are one in 64. {'25 17 AMD EPYC': 200}

### The machines

|  | least | 10% | median | 90% | most |
| --- | --- | --- | --- | --- | --- |
| Native CPU a request, ms | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| Direct reads, MiB/s | 1,495 | 2,121 | 2,825 | 3,623 | 4,746 |
| One stream, MiB/s | 19.7 | 57.5 | 135 | 202 | 309 |

### The steps

| Offered | s | % of 40,000 | On time, a core | On time | p50 ms | p99 ms | Others |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 4,000 | 20 | 10.0 | 2.33 | 92.82% | 135 | 2349 | {'late': 5758, 'refused overloaded': 1} |
| 10,000 | 30 | 25.0 | 6.23 | 99.74% | 63 | 481 | {'late': 769} |
| 20,000 | 40 | 50.0 | 12.47 | 99.79% | 66 | 508 | {'late': 1693} |
| 30,000 | 30 | 75.0 | 18.14 | 96.62% | 68 | 3706 | {'late': 28802, 'not sent': 1587, 'refused service_unavailable': 56, 'refused overloaded': 1} |
| 40,000 | 30 | 100 | 24.69 | 98.88% | 102 | 1120 | {'late': 13482, 'refused overloaded': 1} |
| 40,000 | 20 | 100 | 24.96 | 99.86% | 66 | 510 | {'late': 1099} |
| 50,000 | 15 | 125 | 30.86 | 98.89% | 92 | 1229 | {'late': 8347} |
| 60,000 | 15 | 150 | 35.44 | 94.37% | 132 | 2464 | {'late': 46741, 'not sent': 4010} |
| 40,000 | 20 | 100 | 25.00 | 100.00% | 53 | 293 | {'late': 15} |
| 40,000 | 300 | 100 | 24.86 | 99.44% | 55 | 498 | {'late': 53715, 'refused service_unavailable': 6784, 'not sent': 6264, 'failed timed_out': 47} |
| 40,000 | 40 | 100 | 24.89 | 99.60% | 61 | 517 | {'late': 6318, 'refused service_unavailable': 76} |
| 40,000 | 60 | 100 | 7.80 | 31.19% | 481 | 26117 | {'refused overloaded': 1005725, 'not sent': 338466, 'late': 299171, 'refused service_unavailable': 7663} |
| 40,000 | 60 | 100 | 24.92 | 99.63% | 83 | 694 | {'late': 8972, 'refused service_unavailable': 1} |

### Each 10 s

| From | Offered | On time | Others | Down | Viral calls on time |
| --- | --- | --- | --- | --- | --- |
| 0 | 4,035 | 85.88% | {'late': 5695, 'refused overloaded': 1} |  |  |
| 10 | 3,987 | 99.84% | {'late': 63} |  |  |
| 20 | 9,958 | 99.32% | {'late': 675} |  |  |
| 30 | 10,026 | 99.91% | {'late': 86} |  |  |
| 40 | 9,984 | 99.99% | {'late': 8} |  |  |
| 50 | 19,946 | 99.98% | {'late': 47} |  |  |
| 60 | 20,029 | 99.99% | {'late': 20} |  |  |
| 70 | 20,019 | 100.00% | {'late': 6} |  |  |
| 80 | 19,980 | 99.19% | {'late': 1620} |  |  |
| 90 | 29,985 | 92.78% | {'late': 20736, 'not sent': 846, 'refused service_unavailable': 56} |  |  |
| 100 | 30,006 | 97.22% | {'late': 7878, 'not sent': 477} |  |  |
| 110 | 30,147 | 99.85% | {'not sent': 264, 'late': 188} |  |  |
| 120 | 39,914 | 98.32% | {'late': 6725} |  |  |
| 130 | 39,924 | 99.61% | {'late': 1559} |  |  |
| 140 | 40,046 | 98.70% | {'late': 5198, 'refused overloaded': 1} |  |  |
| 150 | 39,978 | 99.85% | {'late': 599} |  |  |
| 160 | 39,998 | 99.87% | {'late': 500} |  |  |
| 170 | 49,940 | 99.43% | {'late': 2861} |  |  |
| 180 | 55,020 | 97.68% | {'late': 11983, 'not sent': 765} |  |  |
| 190 | 60,070 | 92.76% | {'late': 40244, 'not sent': 3245} |  |  |
| 200 | 39,993 | 100.00% | {'late': 4} |  |  |
| 210 | 39,998 | 100.00% | {'late': 11} |  |  |
| 220 | 39,905 | 99.90% | {'not sent': 344, 'late': 70} | s207 s393 |  |
| 230 | 40,066 | 99.97% | {'not sent': 114, 'late': 5} | 4 nodes |  |
| 240 | 39,974 | 99.92% | {'not sent': 191, 'late': 128} | 6 nodes |  |
| 250 | 39,944 | 99.85% | {'late': 348, 'not sent': 250} | 8 nodes |  |
| 260 | 39,975 | 99.93% | {'not sent': 238, 'late': 37} | 10 nodes |  |
| 270 | 40,017 | 99.92% | {'refused service_unavailable': 174, 'not sent': 107, 'late': 24} | 10 nodes |  |
| 280 | 40,034 | 99.90% | {'not sent': 175, 'refused service_unavailable': 144, 'late': 74} | 11 nodes |  |
| 290 | 40,004 | 99.85% | {'refused service_unavailable': 301, 'not sent': 214, 'late': 78} | 12 nodes |  |
| 300 | 39,994 | 99.75% | {'late': 456, 'refused service_unavailable': 420, 'not sent': 142} | 11 nodes |  |
| 310 | 39,964 | 99.35% | {'late': 1567, 'refused service_unavailable': 739, 'not sent': 268} | 11 nodes |  |
| 320 | 40,031 | 99.73% | {'late': 593, 'refused service_unavailable': 360, 'not sent': 128} | 11 nodes |  |
| 330 | 39,938 | 99.79% | {'refused service_unavailable': 400, 'not sent': 258, 'late': 156} | 11 nodes |  |
| 340 | 40,009 | 99.69% | {'late': 571, 'refused service_unavailable': 478, 'not sent': 203} | 11 nodes |  |
| 350 | 40,016 | 99.60% | {'late': 929, 'refused service_unavailable': 575, 'not sent': 114} | 12 nodes |  |
| 360 | 40,052 | 99.57% | {'late': 1057, 'refused service_unavailable': 545, 'not sent': 105} | 10 nodes |  |
| 370 | 40,050 | 99.82% | {'refused service_unavailable': 390, 'late': 260, 'not sent': 68} | 11 nodes |  |
| 380 | 40,066 | 99.87% | {'refused service_unavailable': 348, 'not sent': 116, 'late': 71} | 11 nodes |  |
| 390 | 40,105 | 99.84% | {'late': 300, 'refused service_unavailable': 258, 'not sent': 94} | 13 nodes |  |
| 400 | 40,051 | 99.96% | {'late': 87, 'not sent': 86} | 12 nodes |  |
| 410 | 39,753 | 94.45% | {'late': 21238, 'not sent': 808} | 13 nodes |  |
| 420 | 39,818 | 97.99% | {'late': 7278, 'not sent': 726} | 11 nodes |  |
| 430 | 39,945 | 99.37% | {'late': 2095, 'not sent': 248, 'refused service_unavailable': 183} | 11 nodes |  |
| 440 | 40,042 | 98.93% | {'late': 4097, 'not sent': 136, 'refused service_unavailable': 46} | 11 nodes |  |
| 450 | 39,949 | 98.46% | {'late': 5349, 'refused service_unavailable': 481, 'not sent': 322} | 12 nodes |  |
| 460 | 40,099 | 99.13% | {'late': 3090, 'refused service_unavailable': 309, 'not sent': 74} | 12 nodes |  |
| 470 | 40,027 | 99.55% | {'late': 1626, 'not sent': 125, 'refused service_unavailable': 57} | 14 nodes |  |
| 480 | 39,988 | 99.71% | {'late': 1049, 'not sent': 128} | 14 nodes |  |
| 490 | 40,098 | 99.90% | {'late': 286, 'not sent': 113} | 11 nodes |  |
| 500 | 40,035 | 99.85% | {'late': 237, 'refused service_unavailable': 217, 'not sent': 164} | 11 nodes |  |
| 510 | 39,980 | 99.72% | {'late': 559, 'refused service_unavailable': 359, 'not sent': 207} | 9 nodes |  |
| 520 | 39,974 | 99.44% | {'late': 2173, 'refused service_unavailable': 76} | 8 nodes |  |
| 530 | 40,022 | 99.74% | {'late': 1034} | 6 nodes |  |
| 540 | 39,941 | 99.87% | {'late': 506} | 4 nodes |  |
| 550 | 40,015 | 99.35% | {'late': 2605} | s350 s529 s454 |  |
| 560 | 39,784 | 0.00% | {'not sent': 257723, 'refused overloaded': 127939, 'late': 10671} | 600 nodes |  |
| 570 | 39,963 | 0.00% | {'refused overloaded': 321978, 'not sent': 67161, 'late': 5522} | 600 nodes |  |
| 580 | 39,993 | 0.78% | {'refused overloaded': 340346, 'late': 48384, 'not sent': 7500} | 593 nodes |  |
| 590 | 40,024 | 25.46% | {'refused overloaded': 191006, 'late': 102562, 'not sent': 4271} | 211 nodes |  |
| 600 | 40,046 | 63.22% | {'late': 121428, 'refused overloaded': 24414, 'not sent': 1339} | 39 nodes |  |
| 610 | 40,129 | 97.23% | {'late': 10604, 'not sent': 472, 'refused overloaded': 42} | 12 nodes |  |
| 620 | 39,973 | 99.27% | {'late': 2932} | s518 s517 s516 |  |
| 630 | 40,074 | 99.45% | {'late': 2220} |  |  |
| 640 | 39,943 | 99.54% | {'late': 1841, 'refused service_unavailable': 1} |  |  |
| 650 | 40,095 | 99.69% | {'late': 1244} |  |  |
| 660 | 39,954 | 99.89% | {'late': 445} |  |  |
| 670 | 40,051 | 99.93% | {'late': 290} |  |  |

### When the machines finished, in seconds

|  | half | 90% | last | The last three |
| --- | --- | --- | --- | --- |
| began | 0.4 | 0.7 | 2.0 | [38, 178, 172] |
| probed | 5.2 | 6.0 | 7.0 | [38, 178, 116] |
| started | 33.7 | 36.1 | 54.3 | [141, 116, 49] |
| stocked | 47.8 | 56.7 | 79.0 | [141, 174, 27] |
| warm, from the load's start | 130 | 170 | 215 | [4, 116, 136] |
| drained, from its end | 0.3 | 1.0 | 2.7 | [141, 30, 118] |

### The typical call (40th to 60th percentile), mean ms

| Offered | 4,000 | 10,000 | 20,000 | 30,000 | 40,000 | 40,000 | 50,000 | 60,000 | 40,000 | 40,000 | 40,000 | 40,000 | 40,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.7 | 0.2 | 0.2 | 0.2 | 0.3 | 0.2 | 0.3 | 0.4 | 0.1 | 0.2 | 0.2 | 12.3 | 0.3 |
| arrival | 1.5 | 0.6 | 0.5 | 0.4 | 0.5 | 0.3 | 0.4 | 0.6 | 0.3 | 0.3 | 0.3 | 13.1 | 0.5 |
| look_up | 27.9 | 13.5 | 15.7 | 15.5 | 23.6 | 16.1 | 21.7 | 30.7 | 12.7 | 13.9 | 15.4 | 90.6 | 18.8 |
| placement | 1.9 | 0.5 | 0.4 | 0.3 | 0.3 | 0.3 | 0.3 | 0.5 | 0.2 | 0.2 | 0.2 | 8.9 | 0.4 |
| shipping | 14.3 | 5.8 | 5.3 | 5.0 | 6.8 | 4.7 | 5.9 | 8.0 | 3.7 | 3.9 | 4.3 | 29.6 | 5.7 |
| queue | 2.7 | 1.2 | 1.3 | 1.4 | 2.3 | 1.6 | 2.4 | 3.7 | 1.2 | 1.3 | 1.5 | 43.0 | 2.9 |
| disk | 2.3 | 0.6 | 0.3 | 0.2 | 0.2 | 0.2 | 0.1 | 0.2 | 0.1 | 0.1 | 0.1 | 2.6 | 0.2 |
| pull | 6.4 | 2.7 | 2.0 | 2.1 | 2.4 | 1.3 | 1.8 | 2.4 | 0.9 | 0.8 | 0.8 | 13.0 | 1.9 |
| compute | 3.6 | 1.3 | 0.9 | 0.9 | 0.9 | 0.8 | 0.9 | 1.0 | 0.7 | 0.8 | 0.8 | 4.8 | 1.0 |
| tasks | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| write | 0.6 | 0.2 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.1 | 0.6 | 0.1 |
| commit | 66.0 | 33.2 | 32.7 | 33.5 | 52.4 | 34.2 | 49.4 | 69.0 | 27.5 | 30.1 | 33.9 | 262 | 46.0 |
| handler | 1.7 | 0.6 | 0.5 | 0.5 | 0.6 | 0.5 | 0.6 | 0.7 | 0.4 | 0.5 | 0.5 | 7.5 | 0.7 |
| client, HTTP | 16.5 | 8.2 | 10.9 | 12.9 | 18.3 | 10.8 | 14.3 | 23.8 | 9.1 | 7.4 | 7.0 | 29.7 | 10.1 |
| rest | -9.4 | -4.8 | -4.9 | -4.6 | -6.4 | -4.3 | -5.5 | -7.5 | -3.4 | -3.6 | -4.0 | -26.9 | -5.2 |
| **all** | 137 | 63.7 | 66.0 | 68.5 | 102 | 66.6 | 92.8 | 134 | 53.8 | 55.8 | 61.1 | 491 | 83.5 |
| native CPU | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| ran twice, % | 0.4 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 | 0.0 | 0.0 | 5.9 | 0.0 |

### The slowest 1% of successes, mean ms

| Offered | 4,000 | 10,000 | 20,000 | 30,000 | 40,000 | 40,000 | 50,000 | 60,000 | 40,000 | 40,000 | 40,000 | 40,000 | 40,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 13.1 | 3.8 | 3.4 | 0.3 | 15.6 | 0.5 | 8.5 | 2.7 | 3.4 | 6.8 | 176 | 1,624 | 17.5 |
| arrival | 39.0 | 48.7 | 1.9 | 0.8 | 7.5 | 17.1 | 41.7 | 1.8 | 1.8 | 8.2 | 35.7 | 223 | 9.9 |
| look_up | 73.1 | 335 | 556 | 127 | 1,585 | 338 | 1,341 | 66.1 | 85.0 | 677 | 416 | 415 | 382 |
| placement | 41.5 | 6.8 | 2.5 | 2.9 | 7.0 | 0.9 | 7.6 | 11.8 | 3.5 | 2.8 | 36.4 | 113 | 10.7 |
| shipping | 47.0 | 113 | 51.4 | 51.5 | 101 | 63.0 | 178 | 26.5 | 33.1 | 71.0 | 106 | 98.1 | 158 |
| queue | 112 | 92.2 | 17.4 | 5.7 | 49.8 | 15.5 | 92.6 | 15.7 | 16.5 | 18.8 | 108 | 656 | 64.5 |
| disk | 21.5 | 1.1 | 0.2 | 0.2 | 1.5 | 0.6 | 1.2 | 0.1 | 2.4 | 0.6 | 1.3 | 8.4 | 1.0 |
| pull | 111 | 64.5 | 113 | 6.6 | 106 | 31.0 | 97.5 | 2.5 | 30.9 | 24.2 | 52.3 | 146 | 127 |
| compute | 266 | 7.0 | 5.7 | 0.9 | 4.2 | 1.0 | 4.8 | 0.9 | 2.1 | 2.9 | 15.4 | 133 | 5.4 |
| tasks | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| write | 2.6 | 1.4 | 0.2 | 0.1 | 0.6 | 0.1 | 0.4 | 0.1 | 0.2 | 2.0 | 3.3 | 4.4 | 3.7 |
| commit | 663 | 381 | 387 | 245 | 1,210 | 201 | 2,134 | 125 | 213 | 837 | 714 | 491 | 792 |
| handler | 57.1 | 6.9 | 2.2 | 1.1 | 5.0 | 1.7 | 5.8 | 1.2 | 2.5 | 2.9 | 18.5 | 95.4 | 8.7 |
| client, HTTP | 1,515 | 40.4 | 104 | 5,724 | 689 | 384 | 62.5 | 3,064 | 48.2 | 790 | 5,304 | 28,579 | 181 |
| rest | 27.3 | -341 | -350 | -209 | -1,427 | -232 | -1,980 | -55.5 | -40.5 | -686 | -417 | 278 | -653 |
| **all** | 2,990 | 762 | 895 | 5,957 | 2,356 | 822 | 1,996 | 3,263 | 402 | 1,758 | 6,571 | 32,863 | 1,110 |
| native CPU | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| ran twice, % | 7.7 | 53.2 | 43.2 | 5.0 | 56.4 | 20.8 | 89.8 | 3.5 | 11.1 | 43.3 | 44.6 | 10.4 | 68.1 |

### The machines' time, %

| Offered | 4,000 | 10,000 | 20,000 | 30,000 | 40,000 | 40,000 | 50,000 | 60,000 | 40,000 | 40,000 | 40,000 | 40,000 | 40,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| guest | 0.7 | 0.6 | 0.8 | 1.1 | 1.3 | 1.3 | 1.6 | 1.9 | 1.3 | 1.3 | 1.2 | 1.4 | 1.6 |
| jit | 9.0 | 7.7 | 5.1 | 3.5 | 2.6 | 2.5 | 1.6 | 2.0 | 0.9 | 1.3 | 1.0 | 23.5 | 8.9 |
| gc | 0.3 | 0.4 | 0.3 | 0.4 | 0.6 | 0.5 | 0.7 | 0.8 | 0.5 | 0.4 | 0.3 | 0.9 | 0.4 |
| kernel, for the node | 3.8 | 4.5 | 6.5 | 8.0 | 9.6 | 9.4 | 10.8 | 11.5 | 9.4 | 9.4 | 8.3 | 7.4 | 9.7 |
| platform | 12.9 | 14.5 | 17.2 | 19.1 | 20.1 | 19.7 | 22.3 | 23.4 | 19.0 | 19.3 | 20.6 | 36.8 | 24.9 |
| other programs | 5.1 | 6.9 | 9.5 | 11.4 | 12.5 | 12.7 | 13.8 | 14.3 | 13.0 | 12.9 | 12.7 | 10.4 | 12.7 |
| steal | 18.9 | 13.8 | 16.1 | 15.3 | 19.5 | 15.7 | 16.7 | 17.5 | 14.2 | 15.1 | 17.2 | 8.7 | 12.5 |
| iowait | 0.7 | 1.0 | 1.8 | 2.2 | 2.5 | 2.6 | 2.6 | 2.4 | 2.7 | 2.7 | 2.8 | 0.3 | 2.0 |
| idle | 48.6 | 50.5 | 42.8 | 39.0 | 31.3 | 35.5 | 29.9 | 26.2 | 39.0 | 37.5 | 35.9 | 10.6 | 27.4 |
| busy: least | 22.6 | 25.1 | 33.1 | 37.3 | 45.7 | 44.0 | 49.3 | 53.5 | 40.1 | 44.4 | 39.7 | 82.6 | 44.9 |
| busy: median | 48.1 | 45.1 | 53.0 | 56.1 | 64.9 | 60.3 | 66.2 | 70.4 | 57.0 | 60.0 | 60.8 | 89.8 | 70.5 |
| busy: most | 91.6 | 90.7 | 87.5 | 89.9 | 90.6 | 89.8 | 88.5 | 88.9 | 85.5 | 78.5 | 90.0 | 92.3 | 93.2 |
| busiest client | 68.8 | 66.1 | 72.6 | 89.2 | 83.9 | 80.2 | 86.9 | 86.8 | 79.7 | 56.0 | 61.2 | 85.1 | 72.5 |
| disk has requests | 15.5 | 19.5 | 30.3 | 36.0 | 44.1 | 41.8 | 46.0 | 46.8 | 41.3 | 41.6 | 43.2 | 19.5 | 39.1 |

### Calls on a machine in each phase, on average

| Offered | 4,000 | 10,000 | 20,000 | 30,000 | 40,000 | 40,000 | 50,000 | 60,000 | 40,000 | 40,000 | 40,000 | 40,000 | 40,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| admission | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 | 0.1 | 0.2 | 0.3 | 0.0 | 0.1 | 0.1 | 15.8 | 0.2 |
| arrival | 0.1 | 0.1 | 0.1 | 0.1 | 0.2 | 0.1 | 0.3 | 0.6 | 0.1 | 0.1 | 0.1 | 7.7 | 0.2 |
| look_up | 0.7 | 1.1 | 2.3 | 4.5 | 9.3 | 5.7 | 11.3 | 14.5 | 3.2 | 5.0 | 5.0 | 13.1 | 5.7 |
| placement | 0.1 | 0.0 | 0.0 | 0.1 | 0.1 | 0.1 | 0.1 | 0.2 | 0.1 | 0.1 | 0.1 | 4.4 | 0.2 |
| shipping | 0.4 | 0.5 | 0.7 | 1.2 | 1.9 | 1.4 | 2.4 | 3.5 | 1.0 | 1.1 | 1.3 | 7.0 | 1.8 |
| queue | 0.1 | 0.2 | 0.2 | 0.4 | 0.8 | 0.5 | 1.1 | 1.9 | 0.3 | 0.4 | 0.5 | 21.7 | 1.1 |
| disk | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 | 0.0 | 0.0 | 0.0 | 0.3 | 0.1 |
| pull | 0.2 | 0.3 | 0.4 | 0.7 | 0.9 | 0.6 | 0.9 | 1.1 | 0.3 | 0.3 | 0.3 | 2.8 | 1.0 |
| compute | 0.3 | 0.1 | 0.1 | 0.1 | 0.2 | 0.2 | 0.3 | 0.3 | 0.2 | 0.2 | 0.2 | 1.8 | 0.3 |
| tasks | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| write | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 | 0.1 | 0.0 |
| commit | 2.0 | 2.4 | 4.6 | 8.7 | 15.5 | 10.2 | 19.1 | 26.4 | 7.3 | 9.8 | 10.9 | 27.9 | 13.5 |
| handler | 0.1 | 0.0 | 0.1 | 0.1 | 0.1 | 0.1 | 0.2 | 0.3 | 0.1 | 0.1 | 0.1 | 2.0 | 0.2 |

### For each success

| Offered | 4,000 | 10,000 | 20,000 | 30,000 | 40,000 | 40,000 | 50,000 | 60,000 | 40,000 | 40,000 | 40,000 | 40,000 | 40,000 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| all CPU, ms | 128 | 55.7 | 31.5 | 23.2 | 18.7 | 18.5 | 16.3 | 14.4 | 17.6 | 17.9 | 17.6 | 73.7 | 23.2 |
| native CPU | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| threads: guest | 3.6 | 1.4 | 1.0 | 0.8 | 0.8 | 0.8 | 0.8 | 0.8 | 0.8 | 0.8 | 0.7 | 1.5 | 0.9 |
| threads: jit | 42.0 | 14.2 | 4.7 | 2.2 | 1.3 | 1.2 | 0.6 | 0.7 | 0.4 | 0.6 | 0.5 | 23.4 | 4.1 |
| threads: gc | 1.5 | 0.7 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.2 | 0.2 | 0.2 | 1.0 | 0.2 |
| threads: virtual | 33.0 | 15.3 | 10.4 | 8.4 | 7.3 | 7.2 | 6.5 | 5.9 | 7.1 | 7.1 | 6.2 | 16.3 | 7.7 |
| threads: transport | 10.6 | 5.4 | 3.5 | 2.9 | 2.5 | 2.4 | 2.1 | 1.8 | 2.3 | 2.4 | 2.1 | 10.3 | 2.5 |
| threads: http | 1.1 | 0.5 | 0.4 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 0.3 | 2.0 | 0.3 |
| threads: disk | 0.5 | 0.2 | 0.1 | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.2 | 0.0 |
| threads: raft | 7.4 | 4.2 | 2.7 | 2.3 | 2.1 | 2.2 | 1.9 | 1.7 | 2.2 | 2.1 | 1.9 | 5.3 | 2.1 |
| threads: rocksdb | 0.2 | 0.1 | 0.1 | 0.0 | 0.0 | 0.0 | 0.2 | 0.0 | 0.0 | 0.1 | 0.2 | 0.0 | 0.0 |
| threads: other | 1.9 | 0.7 | 0.4 | 0.3 | 0.3 | 0.2 | 0.2 | 0.2 | 0.2 | 0.3 | 0.3 | 3.8 | 0.3 |
| other programs | 22.4 | 12.1 | 8.3 | 6.7 | 5.6 | 5.6 | 4.9 | 4.2 | 5.7 | 5.7 | 5.6 | 9.9 | 5.5 |
| read, KiB | 84.9 | 25.4 | 4.8 | 0.9 | 0.3 | 0.2 | 0.4 | 0.1 | 0.1 | 0.5 | 2.3 | 112 | 1.0 |
| written, KiB | 123 | 107 | 98.3 | 88.9 | 73.7 | 81.5 | 74.0 | 54.4 | 86.2 | 89.4 | 109 | 52.2 | 75.2 |
| sent, KiB | 81.3 | 67.2 | 60.2 | 57.1 | 53.6 | 52.1 | 50.6 | 48.4 | 49.5 | 46.9 | 45.2 | 90.1 | 54.0 |
| requests between nodes | 18.6 | 15.2 | 13.3 | 12.2 | 10.8 | 11.2 | 10.0 | 8.9 | 11.4 | 11.0 | 9.5 | 10.8 | 10.7 |
| of them attempt.ship | 0.9 | 0.9 | 0.8 | 0.8 | 0.7 | 0.7 | 0.7 | 0.7 | 0.7 | 0.6 | 0.5 | 0.8 | 0.7 |
| of them catalog.lease | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them file.pull | 0.3 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.2 | 0.1 | 0.1 | 0.1 | 0.1 | 0.2 | 0.2 |
| of them group.propose | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 1.0 | 0.9 | 1.2 | 1.1 |
| of them group.query | 1.0 | 1.0 | 0.9 | 0.9 | 0.9 | 0.9 | 0.9 | 0.9 | 0.9 | 0.9 | 0.8 | 1.4 | 0.9 |
| of them group.who-leads | 1.0 | 0.8 | 0.5 | 0.3 | 0.2 | 0.2 | 0.2 | 0.2 | 0.1 | 0.1 | 0.1 | 1.0 | 0.3 |
| of them invocation.claim | 0.9 | 0.9 | 0.8 | 0.8 | 0.7 | 0.7 | 0.7 | 0.7 | 0.7 | 0.6 | 0.5 | 0.7 | 0.7 |
| of them raft.message | 2.8 | 2.2 | 1.9 | 1.7 | 1.5 | 1.7 | 1.4 | 1.2 | 1.8 | 1.7 | 1.4 | 0.9 | 1.4 |
| of them raft.pulse | 1.5 | 0.3 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.0 |
| of them raft.term | 1.0 | 1.0 | 0.9 | 0.9 | 0.9 | 0.9 | 0.9 | 0.8 | 0.9 | 0.9 | 0.8 | 0.9 | 0.9 |
| of them rank.exchange | 0.1 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 |
| of them witness.testify | 7.8 | 6.7 | 6.1 | 5.5 | 4.4 | 4.9 | 3.9 | 3.1 | 5.1 | 4.9 | 4.2 | 2.7 | 4.4 |
| of them store.relay-locate | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 | 0.1 | 0.2 | 0.2 | 0.0 | 0.0 | 0.0 | 0.0 | 0.1 |
| of them attempt.alive | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.2 | 0.0 |
| of them invocation.forward | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.0 | 0.2 | 0.0 |

### The jobs, at 40,000

|  | % of calls | Native ms | On a core, ms | % of that time | p50 ms | p99 ms |
| --- | --- | --- | --- | --- | --- | --- |
| sample | 100 | 0.0 | 1.1 | 100 | 102 | 1120 |

**At 4,000,** the slowest 12 by their longest phase: {'client, HTTP': 8, 'commit': 2, 'compute': 2};
by job: {'sample': 12}; by source: {'noise-1-3': 1, 'noise-1-6134': 1, 'noise-1-701': 1}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 4,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 49 | 2 | 0 | 22.0 | 0.8 | 9.4 | 58.7 | 9.1 | 0.7 | 31.9 |
| 48 | 1 | 0 | 40.0 | 0.8 | 7.4 | 52.9 | 18.9 | 1.3 | 24.1 |
| 66 | 1 | 0 | 27.9 | 0.7 | 8.6 | 40.8 | 26.1 | 1.3 | 20.3 |
| 19 | 1 | 0 | 33.0 | 0.7 | 9.1 | 17.0 | 51.3 | 1.7 | 12.7 |
| median | 0 | 0 | 35.1 | 0.7 | 8.8 | 15.8 | 51.2 | 1.7 | 13.9 |

**At 10,000,** the slowest 46 by their longest phase: {'commit': 25, 'look_up': 12, 'pull': 4, 'shipping': 4, 'queue': 1};
by job: {'sample': 46}; by source: {'noise-1-1': 8, 'noise-1-0': 3, 'noise-1-61': 2}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 10,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 157 | 2 | 0 | 67.8 | 0.7 | 8.9 | 34.3 | 24.5 | 0.9 | 31.3 |
| 113 | 2 | 0 | 68.7 | 0.6 | 7.6 | 51.5 | 14.6 | 0.8 | 36.5 |
| 75 | 2 | 0 | 196 | 1.0 | 9.1 | 5.3 | 49.2 | 1.3 | 15.9 |
| 116 | 2 | 0 | 35.8 | 0.4 | 6.9 | 57.0 | 9.3 | 0.1 | 44.7 |
| median | 0 | 0 | 89.1 | 0.6 | 7.6 | 8.8 | 55.0 | 1.3 | 17.8 |

**At 20,000,** the slowest 124 by their longest phase: {'look_up': 46, 'commit': 43, 'pull': 14, 'client, HTTP': 12, 'shipping': 5};
by job: {'sample': 124}; by source: {'noise-1-0': 31, 'noise-1-62': 3, 'noise-1-131': 3}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 20,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 49 | 9 | 0 | 97.7 | 0.6 | 6.5 | 55.8 | 11.3 | 0.6 | 50.3 |
| 141 | 3 | 0 | 123 | 0.8 | 7.1 | 42.4 | 20.3 | 0.7 | 38.9 |
| 184 | 3 | 0 | 266 | 1.0 | 4.4 | 5.4 | 50.6 | 0.3 | 31.4 |
| 139 | 3 | 0 | 197 | 0.7 | 4.1 | 26.6 | 38.8 | 0.3 | 36.1 |
| median | 0 | 0 | 177 | 0.8 | 4.9 | 12.1 | 45.0 | 0.4 | 29.2 |

**At 30,000,** the slowest 140 by their longest phase: {'client, HTTP': 134, 'commit': 3, 'look_up': 2, 'shipping': 1};
by job: {'sample': 140}; by source: {'noise-1-0': 6, 'noise-1-7': 3, 'noise-1-2': 3}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 30,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 193 | 4 | 0 | 455 | 1.2 | 2.7 | 0.8 | 50.4 | 0.0 | 34.8 |
| 132 | 4 | 0 | 314 | 1.1 | 3.4 | 22.4 | 35.9 | 0.2 | 34.6 |
| 105 | 4 | 0 | 338 | 1.4 | 4.1 | 5.9 | 42.3 | 0.2 | 31.6 |
| 64 | 3 | 0 | 303 | 1.0 | 3.2 | 8.2 | 45.1 | 0.2 | 35.9 |
| median | 1 | 0 | 260 | 1.1 | 3.5 | 9.7 | 42.0 | 0.1 | 35.1 |

**At 40,000,** the slowest 187 by their longest phase: {'client, HTTP': 76, 'look_up': 54, 'commit': 44, 'pull': 6, 'queue': 3};
by job: {'sample': 187}; by source: {'noise-1-1': 10, 'noise-1-0': 10, 'noise-1-60': 10}.
1 gateways refused 1 calls, and one of them 1.

### Where they spent most, at 40,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 116 | 11 | 0 | 120 | 0.8 | 3.3 | 56.2 | 8.6 | 0.0 | 46.1 |
| 157 | 6 | 0 | 230 | 1.1 | 3.9 | 38.1 | 14.9 | 0.0 | 48.3 |
| 133 | 5 | 0 | 400 | 1.3 | 2.7 | 2.0 | 40.5 | 0.1 | 47.8 |
| 170 | 4 | 0 | 379 | 1.5 | 3.8 | 1.1 | 37.3 | 0.0 | 42.4 |
| median | 1 | 0 | 348 | 1.3 | 2.5 | 17.3 | 32.6 | 0.0 | 43.8 |

**At 40,000,** the slowest 124 by their longest phase: {'client, HTTP': 72, 'commit': 24, 'look_up': 17, 'shipping': 7, 'pull': 3};
by job: {'sample': 124}; by source: {'noise-1-60': 10, 'noise-1-0': 8, 'noise-1-1': 6}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 40,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 170 | 3 | 0 | 383 | 1.4 | 2.4 | 1.4 | 40.9 | 0.0 | 42.6 |
| 197 | 3 | 0 | 297 | 1.1 | 2.1 | 18.3 | 39.0 | 0.0 | 33.4 |
| 102 | 3 | 0 | 202 | 0.9 | 3.9 | 46.4 | 13.9 | 0.2 | 60.1 |
| 161 | 3 | 0 | 343 | 1.3 | 2.6 | 13.5 | 36.0 | 0.0 | 41.7 |
| median | 0 | 0 | 344 | 1.3 | 2.4 | 11.5 | 37.1 | 0.0 | 41.0 |

**At 50,000,** the slowest 117 by their longest phase: {'commit': 60, 'look_up': 46, 'pull': 6, 'queue': 2, 'placement': 1};
by job: {'sample': 117}; by source: {'noise-1-16': 9, 'noise-1-2': 3, 'noise-1-0': 3}.
1 gateways refused 1 calls, and one of them 1.

### Where they spent most, at 50,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 61 | 4 | 0 | 272 | 0.9 | 1.6 | 39.2 | 22.7 | 0.0 | 51.1 |
| 97 | 4 | 0 | 318 | 1.1 | 2.6 | 44.1 | 15.6 | 0.2 | 51.9 |
| 163 | 3 | 0 | 413 | 1.4 | 1.4 | 16.1 | 33.7 | 0.1 | 38.5 |
| 88 | 3 | 0 | 471 | 1.5 | 1.2 | 2.2 | 41.6 | 0.1 | 46.7 |
| median | 0 | 0 | 430 | 1.6 | 1.5 | 12.4 | 31.2 | 0.1 | 45.6 |

**At 60,000,** the slowest 140 by their longest phase: {'client, HTTP': 138, 'commit': 1, 'look_up': 1};
by job: {'sample': 140}; by source: {'noise-1-1': 6, 'noise-1-0': 5, 'noise-1-2': 4}.
5 gateways refused 7 calls, and one of them 2.

### Where they spent most, at 60,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 168 | 3 | 0 | 455 | 2.3 | 2.2 | 10.6 | 24.0 | 0.0 | 46.4 |
| 144 | 3 | 0 | 476 | 1.9 | 2.6 | 18.8 | 24.9 | 0.0 | 50.9 |
| 199 | 3 | 0 | 506 | 1.9 | 2.2 | 9.7 | 32.3 | 0.0 | 44.7 |
| 92 | 3 | 0 | 608 | 2.4 | 2.6 | 7.6 | 23.4 | 0.0 | 52.7 |
| median | 0 | 0 | 510 | 1.9 | 2.0 | 12.7 | 27.3 | 0.0 | 46.7 |

**At 40,000,** the slowest 125 by their longest phase: {'commit': 82, 'look_up': 25, 'pull': 11, 'queue': 3, 'client, HTTP': 2};
by job: {'sample': 125}; by source: {'noise-1-1': 4, 'noise-1-0': 4, 'noise-1-2': 4}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 40,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 65 | 14 | 0 | 316 | 1.1 | 1.5 | 47.4 | 18.0 | 0.0 | 61.8 |
| 77 | 9 | 0 | 123 | 0.5 | 0.9 | 64.1 | 12.6 | 0.0 | 58.6 |
| 66 | 7 | 0 | 218 | 0.9 | 0.7 | 57.2 | 13.0 | 0.0 | 59.6 |
| 97 | 5 | 0 | 235 | 1.0 | 1.9 | 51.5 | 16.1 | 0.0 | 58.2 |
| median | 0 | 0 | 335 | 1.3 | 0.8 | 10.1 | 40.4 | 0.0 | 40.7 |

**At 40,000,** the slowest 1872 by their longest phase: {'commit': 790, 'client, HTTP': 478, 'look_up': 470, 'shipping': 64, 'pull': 38};
by job: {'sample': 1872}; by source: {'noise-1-1': 96, 'noise-1-0': 78, 'noise-1-60': 28}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 40,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 5 | 62 | 0 | 249 | 0.8 | 0.8 | 48.5 | 20.4 | 0.1 | 52.8 |
| 84 | 47 | 0 | 268 | 1.1 | 2.2 | 25.9 | 30.6 | 0.2 | 45.0 |
| 50 | 34 | 0 | 242 | 1.0 | 2.7 | 37.0 | 24.2 | 0.2 | 36.9 |
| 141 | 29 | 0 | 206 | 0.9 | 2.4 | 45.2 | 20.7 | 0.0 | 44.2 |
| median | 8 | 0 | 328 | 1.3 | 0.8 | 13.5 | 37.4 | 0.1 | 41.6 |

**At 40,000,** the slowest 250 by their longest phase: {'commit': 121, 'look_up': 58, 'client, HTTP': 47, 'shipping': 10, 'pull': 9};
by job: {'sample': 250}; by source: {'noise-1-0': 18, 'noise-1-2': 6, 'noise-1-15': 5}.
0 gateways refused 0 calls, and one of them 0.

### Where they spent most, at 40,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 141 | 20 | 0 | 84.9 | 0.5 | 2.5 | 63.1 | 9.1 | 0.0 | 45.4 |
| 5 | 8 | 0 | 186 | 0.6 | 0.6 | 51.9 | 19.4 | 0.5 | 51.4 |
| 85 | 7 | 0 | 239 | 0.8 | 0.9 | 26.8 | 34.9 | 0.2 | 43.6 |
| 136 | 7 | 0 | 240 | 0.9 | 0.5 | 57.1 | 13.1 | 0.3 | 66.3 |
| median | 1 | 0 | 326 | 1.1 | 0.5 | 14.5 | 36.8 | 0.3 | 43.3 |

**At 40,000,** the slowest 163 by their longest phase: {'client, HTTP': 163};
by job: {'sample': 163}; by source: {'noise-1-0': 9, 'noise-1-1': 6, 'noise-1-5': 4}.
195 gateways refused 300,534 calls, and one of them 7,174.

### Where they spent most, at 40,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 23 | 9 | 0 | 370 | 1.3 | 22.9 | 3.1 | 14.3 | 10.2 | 14.5 |
| 147 | 7 | 0 | 356 | 1.3 | 23.7 | 2.4 | 16.3 | 9.7 | 12.8 |
| 127 | 6 | 0 | 234 | 1.7 | 24.5 | 3.5 | 9.8 | 9.2 | 17.1 |
| 26 | 5 | 0 | 92.3 | 1.5 | 22.6 | 3.5 | 8.7 | 9.4 | 15.1 |
| median | 0 | 0 | 162 | 1.5 | 24.0 | 5.3 | 10.0 | 9.8 | 18.8 |

**At 40,000,** the slowest 375 by their longest phase: {'commit': 179, 'look_up': 79, 'client, HTTP': 53, 'pull': 35, 'queue': 12};
by job: {'sample': 375}; by source: {'noise-1-0': 41, 'noise-1-2': 7, 'noise-1-1': 7}.
2 gateways refused 3 calls, and one of them 2.

### Where they spent most, at 40,000

| Machine | Slow calls | Native ms | Attempts/s | guest % | jit % | steal % | idle % | Read MiB/s | Disk busy % |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 141 | 33 | 0 | 88.0 | 0.7 | 8.3 | 57.9 | 6.2 | 0.2 | 46.4 |
| 22 | 19 | 0 | 146 | 0.8 | 7.3 | 51.7 | 9.0 | 0.1 | 51.0 |
| 48 | 13 | 0 | 145 | 0.9 | 9.0 | 48.1 | 8.4 | 0.6 | 49.2 |
| 188 | 12 | 0 | 273 | 1.2 | 9.4 | 27.9 | 19.9 | 0.2 | 42.6 |
| median | 1 | 0 | 348 | 1.6 | 8.3 | 9.0 | 27.9 | 0.1 | 39.1 |
