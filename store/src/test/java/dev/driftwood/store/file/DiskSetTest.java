package dev.driftwood.store.file;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.driftwood.base.VirtualClock;
import dev.driftwood.store.wire.StoredFile;
import dev.driftwood.store.wire.Ticket;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.AnnotatedElementContext;
import org.junit.jupiter.api.extension.ExtensionContext;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.api.io.TempDirFactory;

class DiskSetTest {
    private static final int FILES = 120;

    @TempDir
    Path folder;

    private Path second;
    private Path third;

    @BeforeEach
    void mountDisks() throws IOException {
        second = Files.createDirectory(folder.resolve("second"));
        third = Files.createDirectory(folder.resolve("third"));
        Files.createFile(second.resolve("new-disk"));
        Files.createFile(third.resolve("new-disk"));
    }

    @Test
    void filesAreSpreadOverTheDisks() throws IOException {
        BlobStore store = open(second, third);
        List<StoredFile> files = fill(store);

        assertEachDiskHasAShare();
        assertReadable(store, files);
    }

    @Test
    void aFolderThatGainsDisksKeepsItsFilesAndThenSharesThemOut() throws IOException {
        List<StoredFile> files = fill(open());

        BlobStore store = open(second, third);
        assertReadable(store, files);
        for (StoredFile file : files) {
            store.rebalance(file);
        }

        assertEachDiskHasAShare();
        assertReadable(store, files);
        assertReadable(open(third, second), files);
    }

    @Test
    void aDiskThatGoesTakesOnlyItsOwnFilesAndLeavesNoSpareCopyWhenItReturns() throws IOException {
        BlobStore store = open(second, third);
        List<StoredFile> files = fill(store);
        int held = filesIn(third).size();

        Path away = Files.move(third, folder.resolve("away"));
        store.disks().check().join();
        assertThat(store.disks().outOfService()).isEqualTo(1);
        assertThat(files).filteredOn(store::isAbsent).hasSize(held);
        assertReadable(store, fill(store));
        assertThat(third).doesNotExist();

        Files.move(away, third);
        store.disks().check().join();
        assertThat(store.disks().outOfService()).isZero();
        for (StoredFile file : files) {
            store.rebalance(file);
        }
        assertEachDiskHasAShare();
        assertReadable(store, files);
    }

    @Test
    void aMountPointWithoutItsDiskTakesNoFilesUntilTheOperatorCallsItNew() throws IOException {
        BlobStore running = open(second);
        Files.move(second, folder.resolve("away"));
        Files.createDirectory(second);
        running.disks().check().join();
        running.disks().check().join();
        assertThat(running.disks().outOfService()).isEqualTo(1);

        BlobStore restarted = open(Files.createSymbolicLink(folder.resolve("respelt"), second));
        assertReadable(restarted, fill(restarted));
        assertThat(second).isEmptyDirectory();

        Path consent = Files.createFile(second.resolve("new-disk"));
        restarted.disks().check().join();
        assertThat(restarted.disks().outOfService()).isZero();
        assertThat(consent).doesNotExist();
    }

    /** It is neither the system's file system, nor that of the data folder. */
    static final class InSharedMemory implements TempDirFactory {
        @Override
        public Path createTempDirectory(AnnotatedElementContext element, ExtensionContext test) throws IOException {
            return Files.createTempDirectory(Path.of("/dev/shm"), "driftwood-");
        }
    }

    @Test
    void aMountPointWithoutItsDiskTakesNoFilesOnAFirstStartEither(@TempDir(factory = InSharedMemory.class) Path bare)
            throws IOException {
        BlobStore store = open(bare);

        assertReadable(store, fill(store));
        assertThat(store.disks().outOfService()).isEqualTo(1);
        assertThat(bare).isEmptyDirectory();
    }

