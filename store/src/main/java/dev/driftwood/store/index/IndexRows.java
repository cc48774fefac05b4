package dev.driftwood.store.index;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.TableView;
import dev.driftwood.store.wire.IndexId;
import dev.driftwood.store.wire.RangeAddress;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Iterator;
import java.util.Optional;

/**
 * The rows that a shard keeps for indexes, version 1. Numbers are big-endian and 8 bytes wide.
 *
 * <pre>
 * c                                   key          where collection goes on from, while there is something to collect
 * d bucket / generation                            the index has been dropped
 * r bucket / generation range         RangeHeader
 * r bucket / generation range name    number       an entry
 * </pre>
 */
final class IndexRows {
    static final ByteString COLLECT_FROM = ByteString.copyFromUtf8("c");
    static final ByteString RANGES = ByteString.copyFromUtf8("r");

    private IndexRows() {}

    static ByteString dropped(IndexId index) {
        return ByteString.copyFromUtf8("d" + index.getBucket() + "/").concat(encode(index.getGeneration()));
    }

    static ByteString rangesOf(IndexId index) {
        return ByteString.copyFromUtf8("r" + index.getBucket() + "/").concat(encode(index.getGeneration()));
    }

    /** The keys of its entries begin with this too. */
    static ByteString header(RangeAddress range) {
        return rangesOf(range.getIndex()).concat(encode(range.getId()));
    }

    /** The first range that has a row at or after the key. */
    static Optional<RangeAddress> firstRangeFrom(ByteString key, TableView table) {
        Iterator<TableView.Entry> rows =
                table.scan(key, TableView.endOf(RANGES)).iterator();
        return rows.hasNext() ? Optional.of(rangeOf(rows.next().key())) : Optional.empty();
    }

    private static RangeAddress rangeOf(ByteString key) {
        int slash = key.toString(StandardCharsets.ISO_8859_1).indexOf('/');
        ByteBuffer numbers = key.substring(slash + 1).asReadOnlyByteBuffer();
        return RangeAddress.newBuilder()
                .setIndex(IndexId.newBuilder()
                        .setBucketBytes(key.substring(RANGES.size(), slash))
                        .setGeneration(numbers.getLong()))
                .setId(numbers.getLong())
                .build();
    }

    static ByteString encode(long number) {
        return ByteString.copyFrom(
                ByteBuffer.allocate(Long.BYTES).putLong(number).flip());
    }

    static long decode(ByteString number) {
        return number.asReadOnlyByteBuffer().getLong();
    }
}
