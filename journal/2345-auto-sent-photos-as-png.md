# `format=auto` sent photos as PNG

> Bug, [media](areas/media.md).

An outside test of the manual used an older Safari's `Accept`, which names PNG and leaves JPEG to a wildcard. Formats were sorted by weight, so it got 1,101 kB in place of 96 kB.
PNG now never outranks a JPEG that is acceptable. `FormatNegotiationTest` shows it.
