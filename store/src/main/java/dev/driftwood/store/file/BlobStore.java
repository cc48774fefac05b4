package dev.driftwood.store.file;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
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
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * This node's files. A file reaches its place only checked and synced, and whole unless a block is lost everywhere. It never changes there. That place
 * depends on its ticket and the {@link DiskSet}, and not on its shard, so a split moves no file.
 *
 * <p>The folder outlives the node's identity, so a node that rejoins as a new member need not fetch what it still has.
 */
public final class BlobStore {
    private static final int SEAL_LOCKS = 1024;

    private final DiskSet disks;
    private final BlobReaders readers;
    private final AtomicLongArray stepsCheckedUnderLock = new AtomicLongArray(SEAL_LOCKS);

    private final List<ReentrantLock> sealLocks =
            Stream.generate(ReentrantLock::new).limit(SEAL_LOCKS).toList();

    interface Step {
        void run() throws IOException;
    }

    public interface Visitor {
        void see(List<Ticket> files) throws IOException, InterruptedException;
    }

    /** With the least memory for reading, and no cache. */
    public BlobStore(Path root, long reserveBytes) throws IOException {
        this(new DiskFolders(root), reserveBytes, new BufferPool(BufferPool.LEAST_BYTES, 0, System::nanoTime));
    }

    public BlobStore(DiskFolders folders, long reserveBytes, BufferPool pool) throws IOException {
        this.disks = new DiskSet(folders, reserveBytes, MonotonicClock.SYSTEM);
        this.readers = new BlobReaders(disks, pool, new LongAdder());
    }

    public DiskSet disks() {
        return disks;
    }

    /** What readers, repair and scrubbing have taken from the disks. */
    public long bytesRead() {
        return readers.bytesRead().sum();
    }

    /** It touches no disk, so a file that is missing shows only when it is read. */
    public ChecksumVerifyingFile open(StoredFile file) {
        return open(file, System::nanoTime);
    }

    /** @param since when the work that needs a read began. Older work is served first */
    public ChecksumVerifyingFile open(StoredFile file, LongSupplier since) {
        return readers.open(file, since);
    }

    /** For repair and scrubbing, whose reads yield to all others. */
    public UncachedFile openInBackground(StoredFile file) {
        return readers.openUncached(file, readers::backgroundSince);
    }

    /** Whether the file is here at its full length. Its bytes are not read. */
    public boolean has(StoredFile file) {
        return lengthOf(file.getTicket()) == ChecksummedBlobFormat.lengthOnDisk(file.getSize());
    }

    /** With its checksums, or 0 if it is not here. */
    public long lengthOf(Ticket file) {
        Disk disk = disks.holding(file);
        return disk.calls.getOr(0L, disk.folders.pathOf(file).toFile()::length);
    }

    /** Whether nothing of the file is here, for certain. */
    public boolean isAbsent(StoredFile file) {
        return disks.searchOrderFor(file.getTicket()).stream()
                .allMatch(
                        disk -> disk.calls.getOr(false, () -> Files.notExists(disk.folders.pathOf(file.getTicket()))));
    }

    public PartialFile draft(Ticket file) throws IOException {
        Disk disk = disks.forNew(file);
        return new PartialFile(disk, disk.syncs);
    }

    /** For repair, whose syncs yield to those of uploads. */
    public PartialFile draftInBackground(Ticket file) throws IOException {
        Disk disk = disks.forNew(file);
        return new PartialFile(disk, disk.syncs.inBackground());
    }

    /** For a request. See {@link PartialFile#append(ByteBuffer, Supplier)}. */
    public PartialFile draft(Ticket file, Supplier<Deadline> patience) throws IOException {
        Disk disk = disks.forNew(file);
        return disk.writers.run(() -> new PartialFile(disk, disk.syncs), patience, PartialFile::close);
    }

