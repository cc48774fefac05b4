/** The requests that a node makes of other services: notices, and functions' fetches with their secrets. All pass one rule on addresses. */
package dev.driftwood.gateway.outside;
