/** How a command finds its group's leader, and a query a replica, from any node. It knows nothing of logs or files. */
package dev.driftwood.replication.routing;
