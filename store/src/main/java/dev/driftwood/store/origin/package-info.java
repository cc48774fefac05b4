/**
 * Buckets that follow an origin in another store: copying an object when it is needed, listing both stores as one, and copying the rest.
 * It knows neither HTTP nor the origin's secret key.
 */
package dev.driftwood.store.origin;
