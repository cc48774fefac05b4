# An outside test of fetches, workflows and origins

> Decision, [testing](areas/testing.md).

Somebody who wrote none of the three used them on fe6e1da2d, on three storage nodes at `log.level=trace`, against servers on loopback.

## Two leaks

**Functions shared connections.** After a service answered one request twice, a function without the secret got another function's reply, with that one's secret in clear.
An ordinary server is enough to mix replies up: Python's `http.server` takes a body that its handler has not read for a further request.
So a function sent one with a `Host` of its choice and no `Driftwood-Invocation`, and another function got a reply that was not its own.

| Option | Verdict |
|---|---|
| `Connection: close` on each fetch | Chosen. It costs a handshake for each request, which was not measured |
| A pool for each function | Not built. The hidden request still arrives, and one caller still gets another's reply |
| A pool for each call | Not built. The hidden request still arrives, and idle connections pile up |

**Only the secrets of the same request were blanked.** A function sent its secret, and then asked the service for its last request. The value reached the record, and so the nodes' files.
Now every secret of the function is blanked.

A service that shows the value to a function which lacks the secret still leaks it, and the manual now says so. Blanking all of the cluster's secrets would let any function test guesses at them.

Both new tests in `FetchSenderTest` fail without their mend. The replies, URLs and headers below were then tried again with a new value, leaving out that last case. The value was in no reply, file, log, trace or backup.

## What held

| Tried | Seen |
|---|---|
| 22 replies: slow, endless, broken, redirecting, or with the secret in the status line, a header's name, a length or chunks | Stars, or an error that quotes nothing. The slow ones ended at 10 s |
| 18 URLs, 12 sets of headers and 3 methods | The server that was not granted got no request |
| `afterCommit` with failing receivers, and in a call that fails | No secret in `notice list`. The failed call sent nothing |
| A key that may deploy and invoke everything | It could not add, keep or roll back to an origin or a secret, nor list or change secrets |
| Children, grandchildren and opened renditions | Each child had only its own function's origins, secrets and settings. Renditions could not fetch |
| Changing and deleting a secret | The next call through each node followed |
| Three workflows of 91 children, with a node killed after about ten | All succeeded within 14 s, with all 90 frames |
| A cancel during `callAll`, and one during `sleep` | The manual's clean-up left no frame |
| Following a bucket of moto, with 8 keys deleted singly, in a batch or by a function | All stayed deleted through a split, a backup and `copy_rest`, also two that the origin wrote afterwards. Its secret key was in no reply, file or backup |

## Smaller things

- A key that may deploy a name can delete a function that has a secret, or replace it by one without. The manual said that only the owner deploys such a function, and is corrected.
- A URL of 20,000 characters ends the function as `trap`, with a message about headers. The manual says `rejected`. Not mended.
- The page on workflows does not say that children which a cancel kept from starting count in `children_ended`, nor that cancelling one which has succeeded gets 200.

Not tried: HTTPS, C, forks, names that resolve elsewhere, the cluster's own ports, signed URLs of renditions, and killing a node in mid-request.
