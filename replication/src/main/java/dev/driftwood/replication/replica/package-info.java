/**
 * The replicas on this node: their files and lives, the batching of commands, read barriers, and a leader's work on its
 * group's members. It knows nothing of how requests find their way here.
 */
package dev.driftwood.replication.replica;
