package dev.driftwood.store.file;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.driftwood.base.Deadline;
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
import java.util.List;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * This node's files. A file reaches its place only checked and synced, and whole unless a block is lost everywhere. It never changes there. That place
 * depends on its key's hash and not on its shard, so a split moves no file.
 *
 * <p>The folder outlives the node's identity, so a node that rejoins as a new member need not fetch what it still has.
 */
public final class BlobStore {
    private static final int SEAL_LOCKS = 1024;

    private final BlobFolders folders;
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
        this.folders = new BlobFolders(root);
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
        return new PartialFile(folders.unusedDraft(), space, syncs);
    }

    /** For repair, whose syncs yield to those of uploads. */
    public PartialFile draftInBackground() throws IOException {
        return new PartialFile(folders.unusedDraft(), space, syncs.inBackground());
    }

    /** For a request. See {@link PartialFile#append(ByteBuffer, Supplier)}. */
    public PartialFile draft(Supplier<Deadline> patience) throws IOException {
        return DiskWriters.run(this::draft, patience, PartialFile::close);
    }

    public SparseCacheFile sparse(StoredFile file) throws IOException {
        return new SparseCacheFile(folders.unusedCopy(), file, space, loader, copyWrites);
    }

    /** Stores a part of a file that another node wrote. Chunks may repeat; {@link #seal} checks the whole. */
    public void receive(Ticket ticket, long position, ByteBuffer chunk) throws IOException {
        Path path = folders.chunksOf(ticket);
        int length = chunk.remaining();
        try (FileChannel channel = FileChannel.open(path, CREATE, WRITE)) {
            space.write(channel, chunk, position);
        }
        syncs.syncIfDue(path, position, length);
    }

    /** Whether chunks of the file were received in the last {@code span}. */
    public boolean isArriving(Ticket ticket, Duration span) {
        return changedWithin(folders.chunksOf(ticket), span);
    }

    /** Makes the received chunks a durable file, unless a sound one is here already. */
    public void seal(StoredFile file) throws IOException {
        install(file, folders.chunksOf(file.getTicket()), syncs);
    }

    /** Makes a finished draft a durable file, unless a sound one is here already. The draft stays readable. */
    public void seal(StoredFile file, PartialFile draft) throws IOException {
        install(file, Files.createLink(folders.unusedDraft(), draft.path()), draft.syncs());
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
        folders.syncFolderOf(file.getTicket());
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
        folders.createFolderOf(file.getTicket());
        Files.move(source, pathOf(file.getTicket()), ATOMIC_MOVE);
        loader.pool().forget(pathOf(file.getTicket()));
        folders.syncFolderOf(file.getTicket());
    }

    /** Shows every sealed file, a batch at a time. The hashes in one batch are close. */
    public void visit(Visitor visitor) throws IOException {
        folders.visit(visitor);
    }

    public boolean delete(Ticket file) throws IOException {
        loader.pool().forget(pathOf(file));
        return Files.deleteIfExists(pathOf(file));
    }

    /** Deletes the chunks of uploads that have been silent for {@code idle}. One that wakes sends them again. */
    public void dropStalledChunks(Duration idle) throws IOException {
        for (Ticket ticket : folders.arriving()) {
            ReentrantLock lock = sealLockOf(ticket);
            if (!isArriving(ticket, idle) && lock.tryLock()) {
                try {
                    Files.deleteIfExists(folders.chunksOf(ticket));
                } finally {
                    lock.unlock();
                }
            }
        }
    }

    /** Takes a file away at once, and returns where it now is. Deleting a large one takes longer. */
    Path detach(Ticket file) throws IOException {
        loader.pool().forget(pathOf(file));
        return Files.move(pathOf(file), folders.unusedDraft(), ATOMIC_MOVE);
    }

    public Path bookmarkOf(String name) throws IOException {
        return folders.bookmarkOf(name);
    }

    public Path pathOf(Ticket ticket) {
        return folders.pathOf(ticket);
    }

    ReentrantLock sealLockOf(Ticket ticket) {
        return sealLocks.get(sealLockNumberOf(ticket));
    }

    private static int sealLockNumberOf(Ticket ticket) {
        return Math.floorMod(ticket.getNonce(), SEAL_LOCKS);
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
