/**
 * Erasing a prefix: dropping its rows in every shard, and finding out when no node's files have its bytes any more. The files are removed by the
 * upkeep that owns them. It knows nothing of HTTP, or of what functions have made.
 */
package dev.driftwood.store.erasure;
