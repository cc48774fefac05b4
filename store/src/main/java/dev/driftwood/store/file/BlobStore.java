package dev.driftwood.store.file;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.Libc;
import dev.driftwood.base.load.DiskLoad;
import dev.driftwood.store.wire.StoredFile;
import dev.driftwood.store.wire.Ticket;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.BitSet;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/**
 * This node's files. A file reaches its place only checked and synced, and whole unless a block is lost everywhere. It never changes there. That place
 * depends on its key's hash and not on its shard, so a split moves no file.
 *
 * <pre>
 * hash-7f/HASH-ISSUED-NONCE   a sealed file, named by its ticket in hex, under the first byte of that name
 * incoming/HASH-ISSUED-NONCE  chunks that an uploader is pushing
 * copies/RANDOM               cached copies, which do not outlive the process
 * drafts/RANDOM               files that this process is writing, or deleting
 * scrubbed/                   the bookmarks of scrubbing and repair
 * </pre>
 *
 * The folder outlives the node's identity, so a node that rejoins as a new member need not fetch what it still has.
 */
public final class BlobStore {
    private static final int SEAL_LOCKS = 1024;
    private static final int BATCH = 256;
    static final String FOLDER_PREFIX = "hash-";
    private static final Pattern FILE_NAME = Pattern.compile("[0-9a-f]{16}-[0-9a-f]{16}-[0-9a-f]{16}");

    private final Path root;
    private final Path incoming;
    private final Path drafts;
    private final Path copies;
    private final DiskSpace space;
    private final FileSyncs syncs = new FileSyncs();
    private final AtomicLongArray stepsCheckedUnderLock = new AtomicLongArray(SEAL_LOCKS);
    private final FrameLoader loader;
    private final SkippableCacheWrites copyWrites = new SkippableCacheWrites();
    private final List<ReentrantLock> sealLocks =
            Stream.generate(ReentrantLock::new).limit(SEAL_LOCKS).toList();

    public interface Visitor {
        void see(List<Ticket> files) throws IOException;
    }

    /** With the least memory for reading, and no cache. */
    public BlobStore(Path root, long reserveBytes) throws IOException {
        this(root, reserveBytes, new BufferPool(BufferPool.LEAST_BYTES, 0, System::nanoTime));
    }

    public BlobStore(Path root, long reserveBytes, BufferPool pool) throws IOException {
        this.loader = new FrameLoader(pool, new DiskScheduler(new DiskThreads(), System::nanoTime));
        this.root = root.toAbsolutePath();
        this.incoming = Files.createDirectories(root.resolve("incoming"));
        forgetFailedWrites(incoming);
        this.drafts = emptied(root.resolve("drafts"));
        this.copies = emptied(root.resolve("copies"));
        FileSyncs.sync(this.root.resolve(".."));
        this.space = new DiskSpace(root, reserveBytes);
    }

    public DiskSpace space() {
        return space;
    }

    public DiskLoad diskLoad() {
        return loader.disk().load();
    }

    /** See {@link DiskScheduler#hasFallenBehind}. */
    public boolean hasDiskFallenBehind() {
        return loader.disk().hasFallenBehind();
    }

    /** What readers, repair and scrubbing have taken from the disk. */
    public long bytesRead() {
        return loader.bytesRead().sum();
    }

    /** It touches no disk, so a file that is missing shows only when it is read. */
    public ChecksumVerifyingFile open(StoredFile file) {
        return open(file, System::nanoTime);
    }

    /** @param since when the work that needs a read began. Older work is served first */
    public ChecksumVerifyingFile open(StoredFile file, LongSupplier since) {
        return new ChecksumVerifyingFile(pathOf(file.getTicket()), file, loader, since);
    }

    /** For repair and scrubbing, whose reads yield to all others. */
    public UncachedFile openInBackground(StoredFile file) {
        return new UncachedFile(pathOf(file.getTicket()), file, loader, loader.disk()::backgroundSince);
    }

    /** Whether the file is here at its full length. Its bytes are not read. */
    public boolean has(StoredFile file) {
        return pathOf(file.getTicket()).toFile().length() == ChecksummedBlobFormat.lengthOnDisk(file.getSize());
    }

    /** Whether nothing of the file is here, for certain. */
    public boolean isAbsent(StoredFile file) {
        return Files.notExists(pathOf(file.getTicket()));
    }

    public PartialFile draft() throws IOException {
        return new PartialFile(unusedPath(), space, syncs);
    }

    /** For repair, whose syncs yield to those of uploads. */
    public PartialFile draftInBackground() throws IOException {
        return new PartialFile(unusedPath(), space, syncs.inBackground());
    }

    /** For a request. See {@link PartialFile#append(ByteBuffer, Supplier)}. */
    public PartialFile draft(Supplier<Deadline> patience) throws IOException {
        return DiskWriters.run(this::draft, patience, PartialFile::close);
    }

    public SparseCacheFile sparse(StoredFile file) throws IOException {
        return new SparseCacheFile(copies.resolve(UUID.randomUUID().toString()), file, space, loader, copyWrites);
    }

