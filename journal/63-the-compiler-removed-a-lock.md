# The compiler removed a lock

> Decision, [testing](areas/testing.md). How could a lock fail to exclude? The JDK's compiler had removed it. Two options prevent that.

## The problem

A campaign on nine machines logged one `ConcurrentModificationException`, and 600 nodes logged 42. All were in `Poll.await`, which
copies a map under the same monitor that guards every change to it. Nobody could find a mistake in the Java. A lock that does not
exclude puts every promise in doubt, so the release waited.

## Wrong guesses

| Guess | Test | Result |
|---|---|---|
| Our scheduler for virtual threads | A loop of polls, on the JDK's own scheduler | 2 failures in 54 million, so it is not ours |
| A race in the JVM's monitors | A copy of `Poll` that holds the lock longer, and looks for intruders | None in 37 million |
| The [new limits on inlining](62-cold-code-wants-huge-pages-and-little-inlining.md) | The same loop with and without them | None in over 400 million, either way |

The failures came and went from one run to the next, which pointed at what C2 happened to inline. So we forced five such choices, and
counted `eliminate_lock` in the compiler's log.

## The cause

When `Poll.of` and `await` are inlined into their caller and `of`'s lambda is not, C2 estimates from the lambda's bytecode whether
the poll escapes. It concludes that it does not, though the lambda hands it to a new thread, and removes the lock in `await`.

| JDK 25.0.3, those choices forced, 6 s | Polls | Failures | Locks removed |
|---|---|---|---|
| No other option | 830,541 | 1,175 | Yes |
| `jvm.options` as it was, twice | 974,049 | 495 | Yes |
| With `-XX:-EstimateArgEscape`, twice | 15,465,592 | 0 | No |
| With `-XX:-EliminateLocks` | 7,239,317 | 0 | No |

So the bug is the JDK's. Our limits on inlining only made that choice likely: no node had shown it before them.

## The choice

Both options are in `jvm.options`. The first mends the cause, and the second would cover another of its kind. A concurrent map in
`Poll` would have hidden the one case that announces itself, and left any other.

`CompiledLocksTest` forces the same choices. It fails within a second without the options.

## The cost

Locks on objects that really are private are now taken. We have not timed that apart, and most figures for speed are from before it.
One unshaped run of `bench media` with both options, on another machine than those, gave 53.8% of the native limit, against 56% to 66%.
The bug has not been reported upstream.
