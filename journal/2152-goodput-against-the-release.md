# Goodput against the release

> Decision, [testing](areas/testing.md).

Each comparison alternates with 9bf91d57, three times, by the method of [1821](1821-goodput-after-the-codecs.md): four unshaped nodes of 6 cores, from disk, in windows of 8 s on nodes that were not yet steady.

## At ef3d3119

No run was disturbed, and no answer was wrong.

| | Reference, old | Reference, new | Phones, old | Phones, new |
|---|---|---|---|---|
| Goodput a second | 273, 331, 277 | 387, 371, 374 | 59.1, 55.5, 72.7 | 220, 234, 204 |
| Guest ms a call | 55.2, 46.4, 49.7 | 41.0, 39.2, 37.6 | 271.9, 213.6, 247.0 | 75.5, 87.9, 90.0 |
| Platform ms a call | 33.3, 27.3, 29.5 | 18.6, 16.5, 16.6 | 72.7, 54.1, 63.2 | 21.7, 27.1, 28.1 |
| Requests a call | 13.6 | 5.9 | 20.7 | 7.7 |
| Context switches | 294 | 123 | 534 | 186 |
| Median wait over guest CPU | 1.50 | 1.64 | 1.23 | 1.39 |
| MiB from disk a call | 3.8 | 8.1 | 4.8 | 6.5 |

The medians' ratios are 1.35 and 3.72. Saturated with the reference mix, the new code kept its cores 86% to 90% busy, and the old 98% to 101%.

## At 57d9c2b3

This had `--seed 9152 --rows outside,quiet,goodput`, on a Zen 3. It is from before the changes to turns and acceptance, which begin at 48b3289c. No answer was wrong, and no call failed.
**The host disturbed the first three of the six runs,** which are in brackets: their cores waited for 31% to 48% of their CPU time. The others waited for under 1%.

| | Reference, old | Reference, new | Phones, old | Phones, new |
|---|---|---|---|---|
| Goodput a second | (95), (130), 278 | (220), 488, 535 | (28.8), (29.3), 53.1 | (108), 250, 240 |
| Saturated | (105), (168), 309 | (244), 529, 481 | (50), (62), 89 | (140), 260, 233 |
| Guest ms a call | (114), (77), 58.3 | (54), 32.6, 39.8 | (299), (308), 218 | (129), 77.9, 75.9 |
| Ms outside `cpu_micros` | (-1), (24), 24.3 | (15), 10.2, 12.2 | (55), (50), 48.8 | (22), 19.1, 19.0 |
| Requests a call | (15.7), (11.3), 12.6 | (6.2), 5.8, 5.6 | (21.9), (22.6), 19.7 | (10.0), 7.2, 7.0 |
| Context switches | (305), (248), 296 | (119), 112, 120 | (539), (538), 512 | (205), 169, 168 |
| Median wait over guest CPU | (2.06), (1.64), 1.46 | (2.25), 1.66, 1.69 | (1.55), (1.42), 1.31 | (1.48), 1.43, 1.43 |
| MiB from disk a call | (7.6), (5.0), 3.9 | (4.7), 4.6, 4.4 | (5.4), (5.3), 4.9 | (3.5), 3.3, 3.3 |

The medians would set a quiet run against a disturbed one, so we give no ratio of them. Against the one quiet old run, the two quiet new ones are **1.76 and 1.93** times in the reference mix, which misses 2.
They are **4.7 and 4.5** times for phones, or 10.4 and 10.0 a core. That old run held only 60% of its saturated rate, and by saturated rates the gain for phones is 2.9 and 2.6.
The row `platform` did not run, so the time outside leaves out what `cpu_micros` hides, and may not compare with the first table's.
