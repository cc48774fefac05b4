package dev.driftwood.store.shard;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.TableView;
import dev.driftwood.store.wire.Content;
import dev.driftwood.store.wire.Extent;
import dev.driftwood.store.wire.PartVersion;
import dev.driftwood.store.wire.Version;
import dev.driftwood.store.wire.Write;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * The content of the parts that a put names. They have the hash of its key, so their files are on the same holders, and stay with
 * it through any split.
 */
final class LinkedParts {
    private LinkedParts() {}

    static boolean areKept(TableView table, Write write) {
        return write.getPartsList().stream()
                .allMatch(part -> versionOf(table, part).isPresent());
    }

    static List<Content> contentOf(TableView table, Write write) {
        List<Content> pieces = new ArrayList<>();
        for (PartVersion part : write.getPartsList()) {
            ByteString name = part.getNameBytes();
            long chain = versionOf(table, part).orElseThrow().getChain();
            // Nobody appends to a part, so it is all of its chain.
            for (var row : table.scan(RowKeys.extent(name, chain, 0), RowKeys.extent(name, chain + 1, 0))) {
                pieces.add(contentOf(RowDecoder.parse(row.value(), Extent.parser()))
                        .build());
            }
        }
        return pieces;
    }

    private static Content.Builder contentOf(Extent extent) {
        return switch (extent.getPlaceCase()) {
            case FILE -> Content.newBuilder().setFile(extent.getFile());
            case SHARED -> Content.newBuilder().setShared(extent.getShared());
            case LINK -> throw new IllegalStateException("a part never shares the bytes of another version");
            case INLINE, PLACE_NOT_SET -> Content.newBuilder().setInline(extent.getInline());
        };
    }

    private static Optional<Version> versionOf(TableView table, PartVersion part) {
        return ShardView.version(table, part.getNameBytes(), part.getVersion());
    }
}
