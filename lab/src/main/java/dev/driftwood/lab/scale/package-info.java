/**
 * Load for clusters that are too large for one client. It is sent in parts that never talk to each other, and whose
 * scores and histories merge afterwards. It knows a cluster only by its nodes' addresses.
 */
package dev.driftwood.lab.scale;