    /** Stores a part of a file that another node wrote. Chunks may repeat; {@link #seal} checks the whole. */
    public void receive(Ticket ticket, long position, ByteBuffer chunk) throws IOException {
        Path path = incoming.resolve(nameOf(ticket));
        int length = chunk.remaining();
        try (FileChannel channel = FileChannel.open(path, CREATE, WRITE)) {
            space.write(channel, chunk, position);
        }
        syncs.syncIfDue(path, position, length);
    }

    /** Whether chunks of the file were received in the last {@code span}. */
    public boolean isArriving(Ticket ticket, Duration span) {
        return changedWithin(incoming.resolve(nameOf(ticket)), span);
    }

    /** Makes the received chunks a durable file, unless a sound one is here already. */
    public void seal(StoredFile file) throws IOException {
        install(file, incoming.resolve(nameOf(file.getTicket())), syncs);
    }

    /** Makes a finished draft a durable file, unless a sound one is here already. The draft stays readable. */
    public void seal(StoredFile file, PartialFile draft) throws IOException {
        install(file, Files.createLink(unusedPath(), draft.path()), draft.syncs());
    }

    /** A count that grows while the disk checks or syncs this file, or one that it has to wait for. It never blocks. */
    public long progressTowards(Ticket ticket) {
        return stepsCheckedUnderLock.get(sealLockNumberOf(ticket)) + syncs.stepsEnded();
    }

    /** Whether the file is here and every byte of it passes. If so, it is also durable when this returns. */
    public boolean confirm(StoredFile file) {
        return confirm(file, loader.disk()::backgroundSince);
    }

