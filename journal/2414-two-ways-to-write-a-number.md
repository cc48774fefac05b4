# The two client libraries wrote equal values differently

> Bug, [clients](areas/clients.md).

**Found** by an outside test of the clients. Java sent `1.0` where Node.js sent `1`, so a resend from the other library got 409.

**Cause.** Each used its language's own form. By reading, they also differed in the case of `\u001f`, and Node.js sent `{}` for a `Map` and `null` for NaN.

**Fix.** Java writes numbers and escapes as RFC 8785 does. Both refuse what is not finite, and Node.js writes a `Map` and a `Set` as Java does.

**Test.** `JsonTextTest` and `NodeArgumentsTest`. **Cost.** Such arguments have other bytes than the earlier Java library sent.
