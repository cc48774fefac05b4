package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.TableView;
import dev.driftwood.store.wire.Version;
import java.util.List;
import java.util.Optional;

/**
 * Which rows show that an older copy of a shard has the same bytes in a row of content. Shared bytes are named by their hash. Each version
 * is a prefix of its {@link ExtentChain}, so a copy that has the chain's longest version has all that any version reads from it.
 */
final class ContentIdentity {
    private ContentIdentity() {}

    /** As {@link dev.driftwood.replication.ReplicatedMachine#keysIdentifying}. */
    static Optional<List<ByteString>> of(ByteString key, TableView table) {
        return switch (key.byteAt(0)) {
            case 'c' -> Optional.of(List.of());
            case 'e' -> Optional.of(List.of(versionRowOfExtent(key, table)));
            default -> Optional.empty();
        };
    }

    /** A chain does not change without its key's head while that reads from it. The head stands in if no version does. */
    private static ByteString versionRowOfExtent(ByteString extent, TableView table) {
        int endOfName = extent.size() - 2 * Long.BYTES;
        ByteString name = extent.substring(1 + Short.BYTES, endOfName);
        long chain = extent.substring(endOfName).asReadOnlyByteBuffer().getLong();
        ByteString longest = RowKeys.head(name);
        if (RowDecoder.get(table, longest, Version.parser())
                .filter(head -> head.getChain() == chain)
                .isPresent()) {
            return longest;
        }
        long size = 0;
        for (var rows : List.of(
                table.scanPrefix(RowKeys.historyOf(name)),
                table.scan(RowKeys.replaced(name, 0), RowKeys.replaced(name, Long.MAX_VALUE)))) {
            for (var row : rows) {
                Version version = RowDecoder.parse(row.value(), Version.parser());
                if (version.getChain() == chain && version.getSize() > size) {
                    longest = row.key();
                    size = version.getSize();
                }
            }
        }
        return longest;
    }
}
