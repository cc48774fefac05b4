# One machine, beside 0.3.0

> Decision, [load](areas/load.md).

**The aim of 1.2 times 0.3.0 is missed.** By the medians, phones have 1.18 times its goodput and 1.08 times its saturated throughput. The second is the figure to trust, and even that may flatter.
Both builds got quicker in each round, by more than they differ, and the new one always ran second. In the last round it was only 3% to 4% ahead. What stands in the way is [the same as at full size](6002-the-main-job-at-full-size-after.md#what-stands-in-the-way).

The old build is 54b080bd, and the new one 8340cea9a, which lacks entries 6200 and 6201. They took turns on one quiet machine, by [the earlier method](4410-the-release-against-its-rivals.md#the-method-and-why), with 90 s of warming and each build's own load generator.
CPU times are at saturation, and waits at goodput.

| Mix | Build | Round | Saturated /s | CPU ms | Guest ms | Goodput a core | On time | p50 ms | p99 ms | Native ms | Checked | Wrong | Refused | Failed |
|---|---|---|---|---|---|---|---|---|---|---|---|---|---|---|
| phones | old | 1 | 57.1 | 143.3 | 105.4 | 6.87 | 100.0% | 164 | 576 | 92.3 | 6903 | 0 | 17 | 0 |
| phones | old | 2 | 71.2 | 113.1 | 87.1 | 8.04 | 100.0% | 208 | 756 | 73.6 | 9042 | 0 | 86 | 0 |
| phones | old | 3 | 77.9 | 102.8 | 79.6 | 8.92 | 100.0% | 143 | 497 | 80.0 | 9594 | 0 | 97 | 0 |
| phones | new | 1 | 65.9 | 126.3 | 90.6 | 8.75 | 100.0% | 124 | 522 | 79.5 | 10020 | 0 | 40 | 0 |
| phones | new | 2 | 76.6 | 106.8 | 78.2 | 9.47 | 100.0% | 179 | 539 | 76.2 | 8799 | 0 | 74 | 0 |
| phones | new | 3 | 81.2 | 98.8 | 73.3 | 9.91 | 100.0% | 161 | 554 | 75.1 | 9193 | 0 | 58 | 0 |
| real | old | 1 | 70.2 | 119.1 | 87.6 | 7.72 | 99.9% | 145 | 750 | 75.8 | 8354 | 0 | 67 | 0 |
| real | old | 2 | 79.3 | 102.5 | 76.3 | 9.87 | 99.7% | 317 | 759 | 62.8 | 9384 | 0 | 22 | 0 |
| real | old | 3 | 93.9 | 85.1 | 63.6 | 10.7 | 100.0% | 108 | 425 | 72.5 | 11138 | 0 | 241 | 0 |
| real | new | 1 | 77.8 | 107.5 | 75.4 | 10.6 | 99.8% | 233 | 775 | 70.8 | 10103 | 0 | 25 | 0 |
| real | new | 2 | 89.6 | 91.7 | 64.9 | 9.44 | 100.0% | 150 | 663 | 69.5 | 9131 | 0 | 53 | 0 |
| real | new | 3 | 96.8 | 84.1 | 60.1 | 10.9 | 100.0% | 102 | 563 | 63.1 | 11137 | 0 | 103 | 0 |
| reference | old | 1 | 117.8 | 68.6 | 48.5 | 13.3 | 100.0% | 222 | 580 | 55.6 | 14174 | 0 | 169 | 0 |
| reference | old | 2 | 128.9 | 62.4 | 42.6 | 14.7 | 100.0% | 213 | 553 | 40.3 | 15641 | 0 | 129 | 0 |
| reference | old | 3 | 146.7 | 54.5 | 37.3 | 17.7 | 100.0% | 249 | 528 | 54.7 | 15148 | 0 | 121 | 0 |
| reference | new | 1 | 117.5 | 68.8 | 46.3 | 16.5 | 100.0% | 83 | 322 | 54.0 | 17333 | 0 | 180 | 0 |
| reference | new | 2 | 139.8 | 57.7 | 37.8 | 16.8 | 99.6% | 318 | 703 | 45.9 | 14107 | 0 | 51 | 0 |
| reference | new | 3 | 150.7 | 54.2 | 36.3 | 16.9 | 100.0% | 259 | 637 | 44.3 | 14586 | 0 | 0 | 0 |

## What the fixes before this work cost

Nothing that this method can see. Before any work on speed, 2b368238 took turns with 0.3.0 in the same way, on other files. Only the mix of phones was kept.

| Phones, round by round | 0.3.0 | 2b368238 |
|---|---|---|
| Goodput a core | 7.98, 9.84, 8.93 | 7.94, 9.35, 10.4 |
| Saturated, a second | 68.8, 84.2, 74.5 | 67.6, 72.3, 81.7 |
