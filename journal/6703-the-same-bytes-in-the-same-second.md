# The same bytes, put again in the same second, kept their old metadata

> Bug, [store](areas/store.md).

It was left open by [5503](5503-done-left-old-metadata-and-tags.md). An uploader put an object and at once corrected its type. A read here had copied it in between, and `copy_rest` was `done` with the wrong type.

**Cause.** A listing's ETag, size and date are all the same then. A pass asked only for the tags.

**Fix.** For each copy that was made before the latest request, a pass compares all of the metadata but what was set here. It takes a HEAD beside the request for the tags. If either is refused, it reads the headers of a GET.

**Shown by** `CopyingTheRestTest.theSameBytesThatWerePutAgainInTheSameSecondBringTheirMetadata`.

**Cost.** One more small request in each pass for each such copy.

A shard's answer to a pass no longer has a copy's tags, since the pass opens the copy. The full suite found that `DisplacedObjectsTest` still expected them. It now expects no metadata at all.
