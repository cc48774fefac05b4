package dev.driftwood.invocation.home;

import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.WireNumber;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.commit.Transaction;

/**
 * Names an accepted invocation for ever. Its id does not, since a client may use an id again once it has expired.
 *
 * @param home the hash that its id stands for, which leads to its entry however the shards split
 * @param series the shard that accepted it, between two of that shard's splits
 */
public record InvocationNumber(KeyHash home, long series, long sequence) {
    /** A series holds its era, its splits and its shard, from the highest bits to the lowest. */
    private static final int SHARD_BITS = 24;

    private static final int SPLITS_BITS = Long.SIZE - 1 - RecoveryEpoch.BITS - SHARD_BITS;

    public static InvocationNumber of(Entry entry) {
        return new InvocationNumber(
                InvocationIds.homeOf(entry.getRequest().getId()), entry.getSeries(), entry.getSequence());
    }

    public static InvocationNumber of(WireNumber wire) {
        return new InvocationNumber(new KeyHash(wire.getHome()), wire.getSeries(), wire.getSequence());
    }

    /** A shard that was revived may have forgotten numbers that it gave out, so it too begins a new series. */
    static long seriesOf(GroupId shard, RecoveryEpoch era, int splits) {
        return ((long) era.number() << SPLITS_BITS | splits) << SHARD_BITS | shard.value();
    }

    /** Every series that a home began before the revival which led to this epoch is lower. */
    public static long firstSeriesSince(RecoveryEpoch epoch) {
        return (long) epoch.atRevival().number() << (SPLITS_BITS + SHARD_BITS);
    }

    boolean isFromUnsplit(GroupId shard) {
        return series % (1L << (SPLITS_BITS + SHARD_BITS)) == shard.value();
    }

    public WireNumber toWire() {
        return WireNumber.newBuilder()
                .setHome(home.value())
                .setSeries(series)
                .setSequence(sequence)
                .build();
    }

    /** @param request its own. Of two transactions that meet, that of the later request gives way */
    public Transaction transaction(int number, Request request) {
        return new Transaction(home, series, sequence, number, rankMillisOf(request));
    }

    /** When it was sent, by a clock that all gateways share. */
    public static long rankMillisOf(Request request) {
        return request.getTimeMillis() + request.getRankOffsetMillis();
    }

    @Override
    public String toString() {
        return "%d.%d#%d".formatted(series % (1L << SHARD_BITS), series >> SHARD_BITS, sequence);
    }
}
