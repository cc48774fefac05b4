# Spans are made from the record

> Decision, [invocations](areas/invocations.md). How can tracing cost nothing when it is off? Spans are made from the record, once the invocation has ended.

**Problem.** An invocation's hops should show in an OpenTelemetry trace, at no cost to a cluster that does not want them.

The usual way is to open a span at each hop, on the node where it happens. That puts a context into every continuation's luggage and a call into the
effect handler, and attempts that are lost or superseded would each leave half a trace. It was not built.

An ended invocation's record already holds its hops and their times. So the node that learns of the ending makes all the spans at once, and
the SDK batches them. With tracing off there is one empty call for each invocation and one more number in its record.

**What it costs.** Lost attempts do not show, except as a count and as a gap before the first hop. Time on the wire is left out, as it is in the
record. A triggered invocation starts a trace of its own, and is not linked to the upload's. The exporter uses the JDK's HTTP client, so that a
node does not carry OkHttp and Kotlin's library. The cost of tracing when it is on has not been measured.
