package dev.driftwood.store.shard;

import static dev.driftwood.store.shard.ShardView.ORDER;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.wire.KeyRows;
import dev.driftwood.store.wire.RoundName;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.Scanned;
import dev.driftwood.store.wire.ShardState;
import dev.driftwood.store.wire.Version;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Supplier;

/** One shard's part of a page of a listing. The reply is bounded in bytes as well as in entries. */
final class ShardScan {
    private static final int MAX_PAGE_BYTES = 128 << 10;
    private static final int MAX_STAGED_BYTES = 32 << 10;

    private final TableView table;
    private final HashRange range;
    private final RecoveryEpoch era;
    private final Scan request;
    private final Scanned.Builder reply;
    private final CommonPrefixRollUp rollUp;
    private int bytes;

    private enum Offered {
        PASSED,
        ROLLED_UP,
        ENDS_THE_REPLY
    }

    ShardScan(TableView table, HashRange range, RecoveryEpoch era, Scan request) {
        this.table = table;
        this.range = range;
        this.era = era;
        this.request = request;
        this.rollUp = CommonPrefixRollUp.of(request);
        this.reply = Scanned.newBuilder().setLastHash(range.last());
    }

    Scanned run() {
        Supplier<Iterable<TableView.Entry>> staged = request.getNamesCount() > 0 ? lookUpNames() : scanPrefix();
        ShardState state = RowDecoder.state(table);
        if (state.getStagedKeys() > 0 && !reply.getNeedsBucket()) {
            reply.setLastSerial(state.getLastSerial())
                    .addAllStaged(StagedRowConflicts.byTransaction(unresolvedAmong(staged.get())));
        }
        if (request.hasDeleted()) {
            reply.setDroppedDeleteMillis(state.getDroppedDeleteMillis());
        }
        if (request.getWantsMoment()) {
            reply.setMoment(RecentDeletions.momentOf(range, era, state.getLastSerial()));
        }
        return reply.build();
    }

    /** Returns what is staged on those names. */
    private Supplier<Iterable<TableView.Entry>> lookUpNames() {
        for (ByteString name : request.getNamesList()) {
            Optional<Version> version = versionOf(name);
            if (version.isPresent() && offer(name, version.get()) == Offered.ENDS_THE_REPLY) {
                break;
            }
        }
        return () -> request.getNamesList().stream()
                .map(RowKeys::staged)
                .flatMap(key -> table.get(key).map(rows -> new TableView.Entry(key, rows)).stream())
                .toList();
    }

    /** Returns what is staged as far as the scan has got. */
    private Supplier<Iterable<TableView.Entry>> scanPrefix() {
        ByteString start = rollUp.firstAfter(request.getAfterBytes());
        ByteString end = request.getBefore().isEmpty()
                ? rollUp.end()
                : Collections.min(List.of(rollUp.end(), request.getBefore()), ORDER);
        for (ByteString from = request.getOnlyStaged() ? end : start; ORDER.compare(from, end) < 0; ) {
            from = scanToNextRollUp(from, end);
        }
        ByteString reached = reply.getMore() && reply.getEntriesCount() > 0
                ? reply.getEntriesList().getLast().getName().concat(RowKeys.AFTER_TEXT)
                : end;
        return () -> ORDER.compare(start, reached) < 0
                ? table.scan(RowKeys.staged(start), RowKeys.staged(reached))
                : List.of();
    }

    /** Returns where to go on: past every name under a common prefix, so that a folder costs one seek. */
    private ByteString scanToNextRollUp(ByteString from, ByteString end) {
        for (var row : rowsBetween(from, end)) {
            Offered offered = offer(row.name(), row.version());
            if (offered != Offered.PASSED) {
                return offered == Offered.ROLLED_UP ? rollUp.firstAfter(row.name()) : end;
            }
        }
        return end;
    }

    /** A get is far cheaper than a seek, which only the history needs. */
    private Optional<Version> versionOf(ByteString name) {
        if (request.getOrigin() != 0) {
            return OriginDeletes.lastKnownOf(table, request.getOrigin(), name);
        }
        if (!request.getWithHistory() && !request.hasDeleted()) {
            return VersionRows.listedHead(table, name);
        }
        var rows = rowsBetween(name, CommonPrefixRollUp.successorOf(name)).iterator();
        return rows.hasNext() ? Optional.of(rows.next().version()) : Optional.empty();
    }

    private Iterable<ListedRows.Row> rowsBetween(ByteString from, ByteString end) {
        if (request.getOrigin() != 0) {
            return OriginDeletes.between(table, request.getOrigin(), from, end);
        }
        if (request.hasDeleted()) {
            return KeptDeletes.between(table, from, end, request.getDeleted());
        }
        return ListedRows.between(
                table,
                from,
                end,
                request.getWithHistory(),
                version -> !OrphanedObjects.include(version, era, request.getBucket()));
    }

    private Offered offer(ByteString name, Version version) {
        if (!range.contains(KeyHash.of(name.toByteArray()))) {
            return Offered.PASSED;
        }
        if (!request.hasBucket()
                && (OrphanedObjects.mayInclude(version, era)
                        || OrphanedObjects.isOfAnotherBucket(version, request.getPresumedBucketId()))) {
            reply.clear().setNeedsBucket(true);
            return Offered.ENDS_THE_REPLY;
        }
        if (OrphanedObjects.include(version, era, request.getBucket())) {
            return Offered.PASSED;
        }
        if (reply.getEntriesCount() == request.getLimit() || bytes >= MAX_PAGE_BYTES) {
            reply.setMore(true);
            return Offered.ENDS_THE_REPLY;
        }
        Optional<ByteString> common = rollUp.commonPrefixOf(name);
        Scanned.Entry.Builder entry = Scanned.Entry.newBuilder().setName(common.orElse(name));

        add((common.isEmpty() ? entry.setVersion(asWanted(version)) : entry).build());
        return common.isEmpty() ? Offered.PASSED : Offered.ROLLED_UP;
    }

    private Version asWanted(Version version) {
        return request.hasDeleted() ? version : asListed(version);
    }

    private void add(Scanned.Entry entry) {
        reply.addEntries(entry);
        bytes += entry.getSerializedSize();
    }

    private List<KeyRows> unresolvedAmong(Iterable<TableView.Entry> staged) {
        Set<RoundName> known = Set.copyOf(request.getIgnored().getRoundsList());
        long lastSerial = request.hasIgnored() ? request.getIgnored().getAfterSerial() : Long.MAX_VALUE;
        List<KeyRows> keys = new ArrayList<>();
        long stagedBytes = 0;
        for (var row : staged) {
            KeyRows key = StagedRowConflicts.only(
                    StagedRowConflicts.seenByAReader(ShardView.keyRowsIn(row)),
                    note -> note.getSerial() <= lastSerial && !known.contains(note.getRound()));
            if (key.getRowsCount() > 0 && range.contains(KeyHash.of(key.getName()))) {
                if (stagedBytes >= MAX_STAGED_BYTES) {
                    reply.setMoreStaged(true);
                    break;
                }
                keys.add(key);
                stagedBytes += (long) key.getRowsCount() * key.getNameBytes().size() + key.getSerializedSize();
            }
        }
        return keys;
    }

    static Version asListed(Version version) {
        Version.Builder listed =
                version.toBuilder().clearContentType().clearUserMetadata().clearMadeFrom();
        version.getUserMetadataMap().forEach((name, value) -> {
            if (name.startsWith(Metadata.NOTE_PREFIX)) {
                listed.putUserMetadata(name, value);
            }
        });
        return listed.build();
    }
}