    @Test
    void aDiskThatFailsASyncReturnsAfterARestThatDoubles() throws IOException {
        var clock = new VirtualClock(0);
        var disk = new ExtraDisk(second.resolve("objects"), 0, () -> {}, clock);
        disk.check().join();

        for (int restSeconds : List.of(10, 20, 40)) {
            FileSyncs syncs = disk.inService().orElseThrow().syncs;
            // Linux refuses to sync this device.
            assertThatThrownBy(() -> syncs.sync(Path.of("/dev/null"))).hasMessageContaining("could not sync");

            clock.sleep(Duration.ofSeconds(restSeconds - 1));
            disk.check().join();
            assertThat(disk.inService()).isEmpty();

            clock.sleep(Duration.ofSeconds(1));
            disk.check().join();
            assertThat(disk.inService()).isPresent();
            assertThatThrownBy(() -> syncs.sync(second)).hasMessageContaining("an earlier sync has failed");
        }
    }

    /** Opening a pipe waits in the kernel for its other end, as a call to a silent disk does. */
    @Test
    void nobodyGoesOnWaitingForADiskThatHasBeenGivenUp() throws Exception {
        BlobStore store = open(second);
        StoredFile file = fill(store).stream()
                .filter(each -> store.pathOf(each.getTicket()).startsWith(second))
                .findAny()
                .orElseThrow();
        Path silent = store.pathOf(file.getTicket());
        Files.delete(silent);
        assertThat(new ProcessBuilder("mkfifo", silent.toString()).start().waitFor())
                .isZero();
        var waits = new ArrayList<FutureTask<Boolean>>();
        for (BlobStore.Step step : List.<BlobStore.Step>of(
                () -> store.makeDurable(file),
                () -> store.openInBackground(file).verify(0, 1))) {
            waits.add(new FutureTask<>(() -> {
                step.run();
                return true;
            }));
            Thread.ofPlatform().daemon().start(waits.getLast());
        }
        await().atMost(Duration.ofMinutes(1))
                .until(() -> isAnyThreadIn("FileSyncs.sync") && isAnyThreadIn("DirectFile.<init>"));

        Path away = Files.move(second, folder.resolve("away"));
        store.disks().check().join();

        try {
            for (FutureTask<Boolean> wait : waits) {
                assertThatThrownBy(() -> wait.get(30, TimeUnit.SECONDS)).hasCauseInstanceOf(IOException.class);
            }
        } finally {
            new RandomAccessFile(away.resolve(second.relativize(silent)).toFile(), "rw").close();
        }
    }

    @Test
    void norDoesAnybodyTouchItForADraftOrForAFileThatIsBeingDeleted() throws Exception {
        BlobStore store = open(second);
        var ticket = fill(store).stream()
                .map(StoredFile::getTicket)
                .filter(each -> store.pathOf(each).startsWith(second))
                .findAny()
                .orElseThrow();
        Disk disk = store.disks().holding(ticket);
        try (var draft = new PartialFile(disk, disk.syncs)) {
            draft.append(ByteBuffer.wrap(new byte[] {7}));
            ByteBuffer read = ByteBuffer.allocate(1);
            draft.read(0, read);
            assertThat(read.flip().get()).isEqualTo((byte) 7);
            BlobStore.Step deletion = store.detach(ticket);

            disk.calls.giveUp();

            for (BlobStore.Step step :
                    List.<BlobStore.Step>of(deletion, () -> draft.read(0, read.clear()), () -> draft.demandRoom(1))) {
                assertThatThrownBy(step::run).isInstanceOf(DiskTooSlowException.class);
            }
        }
    }

    private static boolean isAnyThreadIn(String method) {
        return Thread.getAllStackTraces().values().stream()
                .anyMatch(stack -> Arrays.toString(stack).contains(method));
    }

    @Test
    void aSpareCopyStaysWhileTheOneThatIsReadIsDamaged() throws IOException {
        List<StoredFile> files = fill(open(second));
        fill(open());
        for (Path copy : filesIn(second)) {
            Files.write(copy, new byte[(int) Files.size(copy)]);
        }

        BlobStore store = open(second);
        for (StoredFile file : files) {
            store.rebalance(file);
        }

        assertReadable(open(), files);
    }

