/**
 * Sorted indexes of the names in a bucket, spread over the shards. An index has every name that has an object, and may have others. It
 * knows nothing else about objects, so whoever reads it asks their shards.
 */
package dev.driftwood.store.index;
