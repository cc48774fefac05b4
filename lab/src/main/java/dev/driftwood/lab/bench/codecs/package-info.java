/**
 * What each media job costs and how good its output is, beside another checkout and beside the peers. It runs the
 * functions in this process, and knows nothing of clusters.
 */
package dev.driftwood.lab.bench.codecs;
