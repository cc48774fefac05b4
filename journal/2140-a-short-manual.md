# 2140. A short manual

> Decision, [testing](areas/testing.md). A short manual.

## The problem

Apart from the pages of measurements and known issues, the manual had 63,106 words by `wc`. Many pages had gained a paragraph for each bug, limits
stood on a dozen pages, and the field's words for the mechanisms were missing.

## The options

| Option | Verdict |
|---|---|
| Tighten each sentence | Not tried. The pages were already so dense that they read as riddles |
| New folders and file names | Not tried. Help texts, tests and the journal link to the present names, and moving saves no word |
| State each rule once, and move its special cases here | Chosen. It gave about 31,000 words |

A fact stayed in the manual if a user acts on it: an option, a route, a setting, an error, a guarantee or a procedure. Limits went into one table, and
the codes of failures into another. Tuning constants, inventories and earlier measurements moved, word for word, to
[2141](2141-the-checkers-rules-in-full.md), [2142](2142-thresholds-of-commits-admission-and-placement.md), [2143](2143-an-inventory-of-bounds.md),
[2144](2144-special-cases-of-replication-and-storage.md) and [2145](2145-edge-cases-of-media-wasi-and-s3.md).

## What it costs

Nothing keeps those five entries current. For an exact threshold, read the class that the manual names.

## What was checked

A script listed each old page's names in backticks and its numbers, and looked for them afterwards.

| | Still in the manual | Only in those entries | In neither |
|---|---|---|---|
| Names | 1,363 | 336 | 68 |
| Numbers | 209 | 227 | 18 |

The last column holds examples, names of tests, and other spellings of what the manual still has, and these figures:

- A module with the picture library has about 3.5 MiB. JavaScript's smallest function can recurse 17,000 deep.
- On a busy host, a second of 720p from a phone's 1080p HEVC took `stream` up to 0.8 s of CPU time, and a second that is copied 0.02 s.
- A node has one page of a listing under way for each 133 MiB of its memory, and counts buckets' bytes for 20 ms in every 10 s.
- A shard searches at most 20,000 failures for one page.
