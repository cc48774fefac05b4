# Locale methods without ICU

> Decision, [continuations](areas/continuations.md).

## How it showed

A script that sorted `IMG_10` and `IMG_2` with `{numeric: true}` got the wrong order, and `(1234567.5).toLocaleString("en-US")` had no commas. QuickJS takes the arguments of
all its locale methods and ignores them. Even with no argument it put `B` before `a`.

## Options

| Option | Why not |
|---|---|
| Compile ICU into the runtime | Its data would be in every script's module, and every cluster would compile it. Not built |
| Throw for any argument | It is ten lines, but sorting file names and grouping digits are what scripts call these for |
| **Do the common cases exactly, and throw for the rest** | Chosen. About 300 lines in the prelude, which runs in the start-up and so does not travel |

A call with neither locale nor options never throws, since the standard leaves that order to the runtime, and a released script may sort names that hold emoji.

## How it was checked

200,000 random comparisons against Node 20 (ICU 78), and all pairs of the 1,100 characters below U+2200 that the table accepts. The first run had 18 differences, all from the final sigma, which
sorts after the capital and not before it. The second had one: `caseFirst: "lower"` is not the default order, as I had assumed. The third had none. `JavaScriptTest` keeps 1,000 of the comparisons.

ICU rounds a number's shortest decimal form, so `toFixed` would not do: it makes 1.00 of 1.005, where Node gives 1.01.

## Left out

Dates with options, currencies, and the formats of other languages all throw.
