package dev.driftwood.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One node, whose data folder is a small file system of its own. */
class UndeleteOnFullDisksTest {
    private static final int MIB = 1 << 20;
    private static final int DISK_BYTES = 512 * MIB;
    private static final int RESERVE_BYTES = DISK_BYTES / 4;
    private static final int AMPLE_BYTES = DISK_BYTES / 16;
    private static final int OBJECT_BYTES = 6 * MIB;
    private static final int OBJECTS = 40;
    private static final String LONG_AGO = "2020-01-01T00:00:00Z";

    private final Terminal terminal = new Terminal();
    private LocalCluster cluster;
    private Path disk;
    private NodeClient node;

    @BeforeEach
    void start() {
        cluster = LocalCluster.createDetached(
                terminal.dir(),
                ClusterSpec.of(1, 0).withSetting("store.keep_replaced", "1s").withSetting("store.upload_life", "8s"));
        disk = Folders.create(cluster.nodes().getFirst().dataDir());
        assumeTrue(
                ExternalCommand.of("mount", "-t", "tmpfs", "-o", "size=" + DISK_BYTES, "small", disk.toString())
                        .succeeds(),
                "mounting needs root");
        node = cluster.start().client();
        node.createBucket("box").orThrow();
    }

    @AfterEach
    void end() {
        cluster.killAll();
        ExternalCommand.of("umount", "--lazy", disk.toString()).run();
        terminal.close();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void moreComesBackThanTheDiskHasRoomFor(boolean isVersioned) {
        if (isVersioned) {
            String enabled = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>";
            node.send("PUT", "/box?versioning", BodyPublishers.ofString(enabled))
                    .orThrow();
        }
        String before = putAllAndDeleteThem();

        assertThat(terminal.succeeds("undelete", "box", "--at", before).out()).contains(OBJECTS + " restored");

        assertReadableFrom(0);
    }

    @Test
    void anUploadThatCouldNeverFitCostsNoKeptDelete() {
        putAllAndDeleteThem();

        assertThat(upload(400)).isEqualTo(507);
        awaitCollection();

        assertThat(kept()).hasSize(OBJECTS);
    }

    @Test
    void aLargeUploadThatOnlyKeptDeletesKeepOutGetsItsRoom() throws IOException {
        putAllAndDeleteThem();
        long lacking = 200 * MIB
                + RESERVE_BYTES
                + AMPLE_BYTES
                - Files.getFileStore(disk).getUsableSpace();
        int needed = Math.toIntExact(Math.ceilDiv(lacking, OBJECT_BYTES));

        assertThat(upload(200)).isEqualTo(507);
        await().atMost(Duration.ofMinutes(1)).until(() -> kept().size() < OBJECTS);
        awaitCollection();

        assertThat(kept())
                .hasSizeBetween(OBJECTS - needed - 1, OBJECTS - needed + 1)
                .endsWith(key(OBJECTS - 1));
        assertThat(upload(200)).isEqualTo(200);
    }

    @Test
    void onlyTheOldestGoAndOnlyAsManyAsAreNeeded() throws IOException {
        putAllAndDeleteThem();
        int needed = 3;
        int free = RESERVE_BYTES + AMPLE_BYTES - needed * OBJECT_BYTES + OBJECT_BYTES / 2;
        assertThat(Files.getFileStore(disk).getTotalSpace()).isEqualTo(DISK_BYTES);

        Files.write(
                disk.resolve("filler"), new byte[(int) (Files.getFileStore(disk).getUsableSpace() - free)]);
        await().atMost(Duration.ofMinutes(1)).until(() -> kept().size() <= OBJECTS - needed);
        awaitCollection();

        assertThat(kept())
                .isEqualTo(IntStream.range(needed, OBJECTS)
                        .mapToObj(UndeleteOnFullDisksTest::key)
                        .toList());
        assertThat(terminal.fails("undelete", "box", "--at", LONG_AGO)).contains("may no longer be kept");
        assertReadableFrom(needed);
    }

    private int upload(int mib) {
        var body = BodyPublishers.ofByteArrays(Collections.nCopies(mib, new byte[MIB]));
        return node.send("PUT", "/box/huge", BodyPublishers.fromPublisher(body, (long) mib * MIB))
                .status();
    }

    /** Returns a time at which they all existed. */
    private String putAllAndDeleteThem() {
        IntStream.range(0, OBJECTS)
                .forEach(i -> node.put("box/" + key(i), content(i)).orThrow());
        String before = UndeleteTest.moment();
        IntStream.range(0, OBJECTS).forEach(i -> node.delete("box/" + key(i)).orThrow());
        return before;
    }

    /** A file that is written and replaced now goes only after many ticks and passes of the collector. */
    private void awaitCollection() {
        int bytes = 300_000;
        await().atMost(Duration.ofMinutes(1))
                .until(() -> node.put("box/passing", new byte[bytes]).ok());
        node.put("box/passing", "small").orThrow();
        await().atMost(Duration.ofMinutes(1)).ignoreExceptions().until(() -> {
            try (var files = Files.walk(disk)) {
                return files.filter(file -> file.toString().contains("/hash-"))
                        .noneMatch(file ->
                                file.toFile().length() >= bytes && file.toFile().length() < MIB);
            }
        });
    }

    private List<String> kept() {
        return node.send("GET", "/v1/backup/deleted/box").orThrow().json().findValuesAsText("key");
    }

    private void assertReadableFrom(int first) {
        IntStream.range(first, OBJECTS)
                .forEach(i ->
                        assertThat(node.get("box/" + key(i)).orThrow().body()).isEqualTo(content(i)));
    }

    private static String key(int number) {
        return "photo%02d".formatted(number);
    }

    private static byte[] content(int number) {
        byte[] bytes = new byte[OBJECT_BYTES];
        new Random(number).nextBytes(bytes);
        return bytes;
    }
}
