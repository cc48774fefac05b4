package dev.driftwood.store.file;

import static dev.driftwood.store.file.ChecksummedBlobFormat.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.awaitility.Awaitility.await;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.LossyDisk;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.store.wire.StoredFile;
import dev.driftwood.store.wire.Ticket;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.foreign.MemorySegment;
import java.lang.reflect.Field;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.concurrent.locks.ReentrantLock;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class BlobStoreTest {

    private static final Ticket TICKET =
            Ticket.newBuilder().setIssuedAt(1).setNonce(-2).build();

    private final Random random = new Random(1);

    @TempDir
    Path folder;

    private BlobStore blobStore;

    @BeforeEach
    void openShelf() throws IOException {
        blobStore = new BlobStore(folder, 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, BLOCK_BYTES - 1, BLOCK_BYTES, BLOCK_BYTES + 1, 300 * BLOCK_BYTES + 5})
    void everyRangeReadsBackAsWritten(int size) throws IOException {
        byte[] content = content(size);
        StoredFile file = store(content);

        ChecksumVerifyingFile checked = blobStore.open(file);
        for (int i = 0; i < 100; i++) {
            int from = i == 0 ? 0 : random.nextInt(size);
            int to = i < 10 ? size : random.nextInt(from, size + 1);
            ByteBuffer into = ByteBuffer.allocate(to - from + 3).position(3);
            checked.read(from, into);
            assertThat(into.flip().position(3)).isEqualTo(ByteBuffer.wrap(content, from, to - from));
        }
    }

    @Test
    void aSyncIsProgressForEveryFileAndACheckOnlyForItsOwn() throws IOException {
        Ticket other = TICKET.toBuilder().setNonce(5).build();

        store(content(Frame.BYTES + 1));

        assertThat(blobStore.progressTowards(other)).isEqualTo(1);
        assertThat(blobStore.progressTowards(TICKET)).isEqualTo(1 + 2);
    }

    @Test
    void aReadAtAStalledDiskEndsAtItsDeadlineAndLeavesTheBufferAlone() throws Exception {
        StoredFile file = store(content(BLOCK_BYTES));
        Path path = blobStore.pathOf(file.getTicket());
        var stalled = new ArrayList<Runnable>();
        var disk = new DiskScheduler(stalled::add, System::nanoTime);
        var _ = disk.submit(0, 0, 1, () -> {});
        ByteBuffer into = ByteBuffer.allocate(BLOCK_BYTES);
        var loader = new FrameLoader(new BufferPool(0, 0, System::nanoTime), disk);

        var read = new FutureTask<>(() -> {
            Deadline deadline = Deadline.after(Duration.ofMillis(100));
            new ChecksumVerifyingFile(path, file, loader, System::nanoTime).read(0, into, 0, () -> deadline);
            return null;
        });
        Thread.startVirtualThread(read);

        assertThatThrownBy(() -> read.get(1, TimeUnit.MINUTES)).hasCauseInstanceOf(DiskTooSlowException.class);
        List.copyOf(stalled).forEach(Runnable::run);
        assertThat(into.array()).containsOnly(0);
    }

    @Test
    void aBadSectorCostsOnlyItsBlockAndIsNoProofAgainstIt() throws Exception {
        byte[] content = content(2 * Frame.BYTES);
        StoredFile file = store(content);
        long badSector = 3L * BLOCK_BYTES + 4096;
        var hasPassed = new AtomicBoolean();
        FrameLoader.Opener failing = path -> new DirectFile(path) {
            @Override
            long read(long position, List<MemorySegment> into) throws IOException {
                long end = position
                        + into.stream().mapToLong(MemorySegment::byteSize).sum();
                if (position <= badSector && badSector < end && !hasPassed.get()) {
                    throw new UnreadableSectorException(path);
                }
                return super.read(position, into);
            }
        };
        var loader = new FrameLoader(
                new BufferPool(BufferPool.LEAST_BYTES, 0, System::nanoTime),
                new DiskScheduler(new DiskThreads(), System::nanoTime),
                new LongAdder(),
                Collections::emptyIterator,
                ChecksumVerifyingFile::endless,
                failing);
        var checked = new ChecksumVerifyingFile(onlyFile(), file, loader, System::nanoTime);

        for (int block : List.of(2, 4, 20)) {
            ByteBuffer into = ByteBuffer.allocate(BLOCK_BYTES);
            checked.read((long) block * BLOCK_BYTES, into);
            assertThat(into.flip()).isEqualTo(ByteBuffer.wrap(content, block * BLOCK_BYTES, BLOCK_BYTES));
        }
        ByteBuffer whole = ByteBuffer.allocate(content.length);
        assertThatThrownBy(() -> checked.read(0, whole)).isInstanceOf(DamagedFileException.class);
        assertThatThrownBy(() ->
                        new UncachedFile(onlyFile(), file, loader, System::nanoTime).damagedBlocks(0, content.length))
                .isInstanceOf(UnreadableSectorException.class);

        hasPassed.set(true);
        checked.read(0, whole);
        assertThat(whole.array()).isEqualTo(content);
    }

    /** Opening a pipe for writing waits in the kernel until somebody reads it, as a write to a stalled disk does. */
    @Test
    void aChunkThatWaitsForTheDiskHoldsNoCarrierThread() throws Exception {
        Path chunks = blobStore.disks().receiving(TICKET).folders.chunksOf(TICKET);
        assertThat(new ProcessBuilder("mkfifo", chunks.toString()).start().waitFor())
                .isZero();
        Thread receiver = Thread.startVirtualThread(new FutureTask<>(() -> {
            blobStore.receive(TICKET, 0, ByteBuffer.allocate(1));
            return null;
        }));

        try {
            await().atMost(Duration.ofSeconds(30))
                    .until(() -> receiver.getState().name().endsWith("WAITING"));
        } finally {
            try (var _ = new RandomAccessFile(chunks.toFile(), "rw")) {
                receiver.join();
            }
        }
    }

    /** A member that retires is closed without waiting for its uploads, and its successor opens the same folder. */
    @Test
    void aShelfOpensWhileTheOneBeforeItIsStillInUse() throws Exception {
        var opening = new FutureTask<>(() -> {
            for (int i = 0; i < 200; i++) {
                new BlobStore(folder, 0).draft(TICKET).close();
            }
            return null;
        });
        Thread.ofPlatform().start(opening);

        while (!opening.isDone()) {
            try {
                blobStore.draft(TICKET).close();
            } catch (IOException _) {
                // Its own uploads may fail.
            }
        }

        opening.get();
    }

    @Test
    void aFlippedBitFailsExactlyTheReadsThatTouchItsBlock() throws IOException {
        StoredFile file = store(content(3 * BLOCK_BYTES));
        flip(BLOCK_BYTES + 100);

        ChecksumVerifyingFile checked = blobStore.open(file);
        checked.read(0, ByteBuffer.allocate(BLOCK_BYTES));
        UncachedFile stored = blobStore.openInBackground(file);
        stored.verify(2 * BLOCK_BYTES, BLOCK_BYTES);
        ByteBuffer into = ByteBuffer.allocate(2);
        assertThatThrownBy(() -> checked.read(BLOCK_BYTES - 1, into)).isInstanceOf(DamagedFileException.class);
        assertThat(into.position()).isZero();
        assertThatThrownBy(() -> stored.verify(2 * BLOCK_BYTES - 1, 1)).isInstanceOf(DamagedFileException.class);
    }

    @Test
    void noBitOfAFileCanFlipUnnoticed() throws IOException {
        StoredFile file = store(content(20));

        for (int position = 0; position < ChecksummedBlobFormat.lengthOnDisk(20); position++) {
            flip(position);
            assertThat(blobStore.confirm(file)).as("byte %d", position).isFalse();
            flip(position);
        }
        assertThat(blobStore.confirm(file)).isTrue();
    }

    @Test
    void aFileThatIsTruncatedWhileOpenGivesAnError() throws IOException {
        StoredFile file = store(content(4 * BLOCK_BYTES));

        UncachedFile stored = blobStore.openInBackground(file);
        stored.verify(0, BLOCK_BYTES);
        Files.write(onlyFile(), new byte[10]);
        assertThatThrownBy(() -> blobStore.open(file).read(0, ByteBuffer.allocate(1)))
                .isInstanceOf(DamagedFileException.class);
        assertThatThrownBy(() -> stored.verify(BLOCK_BYTES, BLOCK_BYTES)).isInstanceOf(DamagedFileException.class);
        assertThat(blobStore.has(file)).isFalse();
    }

    @Test
    void aSoundFileUnderAnotherFilesNameIsRefused() throws IOException {
        StoredFile file = store(content(100));
        StoredFile other =
                file.toBuilder().setTicket(TICKET.toBuilder().setNonce(5)).build();
        blobStore.receive(other.getTicket(), 0, ByteBuffer.wrap(Files.readAllBytes(onlyFile())));

        assertThatThrownBy(() -> blobStore.seal(other)).isInstanceOf(DamagedFileException.class);
    }

    @Test
    void chunksAreSealedOnlyIfNoneIsMissingAndALateOneHarmsNothing() throws IOException {
        StoredFile file = store(content(3 * BLOCK_BYTES));
        byte[] onDisk = Files.readAllBytes(onlyFile());
        Files.delete(onlyFile());
        byte[] tail = Arrays.copyOfRange(onDisk, BLOCK_BYTES, onDisk.length);

        blobStore.receive(TICKET, BLOCK_BYTES, ByteBuffer.wrap(tail));
        assertThatThrownBy(() -> blobStore.seal(file)).isInstanceOf(DamagedFileException.class);
        assertThat(blobStore.has(file)).isFalse();

        blobStore.receive(TICKET, 0, ByteBuffer.wrap(onDisk));
        blobStore.seal(file);
        blobStore.receive(TICKET, BLOCK_BYTES, ByteBuffer.wrap(tail));
        blobStore.seal(file);
        assertThat(blobStore.confirm(file)).isTrue();
        assertThat(folder.resolve("incoming")).isEmptyDirectory();
    }

    @Test
    void chunksThatReachedOnlyThePageCacheAreNotSealedAfterARestart() throws IOException {
        byte[] content = content(100);
        StoredFile file = store(content);
        try (var disk = new LossyDisk(folder)) {
            new BlobStore(disk.root(), 0)
                    .receive(TICKET, 0, ByteBuffer.wrap(Files.readAllBytes(blobStore.pathOf(TICKET))));
            disk.lose(
                    disk.root()
                            .resolve("incoming")
                            .resolve(blobStore.pathOf(TICKET).getFileName()),
                    content);

            var restarted = new BlobStore(disk.root(), 0);

            assertThatThrownBy(() -> restarted.seal(file)).isInstanceOf(DamagedFileException.class);
        }
    }

    @Test
    void onlyStalledChunksAreDropped() throws IOException {
        blobStore.receive(TICKET, 0, ByteBuffer.allocate(1));

        blobStore.dropStalledChunks(Duration.ofHours(1));
        assertThat(folder.resolve("incoming")).isNotEmptyDirectory();
        blobStore.dropStalledChunks(Duration.ZERO);
        assertThat(folder.resolve("incoming")).isEmptyDirectory();
    }

    @Test
    void aClaimKeepsAFileFromTheCollectorThatDoubtedItEarlier() throws IOException {
        StoredFile file = store(content(100));
        DeletionFence deletionFence = new DeletionFence(blobStore);
        DeletionFence.Doubt early = deletionFence.doubt(HashRange.ALL);
        deletionFence.claim(file.getTicket());

        assertThat(deletionFence.drop(file.getTicket(), early)).isFalse();
        assertThat(blobStore.has(file)).isTrue();

        assertThat(deletionFence.drop(file.getTicket(), deletionFence.doubt(HashRange.ALL)))
                .isTrue();
        assertThat(onlyFile()).doesNotExist();
        assertThat(folder.resolve("drafts")).isEmptyDirectory();
    }

    /** Sealing holds the lock from before it renames the file until it has synced the folders. */
    @Test
    void aFileThatIsBeingSealedDoesNotYetReplaceAnotherNodesCopy() throws IOException {
        StoredFile file = store(content(BLOCK_BYTES));
        blobStore.sealLockOf(TICKET).lock();
        try {
            assertThatThrownBy(() -> blobStore.blocksToAskFor(file, 0, BLOCK_BYTES))
                    .isInstanceOf(IOException.class);
        } finally {
            blobStore.sealLockOf(TICKET).unlock();
        }
        assertThat(blobStore.blocksToAskFor(file, 0, BLOCK_BYTES).isEmpty()).isTrue();
    }

    /** Otherwise a repeated seal could check them, lose them, and put a chunk that came later in their place. */
    @Test
    void aSealThatFailsHasDeletedItsChunksBeforeTheNextCanCheckThem() throws Exception {
        StoredFile file = store(content(BLOCK_BYTES));
        blobStore.delete(TICKET);
        ReentrantLock lock = blobStore.sealLockOf(TICKET);
        for (int round = 0; round < 200; round++) {
            blobStore.receive(TICKET, 0, ByteBuffer.wrap(content(BLOCK_BYTES)));
            var seal = new FutureTask<>(() -> catchThrowable(() -> blobStore.seal(file)));
            lock.lock();
            try {
                Thread.ofPlatform().start(seal);
                while (!lock.hasQueuedThreads()) {
                    Thread.onSpinWait();
                }
            } finally {
                lock.unlock();
            }
            while (lock.hasQueuedThreads() || !lock.tryLock()) {
                Thread.onSpinWait();
            }
            boolean areThere = blobStore.isArriving(TICKET, Duration.ofDays(1));
            lock.unlock();

            assertThat(seal.get()).isInstanceOf(IOException.class);
            assertThat(areThere).as("its chunks are still there").isFalse();
        }
    }

    @Test
    void theyAreGoneAtTheVeryMomentThatItLetsGoOfItsLock() throws Exception {
        StoredFile file = store(content(BLOCK_BYTES));
        blobStore.delete(TICKET);
        blobStore.receive(TICKET, 0, ByteBuffer.wrap(content(BLOCK_BYTES)));
        var wereThere = new ArrayList<Boolean>();
        var watched = new ReentrantLock() {
            @Override
            public void unlock() {
                super.unlock();
                wereThere.add(blobStore.isArriving(TICKET, Duration.ofDays(1)));
            }
        };
        Field locks = BlobStore.class.getDeclaredField("sealLocks");
        locks.setAccessible(true);
        locks.set(blobStore, Collections.nCopies(((List<?>) locks.get(blobStore)).size(), watched));

        assertThatThrownBy(() -> blobStore.seal(file)).isInstanceOf(IOException.class);

        assertThat(wereThere).containsExactly(false);
    }

    private byte[] content(int size) {
        byte[] content = new byte[size];
        random.nextBytes(content);
        return content;
    }

    private StoredFile store(byte[] content) throws IOException {
        BlockChecksums sums = new BlockChecksums(TICKET);
        try (PartialFile draft = blobStore.draft(TICKET)) {
            for (int at = 0; at < content.length; at = (int) sums.size()) {
                ByteBuffer piece = ByteBuffer.wrap(content, at, Math.min(content.length - at, random.nextInt(50_000)));
                sums.add(piece);
                draft.append(piece);
            }
            draft.append(sums.trailer());
            StoredFile file = StoredFile.newBuilder()
                    .setTicket(TICKET)
                    .setSize(content.length)
                    .build();
            blobStore.seal(file, draft);
            return file;
        }
    }

    private void flip(int position) throws IOException {
        byte[] bytes = Files.readAllBytes(onlyFile());
        bytes[position] ^= 1;
        Files.write(onlyFile(), bytes);
    }

    private Path onlyFile() {
        return folder.resolve("hash-00/0000000000000000-0000000000000001-fffffffffffffffe");
    }
}
