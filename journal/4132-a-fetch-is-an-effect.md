# A fetch is an effect, and its function is accepted before it runs

> Decision, [continuations](areas/continuations.md).

An upload pipeline asks a moderation service, and a function had no way to. A socket cannot move with a continuation, but a whole request can be an effect. None of the options below was built twice, so only the last section has numbers.

| Question | Choice | What lost, and why |
|---|---|---|
| When may it run? | Only once it is accepted. It is not hedged and shares nothing | An early run can be refused after it has fetched, and a refused send must never have run. Accepting at the first fetch would save an entry for calls that end up not fetching, and needs a new state |
| The key of a request | The invocation's seed and the request's ordinal | A hash of its content changes between runs that draw random numbers, which is when a key is needed |
| Fetching in a fork's task | Refused | A task's ordinal needs a name for its fork that holds when the data has changed |
| The client | Apache HttpClient 5, for notices too | The JDK's has no resolver of its own, so a name could change between our check and its connection |
| A secret in a header | A separate field beside the text | A mark within the text would let a user's text name a secret |
| A reply that repeats the secret | Stars in its place. Replies are never compressed | Failing the call tells as much and helps nobody. An origin that encodes it is not caught |
| Redirects | Returned to the function | Following them needs rules for methods, bodies and secrets |
| After the commit | More rows in the notices' table | A queue of its own |
| Who deploys it | The owner | A key that may replace the code could send the secret anywhere within the origin |

A name in `fetch.hosts` may lead to a private address only within `fetch.networks`. Names in `notify.hosts` may lead to any, as they did in a37c69a0.
The map has no node's client port, so a node knows only its own. Every request therefore also carries a header that nodes refuse.

## What went wrong

- The new client skips lines of garbage before a status line, so a receiver that spoke nonsense was waited for in place of failing. The old test of notices caught that.
- A test took 192.0.2.2 for nobody's address. It was the machine's own.

## A thousand calls that wait

Three nodes of three cores, at a raised priority on a busy machine, with reuse off. A service on loopback answers after 8 s. It got 130 calls a second for 25 s, beside 10 thumbnails a second of one photo of 12 megapixels. One run:

| | Median | p99 | Late or refused |
|---|---|---|---|
| Thumbnails alone | 51 ms | 123 ms | 0 of 200 |
| Beside them | 56 ms | 166 ms | 0 of 300 |
| The waiting calls, of which 1,056 waited at once | 8,024 ms | 8,115 ms | None of 3,250 failed or was refused |

Admission needed no change, since calls that only wait count for little. A call without an origin meets one more wrapper around its effects, whose cost was not measured.
