# A valid delete always deletes

> Bug, [store](areas/store.md). A guard against moves onto themselves refused valid deletes, and still lost objects.

**The problem.** A tool moves an object by a copy and a delete. If the copy is onto itself and sets new metadata, both requests are valid, and the
object is gone. `SelfMoveGuard` ([2610](2610-a-rule-for-moves-onto-themselves.md), [2920](2920-more-moves-onto-themselves.md),
[3097](3097-a-touch-in-parts-blocked-rclones-delete.md)) marked such a copy with its client's `User-Agent`, and refused that client's next delete. It was wrong both ways:

- A program that changed metadata and then deleted got 400, even with versioning. In a batch it got 200, and the object stayed.
- rclone with two names for one cluster, and a program that checked its copy, still lost 10 of 10 objects for good.

It also made reads and copies write, to clear or set the mark.

| Option | Verdict |
|---|---|
| More cases for more tools | Three rounds had tried that. The requests of a move and of a meant delete are the same, so no rule on requests can be right |
| Keep only the refusal of `aws s3 mv`, which says what it does | It is exact for one tool, but keeps a rule that goes by user agents, and S3 allows that copy |
| Carry out every valid delete, and keep what it deleted for a day | Chosen. It covers every tool, and a mistaken `rm` too |

2610 had rejected the last because "a delete would no longer delete". That was a wrong guess: the object is gone for S3 at once, and its bytes already stayed for ten minutes.

**What went:** the guard, its hooks in reads, copies, batches and completions, the guess that version 1 of the AWS CLI is moving, and the condition `NotFreshlyMarked`.
A shard still judges that condition, since a log entry of format V47 may carry it. S3's own refusal of a copy that changes nothing stays, in parts too.

**The cost.** A move onto itself that the guard used to stop now deletes, and its user must notice within a day and run `undelete`.

`SelfMoveTest` makes seven kinds of such a move, three of them with the real AWS CLI, s3cmd and rclone, in buckets with and without versioning. It requires that each deletes, and
that `undelete` brings back the bytes.
