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

/** One shard's part of a page of a listing. The reply is bounded in bytes as well as in entries. */
final class ShardScan {
    private static final int MAX_PAGE_BYTES = 128 << 10;
    private static final int MAX_STAGED_BYTES = 32 << 10;

    private final TableView table;
    private final HashRange range;
    private final RecoveryEpoch era;
    private final Scan request;
    private final Scanned.Builder reply;
    private int bytes;

    ShardScan(TableView table, HashRange range, RecoveryEpoch era, Scan request) {
        this.table = table;
        this.range = range;
        this.era = era;
        this.request = request;
        this.reply = Scanned.newBuilder().setLastHash(range.last());
    }

    Scanned run() {
        ByteString prefix = request.getPrefixBytes();
        ByteString after = request.getAfterBytes();
        ByteString start = ORDER.compare(after, prefix) < 0 ? prefix : after.concat(RowKeys.LOWEST);
        ByteString end = prefix.concat(RowKeys.AFTER_TEXT);
        if (!request.getBefore().isEmpty()) {
            end = Collections.min(List.of(end, request.getBefore()), ORDER);
        }
        for (ByteString from = start; ORDER.compare(from, end) < 0; ) {
            from = scanToNextRollUp(from, end);
        }
        if (reply.getMore() && reply.getEntriesCount() > 0) {
            end = reply.getEntriesList().getLast().getName().concat(RowKeys.AFTER_TEXT);
        }
        ShardState state = RowDecoder.state(table);
        if (state.getStagedKeys() > 0 && !reply.getNeedsBucket() && ORDER.compare(start, end) < 0) {
            reply.setLastSerial(state.getLastSerial())
                    .addAllStaged(StagedRowConflicts.byRound(stagedBetween(start, end)));
        }
        return reply.build();
    }

    /** Returns where to go on: past every name under a common prefix, so that a folder costs one seek. */
    private ByteString scanToNextRollUp(ByteString from, ByteString end) {
        for (var row : table.scan(RowKeys.head(from), RowKeys.head(end))) {
            ByteString name = row.key().substring(RowKeys.HEADS.size());
            if (!range.contains(KeyHash.of(name.toByteArray()))) {
                continue;
            }
            Version version = RowDecoder.parse(row.value(), Version.parser());
            if (!request.hasBucket()
                    && (OrphanedObjects.mayInclude(version, era)
                            || OrphanedObjects.isOfAnotherBucket(version, request.getPresumedBucketId()))) {
                reply.clear().setNeedsBucket(true);
                return end;
            }
            if (OrphanedObjects.include(version, era, request.getBucket())) {
                continue;
            }
            Optional<ByteString> common = commonPrefix(name);
            if (ORDER.compare(common.orElse(name), request.getAfterBytes()) > 0) {
                if (reply.getEntriesCount() == request.getLimit() || bytes >= MAX_PAGE_BYTES) {
                    reply.setMore(true);
                    return end;
                }
                Scanned.Entry.Builder entry = Scanned.Entry.newBuilder().setName(common.orElse(name));
                add((common.isEmpty() ? entry.setVersion(asListed(version)) : entry).build());
            }
            if (common.isPresent()) {
                return common.get().concat(RowKeys.AFTER_TEXT);
            }
        }
        return end;
    }

    private void add(Scanned.Entry entry) {
        reply.addEntries(entry);
        bytes += entry.getSerializedSize();
    }

    private List<KeyRows> stagedBetween(ByteString start, ByteString end) {
        Set<RoundName> known = Set.copyOf(request.getIgnored().getRoundsList());
        long lastSerial = request.hasIgnored() ? request.getIgnored().getAfterSerial() : Long.MAX_VALUE;
        List<KeyRows> keys = new ArrayList<>();
        long stagedBytes = 0;
        for (var row : table.scan(RowKeys.staged(start), RowKeys.staged(end))) {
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

    private static Version asListed(Version version) {
        Version.Builder listed =
                version.toBuilder().clearContentType().clearUserMetadata().clearMadeFrom();
        version.getUserMetadataMap().forEach((name, value) -> {
            if (name.startsWith(Metadata.NOTE_PREFIX)) {
                listed.putUserMetadata(name, value);
            }
        });
        return listed.build();
    }

    private Optional<ByteString> commonPrefix(ByteString name) {
        if (request.getDelimiter().isEmpty()) {
            return Optional.empty();
        }
        String text = name.toStringUtf8();
        int at = text.indexOf(request.getDelimiter(), request.getPrefix().length());
        return at < 0
                ? Optional.empty()
                : Optional.of(ByteString.copyFromUtf8(
                        text.substring(0, at + request.getDelimiter().length())));
    }
}
