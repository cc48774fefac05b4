package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.Table;
import dev.driftwood.store.wire.Content;
import dev.driftwood.store.wire.ShardState;
import dev.driftwood.store.wire.StoredFile;
import dev.driftwood.store.wire.Write;
import dev.driftwood.store.wire.WriteOrBuilder;
import java.util.List;
import java.util.stream.Stream;

/** Keeps the file or the shared bytes of a piece of content, for an extent or for a staged row. */
public final class ContentReferences {
    private ContentReferences() {}

    /** A write that has no content has no pieces. */
    public static List<Content> piecesOf(WriteOrBuilder write) {
        if (!write.hasPut() && !write.hasAppend()) {
            return List.of();
        }
        Content first = write.hasAppend() ? write.getAppend() : write.getPut();
        return write.getMoreCount() == 0
                ? List.of(first)
                : Stream.concat(Stream.of(first), write.getMoreList().stream()).toList();
    }

    /** @param pieces at least one */
    public static Write.Builder setPieces(Write.Builder write, List<Content> pieces) {
        return (write.hasAppend() ? write.setAppend(pieces.getFirst()) : write.setPut(pieces.getFirst()))
                .clearMore()
                .addAllMore(pieces.subList(1, pieces.size()));
    }

    static long sizeOf(Write write) {
        return piecesOf(write).stream().mapToLong(ContentReferences::sizeOf).sum();
    }

    static long sizeOf(Content content) {
        return switch (content.getPlaceCase()) {
            case FILE -> content.getFile().getSize();
            case SHARED -> content.getShared().getSize();
            case INLINE, PLACE_NOT_SET -> content.getInline().size();
        };
    }

    /** Returns the content without any bytes that are now kept elsewhere. */
    static Content retain(Table table, ShardState.Builder state, Content content) {
        if (content.hasFile()
                && table.get(RowKeys.file(content.getFile().getTicket())).isPresent()) {
            ByteString links = RowKeys.fileLinks(content.getFile().getTicket());
            table.put(links, RowKeys.number(RowDecoder.number(table, links, 0) + 1));
        } else if (content.hasFile()) {
            long serial = state.setLastSerial(state.getLastSerial() + 1).getLastSerial();
            table.put(RowKeys.arrival(serial), content.getFile().toByteString());
            table.put(RowKeys.file(content.getFile().getTicket()), RowKeys.number(serial));
        }
        return content.hasShared()
                ? content.toBuilder()
                        .setShared(DeduplicatedContent.retain(table, content.getShared()))
                        .build()
                : content;
    }

    static void release(Table table, Content content) {
        if (content.hasFile()) {
            release(table, content.getFile());
        } else if (content.hasShared()) {
            DeduplicatedContent.release(table, content.getShared());
        }
    }

    static void release(Table table, StoredFile stored) {
        ByteString links = RowKeys.fileLinks(stored.getTicket());
        long others = RowDecoder.number(table, links, 0);
        if (others > 1) {
            table.put(links, RowKeys.number(others - 1));
        } else if (others == 1) {
            table.delete(links);
        } else {
            ByteString file = RowKeys.file(stored.getTicket());
            table.delete(RowKeys.arrival(RowKeys.lastNumber(table.get(file).orElseThrow())));
            table.delete(file);
        }
    }
}
