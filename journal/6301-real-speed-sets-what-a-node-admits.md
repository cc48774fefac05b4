# A node's real speed sets what it admits

> Decision, [load](areas/load.md).

## The problem

An idle node was trusted to do a second's work on each core that it saw. Four nodes that each saw two cores and had one, with thumbnails, served about 130 a second.
At the onset of a flood they admitted two seconds of work, lost their trust for it, and then left cores idle.

## The rule

Trust is capped by the CPU time that the node's turns really get, which `WorkerPool` measures already. A pace that has been seen still counts in full.

| On time a second, in each 3 s of a flood | Before | After |
|---|---|---|
| 200 offered | 64, 125, 122, 143 | 181, 154, 154, 192 |
| 1,000 offered | 28, 66, 139, 137 | 141, 158, 144, 140 |

Those are single runs, ten minutes apart on a shared machine, whose speed drifted by a third. So compare each row's first two figures with its last two.
In `QueueingModel`, with 0.45 of the cores, the first 4 s of floods of 1.5 to 10 times had 0.47 to 0.97 of the capacity on time, and now have 0.94 or more.

Just above capacity, small calls on such nodes had 0.72 on time, since only a lasting queue for cores was a flood. One for threads now is too, which gives 1.0.

## What failed

| Option | Result |
|---|---|
| The cap alone | In a model of the 240 machines, with commits of 0.25 s and threads that lag by 2 ms, **18% were refused at 0.92 of capacity, with empty queues.** The nominal cores had hidden [a wrong guess of the queue](6302-a-lagging-thread-was-taken-for-a-queue.md) |
| And a flood's horizon that grows by a call's own work | Still 7%, and the least of 240 gateways got 0.57 of the mean share |
| Keep trust in cores of its own, and multiply by the share | By reckoning, a share that rises after a flood would multiply the pace that was seen |
| Apply the share to all of a call's cost (646d06433) | Three cold nodes refused 319 small calls a second from 75 clients that each waited for their answer, and served 82 in place of 148. Their own threads had taken the guests' time. The share now holds only for what a function computes |
| Lose trust for any lasting queue | Clients that each wait for their answer were refused after a stall. Only refusals, or a queue for cores, now cost trust |
| Regain trust at a fifth of the rate in a flood, as before | The least gateway got 0.59 to 0.93 of the mean share. At the full rate it gets 0.82 to 0.93, so that constant is gone |

## Cost

A burst on crowded cores is passed on or refused sooner, where it was answered late. The share fades with further turns and not with time, so an idle node remembers a crowded minute until it has computed for a second or two.
