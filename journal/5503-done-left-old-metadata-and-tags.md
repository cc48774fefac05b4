# `done` left old metadata and tags

> Bug, [store](areas/store.md).

An outside test of origins found it. The origin overwrote a copied object with the same bytes and other metadata, and the copy kept the old. Reading the code showed two more: tags that change without an overwrite, and a stale copy that was tagged here and so never got the new bytes.

**Cause.** A pass compared only ETags and sizes, and setting a tag made a copy the bucket's own.

**Fix.** It compares dates too. For a copy that was made before the latest request it also asks for the tags, and reads the object's headers if that is refused. A copy notes which attributes were set here, and its successor keeps those. An overwrite with the same bytes in the very second of the one before was [still not seen](6703-the-same-bytes-in-the-same-second.md).

**Shown by** `CopyingTheRestTest`. **Cost.** One small request in each pass for each object that was copied before the latest request.
