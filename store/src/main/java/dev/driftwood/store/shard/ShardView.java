package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.wire.DeleteExpiry;
import dev.driftwood.store.wire.Displaced;
import dev.driftwood.store.wire.Extent;
import dev.driftwood.store.wire.KeyRows;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.LostRow;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.Scanned;
import dev.driftwood.store.wire.ShardState;
import dev.driftwood.store.wire.ShardStateOrBuilder;
import dev.driftwood.store.wire.StoredFile;
import dev.driftwood.store.wire.Ticket;
import dev.driftwood.store.wire.Version;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.stream.Stream;

/** The questions that one consistent state of a shard can answer. Every answer has a bounded size. */
public final class ShardView {
    /** The order of names in tables and listings. */
    public static final Comparator<ByteString> ORDER = ByteString.unsignedLexicographicalComparator();

    /** No more extents are added to an answer that has reached this size. */
    private static final int LOCATED_BYTES = ObjectMachine.MAX_INLINE_EXTENT_BYTES;

    private final TableView table;
    private final HashRange range;
    private final RecoveryEpoch era;

    /** @param serial rises in the order in which files were committed */
    public record Arrival(long serial, StoredFile file) {}

    /** @param lastSeen where to go on from, unless no row is left */
    public record Versions(List<Kept> kept, Optional<ByteString> lastSeen) {}

    /** A head, a version of a {@link KeyHistory}, or one of the {@link KeptDeletes}. */
    public record Kept(String name, Version version, boolean isHead, boolean isDeleted) {}

    /** @param bytes what dropping it would free */
    public record KeptDelete(long serial, String name, long deletedMillis, long bytes) {}

    /** @param range the shard's own hashes. For a while after a split, the table has the other half's rows too */
    public ShardView(TableView table, HashRange range, RecoveryEpoch era) {
        this.era = era;
        this.table = table;
        this.range = range;
    }

    public ShardState state() {
        return RowDecoder.state(table);
    }

    /** One for each of the shards that have any. */
    public List<KeyHash> homesOfReceiptsDueBy(long clock, Function<KeyHash, HashRange> shardAround) {
        return ReceiptExpiry.homesDueBy(table, state().getReceiptsForgottenThrough(), clock, shardAround);
    }

    public Located locate(Locate request) {
        if (request.hasNumbered()) {
            Located.Builder known = Located.newBuilder();
            WriteDeduplicator.find(table, ObjectMachine.idOf(request.getNumbered()))
                    .map(WriteResultCodec::encode)
                    .ifPresent(known::setResult);
            return known.build();
        }
        ByteString name = request.getNameBytes();
        if (!range.contains(KeyHash.of(name.toByteArray()))) {
            // Only a node with an old map asks, and the bytes may have been dropped.
            return Located.getDefaultInstance();
        }
        Located.Builder located = Located.newBuilder();
        Optional<Version> version =
                request.getVersion() == 0 ? locateHead(request, located) : version(table, name, request.getVersion());
        if (request.getHistoryLimit() > 0) {
            Stream.concat(
                            version.stream()
                                    .filter(head -> KeyHistory.firstNumberOf(head) < request.getHistoryBefore())
                                    .map(ShardScan::asListed),
                            new KeyHistory(table, name).listedBefore(request.getHistoryBefore()))
                    .limit(request.getHistoryLimit())
                    .forEach(located::addHistory);
        }

        if (request.hasVersionId()) {
            // Only its first number names a noncurrent version for as long as it is kept.
            version = new KeyHistory(table, name)
                    .find(request.getVersionId(), version)
                    .map(found -> found.getNoncurrentMillis() == 0
                            ? found
                            : found.toBuilder()
                                    .setNumber(KeyHistory.firstNumberOf(found))
                                    .build());
        }
        version.ifPresent(found -> located.setVersion(found.toBuilder().clearMadeFrom())
                .addAllExtents(extents(name, found, request.getOffset())));
        return located.build();
    }

