# A lifecycle filter that was written as an attribute selected everything

> Bug, [store](areas/store.md).

**Found** by an outside test of the clients: `<Filter Prefix='logs/'/>` was stored as an empty filter, which expires the whole bucket.

**Cause.** Unknown elements were refused, but attributes were never looked at. A batch delete would have passed over `<Object VersionId='1'>` in the same way.

**Fix.** Both readers of XML get an element's name from one place, which refuses every attribute but a namespace's.

**Test.** `XmlRequestTest`. **Cost.** None.
