# The viral rows, before and after

> Decision, [load](areas/load.md). What became of viral calls, and of the calls beside them? Surges are served. Their bystanders gained much, and still miss 99%.

    ./driftwood bench viral --storage 6 --compute 0 --racks 3 --cores 1 --memory 2g --objects 40 --seed N \
        --warm-up 45 --probe 6 --measure 5 --rate 1500 --capacity 130

That is a quarter of the reference lab's cores and of its rate, on virtual machines of 8 cores. The nodes were still warming up. The three
machines differed in speed by a third, and the last figure in each cell is from the slowest. All runs from before were on the first machine.
No output was wrong, and no call failed. **None of this was run in the reference lab.**

| Percent on time | Before | Shared computing, and the new admission | And a surge goes by its own node's queue | Aim |
|---|---|---|---|---|
| `identical`, from the second second | Under 20 in each | 100, 100, 99.3 | 100, 100, 100 | 99 |
| `outputs`, the same | Not run | 99.8, **98.9, 94.8** | 100, 100, **95.8** | 99 |
| `ranges`, after 10 s | 96 in each over the whole run | **81**, 100, **56** | 100, 100, **70** | 99 |
| Ordinary calls beside `identical` | 31, 22, 33 | **84, 97, 75** | **98.0, 97.5, 97.8** | 99 |
| Beside `outputs` | Not run | **91, 93, 53** | 99.7, 100, 99.2 | 99 |
| Beside `ranges` | 16, 44, 24 | **67, 84, 27** | **84, 85, 59** | 99 |
| Beside `crops` | 85, 82, 83 | 99.8, **98.9, 97.9** | Not run again | 99 |

The old `crops` surged on a photo that a tenth of the ordinary calls also wanted, so it could not have passed 91%. It has an object of its own now.

## Why bystanders were late

A surge of cheap calls spends its CPU on messages and commits, which go ahead of functions. Long turns then queued for a second or two. Only the
bystanders met that queue, so only they were shed, and at first 6% to 22% of them were on time. And a gateway could have a thousand first turns
waiting while its reads, which went to idler nodes, reported no queue at all. So a surge now also goes by its own node's wait for a core.

It pays for that. Beside ordinary traffic at 30% of capacity, only 15% to 63% of the surge itself was on time.

## What is open

On the first version of the new admission we tried three times that wait, for every cheap flow, in place of twice. Bystanders were then 100, 100 and 97.9% on time beside
`identical`, and 98.1, 98.4 and 82% beside `ranges`, which is better than the table. But it would also shut ordinary cheap calls out beside a flood of long
ones, and we did not measure that.

A range costs 3.3 to 5 ms of CPU, of which the function is 0.7, so 1,500 a second is all that six cores can do, and the slowest machine cannot. The
profile is [as flat as before](51-what-a-small-invocation-costs.md), and nothing here made a range cheaper. 6,000 a second in the reference lab should not be expected to hold.
