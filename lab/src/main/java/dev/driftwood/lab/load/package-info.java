/**
 * The load generator of every benchmark and campaign, the benchmarks' workload of invocations, and the search for
 * goodput. It uses only the public API, so it can drive a cluster anywhere.
 */
package dev.driftwood.lab.load;
