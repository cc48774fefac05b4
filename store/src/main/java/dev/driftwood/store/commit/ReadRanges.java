package dev.driftwood.store.commit;

import com.google.protobuf.ByteString;
import dev.driftwood.store.wire.ReadRange;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.TreeMap;
import java.util.stream.IntStream;

/** Describes any number of inputs by a few prefixes. A description may cover more than was read, and later, but never less. */
public final class ReadRanges {
    private static final int MOST = 8;
    private static final int LONGEST_PREFIX_BYTES = 128;

    private ReadRanges() {}

    public static ReadRange of(String prefix, long readBy) {
        ByteString bytes = ByteString.copyFromUtf8(prefix);
        return ReadRange.newBuilder()
                .setPrefix(bytes.substring(0, Math.min(bytes.size(), LONGEST_PREFIX_BYTES)))
                .setReadBy(readBy)
                .build();
    }

    /** The ranges stay apart where they have least in common. */
    public static List<ReadRange> covering(Collection<ReadRange> ranges) {
        var byPrefix = new TreeMap<ByteString, ReadRange>(ByteString.unsignedLexicographicalComparator());
        ranges.forEach(range -> byPrefix.merge(range.getPrefix(), range, ReadRanges::union));
        List<ReadRange> sorted = List.copyOf(byPrefix.values());
        List<Integer> starts = IntStream.range(1, sorted.size())
                .boxed()
                .sorted(Comparator.comparingInt(at -> sharedBytes(sorted.get(at - 1), sorted.get(at))))
                .limit(MOST - 1)
                .toList();
        List<ReadRange> few = new ArrayList<>();
        for (int at = 0; at < sorted.size(); at++) {
            few.add(at == 0 || starts.contains(at) ? sorted.get(at) : union(few.removeLast(), sorted.get(at)));
        }
        return few;
    }

    public static boolean includes(ReadRange range, String name) {
        return ByteString.copyFromUtf8(name).startsWith(range.getPrefix());
    }

    public static boolean overlaps(ReadRange range, String prefix) {
        return includes(range, prefix) || range.getPrefix().startsWith(ByteString.copyFromUtf8(prefix));
    }

    private static ReadRange union(ReadRange one, ReadRange other) {
        return ReadRange.newBuilder()
                .setPrefix(one.getPrefix().substring(0, sharedBytes(one, other)))
                .setReadBy(Math.max(one.getReadBy(), other.getReadBy()))
                .build();
    }

    private static int sharedBytes(ReadRange one, ReadRange other) {
        int at = one.getPrefix()
                .asReadOnlyByteBuffer()
                .mismatch(other.getPrefix().asReadOnlyByteBuffer());
        return at < 0 ? one.getPrefix().size() : at;
    }
}
