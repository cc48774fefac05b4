# Globals for the scripts that name them

> Decision, [continuations](areas/continuations.md).

Eight of 25 common npm packages failed for want of `crypto`, `Buffer`, `Intl`, an encoding or a module of Node's.

## Who gets a global

| Option | Result |
|---|---|
| Every script | Not built. It would add over 300 KB to each, and parse it in every deployment and every `driftwood run` |
| A getter that loads it at its first use | Not built. A use after the first look at the arguments would parse it in every call, and it would travel |
| esbuild's `--inject` of free names | Not built. It misses `globalThis.crypto` and `self.crypto`, which is how most packages ask |
| Search the bundle for the word, and add the global to the script's bundle | Built first. Six of 26 trials ran out of their 10 s on the JVM engine. Most likely that was the source map, which is decoded up to an error's line and now began with the globals |
| **The same, added to the prelude,** minified and without a map | Chosen. Node's modules hand out the globals, so there is one `Buffer` |

A package that only tests `typeof Buffer` gets one too. That costs start-up, and nothing in a call.

## Which packages

- `whatwg-url` 17 needs resizable array buffers, which this QuickJS lacks. `core-js` has `URL` in 77 KB, but does not normalise hosts.
- `@ungap/structured-clone` loses a view's offset, by its source. `core-js` is right, but calls `Math.random` as it loads, which would end every start-up. It gets a constant while it loads.
- `@exodus/bytes` assumes a browser's own decoder under esbuild's `--platform=browser`, so the prelude is bundled as `neutral`. For `latin1` it follows the standard, where Node 20.20 does not.
- `Intl` is three thin classes over the methods that were there, so a missing locale is still named. FormatJS was not tried, since it falls back to another locale in silence.

Of 26 trials, with 20 packages, all now print what Node prints, but for that `latin1`.
