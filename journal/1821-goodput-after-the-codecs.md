# Goodput once the codecs had vectors

> Decision, [testing](areas/testing.md).

164fab66 against 9bf91d57, alternately, three times each, on a machine that ran nothing else. No run was disturbed, and no answer was wrong.
The command was `bench media --checkout DIR --mix MIX --short --seed 8101 --unshaped --uncapped --storage 4 --compute 0 --cores 6 --objects 40 --warm-up 40 --probes 3 --probe 4 --measure 8`.
So these are windows of 8 s on nodes that were not yet steady, and not the reference lab.

| | Reference, old | Reference, new | Phones, old | Phones, new |
|---|---|---|---|---|
| Goodput a second | 276, 280, 311 | 343, 356, 367 | 57.3, 57.6, 74.7 | 179, 182, 212 |
| Guest ms a call | 55.0, 52.6, 53.3 | 41.9, 40.7, 43.6 | 259, 254, 224 | 85.1, 85.0, 84.6 |
| Platform ms a call | 33.7, 29.9, 30.9 | 22.5, 20.9, 22.3 | 68.1, 61.5, 56.5 | 32.9, 32.5, 32.8 |
| Requests a call | 13.6 | 9.7 | 20.7 | 13.2 |
| Context switches | 297 | 181 | 541 | 283 |
| Median wait over guest CPU | 1.50 | 1.71 | 1.24 | 1.41 |
| MiB from disk a call | 3.8 | 8.2 | 4.9 | 6.5 |

The medians' ratios are 1.27 and 3.16. The platform is now a third of a call in the reference mix, and most of what is missing there.