    public SparseCacheFile sparse(StoredFile file) throws IOException {
        Disk disk = disks.forNew(file.getTicket());
        return new SparseCacheFile(disk.folders.unusedCopy(), file, disk, readers.loaderOn(disk));
    }

    /** Stores a part of a file that another node wrote. Chunks may repeat; {@link #seal} checks the whole. */
    public void receive(Ticket ticket, long position, ByteBuffer chunk) throws IOException {
        Disk disk = disks.receiving(ticket);
        Path path = disk.folders.chunksOf(ticket);
        int length = chunk.remaining();
        DiskWriters.Write<Path> write = () -> {
            try (FileChannel channel = FileChannel.open(path, CREATE, WRITE)) {
                disk.space.write(channel, chunk, position);
            }
            return path;
        };
        var _ = disk.writers.run(write, disk.calls::patience, _ -> {});
        disk.calls.run(() -> disk.syncs.syncIfDue(path, position, length));
    }

    /** Whether chunks of the file were received in the last {@code span}. */
    public boolean isArriving(Ticket ticket, Duration span) {
        return disks.inService().stream()
                .anyMatch(disk -> disk.calls.getOr(false, () -> changedWithin(disk.folders.chunksOf(ticket), span)));
    }

    /** Makes the received chunks a durable file, unless a sound one is here already. */
    public void seal(StoredFile file) throws IOException {
        Disk disk = disks.receiving(file.getTicket());
        install(file, disk, disk.folders.chunksOf(file.getTicket()), disk.syncs);
    }

    /** Makes a finished draft a durable file, unless a sound one is here already. The draft stays readable. */
    public void seal(StoredFile file, PartialFile draft) throws IOException {
        Disk disk = draft.disk();
        install(
                file,
                disk,
                disk.calls.get(() -> Files.createLink(disk.folders.unusedDraft(), draft.path())),
                draft.syncs());
    }

    /** A count that grows while the disk checks or syncs this file, or one that it has to wait for. It never blocks. */
    public long progressTowards(Ticket ticket) {
        return stepsCheckedUnderLock.get(sealLockNumberOf(ticket))
                + disks.inService().stream()
                        .mapToLong(disk -> disk.syncs.stepsEnded())
                        .sum();
    }

    /** Whether the file is here and every byte of it passes. If so, it is also durable when this returns. */
    public boolean confirm(StoredFile file) {
        return confirm(file, readers::backgroundSince);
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
        Disk disk = disks.holding(file.getTicket());
        disk.calls.run(() -> {
            disk.syncs.sync(disk.folders.pathOf(file.getTicket()));
            disk.folders.syncFolderOf(file.getTicket());
        });
    }

    private void install(StoredFile file, Disk disk, Path source, FileSyncs through) throws IOException {
        underSealLock(file.getTicket(), () -> {
            // The source goes under the lock, or a repeated seal could check one file and move another into place.
            try (Closeable _ = () -> disk.calls.run(() -> Files.deleteIfExists(source))) {
                if (!confirm(file, System::nanoTime)) {
                    disk.calls.run(
                            () -> WrittenFileVerifier.verify(disk.writers, source, file, () -> noteStepChecked(file)));
                    place(file, disk, source, through);
                }
            }
        });
    }

    /**
     * Makes a draft with {@linkplain BlockChecksums#addLostBlock lost blocks} a durable file, so that the rest of it keeps its
     * copies. It does nothing if the file that is here may have a sound block which the draft lacks.
     */
    public void keepRemains(StoredFile file, PartialFile draft) throws IOException {
        underSealLock(file.getTicket(), () -> {
            BitSet lost = new UncachedFile(draft.path(), file, readers.loaderOn(draft.disk()), readers::backgroundSince)
                    .damagedBlocks(0, file.getSize());
            if (lost.stream().allMatch(block -> isProvedUnsound(file, block))) {
                place(file, draft.disk(), draft.path(), draft.syncs());
            }
        });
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
        try {
            return openInBackground(file).damagedBlocks(offset, length);
        } catch (NoSuchFileException _) {
            return ChecksummedBlobFormat.allBlocksOf(length);
        }
    }

