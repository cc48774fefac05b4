# 24 machines, after the work on speed

> Decision, [load](areas/load.md).

## The questions

A rack that is cut off, and disks that are slow by themselves, need separate machines, and [the earlier figures](4023-where-scale-stands.md) are of 24. With the changes to scheduling, placement, hedges, slow disks and codecs:

1. What is goodput in the mix of phones there, and what do look-up, placement and commit take?
2. Do 99% stay on time at 80% of it, through a viral object, two slow disks with a crash, and a lost rack? Does the history keep the promises?
