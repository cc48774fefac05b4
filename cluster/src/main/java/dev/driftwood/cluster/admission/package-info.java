/** How fast a node lets clients' work in. It knows what a request costs and whose it is, and not what it does. */
package dev.driftwood.cluster.admission;
