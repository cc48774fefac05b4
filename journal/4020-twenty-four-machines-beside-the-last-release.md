# 24 machines, beside the last release

## The questions

One machine of 32 cores holds four nodes of 8, each with three quarters of all objects, all on one disk and with no uplink between them. And borrowed machines differ by a factor of two, so [earlier runs](3800-where-the-time-goes.md) cannot be compared with each other.

1. On the same 24 machines of 8 cores, with TLS, from disk and behind uplinks, what is goodput at a37c69a0 and now, in the mix of phones and the real mix, with and without masters?
2. Do 99% stay on time at 80% of it, in each 10 s, through a crash each minute, a viral object, two slow disks and a lost rack? Does twice the load leave 0.9 of it? Does the history keep the promises?

That takes 24 machines and two for clients, twice: once to find what to mend, and once afterwards. Four small machines come first, to show that the scripts work there.

A third question came of the first visit: what keeps a slow disk's syncs waiting, and does sparing it reads and files mend that? The borrowed machines cap a disk's operations, the kernel's write-back included, and the kernel here cannot. That takes 12 machines of 4 cores.
