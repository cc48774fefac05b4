# One deadline for a request

> Decision, [invocations](areas/invocations.md).

The look-up of an access key, each page of a listing of parts, and each part of a completion [drew 7 s of their own](1362-a-completion-drew-a-deadline-for-each-step.md), so shards that returned one after another could put an error off for ever.

| Option | Verdict |
|---|---|
| Pass one deadline to every operation | About sixty places draw one, and the next to be written could draw its own again |
| **Bind it to the request's thread, where those places find it** | Chosen. `RequestDeadline` is bound before authentication |
| End the request when it has passed | A healthy completion of 10,000 parts, or a listing of very many uploads, could then never succeed |
| **Leave each later step one second** | Chosen. Such a request fails within a second of meeting a shard that is down |

It costs this: an election during a request that has already run for 7 s now fails it, and a wait for admission comes out of the 7 s. Shards that each answer just within a second can still make a request long.
