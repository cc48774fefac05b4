package dev.driftwood.replication.map;

/** Names a consensus group: a shard, or the one group that holds the map. */
public sealed interface GroupId extends GroupRecipient permits ShardId, GroupId.MapGroup {
    GroupId MAP = new MapGroup();

    /** The number that stands for this group on the wire and on disk. It is never used for another. */
    int value();

    static GroupId of(int value) {
        return value == 0 ? MAP : new ShardId(value);
    }

    /** The type of {@link #MAP}. */
    record MapGroup() implements GroupId {
        @Override
        public int value() {
            return 0;
        }

        @Override
        public String toString() {
            return "map";
        }
    }
}
