/** Who a node is. Identity belongs to the disk, not to the process or the name. This package knows no network. */
package dev.driftwood.net.identity;
