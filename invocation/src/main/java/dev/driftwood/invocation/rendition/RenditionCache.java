package dev.driftwood.invocation.rendition;

import dev.driftwood.base.FileTree;
import dev.driftwood.invocation.wire.IndexedRendition;
import dev.driftwood.invocation.wire.RenditionHeader;
import dev.driftwood.invocation.wire.RenditionPiece;
import dev.driftwood.replication.state.DiskReserve;
import dev.driftwood.replication.state.FreeSpace;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The renditions that this node owns. Those that were used least recently make way for new ones. Thread-safe.
 *
 * <pre>
 * files/AB/ABCD...   a {@link RenditionFile}, named by its id
 * drafts/            files that are being written
 * index/             the {@link RenditionIndex}
 * </pre>
 *
 * <p><b>Why no file is forgotten.</b> A file gets its name only after its entry is in the index, and is deleted before its entry
 * is. Only a power cut or damage can take entries, and whenever the index has been opened, the files that it lacks are deleted.
 * An entry without a sound file costs nothing but computing it again.
 */
final class RenditionCache implements AutoCloseable {
    private static final Logger log = LoggerFactory.getLogger(RenditionCache.class);

    private static final int DISK_BLOCK_BYTES = 4096;
    private static final int DISK_OVER_DEFAULT_QUOTA = 10;
    private static final int ENTRIES_IN_A_PAGE = 256;

    /** A use is written to the index only if the last one there is older than this part of the time that files are kept. */
    private static final int KEEP_OVER_PRECISION_OF_USES = 1 << 20;

    private final Renditions.Settings settings;
    private final long indexBytes;
    private final long quotaBytes;
    private final long diskReserveBytes;
    private final Path files;
    private final Path drafts;
    private final Path indexFolder;
    private final InstantSource clock;

    /** It is opened when it is first needed, so a node that owns no rendition has no database for them. */
    private volatile @Nullable RenditionIndex index;

    private volatile boolean mayHaveStrayFiles = true;
    private boolean isClosed;

    interface SourceCheck {
        boolean isGone(String source, long version);
    }

    private interface IndexCall<T> {
        T on(RenditionIndex index) throws IOException;
    }

    RenditionCache(Renditions.Settings settings, long indexBytes, InstantSource clock) throws IOException {
        this.settings = settings;
        this.indexBytes = indexBytes;
        this.clock = clock;
        files = Files.createDirectories(settings.folder().resolve("files"));
        indexFolder = settings.folder().resolve("index");
        drafts = Files.createDirectories(settings.folder().resolve("drafts"));
        filesIn(drafts).forEach(RenditionCache::delete);
        quotaBytes = settings.quotaBytes().orElse(files.toFile().getTotalSpace() / DISK_OVER_DEFAULT_QUOTA);
        diskReserveBytes = DiskReserve.sizeOn(drafts, settings.diskReserveBytes());
    }

    /** The chunk that holds the offset, checked. */
    Optional<RenditionPiece> read(RenditionId id, long offset) {
        try {
            RenditionPiece piece = RenditionFile.read(pathOf(id.hex()), offset);
            // After a power cut, a file may have the sound blocks of another.
            if (!piece.getHeader().getEtag().startsWith(id.hex())) {
                throw new IOException("its file holds another rendition");
            }
            return noteUse(id.hex()) ? Optional.of(piece) : Optional.empty();
        } catch (FileNotFoundException _) {
            return Optional.empty();
        } catch (IOException e) {
            log.warn("The rendition {} is dropped: {}", id.hex(), e.toString());
            delete(pathOf(id.hex()));
            return Optional.empty();
        }
    }

    /** Returns whether it was kept. */
    boolean keep(RenditionId id, RenditionPiece whole) {
        RenditionHeader header = whole.getHeader();
        IndexedRendition entry = IndexedRendition.newBuilder()
                .setId(id.hex())
                .setSource(header.getSource())
                .setSourceVersion(header.getSourceVersion())
                .setDiskBytes(Math.ceilDiv(RenditionFile.sizeOf(header), DISK_BLOCK_BYTES) * DISK_BLOCK_BYTES)
                .setUsedMillis(clock.millis())
                .build();
        Path draft = drafts.resolve(UUID.randomUUID().toString());
        try {
            if (entry.getDiskBytes() > quotaBytes || !makeRoom(entry.getDiskBytes())) {
                return false;
            }
            RenditionFile.write(draft, whole);
            publish(draft, entry);
            return true;
        } catch (IOException e) {
            log.warn("The rendition {} could not be kept: {}", id.hex(), e.toString());
            delete(draft);
            return false;
        }
    }

    /** Evicts until so many more bytes fit. The cache never takes the room that the store keeps in reserve, nor as much again. */
    boolean makeRoom(long bytes) throws IOException {
        evictWhile(_ -> !hasRoomFor(bytes));
        return hasRoomFor(bytes);
    }

