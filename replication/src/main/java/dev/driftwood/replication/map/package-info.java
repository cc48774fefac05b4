/**
 * The cluster map as a value, and each node's cached copy of it. Anything may read it. It knows nothing of consensus or
 * of how the map is changed, which is the business of {@code membership}.
 */
package dev.driftwood.replication.map;
