# A notice is a row in its invocation's home

> Decision, [invocations](areas/invocations.md).

Nothing told an application that work had ended, and functions have no network.

## Where it is kept

| Option | Why not, or why |
|---|---|
| The gateway posts when it hears of the ending | Lost with the gateway, and an invocation may end after its gateway has died |
| An event in the triggers' outbox | My first plan. But that queue is in order of arrival, with its backoff in the leader's memory, and its events belong to objects. A day of backoff needs an order by due time, and a call's home is no object's |
| A flag on the record | Records expire after a day, or after 10 s if so set, just when a notice is given up |
| **Rows of their own, written by the command that ends the invocation** | Chosen. A call without a notice pays one test of an empty string |

## A dead receiver

With one queue by due time, a job's million notices for a silent server stand in front of everybody else's, for 15 s each. So each key and server has
lanes of its own. One lane for each URL would be unbounded, because applications put ids in URLs. So the query is ignored, and paths are hashed into 16 lanes.

A fixed 16 posts a lane would let 16 dead lanes fill a node's 256. A lane's window therefore starts at 1, grows by one with each success, and falls back to 1.
It still takes only 256 silent lanes to make others wait.

Standard Webhooks suggests pauses of 5 s, 5 minutes, 30 minutes and so on. After a deployment that takes a minute, that is four minutes of silence. A pause of a
quarter of the time that it has been failing costs about 60 posts a day in place of 7, and the window bounds the load on the receiver.

## Safety

Any key may name a URL, so without a list any key could make nodes call into their own network. The list is empty by default. The URL is parsed once, and that same
value is checked and called. An error names only the status or the exception's class, since the JDK's messages quote what a server sent.

## Finding failures

The same kind of index, by time, lists failed invocations and failing notices. I considered keeping every record's arguments: up to 64 KiB, three times, for a
day, on the main job's path. They are kept only where somebody will read them. There is one index, not one for each function and key, so a filter scans, and a page
ends after 20,000 rows of a shard.
