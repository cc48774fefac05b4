/** Listings: from an index where there is one, and otherwise from every shard. It also fills the indexes, and prunes them. */
package dev.driftwood.store.listing;
