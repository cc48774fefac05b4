package dev.driftwood.invocation.rendition;

import com.google.protobuf.ByteString;
import dev.driftwood.invocation.wire.IndexedRendition;
import dev.driftwood.replication.state.LocalTable;
import dev.driftwood.replication.state.LocalTable.Row;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Which renditions this node has files of. It is on disk, so its memory does not grow with them. For one thread at a time.
 *
 * <pre>
 * 'i' id                       IndexedRendition
 * 's' source, id               IndexedRendition, without its time of use
 * 'u' time of last use: 8, id  id
 * 't'                          the bytes of all files: 8
 * </pre>
 */
final class RenditionIndex implements AutoCloseable {
    private static final ByteString BY_ID = ByteString.copyFromUtf8("i");
    private static final ByteString BY_SOURCE = ByteString.copyFromUtf8("s");
    private static final ByteString BY_USE = ByteString.copyFromUtf8("u");
    private static final ByteString TOTAL = ByteString.copyFromUtf8("t");

    private final LocalTable table;
    private volatile long diskBytes;

    /** No entry was last used before this. A search that starts here need not step over the rows that have been deleted. */
    private long earliestUseMillis;

    RenditionIndex(Path folder, long memoryBytes) throws IOException {
        table = new LocalTable(folder, memoryBytes);
        try {
            diskBytes = table.get(TOTAL)
                    .map(total -> total.asReadOnlyByteBuffer().getLong())
                    .orElse(0L);
        } catch (IOException e) {
            table.close();
            throw e;
        }
    }

    /** Any thread may ask. */
    long diskBytes() {
        return diskBytes;
    }

    long memoryBytes() {
        return table.memoryBytes();
    }

    Optional<IndexedRendition> find(String id) throws IOException {
        Optional<ByteString> row = table.get(idKey(id));
        return row.isPresent() ? Optional.of(IndexedRendition.parseFrom(row.get())) : Optional.empty();
    }

    /** Its id must not be in the index. */
    void add(IndexedRendition entry) throws IOException {
        var bySource = new Row(
                sourceKey(entry), entry.toBuilder().clearUsedMillis().build().toByteString());
        long total = diskBytes + entry.getDiskBytes();
        table.change(List.of(), List.of(byId(entry), byUse(entry), bySource, new Row(TOTAL, bytesOf(total))));
        diskBytes = total;
    }

    void noteUse(IndexedRendition entry, long millis) throws IOException {
        IndexedRendition used = entry.toBuilder().setUsedMillis(millis).build();
        table.change(List.of(useKey(entry)), List.of(byId(used), byUse(used)));
    }

    void remove(IndexedRendition entry) throws IOException {
        long total = diskBytes - entry.getDiskBytes();
        table.change(
                List.of(idKey(entry.getId()), useKey(entry), sourceKey(entry)),
                List.of(new Row(TOTAL, bytesOf(total))));
        diskBytes = total;
    }

    Optional<IndexedRendition> leastRecentlyUsed() throws IOException {
        List<Row> first = table.scan(BY_USE, BY_USE.concat(bytesOf(earliestUseMillis)), 1);
        Optional<IndexedRendition> entry = first.isEmpty()
                ? Optional.empty()
                : find(first.getFirst().value().toStringUtf8());
        earliestUseMillis = entry.map(IndexedRendition::getUsedMillis).orElse(Long.MAX_VALUE);
        return entry;
    }

    /** The entries that follow {@code after}, in the order of their sources. The default instance comes before all. */
    List<IndexedRendition> bySource(IndexedRendition after, int limit) throws IOException {
        List<IndexedRendition> entries = new ArrayList<>();
        for (Row row : table.scan(BY_SOURCE, sourceKey(after).concat(ByteString.copyFrom(new byte[1])), limit)) {
            entries.add(IndexedRendition.parseFrom(row.value()));
        }
        return entries;
    }

    @Override
    public void close() {
        table.close();
    }

    private static Row byId(IndexedRendition entry) {
        return new Row(idKey(entry.getId()), entry.toByteString());
    }

    private Row byUse(IndexedRendition entry) {
        earliestUseMillis = Math.min(earliestUseMillis, entry.getUsedMillis());
        return new Row(useKey(entry), entry.getIdBytes());
    }

    private static ByteString idKey(String id) {
        return BY_ID.concat(ByteString.copyFromUtf8(id));
    }

    private static ByteString sourceKey(IndexedRendition entry) {
        return BY_SOURCE.concat(entry.getSourceBytes()).concat(entry.getIdBytes());
    }

    private static ByteString useKey(IndexedRendition entry) {
        return BY_USE.concat(bytesOf(entry.getUsedMillis())).concat(entry.getIdBytes());
    }

    private static ByteString bytesOf(long number) {
        return ByteString.copyFrom(ByteBuffer.allocate(Long.BYTES).putLong(0, number));
    }
}
