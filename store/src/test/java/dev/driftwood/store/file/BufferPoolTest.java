package dev.driftwood.store.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.store.wire.StoredFile;
import dev.driftwood.store.wire.Ticket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.Callable;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class BufferPoolTest {
    private static final int MIB = 1 << 20;
    private static final int CAPACITY = 16 * MIB;
    private static final int CACHE = 12 * MIB;

    private final AtomicLong now = new AtomicLong();
    private final BufferPool pool = new BufferPool(CAPACITY, CACHE, now::get);
    private final Map<StoredFile, byte[]> contents = new HashMap<>();
    private final BlobStore blobStore;

    BufferPoolTest(@TempDir Path folder) throws IOException {
        blobStore = new BlobStore(new DiskFolders(folder), 0, pool);
    }

    @Test
    void aHotFileIsReadFromTheDiskOnceWhileColdOnesStreamPast() throws IOException {
        StoredFile hot = store(2 * MIB);
        read(hot);
        read(hot);
        for (StoredFile cold : store(20, 2 * MIB)) {
            read(cold);
        }
        read(hot);

        assertThat(blobStore.bytesRead()).isEqualTo(21 * 2 * MIB);
        assertThat(bytesInMemory()).isEqualTo(CACHE);
    }

    @Test
    void whatWasLoadedForAReaderStaysUntilItIsReadOrHasWaitedTooLong() throws IOException {
        StoredFile awaited = store(2 * MIB);
        assertThat(blobStore.open(awaited).load(0, 2 * MIB, ChecksumVerifyingFile::endless))
                .isTrue();
        read(store(30 * MIB));
        assertThat(blobStore.open(awaited).isInMemory(0, 2 * MIB)).isTrue();

        now.addAndGet(Duration.ofSeconds(3).toNanos());
        read(store(30 * MIB));

        assertThat(blobStore.open(awaited).isInMemory(0, 1)).isFalse();
    }

    @Test
    void readersWhoWaitAtTheSameTimeShareOneReadAndLeaveNoMoreThanTheCacheHolds() throws IOException {
        StoredFile shared = store(2 * MIB);
        blobStore.open(shared).prefetch(0, 2 * MIB, Optional.empty());
        blobStore.open(shared).expectReader(0, 2 * MIB);
        read(shared);
        read(store(30 * MIB));
        assertThat(blobStore.open(shared).isInMemory(0, 2 * MIB)).isTrue();

        read(shared);
        assertThat(bytesInMemory()).isEqualTo(CACHE);
    }

    @Test
    void memoryThatIsLentHoldsNothing() throws IOException {
        StoredFile file = store(CACHE);
        read(file);

        pool.lend(CAPACITY / 2);
        assertThat(bytesInMemory()).isEqualTo(CAPACITY / 2);

        pool.lend(0);
        read(file);
        assertThat(bytesInMemory()).isEqualTo(CACHE);
    }

    @Test
    void aNodeWithManyReplicasCachesLess() throws IOException {
        read(store(CACHE));

        pool.makeRoomFor(20);
        assertThat(bytesInMemory()).isEqualTo(CACHE);

        pool.makeRoomFor(200);
        pool.lend(0);
        assertThat(bytesInMemory()).isLessThan(CACHE);
    }

    @Test
    void aFileThatWasCutShortDoesNotShowWhatItsSlotHeldBefore() throws IOException {
        StoredFile file = store(Frame.BYTES);
        read(file);
        Path path = blobStore.pathOf(file.getTicket());
        pool.forget(path);
        Files.write(path, new byte[0]);
        ByteBuffer into = ByteBuffer.allocate(Frame.BYTES);

        assertThatThrownBy(() -> blobStore.open(file).read(0, into)).isInstanceOf(DamagedFileException.class);
        assertThat(into.array()).containsOnly(0);
    }

    @Test
    void aScrubSeesTheDiskAndNotTheCache() throws IOException {
        StoredFile file = store(MIB);
        read(file);
        byte[] onDisk = Files.readAllBytes(blobStore.pathOf(file.getTicket()));
        onDisk[5] ^= 1;
        Files.write(blobStore.pathOf(file.getTicket()), onDisk);

        assertThat(blobStore.confirm(file)).isFalse();
        read(file);
    }

    @Test
    void readersThatNeedFarMoreThanThePoolAllGetTheirOwnBytesAndLeakNoSlot() throws Exception {
        List<StoredFile> files = store(12, 5 * MIB + 123);
        List<Callable<Boolean>> readers = new ArrayList<>();
        for (int seed = 0; seed < 64; seed++) {
            var random = new Random(seed);
            readers.add(() -> {
                for (int i = 0; i < 20; i++) {
                    act(files.get(random.nextInt(files.size())), random);
                }
                return true;
            });
        }
        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (var reader : threads.invokeAll(readers)) {
                assertThat(reader.get()).isTrue();
            }
        }

        // A scrub queues behind all that is left. Up to half of the least pool may still be at the disk.
        assertThat(blobStore.confirm(files.getFirst())).isTrue();
        files.forEach(file -> pool.forget(blobStore.pathOf(file.getTicket())));
        pool.lend(0);
        read(store(CACHE));
        assertThat(bytesInMemory()).isEqualTo(CACHE);
    }

    private void act(StoredFile file, Random random) throws IOException {
        int from = random.nextInt((int) file.getSize());
        int length = Math.min(random.nextInt(MIB), (int) file.getSize() - from);
        switch (random.nextInt(9)) {
            case 0 -> pool.lend(random.nextInt(CAPACITY));
            case 1 -> pool.forget(blobStore.pathOf(file.getTicket()));
            case 2 -> blobStore.open(file).prefetch(from, file.getSize(), Optional.empty());
            case 3 -> blobStore.openInBackground(file).verify(from, length);
            default -> read(file, from, length);
        }
    }

    private long bytesInMemory() {
        return contents.keySet().stream()
                .mapToLong(file ->
                        file.getSize() - pool.bytesMissing(blobStore.pathOf(file.getTicket()), 0, file.getSize()))
                .sum();
    }

    private void read(StoredFile file) throws IOException {
        read(file, 0, (int) file.getSize());
    }

    private void read(StoredFile file, int from, int length) throws IOException {
        ByteBuffer into = ByteBuffer.allocate(length);
        blobStore.open(file).read(from, into);
        assertThat(into.flip()).isEqualTo(ByteBuffer.wrap(contents.get(file), from, length));
    }

    private List<StoredFile> store(int count, int size) throws IOException {
        List<StoredFile> files = new ArrayList<>();
        while (files.size() < count) {
            files.add(store(size));
        }
        return files;
    }

    private StoredFile store(int size) throws IOException {
        StoredFile file = StoredFile.newBuilder()
                .setTicket(Ticket.newBuilder().setNonce(contents.size()))
                .setSize(size)
                .build();
        byte[] content = new byte[size];
        new Random(contents.size()).nextBytes(content);
        var sums = new BlockChecksums(file.getTicket());
        sums.add(ByteBuffer.wrap(content));
        try (PartialFile draft = blobStore.draftInBackground(file.getTicket())) {
            draft.append(ByteBuffer.wrap(content));
            draft.append(sums.trailer());
            blobStore.seal(file, draft);
        }
        contents.put(file, content);
        return file;
    }
}