    private Optional<Version> locateHead(Locate request, Located.Builder located) {
        ByteString name = request.getNameBytes();
        KeyHead key = request.getHistoryLimit() > 0
                ? KeyHead.asListed(table, this::state, name)
                : KeyHead.read(table, this::state, name);
        located.setLastNumber(key.lastNumber()).setNextNumber(key.nextNumber(era));
        key.skippedBy(era).forEach(located::addSkipped);
        KeyRows staged = StagedRows.read(table, name);
        if (!StagedRowConflicts.isEmpty(staged)) {
            located.setStaged(staged.toBuilder().setNameBytes(name));
        }
        return key.head();
    }

    static Optional<Version> version(TableView table, ByteString name, long number) {
        Optional<Version> head = RowDecoder.get(table, RowKeys.head(name), Version.parser());
        return head.filter(current -> current.getNumber() == number)
                .or(() -> RowDecoder.get(table, RowKeys.replaced(name, number), Version.parser()))
                .or(() -> new KeyHistory(table, name).find(number, head))
                .or(() -> new KeptDeletes(table, name).find(number))
                .filter(version -> !version.getIsDeleteMarker());
    }

    /** Every key of this shard's own that has rows or a reservation. */
    public List<KeyRows> stagedKeys() {
        return stagedKeys(table, state()).stream().filter(this::isOwn).toList();
    }

    static List<KeyRows> stagedKeys(TableView table, ShardStateOrBuilder state) {
        List<KeyRows> keys = new ArrayList<>();
        if (state.getStagedKeys() > 0) {
            table.scanPrefix(RowKeys.STAGED).forEach(row -> keys.add(keyRowsIn(row)));
        }
        return keys;
    }

    static KeyRows keyRowsIn(TableView.Entry row) {
        return RowDecoder.parse(row.value(), KeyRows.parser()).toBuilder()
                .setNameBytes(row.key().substring(RowKeys.STAGED.size()))
                .build();
    }

    private boolean isOwn(KeyRows key) {
        return range.contains(KeyHash.of(key.getName()));
    }

    /** The newest versions of a key's history. */
    public List<Version> historyOf(String name, int limit) {
        return new KeyHistory(table, ByteString.copyFromUtf8(name))
                .before(Long.MAX_VALUE)
                .limit(limit)
                .toList();
    }

    /** The newest rows of the key's versions that this replica has lost, if they have a summary. */
    public List<LostRow> lostRowsOf(ByteString name) {
        return VersionRows.newestLost(table, name);
    }

    boolean mayBeOrphan(Version version) {
        return OrphanedObjects.mayInclude(version, era);
    }

    /** Goes through the heads under the prefix, and then through their histories. */
    public Versions versionsAfter(String prefix, ByteString after, int limit) {
        ByteString bytes = ByteString.copyFromUtf8(prefix);
        return versionsAfter(List.of(RowKeys.head(bytes), RowKeys.historyUnder(bytes)), after, limit);
    }

    /** Goes through all heads and histories, and then through the kept deletes. */
    public Versions versionsAndDeletesAfter(ByteString after, int limit) {
        return versionsAfter(List.of(RowKeys.HEADS, RowKeys.HISTORY, RowKeys.DELETED), after, limit);
    }

    private Versions versionsAfter(List<ByteString> prefixes, ByteString after, int limit) {
        var kept = new ArrayList<Kept>();
        int seen = 0;
        for (ByteString prefix : prefixes) {
            for (var row : rowsFrom(table, prefix, after.concat(RowKeys.LOWEST))) {
                ByteString name = RowKeys.nameIn(row.key());
                if (range.contains(KeyHash.of(name.toByteArray()))) {
                    kept.add(new Kept(
                            name.toStringUtf8(),
                            VersionRows.listed(table, row),
                            row.key().startsWith(RowKeys.HEADS),
                            row.key().startsWith(RowKeys.DELETED)));
                }
                if (++seen == limit) {
                    return new Versions(kept, Optional.of(row.key()));
                }
            }
        }
        return new Versions(kept, Optional.empty());
    }

    /** The rows under the prefix that are not below {@code from}. */
    static Iterable<TableView.Entry> rowsFrom(TableView table, ByteString prefix, ByteString from) {
        ByteString end = TableView.endOf(prefix);
        return ORDER.compare(from, end) < 0
                ? table.scan(Collections.max(List.of(prefix, from), ORDER), end)
                : List.of();
    }

