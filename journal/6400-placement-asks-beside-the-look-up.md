# Placement asks beside the look-up, and knows slow nodes

> Decision, [load](areas/load.md).

## The problem

On [240 machines](3801-where-the-time-goes-on-240-machines.md) a call asked 4.7 questions and waited 24 ms for them, in two rounds: the holders, and then two bystanders. Among 24 nodes most holders have just spoken, and among 240 none has.
And a quote was only a queue. A machine whose host took 60% of its cores was the best place for a HEIC whenever it was idle, and took 600 ms over it.

## The choice

- **The questions go out when the object is opened,** and the read is placed by the answers that have come. A node that owes one looks as busy as it has been silent. The shard's leader is not asked, since its answer to the look-up mentions its queue.
- **An old quote gives way to what that node usually quotes.** It used to run down to zero, which was right only as a bound on whom to ask.
- **Bystanders are the last eight nodes that quoted,** and one more is asked at most every 50 ms. None is taken to be idler than it usually is.
- **A quote has the node's share of its cores.** A leg pays for the time by which it would compute longer there than 1.25 times the usual. No node gains by looking quick, since one that has run nothing looks quickest.

## The method

No simulation had placement in it, so `ModelledCluster` is new. It runs the real rules in virtual time, on nodes of 8 cores of which every tenth gets 40% as much, while one in a hundred has all but stopped for 1.5 s.
The old rules ran in the same model, through a scratch copy of the old table of quotes. It has no admission, forks or disks, and the objects' heat is given.

## The figures

The least and the most of three seeds. Loads are the guests' part of the cores that they can get. The new rows have [the new hedges](6401-a-hedge-asks-how-far-the-call-is.md) too.

| Nodes, load | Rules | Late, % | Typical, ms | Slowest 1% from, ms | Mean wait for a core | The same on the worst node | Questions | Pulled, % | Heavy calls on slow nodes, % |
|---|---|---|---|---|---|---|---|---|---|
| 240, 50% | Old | 0.53 to 0.67 | 200 to 202 | 836 to 879 | 1 | 4 to 9 | 0.9 | 6 | 2.4 to 3.3 |
| | New | 0.40 to 0.52 | 193 | 760 to 819 | 1 | 6 to 9 | **2.4** | 5 to 6 | 0.2 to 0.3 |
| 240, 80% | Old | 0.58 to 0.64 | 228 to 231 | 855 to 883 | 9 to 11 | 32 to 38 | 2.5 | 16 to 17 | 2.3 to 2.9 |
| | New | 0.31 to 0.35 | 214 to 219 | 760 to 776 | **11 to 12** | 31 to 38 | 2.3 | 15 to 16 | 0.1 |
| 240, 90% | Old | 0.76 to 0.95 | 285 to 286 | 928 to 996 | 41 to 46 | 101 to 131 | 3.6 | 16 to 18 | 2.5 to 3.4 |
| | New | 0.33 to 0.48 | 249 to 253 | 780 to 836 | 34 to 36 | 79 to 92 | 2.3 | 13 to 15 | 0.1 |
| | New, but blind to shares | 0.50 to 0.54 | 240 to 243 | 850 to 866 | 32 to 33 | 76 to 89 | 2.3 | 13 to 15 | 2.2 to 2.9 |
| | New, but with no hedges | 0.51 to 0.59 | 245 to 247 | 798 to 832 | 31 to 33 | 77 to 89 | 2.3 | 13 to 15 | 0.1 |
| 600, 90% | Old | 0.76 to 0.79 | 282 to 285 | 926 to 945 | 41 to 43 | 108 to 156 | 3.7 | 17 | 2.8 to 3.2 |
| | New | 0.37 to 0.39 | 246 to 252 | 786 to 797 | 33 to 36 | 90 to 123 | 2.4 | 13 | 0.5 |

Four real nodes of one core took 17 calls a second of a new album, while two busy loops shared the core of the last. Old and new ran in turn, for 25 s each, and no output was wrong. That is only 430 calls a run, so it confirms where calls go, and little else.

| | Old | New, at 6b145e8e |
|---|---|---|
| Turns of over 150 ms on the slow node | 28, 32, 35 | 18, 4, 2 |
| Placement, ms a call | 3.3, 4.2, 3.7 | 2.2, 1.7, 1.5 |
| Computing, ms a call | 129, 146, 138 | 122, 102, 105 |
| Waiting for a core, ms a call | 94, 93, 87 | **144,** 93, **108** |
| The nodes' CPU, ms a call | 119, 127, 117 | **130,** 118, **130** |
| Calls that ran twice | 0, 0, 1 | **23, 3, 13** |
| Late calls | 6, 8, 12 | 7, 9, 0 |
| The slowest call, ms | 2,130, 3,621, 1,671 | 1,589, 1,483, 946 |

## What else was tried

One seed each, on 240 nodes at 90%, beside a first version that had 0.50% late, a typical call of 263 ms, 3.0 questions and 23% pulled.

| Option | Result |
|---|---|
| Believing a bystander's last quote | That first version. One of eight has always just been idle, so it pulled a third more than the old rules. With no bystanders 12% pulled, but compute nodes would get only their own calls |
| Weighing a puller's queue 8 times, not 3 | 21% pulled. It is the zeros that mislead |
| Asking the leader too | No better, for 0.8 more questions |
| Asking no holder | 0.75% late, and 157 ms on the worst node |
| The look-up's reply carries every holder's quote | 0.49% late, 245 ms, and 0.25 questions. **That is the best, and is not built.** The model gave the leader perfect knowledge, where it hears its spare follower only every 0.4 s, and deputies would still have to be asked |

## What it costs

- A quiet cluster now asks too, though nobody waits for it.
- Nobody learns that a bystander has a copy, since the question comes before the version is known. Deputies are known without it.
- A rendition's read is placed by what its owner's last reply mentioned.
- A machine whose cores are merely slower is not seen, only one that does not get them.

**The 383 ms in the queue on 240 machines was not placement's.** Their cores were 96% busy at that step.
