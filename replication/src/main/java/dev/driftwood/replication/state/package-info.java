/** The state that a replica's log leads to, in RocksDB. It knows nothing of leaders, peers or how the log is kept. */
package dev.driftwood.replication.state;