    @Test
    void damageIsBlamedOnTheDiskThatHasTheFile() throws IOException {
        List<StoredFile> files = fill(open());
        for (Path copy : filesIn(folder)) {
            Files.write(copy, new byte[(int) Files.size(copy)]);
        }

        BlobStore store = open(second);
        for (StoredFile file : files) {
            assertThatThrownBy(() -> store.open(file).read(0, ByteBuffer.allocate(1)))
                    .hasMessageContaining(folder.resolve("main").toString());
        }
    }

    @Test
    void oneDiskUnderTwoNamesCountsOnce() throws IOException {
        List<StoredFile> files = fill(open(second));

        BlobStore store = open(second, Files.createSymbolicLink(folder.resolve("alias"), second));
        for (StoredFile file : files) {
            store.rebalance(file);
        }

        assertThat(store.disks().outOfService()).isEqualTo(1);
        assertReadable(store, files);
    }

    @Test
    void anotherDataFolderOnTheSameDiskSeesNoneOfItsFiles() throws Exception {
        fill(open(second));
        var other = new BlobStore(
                new DiskFolders(folder.resolve("other"), List.of(second)), 0, new BufferPool(0, 0, () -> 0));

        List<Ticket> seen = new ArrayList<>();
        other.visit(seen::addAll);

        assertThat(seen).isEmpty();
    }

    @Test
    void aRetiredMembersFilesAreKeptOnEveryDiskForAsLongAsItsTables() throws IOException {
        BlobStore store = open(second);
        List<StoredFile> files = fill(store);
        var folders = new DiskFolders(folder.resolve("main"), List.of(second));
        Path retired = folder.resolve("retired");
        Files.createDirectories(retired.resolve("groups"));

        RetiredMemberFileLinks.keep(folders, retired);
        for (StoredFile file : files) {
            store.delete(file.getTicket());
        }
        RetiredMemberFileLinks.keepOnly(folders, List.of(retired));
        assertThat(filesIn(folder)).hasSize(FILES);

        RetiredMemberFileLinks.keepOnly(folders, List.of());
        assertThat(filesIn(second)).isEmpty();
    }

    private BlobStore open(Path... extra) throws IOException {
        return new BlobStore(
                new DiskFolders(folder.resolve("main"), List.of(extra)),
                0,
                new BufferPool(0, 0, 1 + extra.length, () -> 0));
    }

    private void assertEachDiskHasAShare() throws IOException {
        assertThat(filesIn(folder)).hasSize(FILES);
        for (Path disk : List.of(folder.resolve("main"), second, third)) {
            assertThat(filesIn(disk)).hasSizeGreaterThan(FILES / 12);
        }
    }

    private static void assertReadable(BlobStore store, List<StoredFile> files) throws IOException {
        for (StoredFile file : files) {
            ByteBuffer content = ByteBuffer.allocate(Long.BYTES);
            store.open(file).read(0, content);
            assertThat(content.getLong(0)).isEqualTo(file.getTicket().getNonce());
            assertThat(store.confirm(file)).isTrue();
        }
    }

    private static List<Path> filesIn(Path disk) throws IOException {
        try (Stream<Path> paths = Files.walk(disk)) {
            return paths.filter(
                            path -> Files.isRegularFile(path) && path.toString().contains("/hash-"))
                    .toList();
        }
    }

    /** Each file holds its own nonce, and arrives in two chunks. */
    private static List<StoredFile> fill(BlobStore store) throws IOException {
        List<StoredFile> files = new ArrayList<>();
        for (long nonce = 1; nonce <= FILES; nonce++) {
            Ticket ticket = Ticket.newBuilder().setNonce(nonce).build();
            ByteBuffer content = ByteBuffer.allocate(Long.BYTES).putLong(0, nonce);
            var sums = new BlockChecksums(ticket);
            sums.add(content);
            store.receive(ticket, 0, content);
            store.receive(ticket, Long.BYTES, sums.trailer());
            files.add(StoredFile.newBuilder()
                    .setTicket(ticket)
                    .setSize(Long.BYTES)
                    .build());
            store.seal(files.getLast());
        }
        return files;
    }
}
