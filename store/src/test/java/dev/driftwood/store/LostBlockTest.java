package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.MIB;
import static dev.driftwood.store.StoreRig.random;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.StoreRig.Node;
import dev.driftwood.store.object.StoreException;
import java.io.File;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A block that is damaged on every holder costs its readers that block, and the shard little else. */
class LostBlockTest extends StoreScenario {
    private static final byte[] CONTENT = random(MIB);

    @Test
    void aRepairSetsOffNoOtherRepair() throws IOException {
        Duration scrubPause = Duration.ofHours(1);
        a = rig.add("r0", 0, scrubPause);
        b = rig.add("r1", 0, scrubPause);
        c = rig.add("r2", 0, scrubPause);
        rig.setRoster(ids(a, b, c));
        for (Node voter : List.of(a, b, c)) {
            voter.store().start();
        }
        for (Node voter : List.of(a, b, c)) {
            eventually().until(() -> Files.exists(voter.objects().resolve("scrubbed/1")));
        }
        putOnAllThree(CONTENT);
        loseTheFirstBlocks();

        rig.setRoster(ids(a, b, c), outsider.id());
        outsider.store().start();

        eventually().until(outsider.groups()::mayBePromoted);
        assertThat(List.of(a, b, c)).allMatch(voter -> voter.count("damaged.files") == 0);
    }

    @Test
    void aFileIsRewrittenOnlyOnceItCanGainABlock() throws IOException {
        putOnAllThree(CONTENT);
        loseTheFirstBlocks();
        Path file = a.files().getFirst().toPath();
        Path original = Files.createLink(folder.resolve("original"), file);

        a.store().start();

        // The second report is news only once the first repair has ended.
        eventually().until(() -> a.count("damaged.files") >= 2);
        assertThat(Files.isSameFile(file, original)).as("the file is untouched").isTrue();
        b.flipBit(0);
        eventually().until(() -> a.count("repaired.files") == 1);
        assertThat(file).hasSameBinaryContentAs(b.files().getFirst().toPath());
    }

    @Test
    void readersOfALostBlockGetOneRepairInTenSeconds() throws IOException {
        putOnAllThree(CONTENT);
        loseTheFirstBlocks();
        long start = System.nanoTime();
        a.store().start();

        failToRead(a, 1, Duration.ofSeconds(5));

        long reports = (long) a.count("damaged.files");
        long rests = Duration.ofNanos(System.nanoTime() - start).dividedBy(Duration.ofSeconds(10));
        assertThat(reports).as("the first, and one that waits").isLessThanOrEqualTo(2 + rests);
    }

    @Test
    void readersOfLostBlocksDoNotHoldUpAPromotion() throws IOException {
        putOnAllThree(CONTENT);
        put(CONTENT);
        eventually()
                .until(() -> List.of(a, b, c).stream()
                        .allMatch(voter -> voter.files().size() == 2));
        loseTheFirstBlocks();
        rig.setRoster(ids(a, b, c), outsider.id());
        // So one file is reported again whenever the newcomer turns to the other.
        ThreadLocal<Boolean> isReading = ThreadLocal.withInitial(() -> false);
        outsider.groups().beforeEachLocalRead(() -> {
            if (!isReading.get()) {
                isReading.set(true);
                failToRead(outsider, 1, Duration.ofMillis(50));
                failToRead(outsider, 2, Duration.ofMillis(50));
                isReading.set(false);
            }
        });

        outsider.store().start();

        eventually().until(outsider.groups()::mayBePromoted);
        assertThat(outsider.files()).hasSize(2);
    }

    private static void failToRead(Node node, long version, Duration patience) {
        assertThatThrownBy(() -> node.store().read(NAME, version, 0, ByteBuffer.allocate(1), Deadline.after(patience)))
                .isInstanceOf(StoreException.Unavailable.class);
    }

    private void loseTheFirstBlocks() throws IOException {
        for (Node voter : List.of(a, b, c)) {
            for (File each : voter.files()) {
                try (var file = new RandomAccessFile(each, "rw")) {
                    file.write(CONTENT[0] ^ 1);
                }
            }
        }
    }
}
