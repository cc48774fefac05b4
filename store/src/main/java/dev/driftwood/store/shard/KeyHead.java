package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.store.wire.KeyStamp;
import dev.driftwood.store.wire.ShardStateOrBuilder;
import dev.driftwood.store.wire.SkippedNumbers;
import dev.driftwood.store.wire.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * The last that a shard knows of a key.
 *
 * @param previous the head, or else what is left of the last: a number and times
 */
record KeyHead(Optional<Version> head, Optional<Version> tombstone, Version previous) {
    static KeyHead read(TableView table, Supplier<? extends ShardStateOrBuilder> state, ByteString name) {
        return of(RowDecoder.get(table, RowKeys.head(name), Version.parser()), table, state, name);
    }

    /** For a query that only lists the key's versions. */
    static KeyHead asListed(TableView table, Supplier<? extends ShardStateOrBuilder> state, ByteString name) {
        return of(VersionRows.listedHead(table, name), table, state, name);
    }

    private static KeyHead of(
            Optional<Version> head, TableView table, Supplier<? extends ShardStateOrBuilder> state, ByteString name) {
        Optional<Version> tombstone =
                head.isPresent() ? Optional.empty() : RowDecoder.get(table, RowKeys.tombstone(name), Version.parser());
        return new KeyHead(head, tombstone, head.or(() -> tombstone).orElseGet(() -> forgotten(state.get())));
    }

    /** A key that the shard has forgotten starts above the floors, which its last tombstone raised as it went. */
    private static Version forgotten(ShardStateOrBuilder state) {
        return Version.newBuilder()
                .setNumber(state.getVersionFloor())
                .setEarlierModifiedMillis(state.getForgottenModifiedMillis())
                .build();
    }

    /** A short head costs no look-up. */
    void dropSummary(Table table, ByteString name) {
        if (head.filter(VersionRows::isLong).isPresent()) {
            VersionRows.dropSummary(table, RowKeys.head(name));
        }
    }

    /** 0 if the key is forgotten. */
    long lastNumber() {
        return head.isPresent() || tombstone.isPresent() ? previous.getNumber() : 0;
    }

    /** The writes that a revival lost had numbers too, so each era has its own. */
    long nextNumber(RecoveryEpoch era) {
        return Math.max(previous.getNumber() + 1, KeyChange.firstNumberIn(era));
    }

    /** The numbers that revivals have jumped over, with those that the next write will. A key that is forgotten keeps only the last. */
    List<SkippedNumbers> skippedBy(RecoveryEpoch era) {
        long first = KeyChange.firstNumberIn(era);
        if (previous.getNumber() + 1 >= first) {
            return previous.getSkippedList();
        }
        var skipped = new ArrayList<>(previous.getSkippedList());
        skipped.add(SkippedNumbers.newBuilder()
                .setAbove(previous.getNumber())
                .setBelow(first)
                .build());
        return skipped;
    }

    /**
     * A key that was absent may have been written, deleted and forgotten since. That deletion had at least the stamp's next number,
     * and raised the floor to it as it went. So this needs no bound on how long a run takes.
     */
    boolean matches(KeyStamp stamp) {
        if (stamp.hasSize()
                && head.filter(version -> version.getSize() == stamp.getSize()).isEmpty()) {
            return false;
        }
        if (stamp.hasMetadata()
                && !previous.getUserMetadataMap().equals(stamp.getMetadata().getEntriesMap())) {
            return false;
        }
        return lastNumber() == 0
                ? !stamp.getExists() && previous.getNumber() < stamp.getNextVersion()
                : lastNumber() == stamp.getVersion();
    }
}