    /** The same for a node that may delete its own copy on this word. A file that is being put in place is not durable yet. */
    public BitSet blocksToAskFor(StoredFile file, long offset, long length) throws IOException {
        BitSet unsound = unsoundBlocks(file, offset, length);
        if (sealLockOf(file.getTicket()).isLocked()) {
            throw new IOException("it may be in the middle of being sealed");
        }
        return unsound;
    }

    void place(StoredFile file, Disk disk, Path source, FileSyncs through) throws IOException {
        Ticket ticket = file.getTicket();
        Disk before = disks.holding(ticket);
        disk.calls.run(() -> {
            through.syncFinished(source);
            disk.folders.createFolderOf(ticket);
            Files.move(source, disk.folders.pathOf(ticket), ATOMIC_MOVE);
            readers.forget(ticket);
            disk.folders.syncFolderOf(ticket);
        });
        if (before.id() != disk.id()) {
            before.calls.run(() -> Files.deleteIfExists(before.folders.pathOf(ticket)));
        }
    }

    /**
     * Leaves one copy of the file, on the disk where it belongs. That fills a disk that has been added, and relieves one that is
     * nearly full.
     */
    public void rebalance(StoredFile file) throws IOException {
        new FileMover(this, disks).rebalance(file);
    }

    void underSealLock(Ticket file, Step step) throws IOException {
        ReentrantLock lock = sealLockOf(file);
        lock.lock();
        try {
            step.run();
        } finally {
            lock.unlock();
        }
    }

    /** Shows every sealed file, a batch at a time. The hashes in one batch are close. */
    public void visit(Visitor visitor) throws IOException, InterruptedException {
        for (Disk disk : disks.inService()) {
            disk.folders.visit(disk.calls, visitor);
        }
    }

    public boolean delete(Ticket file) throws IOException {
        readers.forget(file);
        Disk disk = disks.holding(file);
        return disk.calls.get(() -> Files.deleteIfExists(disk.folders.pathOf(file)));
    }

    /** Deletes the chunks of uploads that have been silent for {@code idle}. One that wakes sends them again. */
    public void dropStalledChunks(Duration idle) throws IOException {
        for (Disk disk : disks.inService()) {
            dropStalledChunks(disk, idle);
        }
    }

    private void dropStalledChunks(Disk disk, Duration idle) throws IOException {
        for (Ticket ticket : disk.calls.get(disk.folders::arriving)) {
            ReentrantLock lock = sealLockOf(ticket);
            if (!isArriving(ticket, idle) && lock.tryLock()) {
                try {
                    disk.calls.run(() -> Files.deleteIfExists(disk.folders.chunksOf(ticket)));
                } finally {
                    lock.unlock();
                }
            }
        }
    }

    /** Takes a file away at once, and returns what deletes it, which takes longer for a large one. */
    Step detach(Ticket file) throws IOException {
        readers.forget(file);
        Disk disk = disks.holding(file);
        Path detached =
                disk.calls.get(() -> Files.move(disk.folders.pathOf(file), disk.folders.unusedDraft(), ATOMIC_MOVE));
        return () -> disk.calls.run(() -> Files.delete(detached));
    }

    public Path bookmarkOf(String name) throws IOException {
        return disks.main().folders.bookmarkOf(name);
    }

    public Path pathOf(Ticket ticket) {
        return disks.holding(ticket).folders.pathOf(ticket);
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
        UncachedFile stored = readers.openUncached(file, since);
        stored.verifyFooter();
        for (long at = 0, step; at < file.getSize(); at += step) {
            step = Math.min(stored.requestBytes(), file.getSize() - at);
            stored.verify(at, step);
            noteStepChecked(file);
        }
    }

    private void noteStepChecked(StoredFile file) {
        stepsCheckedUnderLock.incrementAndGet(sealLockNumberOf(file.getTicket()));
    }
}
