package dev.driftwood.store.index;

import static dev.driftwood.store.shard.ShardView.ORDER;

import com.google.protobuf.ByteString;
import dev.driftwood.store.shard.RowDecoder;
import dev.driftwood.store.wire.RangeHeader;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** The bounds that ranges had when this node last heard from them. They are only hints. Thread-safe. */
final class RangeCache {
    private static final int MAX_BYTES = 4 << 20;
    private static final int OVERHEAD_BYTES = 256;

    /** By the id of the list's first range, and the range's low name. */
    private final NavigableMap<ByteString, Known> ranges = new TreeMap<>(ORDER);

    private long bytes;

    private record Known(long list, long id, RangeHeader header) {
        int bytes() {
            return OVERHEAD_BYTES + 2 * header.getSerializedSize();
        }
    }

    synchronized Optional<Long> rangeOf(long list, ByteString name) {
        return Optional.ofNullable(ranges.lowerEntry(keyOf(list, name)))
                .map(Map.Entry::getValue)
                .filter(known -> known.list() == list && RangeView.covers(known.header(), name))
                .map(Known::id);
    }

    synchronized void note(long list, long id, RangeHeader header) {
        if (bytes > MAX_BYTES) {
            ranges.clear();
            bytes = 0;
        }
        ByteString key = keyOf(list, header.getLow());
        Known old = ranges.remove(key);
        bytes -= old == null ? 0 : old.bytes();
        if (!header.getIsRetired()) {
            // The header shares its memory with the whole reply that it came in.
            var known = new Known(list, id, RowDecoder.parse(header.toByteString(), RangeHeader.parser()));
            ranges.put(key, known);
            bytes += known.bytes();
        }
    }

    private static ByteString keyOf(long list, ByteString name) {
        return IndexRows.encode(list).concat(name);
    }
}
