/** How the lab uses the client: resending while it sets a cluster up, and connections for heavy load. */
package dev.driftwood.lab.client;
