/**
 * What one thumbnail costs and how good it is, beside sharp and vips, at each size. It runs the function in this
 * process, and knows nothing of clusters.
 */
package dev.driftwood.lab.bench.pictures;
