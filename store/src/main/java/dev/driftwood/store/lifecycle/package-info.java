/** Applies buckets' lifecycle rules, each shard to its own keys. It knows nothing of S3's documents. */
package dev.driftwood.store.lifecycle;
