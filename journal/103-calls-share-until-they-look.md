# Calls share their computing until they look at something that differs

> Decision, [load](areas/load.md). Can calls with different outputs share their computing? Yes, until the function looks at an argument that differs.

## The problem

Calls shared their computing only if their arguments were the same text. Callers who want one thumbnail of a viral photo usually
name outputs of their own, so each decoded the photo, and 5% of 6,000 a second were served.

## The choice

A function depends on its arguments only through what it asks about them. So the SDK now asks one question at a time, and the host keeps
a list of those *looks*. A run that others wait for pauses before each new look. Its continuation is then a value that is right for every
call with the same answers so far, and [it can be resumed many times](81-a-continuation-can-be-resumed-twice.md), each time with other
arguments. `PrefixSharing` has the safety argument.

These were weighed by argument. Only the last was built.

| Option | Verdict |
|---|---|
| Leave `output` out of the key, and redirect the write | A function may print its output's name, or choose a format by it. That would hand one call another's data |
| Every call runs to its first effect, and is known by what it looked at | Exact, but each follower then takes and resets a sandbox twice, which is 7% of a small call each time |
| A tree of all looks from the program's start | A thumbnail makes eight looks before it opens anything, and each level would be learnt by calls that compute alone |
| **Remember the looks that the function last made before its first effect, and grow a tree only from there** | The first key needs no sandbox. It is only a guess, since a prefix is checked against all of its own looks |

A look must be narrow, or it keeps calls apart for nothing. The shipped functions need four things of `output` before they compute:
that it is there, that it has the form of an object's name, its extension, and that no other rendition has the same one. Each is a kind of look.
We had meant to check the last after rendering, but a test requires wrong arguments to fail before any effect, and it is right.

Callers often have grants to write only under a prefix of their own. A prefix ends before the first write, so those grants are left out of
the key. Grants to read are in it, because a refused read is an answer that no look-up repeats.

## What went

`Unrestored` let a follower wait for its write without a sandbox. Now a follower restores on a worker and runs on past a blind write, as
[routed calls](80-one-entry-for-the-common-call.md) already did, so it has usually ended before it waits at all. A follower whose write is not
blind is parked like any other function.

## The write

A thumbnail is some tens of KiB. At 6,000 a second, sent to a leader and on to two followers, that is more than the reference lab's uplinks carry. The store could
already send repeated content as a hash, but the one-entry commit did not use that, and so even identical calls had been overflowing their
shard's queue. It does now, and content counts as repeated whichever shard had it first. A shard that lacks the bytes refuses the entry, and the call
falls back to an ordinary write. Outputs of over 64 KiB are files, and are still sent whole.

## What it gained

In a lab of a quarter of the reference lab's cores, 1,500 thumbnails a second with outputs of their own were on time from the first second, and it
saturated at 1,200 to 2,700 a second, depending on the machine. [Entry 105](105-viral-rows-before-and-after.md) has the runs.

The probe function of the campaigns now looks at each step of its script only when it comes to it, and new errands begin alike and end
differently. Four campaigns with faults kept every promise: `--traffic viral` with seeds 2011 and 2021, and `--traffic throngs` with 2012 and 2022, of two and
three minutes. In the first of each kind, 4,433 and 564 replies said that they were reused.

## What it costs

- Answering looks and working out keys were about 8% of the Java samples in a profile of the cheapest calls, which share nothing.
- The clock and random bytes can now pause a function, so more of its code is prepared for unwinding.
- Tests and benchmarks that kept calls apart only by their outputs now have to turn `reuse` off.
- A call that will take a first stretch and then compute a long one alone is admitted as if it were cheap.
- The three classes that share have 490 lines and 7 constants, where the old three had 454 and 10. The looks add 250 lines and 2 constants. We
  aimed at half the lines, and missed.
