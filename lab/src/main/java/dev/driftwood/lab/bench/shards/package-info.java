/** {@code bench shards}: what a request and an idle node cost at two numbers of shards. */
package dev.driftwood.lab.bench.shards;
