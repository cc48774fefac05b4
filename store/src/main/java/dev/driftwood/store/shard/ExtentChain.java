package dev.driftwood.store.shard;

import static dev.driftwood.store.shard.ObjectMachine.MAX_INLINE_EXTENT_BYTES;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.store.wire.ChainLink;
import dev.driftwood.store.wire.Content;
import dev.driftwood.store.wire.Expiry;
import dev.driftwood.store.wire.Extent;
import dev.driftwood.store.wire.ShardState;
import dev.driftwood.store.wire.Ticket;
import dev.driftwood.store.wire.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/**
 * The content of a put and of the appends that follow it.
 *
 * <p>A put starts a chain of extents, and an append adds to it. Bytes in a chain never change, so each version is a
 * prefix of its chain, and an append writes a few small rows whatever the object's size.
 *
 * <pre>
 * chain 4:  [ file, 9 MiB ][ inline ][ inline ]
 *           |-- version 4 -|
 *           |----- version 5 ----|
 *           |-------- version 6 -------------|
 * </pre>
 *
 * <p>A chain may begin with links to earlier chains of its key, so that a version comes back without a copy of its bytes.
 */
record ExtentChain(Table table, ShardState.Builder state, ByteString name, long chain) {
    /** Small appends are joined up to this size, so that reading a long log of lines visits few rows. */
    private static final int MAX_JOINED_EXTENT_BYTES = 4 << 10;

    /** Starts the chain with the content of an earlier version, and returns its size. Links are copied, so none leads to another. */
    long beginWith(Version earlier) {
        var links = new ArrayList<ChainLink>();
        long from = earlier.getChain();
        for (var row : table.scan(RowKeys.extent(name, from, 0), RowKeys.extent(name, from, earlier.getSize()))) {
            // Only an inline extent is long enough to be lost.
            Extent extent =
                    row.hasLostValue() ? Extent.getDefaultInstance() : RowDecoder.parse(row.value(), Extent.parser());
            if (!extent.hasLink()) {
                links.add(ChainLink.newBuilder()
                        .setChain(from)
                        .setEnd(earlier.getSize())
                        .build());
                break;
            }
            links.add(extent.getLink());
        }
        long size = 0;
        for (ChainLink link : links) {
            ExtentChainRefCount.read(table, name, link.getChain()).pin(table);
            putExtent(size, Extent.newBuilder().setLink(link));
            size = link.getEnd();
        }
        return size;
    }

    /** The extent that holds this offset, which is no link. */
    static Extent extentAt(TableView table, ByteString name, long chain, long offset) {
        ByteString key = RowKeys.extent(name, chain, offset);
        // A get is far cheaper than a seek, and most extents are asked for by their start.
        ByteString row =
                table.get(key).orElseGet(() -> table.floor(key).orElseThrow().value());
        Extent extent = RowDecoder.parse(row, Extent.parser());
        return extent.hasLink()
                ? cutAt(
                        extent.getLink().getEnd(),
                        extentAt(table, name, extent.getLink().getChain(), offset))
                : extent;
    }

    /** Only inline bytes can reach past the end of a version, since later appends are joined to them. */
    private static Extent cutAt(long end, Extent extent) {
        return extent.getOffset() + extent.getInline().size() > end
                ? extent.toBuilder()
                        .setInline(extent.getInline().substring(0, (int) (end - extent.getOffset())))
                        .build()
                : extent;
    }

    /** Returns the chain's new size. */
    long extend(long from, List<Content> pieces, boolean isContentRetained) {
        long size = from;
        for (Content piece : pieces) {
            if (!join(size, piece)) {
                addExtent(size, piece, isContentRetained);
            }
            size += ContentReferences.sizeOf(piece);
        }
        return size;
    }

    private boolean join(long size, Content content) {
        if (size == 0 || !content.hasInline()) {
            return false;
        }
        var row = table.floor(RowKeys.extent(name, chain, size - 1)).orElseThrow();
        Extent tail = RowDecoder.parse(row.value(), Extent.parser());
        ByteString joined = tail.getInline().concat(content.getInline());
        if (!tail.hasInline() || joined.size() > MAX_JOINED_EXTENT_BYTES) {
            return false;
        }
        table.put(row.key(), tail.toBuilder().setInline(joined).build().toByteString());
        return true;
    }

    private void addExtent(long offset, Content piece, boolean isContentRetained) {
        if (ContentReferences.sizeOf(piece) == 0) {
            return;
        }
        Content content = isContentRetained ? piece : ContentReferences.retain(table, state, piece);
        if (content.hasFile()) {
            putExtent(offset, Extent.newBuilder().setFile(content.getFile()));
        } else if (content.hasShared()) {
            putExtent(offset, Extent.newBuilder().setShared(content.getShared()));
        } else {
            ByteString bytes = content.getInline();
            for (int at = 0; at < bytes.size(); at += MAX_INLINE_EXTENT_BYTES) {
                ByteString part = bytes.substring(at, Math.min(bytes.size(), at + MAX_INLINE_EXTENT_BYTES));
                putExtent(offset + at, Extent.newBuilder().setInline(part));
            }
        }
    }

    private void putExtent(long offset, Extent.Builder extent) {
        table.put(
                RowKeys.extent(name, chain, offset),
                extent.setOffset(offset).build().toByteString());
    }

    /** Removes what deleted versions have left where the next append goes. */
    void clear(long from, long to) {
        for (var row : table.scan(RowKeys.extent(name, chain, from), RowKeys.extent(name, chain, to))) {
            drop(row);
        }
        if (from > 0) {
            Extent tail = RowDecoder.parse(
                    table.floor(RowKeys.extent(name, chain, from - 1))
                            .orElseThrow()
                            .value(),
                    Extent.parser());
            Extent kept = cutAt(from, tail);
            if (!kept.equals(tail)) {
                putExtent(tail.getOffset(), kept.toBuilder());
            }
        }
    }

    /** If that was all that kept the chain, a later tick drops it. */
    void unpin() {
        var pinned = ExtentChainRefCount.read(table, name, chain);
        if (pinned.goesWithItsPin()) {
            ExpiredRowCollector.enqueue(table, state, name, Expiry.newBuilder().setChain(chain));
        }
        pinned.unpin(table);
    }

    /** Whether the chain keeps a row alive that this replica cannot read. */
    static boolean hasLostBytes(
            TableView table, ByteString name, long chain, Set<Ticket> lostFiles, boolean followsLinks) {
        for (var row : table.scan(RowKeys.extent(name, chain, 0), RowKeys.extent(name, chain + 1, 0))) {
            if (row.hasLostValue()) {
                return true;
            }
            Extent extent = RowDecoder.parse(row.value(), Extent.parser());
            if ((extent.hasFile() && lostFiles.contains(extent.getFile().getTicket()))
                    || (extent.hasShared() && DeduplicatedContent.areLost(table, extent.getShared()))
                    || (extent.hasLink()
                            && followsLinks
                            && hasLostBytes(table, name, extent.getLink().getChain(), lostFiles, false))) {
                return true;
            }
        }
        return false;
    }

    void drop(TableView.Entry row) {
        table.delete(row.key());
        // Only an inline extent is long, and that one holds nothing else.
        if (row.hasLostValue()) {
            return;
        }
        Extent extent = RowDecoder.parse(row.value(), Extent.parser());
        if (extent.hasFile()) {
            ContentReferences.release(table, extent.getFile());
        } else if (extent.hasShared()) {
            DeduplicatedContent.release(table, extent.getShared());
        } else if (extent.hasLink()) {
            new ExtentChain(table, state, name, extent.getLink().getChain()).unpin();
        }
    }
}
