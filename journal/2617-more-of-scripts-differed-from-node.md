# More of scripts' globals and modules differed from Node's

> Bug, [continuations](areas/continuations.md).

**Found by** outside tests of scripts, and then by giving each method seeded arguments in all of its forms. [Entry 2405](2405-scripts-differed-from-node.md) had tried only the usual ones.

| What showed | Cause |
|---|---|
| `write(text, undefined, 2)` wrote at 2 | That entry's wrapper picked its arguments by their types |
| `write` stored half a character of UTF-8 | The package |
| `indexOf` counted units in UTF-16, and did not find an empty text | The package |
| `copy`, `equals` and `indexOf` refused a `Uint8Array`, and `copy` could return a negative count | The package |
| `fill` with a negative end ran for minutes, and numbers were read at places such as NaN | The package takes any value for a place |
| `StringDecoder` gave too few U+FFFD, and had no `lastNeed` | The package, and our wrapper |
| `path.format` put no dot before `ext` | The package is older than that |
| `AbortSignal` had no `abort`, `any` or `timeout`, and was missing unless a script named `AbortController` | The same |
| `createHmac` passed over its key's `encoding`, and `digest(null)` gave text | Ours |

Each is wrapped or replaced. Of 90,000 seeded inputs, five still differ: Node does not find half a surrogate pair where a buffer has U+FFFD. Three forms are left out of the inputs. Node reports a false match for UTF-16 in a buffer of odd length,
rounds a fractional offset in `Buffer.from` otherwise, and drops the slash of the URL `x:/..`.

**Test.** `JavaScriptTest` with `shims.js`. **Cost.** A check in each read or write of a number. A script must be built again to get the fixes.
