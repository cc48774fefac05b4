package dev.driftwood.replication.map;

/** The keys whose {@linkplain KeyHash hashes} run from {@code firstHash} up to the next shard's, in signed order. */
public record Shard(ShardId id, long firstHash) {}
