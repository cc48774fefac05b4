package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.wire.Extent;
import dev.driftwood.store.wire.Locate;
import dev.driftwood.store.wire.Located;
import dev.driftwood.store.wire.Scan;
import dev.driftwood.store.wire.Scanned;
import dev.driftwood.store.wire.ShardState;
import dev.driftwood.store.wire.StoredFile;
import dev.driftwood.store.wire.Ticket;
import dev.driftwood.store.wire.Version;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The questions that one consistent state of a shard can answer. Every answer has a bounded size. */
public final class ShardView {
    /** The order of names in tables and listings. */
    public static final Comparator<ByteString> ORDER = ByteString.unsignedLexicographicalComparator();

    /** No more extents are added to an answer that has reached this size. */
    private static final int LOCATED_BYTES = 64 << 10;

    private final TableView table;
    private final HashRange range;
    private final RecoveryEpoch era;

    /** @param serial rises in the order in which files were committed */
    public record Arrival(long serial, StoredFile file) {}

    /**
     * The current versions that may be {@link Orphans}, by name.
     *
     * @param lastSeen where to go on from, unless no name is left
     */
    public record Suspects(Map<String, Version> versions, Optional<ByteString> lastSeen) {}

    /** @param range the shard's own hashes. For a while after a split, the table has the other half's rows too */
    public ShardView(TableView table, HashRange range, RecoveryEpoch era) {
        this.era = era;
        this.table = table;
        this.range = range;
    }

    public ShardState state() {
        return RowDecoder.state(table);
    }

    public Located locate(Locate request) {
        ByteString name = request.getNameBytes();
        if (!range.contains(KeyHash.of(name.toByteArray()))) {
            // Only a node with an old map asks, and the bytes may have been dropped.
            return Located.getDefaultInstance();
        }
        long number = request.getVersion();
        Optional<Version> version = RowDecoder.get(table, RowKeys.head(name), Version.parser());
        if (number != 0 && version.map(Version::getNumber).orElse(0L) != number) {
            version = RowDecoder.get(table, RowKeys.replaced(name, number), Version.parser());
        }
        Located.Builder located = Located.newBuilder();
        version.ifPresent(found -> located.setVersion(found).addAllExtents(extents(name, found, request.getOffset())));
        return located.build();
    }

    boolean mayBeOrphan(Version version) {
        return Orphans.mayInclude(version, era);
    }

    /** Looks at so many of the names that follow. */
    public Suspects suspectsAfter(ByteString after, int limit) {
        var suspects = new HashMap<String, Version>();
        int seen = 0;
        for (var row : table.scan(RowKeys.head(after.concat(RowKeys.LOWEST)), TableView.endOf(RowKeys.HEADS))) {
            ByteString name = row.key().substring(RowKeys.HEADS.size());
            Version version = RowDecoder.parse(row.value(), Version.parser());
            if (version.getBucketId() != 0 && range.contains(KeyHash.of(name.toByteArray()))) {
                suspects.put(name.toStringUtf8(), version);
            }
            if (++seen == limit) {
                return new Suspects(suspects, Optional.of(name));
            }
        }
        return new Suspects(suspects, Optional.empty());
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
            ByteString key = RowKeys.extent(name, version.getChain(), at);
            // A get is far cheaper than a seek, and only a first extent can start before the offset.
            ByteString row = table.get(key)
                    .orElseGet(() -> table.floor(key).orElseThrow().value());
            extents.add(withItsBytes(RowDecoder.parse(row, Extent.parser())));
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

    public Scanned scan(Scan request) {
        ByteString prefix = request.getPrefixBytes();
        ByteString after = request.getAfterBytes();
        ByteString end = RowKeys.head(prefix).concat(RowKeys.AFTER_TEXT);
        if (!request.getBefore().isEmpty()) {
            end = Collections.min(List.of(end, RowKeys.head(request.getBefore())), ORDER);
        }
        ByteString from = RowKeys.head(ORDER.compare(after, prefix) < 0 ? prefix : after.concat(RowKeys.LOWEST));
        var page = new Page(range.last());
        while (ORDER.compare(from, end) < 0) {
            from = scanToNextRollUp(request, from, end, page);
        }
        return page.reply.build();
    }

    /** The reply to a scan, which is bounded in bytes as well as in entries. */
    private static final class Page {
        private static final int MAX_BYTES = 128 << 10;

        private final Scanned.Builder reply;
        private int bytes;

        Page(long lastHash) {
            reply = Scanned.newBuilder().setLastHash(lastHash);
        }

        boolean isFull(int limit) {
            return reply.getEntriesCount() == limit || bytes >= MAX_BYTES;
        }

        void add(Scanned.Entry entry) {
            reply.addEntries(entry);
            bytes += entry.getSerializedSize();
        }
    }

    private static Version asListed(Version version) {
        Version.Builder listed = version.toBuilder().clearContentType().clearUserMetadata();
        version.getUserMetadataMap().forEach((name, value) -> {
            if (name.startsWith(Metadata.NOTE_PREFIX)) {
                listed.putUserMetadata(name, value);
            }
        });
        return listed.build();
    }

    /** Returns where to go on: past every name under a common prefix, so that a folder costs one seek. */
    private ByteString scanToNextRollUp(Scan request, ByteString from, ByteString end, Page page) {
        for (var row : table.scan(from, end)) {
            ByteString name = row.key().substring(RowKeys.HEADS.size());
            if (!range.contains(KeyHash.of(name.toByteArray()))) {
                continue;
            }
            Version version = RowDecoder.parse(row.value(), Version.parser());
            if (!request.hasBucket() && mayBeOrphan(version)) {
                page.reply.clear().setNeedsBucket(true);
                return end;
            }
            if (Orphans.include(version, era, request.getBucket())) {
                continue;
            }
            Optional<ByteString> common = commonPrefix(name, request);
            if (ORDER.compare(common.orElse(name), request.getAfterBytes()) > 0) {
                if (page.isFull(request.getLimit())) {
                    page.reply.setMore(true);
                    return end;
                }
                Scanned.Entry.Builder entry = Scanned.Entry.newBuilder().setName(common.orElse(name));
                if (common.isEmpty()) {
                    entry.setVersion(asListed(version));
                }
                page.add(entry.build());
            }
            if (common.isPresent()) {
                return RowKeys.head(common.get()).concat(RowKeys.AFTER_TEXT);
            }
        }
        return end;
    }

    private static Optional<ByteString> commonPrefix(ByteString name, Scan request) {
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

    /** The files that versions name, from the first with a serial above {@code after}. */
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

    /** Whether a version that is still kept reads from this file. */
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