    /** Removes the renditions that have not been used for too long, and those whose source is gone. For one thread. */
    void sweep(SourceCheck sources) throws IOException {
        if (mayHaveStrayFiles) {
            deleteStrayFiles();
        }
        long oldestKeptMillis = clock.millis() - settings.keepUnused().toMillis();
        evictWhile(entry -> entry.getUsedMillis() < oldestKeptMillis);
        if (usedBytes() > 0) {
            removeWhereGone(sources);
        }
    }

    long usedBytes() {
        return Optional.ofNullable(index).map(RenditionIndex::diskBytes).orElse(0L);
    }

    synchronized long memoryBytes() {
        return Optional.ofNullable(index).map(RenditionIndex::memoryBytes).orElse(0L);
    }

    @Override
    public synchronized void close() {
        isClosed = true;
        closeIndex();
    }

    private boolean hasRoomFor(long bytes) {
        return usedBytes() + bytes <= quotaBytes && FreeSpace.under(files).roomAfter(bytes) >= 2 * diskReserveBytes;
    }

    private synchronized void publish(Path draft, IndexedRendition entry) throws IOException {
        remove(entry.getId());
        evictWhile(_ -> usedBytes() + entry.getDiskBytes() > quotaBytes);
        Path file = withIndex(index -> {
            index.add(entry);
            return pathOf(entry.getId());
        });
        Files.createDirectories(file.getParent());
        Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }

    /** Returns whether the index has it. */
    private boolean noteUse(String id) throws IOException {
        long precisionMillis = settings.keepUnused().toMillis() / KEEP_OVER_PRECISION_OF_USES;
        return withIndex(index -> {
            Optional<IndexedRendition> entry = index.find(id);
            if (entry.isPresent() && Math.abs(clock.millis() - entry.get().getUsedMillis()) > precisionMillis) {
                index.noteUse(entry.get(), clock.millis());
            }
            return entry.isPresent();
        });
    }

    /** The condition is shown the entry that would go next. */
    private void evictWhile(Predicate<IndexedRendition> condition) throws IOException {
        while (Files.exists(indexFolder)) {
            Optional<IndexedRendition> next =
                    withIndex(RenditionIndex::leastRecentlyUsed).filter(condition);
            if (next.isEmpty()) {
                return;
            }
            remove(next.get().getId());
        }
    }

    /** It asks once for each version of a source, and in the order of their names, which is that of the store's own rows. */
    private void removeWhereGone(SourceCheck sources) throws IOException {
        IndexedRendition last = IndexedRendition.getDefaultInstance();
        boolean isGone = false;
        for (var page = pageAfter(last); !page.isEmpty(); page = pageAfter(last)) {
            for (IndexedRendition entry : page) {
                if (!entry.getSource().equals(last.getSource())
                        || entry.getSourceVersion() != last.getSourceVersion()) {
                    isGone = sources.isGone(entry.getSource(), entry.getSourceVersion());
                }
                if (isGone) {
                    remove(entry.getId());
                }
                last = entry;
            }
        }
    }

    private List<IndexedRendition> pageAfter(IndexedRendition last) throws IOException {
        return withIndex(index -> index.bySource(last, ENTRIES_IN_A_PAGE));
    }

    private void remove(String id) throws IOException {
        var _ = withIndex(index -> {
            delete(pathOf(id));
            Optional<IndexedRendition> entry = index.find(id);
            if (entry.isPresent()) {
                index.remove(entry.get());
            }
            return entry;
        });
    }

    private void deleteStrayFiles() throws IOException {
        mayHaveStrayFiles = false;
        // Format V37 kept its files here, under ids that nobody asks for now.
        filesIn(settings.folder()).stream().filter(Files::isRegularFile).forEach(RenditionCache::delete);
        for (Path folder : filesIn(files)) {
            for (Path file : filesIn(folder)) {
                deleteIfStray(file);
            }
        }
    }

    private synchronized void deleteIfStray(Path file) throws IOException {
        if (withIndex(index -> index.find(String.valueOf(file.getFileName()))).isEmpty()) {
            delete(file);
        }
    }

    /** An index that fails, as when it is damaged, gives way to an empty one. */
    private synchronized <T> T withIndex(IndexCall<T> call) throws IOException {
        if (isClosed) {
            throw new IOException("the node is stopping");
        }
        try {
            if (index == null) {
                index = new RenditionIndex(indexFolder, indexBytes);
            }
            return call.on(index);
        } catch (IOException e) {
            log.warn("The index of renditions has failed, so they will all be computed again: {}", e.toString());
            closeIndex();
            mayHaveStrayFiles = true;
            FileTree.delete(indexFolder);
            throw e;
        }
    }

    private synchronized void closeIndex() {
        Optional.ofNullable(index).ifPresent(RenditionIndex::close);
        index = null;
    }

    private Path pathOf(String id) {
        return files.resolve(id.substring(0, 2)).resolve(id);
    }

    private static List<Path> filesIn(Path folder) throws IOException {
        try (Stream<Path> listed = Files.list(folder)) {
            return listed.toList();
        }
    }

    private static void delete(Path file) {
        try {
            Files.deleteIfExists(file);
        } catch (IOException e) {
            log.warn("Cannot delete {}: {}", file, e.toString());
        }
    }
}
