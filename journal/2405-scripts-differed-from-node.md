# Scripts' globals and modules differed from Node's

> Bug, [continuations](areas/continuations.md).

**Found** by an outside test of scripts, and then by comparing each with Node on seeded inputs. Of 1,350 such inputs, 728 gave another result, and none does now.

| What showed | Cause | Fix |
|---|---|---|
| `StringDecoder` gave "99,97,102" for a `Uint8Array`, lacked `base64url`, and kept its state after `end` | The package takes only a `Buffer` | A wrapper |
| `TextDecoder` lost a character that spanned two fills of one `Buffer` | A `Buffer`'s `slice` makes no copy | `bytesOf` always gives a plain `Uint8Array` |
| `Buffer` knew `base64url` in two methods only, read `"1g"` as a byte, and wrote half a UTF-16 unit | The package | Its `write`, which all text goes through, is wrapped |
| A stream's chunk was no `Buffer` | The package found a second copy of `buffer` beside itself | That module always comes first, as in Node |
| `Intl.NumberFormat` rounded a string's digits | It went through `Number` | The digits are kept |
| `path.resolve` and `path.relative` threw | They asked `process` | The working folder is `/` |
| `abort` dropped its reason, and threw if its signal had a listener | The package is older than reasons, and calls `console.assert` | Both are there |

Shift_JIS is not among the seeded inputs. On invalid bytes such as 0x80 Node 20 gives U+FFFD, and the package gives U+0080. That was left as it is.

**Test.** `JavaScriptTest` with `shims.js`. **Cost.** A script must be built again to get the fixes.