    public static long endOf(Extent extent) {
        return extent.getOffset()
                + (extent.hasFile()
                        ? extent.getFile().getSize()
                        : extent.getInline().size());
    }

    private List<Extent> extents(ByteString name, Version version, long offset) {
        List<Extent> extents = new ArrayList<>();
        int bytes = 0;
        for (long at = offset; at < version.getSize() && bytes < LOCATED_BYTES; at = endOf(extents.getLast())) {
            extents.add(withItsBytes(ExtentChain.extentAt(table, name, version.getChain(), at)));
            bytes += extents.getLast().getSerializedSize();
        }
        return extents;
    }

    private Extent withItsBytes(Extent extent) {
        return extent.hasShared()
                ? extent.toBuilder()
                        .setInline(DeduplicatedContent.read(table, extent.getShared()))
                        .build()
                : extent;
    }

    public RecentDeletions deletions(long afterSerial, long lastSerial, int limit) {
        return RecentDeletions.read(table, afterSerial, lastSerial, limit);
    }

    /** The oldest with serials above {@code after}. */
    public List<KeptDelete> keptDeletes(long after, int limit) {
        List<KeptDelete> kept = new ArrayList<>();
        for (var row : table.scan(RowKeys.deleteExpiry(after + 1), RowKeys.deleteExpiry(after + 1 + limit))) {
            DeleteExpiry expiry = RowDecoder.parse(row.value(), DeleteExpiry.parser());
            boolean isOnlyReader = range.contains(KeyHash.of(expiry.getName()))
                    && ExtentChainRefCount.read(table, expiry.getNameBytes(), expiry.getChain())
                                    .pins()
                                    .getCount()
                            == 1;
            kept.add(new KeptDelete(
                    RowKeys.lastNumber(row.key()),
                    expiry.getName(),
                    expiry.getDeletedMillis(),
                    isOnlyReader ? KeptDeletes.bytesOf(expiry) : 0));
        }
        return kept;
    }

    /** Those of any origin that follow the row {@code after}, which may be empty. */
    public Optional<OriginDeletes.Batch> originDeletesAfter(ByteString after) {
        return OriginDeletes.after(table, after);
    }

    public boolean awaitsAnOldVersionFrom(long origin, String name) {
        return origin != 0
                && OriginDeletes.displacedOf(table, origin, ByteString.copyFromUtf8(name))
                        .filter(Displaced::getIsVersion)
                        .isPresent();
    }

    public boolean hasLostBytesOfKeptDelete(long serial, Set<Ticket> lostFiles) {
        return KeptDeletes.hasLostBytes(table, serial, lostFiles);
    }

    public Scanned scan(Scan request) {
        return new ShardScan(table, range, era, request).run();
    }

    /** The files that versions and rows name, from the first with a serial above {@code after}. */
    public List<Arrival> arrivals(long after, int limit) {
        List<Arrival> arrivals = new ArrayList<>();
        for (var row : table.scan(RowKeys.arrival(after + 1), RowKeys.arrival(Long.MAX_VALUE))) {
            StoredFile file = RowDecoder.parse(row.value(), StoredFile.parser());
            if (isOwn(file.getTicket())) {
                arrivals.add(new Arrival(RowKeys.lastNumber(row.key()), file));
            }
            if (arrivals.size() == limit) {
                break;
            }
        }
        return arrivals;
    }

    /** Whether a row, or a version that is still kept, reads from this file. */
    public boolean names(Ticket file) {
        return isOwn(file) && table.get(RowKeys.file(file)).isPresent();
    }

    public Optional<StoredFile> fileNamed(Ticket file) {
        return table.get(RowKeys.file(file))
                .filter(_ -> isOwn(file))
                .flatMap(serial ->
                        RowDecoder.get(table, RowKeys.arrival(RowKeys.lastNumber(serial)), StoredFile.parser()));
    }

    /** The files that no version reads from, in this state or in any later one, of this shard or of a half of it. */
    public List<Ticket> garbageAmong(List<Ticket> files) {
        long retired = state().getTicketsRetiredBefore();
        return files.stream()
                .filter(file -> isOwn(file) && file.getIssuedAt() < retired && !names(file))
                .toList();
    }

    private boolean isOwn(Ticket file) {
        return range.contains(new KeyHash(file.getKeyHash()));
    }
}