    private boolean confirm(StoredFile file, LongSupplier since) {
        if (!has(file)) {
            return false;
        }
        try {
            verifyOnDisk(file, since);
            makeDurable(file);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    /** A file may have been put here by a copy of the disk, or by a process that died before its last sync. */
    public void makeDurable(StoredFile file) throws IOException {
        FileSyncs.sync(pathOf(file.getTicket()));
        syncFolders(file.getTicket());
    }

    private void install(StoredFile file, Path source, FileSyncs through) throws IOException {
        ReentrantLock lock = sealLockOf(file.getTicket());
        lock.lock();
        // The source goes under the lock, or a repeated seal could check one file and move another into place.
        try (Closeable _ = () -> Files.deleteIfExists(source)) {
            if (!confirm(file, System::nanoTime)) {
                DraftCheck.verify(source, file, () -> noteStepChecked(file));
                place(file, source, through);
            }
        } finally {
            lock.unlock();
        }
    }

    /**
     * Makes a draft with {@linkplain BlockChecksums#addLostBlock lost blocks} a durable file, so that the rest of it keeps its
     * copies. It does nothing if the file that is here may have a sound block which the draft lacks.
     */
    public void keepRemains(StoredFile file, PartialFile draft) throws IOException {
        ReentrantLock lock = sealLockOf(file.getTicket());
        lock.lock();
        try {
            BitSet lost = unsoundBlocks(draft.path(), file, 0, file.getSize());
            if (lost.stream().allMatch(block -> isProvedUnsound(file, block))) {
                place(file, draft.path(), draft.syncs());
            }
        } finally {
            lock.unlock();
        }
    }

    private boolean isProvedUnsound(StoredFile file, long block) {
        try {
            return !unsoundBlocks(file, block * ChecksummedBlobFormat.BLOCK_BYTES, 1)
                    .isEmpty();
        } catch (IOException _) {
            return false;
        }
    }

    /**
     * Reads a range that begins with a block, and says which of its blocks are damaged or absent here.
     *
     * @throws IOException if that cannot be told
     */
    public BitSet unsoundBlocks(StoredFile file, long offset, long length) throws IOException {
        return unsoundBlocks(pathOf(file.getTicket()), file, offset, length);
    }

    /** The same for a node that may delete its own copy on this word. A file that is being put in place is not durable yet. */
    public BitSet blocksToAskFor(StoredFile file, long offset, long length) throws IOException {
        BitSet unsound = unsoundBlocks(file, offset, length);
        if (sealLockOf(file.getTicket()).isLocked()) {
            throw new IOException("it may be in the middle of being sealed");
        }
        return unsound;
    }

    private BitSet unsoundBlocks(Path path, StoredFile file, long offset, long length) throws IOException {
        try {
            return new UncachedFile(path, file, loader, loader.disk()::backgroundSince).damagedBlocks(offset, length);
        } catch (NoSuchFileException _) {
            return ChecksummedBlobFormat.allBlocksOf(length);
        }
    }

    private void place(StoredFile file, Path source, FileSyncs through) throws IOException {
        through.syncFinished(source);
        Files.createDirectories(folderOf(file.getTicket()));
        Files.move(source, pathOf(file.getTicket()), ATOMIC_MOVE);
        loader.pool().forget(pathOf(file.getTicket()));
        syncFolders(file.getTicket());
    }

    /** Shows every sealed file, a batch at a time. The hashes in one batch are close. */
    public void visit(Visitor visitor) throws IOException {
        try (var folders = Files.newDirectoryStream(root, FOLDER_PREFIX + "*")) {
            for (Path folder : folders) {
                try (Stream<Path> paths = Files.list(folder)) {
                    var batches = paths.flatMap(BlobStore::ticketOf).gather(Gatherers.windowFixed(BATCH));
                    for (List<Ticket> batch : (Iterable<List<Ticket>>) batches::iterator) {
                        visitor.see(batch);
                    }
                }
            }
        }
    }

    public boolean delete(Ticket file) throws IOException {
        loader.pool().forget(pathOf(file));
        return Files.deleteIfExists(pathOf(file));
    }

    /** Deletes the chunks of uploads that have been silent for {@code idle}. One that wakes sends them again. */
    public void dropStalledChunks(Duration idle) throws IOException {
        try (Stream<Path> paths = Files.list(incoming)) {
            for (Ticket ticket : paths.flatMap(BlobStore::ticketOf).toList()) {
                ReentrantLock lock = sealLockOf(ticket);
                if (!isArriving(ticket, idle) && lock.tryLock()) {
                    try {
                        Files.deleteIfExists(incoming.resolve(nameOf(ticket)));
                    } finally {
                        lock.unlock();
                    }
                }
            }
        }
    }

    /** Takes a file away at once, and returns where it now is. Deleting a large one takes longer. */
    Path detach(Ticket file) throws IOException {
        loader.pool().forget(pathOf(file));
        return Files.move(pathOf(file), unusedPath(), ATOMIC_MOVE);
    }

    /** An uploader will ask for these chunks to be sealed, and their last sync may be why the last process stopped. */
    private static void forgetFailedWrites(Path incoming) throws IOException {
        try (var files = Files.newDirectoryStream(incoming)) {
            for (Path file : files) {
                try {
                    Libc.dropCleanPages(file);
                } catch (IOException _) {
                    Files.deleteIfExists(file);
                }
            }
        }
    }

    /** The folder itself stays, since a member that has just retired may still be adding to it and deleting from it. */
    private static Path emptied(Path folder) throws IOException {
        deleteChildren(Files.createDirectories(folder));
        return folder;
    }

    private static void deleteTree(Path path) throws IOException {
        if (Files.isDirectory(path)) {
            deleteChildren(path);
        }
        Files.deleteIfExists(path);
    }

    private static void deleteChildren(Path folder) throws IOException {
        try (var children = Files.newDirectoryStream(folder)) {
            for (Path child : children) {
                deleteTree(child);
            }
        } catch (NoSuchFileException _) {
            // Somebody else has deleted it.
        }
    }

    public Path bookmarkOf(String name) throws IOException {
        return Files.createDirectories(root.resolve("scrubbed")).resolve(name);
    }

    private Path folderOf(Ticket ticket) {
        return root.resolve(FOLDER_PREFIX + HexFormat.of().toHexDigits((byte) (ticket.getKeyHash() >> 56)));
    }

    public Path pathOf(Ticket ticket) {
        return folderOf(ticket).resolve(nameOf(ticket));
    }

    private Path unusedPath() {
        return drafts.resolve(UUID.randomUUID().toString());
    }

    ReentrantLock sealLockOf(Ticket ticket) {
        return sealLocks.get(sealLockNumberOf(ticket));
    }

    private static int sealLockNumberOf(Ticket ticket) {
        return Math.floorMod(ticket.getNonce(), SEAL_LOCKS);
    }

    private void syncFolders(Ticket file) throws IOException {
        FileSyncs.sync(folderOf(file));
        FileSyncs.sync(root);
    }

    private static String nameOf(Ticket ticket) {
        HexFormat hex = HexFormat.of();
        return hex.toHexDigits(ticket.getKeyHash()) + "-" + hex.toHexDigits(ticket.getIssuedAt()) + "-"
                + hex.toHexDigits(ticket.getNonce());
    }

    /** Empty for any other file. */
    private static Stream<Ticket> ticketOf(Path path) {
        return Stream.of(path.getFileName().toString())
                .filter(FILE_NAME.asMatchPredicate())
                .map(hex -> Ticket.newBuilder()
                        .setKeyHash(HexFormat.fromHexDigitsToLong(hex, 0, 16))
                        .setIssuedAt(HexFormat.fromHexDigitsToLong(hex, 17, 33))
                        .setNonce(HexFormat.fromHexDigitsToLong(hex, 34, 50))
                        .build());
    }

    private static boolean changedWithin(Path path, Duration span) {
        Instant changed = Instant.ofEpochMilli(path.toFile().lastModified());
        return Duration.between(changed, Instant.now()).abs().compareTo(span) < 0;
    }

    private void verifyOnDisk(StoredFile file, LongSupplier since) throws IOException {
        var stored = new UncachedFile(pathOf(file.getTicket()), file, loader, since);
        stored.verifyFooter();
        for (long at = 0, step; at < file.getSize(); at += step) {
            step = Math.min(loader.disk().requestBytes(), file.getSize() - at);
            stored.verify(at, step);
            noteStepChecked(file);
        }
    }

    private void noteStepChecked(StoredFile file) {
        stepsCheckedUnderLock.incrementAndGet(sealLockNumberOf(file.getTicket()));
    }
}
