package dev.driftwood.lab.store;

import static dev.driftwood.lab.store.Box.MIB;
import static dev.driftwood.lab.store.Box.eventually;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.Response;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Only {@code s2} scrubs, so what is mended on the others was found by a read. */
class DamagedFilesTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static LocalCluster cluster;
    private static Box box;
    private static Holder reader;
    private static Holder scrubber;

    @BeforeAll
    static void start() {
        cluster = LAB.create(ClusterSpec.of(3, 1).withSetting("store.scrub_pause", "1h"));
        cluster.node("s2").setSetting("store.scrub_pause", "1s");
        box = Box.on(cluster.start());
        reader = new Holder(cluster.node("s0"));
        scrubber = new Holder(cluster.node("s2"));
    }

    @Test
    void aReadThatFindsAFlippedBitIsServedFromAnotherCopyAndMendsThisOne() throws IOException {
        byte[] content = box.putOnEveryHolder("flipped", 3 * MIB);
        reader.flipBit(content, MIB + 5);

        Response range = reader.node().client().get("box/flipped", "Range", "bytes=" + MIB + "-" + (MIB + 9));

        assertThat(range.orThrow().body()).isEqualTo(Arrays.copyOfRange(content, MIB, MIB + 10));
        eventually().until(() -> reader.hasSoundCopy(content));
        assertThat(reader.metric("damaged_files_total")).isPositive();
    }

    @Test
    void aBitThatFlipsDuringADownloadDoesNotReachTheClient() throws IOException {
        byte[] content = box.putOnEveryHolder("midway", MIB);
        var download = reader.node().url().resolve("/box/midway").toURL().openConnection();
        download.setRequestProperty(
                "Authorization", "Bearer " + cluster.client().token());

        try (var body = download.getInputStream()) {
            reader.flipBit(content, MIB - 1);
            assertThat(body.readAllBytes()).isEqualTo(content);
        }
    }

    /** Its own thread reads the file into its own memory, where the damage must not stay. */
    @Test
    void aFunctionThatStreamsOverAFlippedBitSeesOnlySoundBytes() throws IOException {
        byte[] content = box.putOnEveryHolder("streamed", 3 * MIB);
        cluster.deployShippedFunctions("sample");
        List<Holder> holders = Holder.allOf(cluster);
        for (int i = 0; i < holders.size(); i++) {
            holders.get(i).flipBit(content, i * MIB + 5);
        }
        var crc = new CRC32();
        crc.update(content);

        var arguments = Map.of("source", "box/streamed", "offset", 0, "length", content.length);
        InvocationReply reply = Retrying.untilEnded(
                Duration.ofMinutes(1), () -> reader.node().client().invokeAs("streamed", "sample", arguments));

        assertThat(reply.result()).isEqualTo("%08x".formatted(crc.getValue()));
    }

    @Test
    void aTruncatedFileAndAMissingOneAreServedFromOtherCopiesAndMended() throws IOException {
        byte[] truncated = box.putOnEveryHolder("truncated", 3 * MIB);
        byte[] missing = box.putOnEveryHolder("missing", MIB);
        reader.truncate(truncated, MIB);
        Files.delete(reader.fileOf(missing).orElseThrow().toPath());

        assertThat(reader.node().client().get("box/truncated").orThrow().body()).isEqualTo(truncated);
        assertThat(reader.node().client().get("box/missing").orThrow().body()).isEqualTo(missing);
        eventually().until(() -> reader.hasSoundCopy(truncated) && reader.hasSoundCopy(missing));
    }

    @Test
    void scrubbingMendsAFileThatNobodyReads() throws IOException {
        byte[] content = box.putOnEveryHolder("unread", 2 * MIB);

        scrubber.flipBit(content, 2 * MIB - 1);

        eventually().until(() -> scrubber.hasSoundCopy(content));
    }

    /** So many versions of one key make its shard write a blob file at once. */
    @Test
    void scrubbingReplacesATableThatNobodyReads() throws IOException {
        for (int i = 0; i < 100; i++) {
            box.put("small", (50 << 10) + i);
        }
        byte[] last = box.put("small", 60 << 10);
        Path table = eventually()
                .until(DamagedFilesTest::largeTable, Optional::isPresent)
                .orElseThrow();

        // Parity would mend a single bit in place, if that were quicker than asking the other holders.
        try (var file = new RandomAccessFile(table.toFile(), "rw")) {
            file.seek(MIB);
            file.write(new byte[MIB]);
        }

        eventually().until(() -> Files.exists(table.resolveSibling("").resolveSibling("damaged")));
        assertThat(scrubber.node().log()).contains(table.getFileName() + " fails its check");
        assertThat(box.get(scrubber.node(), "small")).isEqualTo(last);
    }

    private static Optional<Path> largeTable() throws IOException {
        try (Stream<Path> files = Files.walk(scrubber.node().dataDir())) {
            return files.filter(file ->
                            file.toString().endsWith(".blob") && file.toFile().length() > 2 * MIB)
                    .findAny();
        } catch (UncheckedIOException _) {
            // Something was deleted during the walk.
            return Optional.empty();
        }
    }

    @Test
    void threeCopiesThatAreAllDamagedMakeThreeSoundOnes() throws IOException {
        byte[] content = box.putOnEveryHolder("everywhere", 4 * MIB);
        List<Holder> holders = Holder.allOf(cluster);
        for (int i = 0; i < holders.size(); i++) {
            holders.get(i).flipBit(content, (i + 1) * MIB);
        }

        for (LabNode node : cluster.nodes()) {
            assertThat(node.client().get("box/everywhere").orThrow().body()).isEqualTo(content);
        }
        eventually().until(() -> holders.stream().allMatch(holder -> holder.hasSoundCopy(content)));
    }
}
