/**
 * Apache Ratis, run over the cluster's own transport. Elections, replication, membership changes and the log's files
 * are Ratis's. This package decides when a replica may take part, and is the only one that sees Ratis's types.
 */
package dev.driftwood.replication.ratis;
