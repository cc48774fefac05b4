/**
 * The catalog: small, rarely changed metadata that every request needs, such as buckets, keys and the names of functions.
 * Every node reads it from memory, and no single group's outage stops that. It does not know what its entries mean.
 */
package dev.driftwood.store.catalog;
