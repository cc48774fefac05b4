# The last hour is kept in memory, by the node that took the call

> Decision, [invocations](areas/invocations.md). Where does the console get the last hour of every function? From the memory of the nodes that took the calls, added up only while somebody looks.

**Problem.** The console should show each function's calls, errors and waits over the last hour, for the whole cluster, without a
Prometheus beside it, and without slowing a call.

## Where to count

| Where | For | Against |
|---|---|---|
| In the homes' records | They survive every fault | A survey would scan an hour of records in every shard, which is 144 million at the target's rate. Refusals leave no record |
| On the node where an invocation ends, as spans are made | It covers a gateway that has died | Rival attempts end on different nodes and would count twice, and a wait would span two clocks |
| **On the node that took the call** | Every ending is announced there anyway, so repeats can be dropped. One clock. It sees refusals | Its counts are missing while it is down, and lost when it restarts |

Only the last was built. The page names the nodes whose counts are missing. With no fault, the counts were those of a client: 320 calls of four
functions, each with the same number of successes and failures.

## What it costs

These are from one thread on a busy host, with reports that have calls in every minute of the hour.

| | 7 functions | 64 functions, the most |
|---|---|---|
| Counting one call | 0.3 µs | Not measured |
| A node's report | 13 KB | 95 KB |
| Parsing and adding up 600 reports | 0.1 to 0.5 s | 1.0 to 1.4 s |

Histograms are sent only for the hour and for the last five minutes, so the chart of waits shows each minute's mean. A survey was first reused for 3 s,
which at 600 nodes could have taken a quarter of a core. It is now reused for 50 ms for each node. No real cluster of 600 was watched: the
page was given made-up replies of that size.

The old survey took its answers in the order of the nodes, 128 at a time, under one deadline. Reading it showed that one paused node would hold that window shut until the
deadline, so that in a large cluster most nodes would seem silent. `NodeSurvey` takes answers as they come. With one node of six paused, a survey takes 1.0 s.

## What looking at it showed

- The tasks of a contact sheet that ran on one node were drawn on one line, on top of each other. Each now has a track.
- The example site gave up an upload that had made no progress for 15 s. A browser holds back all but six requests to one host, so of twelve
  photos at 1 MB/s, six were taken for lost. The page now sends three at a time, and none is.
- When the node that was taking three uploads was killed, they were in the gallery 5 s later. When it was paused, that took 22 s.

## Tracing

A node without an endpoint had loaded none of OpenTelemetry's classes after serving calls, one with a `traceparent`. A node with one had loaded 411. No
difference in time was sought, since what is left is one empty call. The OTLP receiver of npm's `promptfoo` took a contact sheet's spans, with its six tasks, into
the trace that it had begun. Neither OpenTelemetry's own collector nor Jaeger was tried.
