# Random bytes were predictable

> Bug, [continuations](areas/continuations.md).

## The problem

`getentropy` was SplitMix64, whose output reveals its state. From a function's first 8 bytes, a script computed its next 16, 10 times of 10.
Its 64-bit seed was also the send's id, and a rendition's was a hash of its arguments.

## The choice

The bytes are ChaCha20 under a seed of 256 bits, from the JDK's cipher. Each draw has a counter as its nonce, so the state that travels is the seed and one number.
A task's seed is drawn from its parent's under a nonce that no draw uses, so the parent's state does not change, and a parent that has drawn nothing can still be given another seed.

| Where the seed comes from | Verdict |
|---|---|
| The request, drawn by the gateway | Needed only for replay, which is gone. It would have put a secret into home's log and into every record |
| **`SecureRandom`, for each run** | Chosen. It is only ever in the run's own state |
| For a rendition, a hash of the request | Its caller knows the request |
| **For a rendition, an HMAC under the cluster's secret** | Chosen. It covers the module too, or another function could print the same stream |

Shared computing stays right, because a state that has looked at randomness is never shared, and whoever takes a state over replaces its seed.

## What it costs

Each draw sets a cipher up. Changing the cluster's secret changes the renditions that use randomness. JavaScript's `Math.random` is still SplitMix64 from a secret
seed, and is documented as unfit for secrets, as it is everywhere.

The same script now predicts 0 of 10. `RandomBytesTest` compares the stream with RFC 8439's.
