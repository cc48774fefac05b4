package dev.driftwood.replication.map;

/** Names a shard. Shards are numbered from 1. */
public record ShardId(int value) implements GroupId {
    public ShardId {
        if (value <= 0) {
            throw new IllegalArgumentException("not a shard's number: " + value);
        }
    }

    @Override
    public String toString() {
        return "shard-" + value;
    }
}
