package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.MIB;
import static dev.driftwood.store.StoreRig.random;
import static dev.driftwood.store.file.ChecksummedBlobFormat.BLOCK_BYTES;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.StoreRig.Node;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.peer.FileService;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RepairTest extends StoreScenario {
    private static final byte[] CONTENT = random(2 * MIB);
    private static final Duration TIME_TO_SWEEP = Duration.ofSeconds(4);

    @Test
    void scrubbingMendsAFlippedBitWithOneChunk() throws IOException {
        putOnAllThree(CONTENT);
        a.flipBit(MIB);

        a.store().start();

        eventually().until(() -> a.count("repaired.files") == 1);
        assertThat(a.count("repaired.bytes")).isEqualTo(FileService.CHUNK_BYTES);
        assertThat(a.files().getFirst()).hasSameBinaryContentAs(b.files().getFirst());
    }

    @Test
    void aStallDoesNotPutOffTheCollectionOfGarbage() {
        putOnAllThree(CONTENT);
        var stalls = new AtomicInteger();
        a.groups().beforeEachLocalRead(() -> {
            if (Thread.currentThread().getName().equals("store-sweep") && stalls.getAndIncrement() == 0) {
                Deadline.after(TIME_TO_SWEEP).pause(TIME_TO_SWEEP);
            }
        });

        a.store().start();

        eventually().alias("the next pass").until(() -> stalls.get() > 1);
        put(new byte[1]);
        rig.ageEverything();
        eventually().until(() -> a.files().isEmpty());
    }

    @Test
    void aNewcomerIsFitOnlyOnceItHasEveryFile() throws IOException {
        putOnAllThree(CONTENT);
        List<Node> voters = List.of(a, b, c);
        a.flipBit(MIB);
        b.flipBit(MIB);
        // The third can say nothing of its copy for now.
        Path third = c.files().getFirst().toPath();
        Files.delete(third);
        Files.createDirectory(third);
        rig.setRoster(ids(a, b, c), outsider.id());
        outsider.store().start();

        eventually().until(() -> outsider.count("repaired.bytes") > MIB);
        eventually().until(outsider.groups()::isBehind);
        assertThat(outsider.groups().mayBePromoted()).as("after a failed fetch").isFalse();

        b.flipBit(MIB);
        eventually().until(outsider.groups()::mayBePromoted);
        assertThat(outsider.groups().isBehind()).isFalse();
        voters.forEach(Node::kill);
        assertThat(outsider.read(NAME)).isEqualTo(CONTENT);
    }

    @Test
    void aFileThatNoVoterHasDoesNotKeepTheShardAtOneCopy() throws IOException {
        putOnAllThree(CONTENT);
        Files.delete(a.files().getFirst().toPath());
        b.kill();
        c.kill();

        rig.setRoster(ids(a), outsider.id());
        outsider.store().start();

        eventually().until(outsider.groups()::mayBePromoted);
    }

    @Test
    void aNewcomerWalksMoreFilesThanItCanHoldInMind() {
        int count = 1400;
        rig.setRoster(ids(a));
        rig.crampAHolder();
        for (int i = 0; i < count; i++) {
            a.store().write(putting(random(1)), StoreRig.deadline());
        }
        rig.setRoster(ids(a), b.id());

        b.store().start();

        eventually().until(b.groups()::mayBePromoted);
        assertThat(b.files()).hasSize(count);
    }

    @Test
    void aNewcomerThatRestartsReadsNoFileAgainUntilItsRosterChanges() throws IOException {
        putOnAllThree(CONTENT);
        Node newcomer = rig.add("r3");
        rig.setRoster(ids(a, b, c), newcomer.id());
        newcomer.store().start();
        eventually().until(newcomer.groups()::mayBePromoted);

        Node restarted = rig.restart(newcomer);
        restarted.store().start();

        eventually().until(restarted.groups()::mayBePromoted);
        var read = restarted.meters().get("driftwood.store.disk.read.bytes").functionCounter();
        assertThat(read.count()).isZero();
        rig.setRoster(ids(a, b), newcomer.id());
        eventually().until(restarted.groups()::mayBePromoted);
        assertThat(read.count()).isGreaterThanOrEqualTo(CONTENT.length);
    }

    @Test
    void aNewMemberOnAnOldDiskFetchesOnlyWhatFailsItsChecksums() throws IOException {
        putOnAllThree(CONTENT);
        c.flipBit(0);
        rig.setRoster(ids(a, b), c.id());

        c.store().start();

        eventually().until(c.groups()::mayBePromoted);
        assertThat(c.files().getFirst()).hasSameBinaryContentAs(a.files().getFirst());
        assertThat(c.count("repaired.bytes")).isEqualTo(FileService.CHUNK_BYTES);
    }

    @Test
    void fitnessUnderOneRosterSaysNothingOfTheNext() {
        rig.setRoster(ids(a, b), c.id());
        c.store().start();
        eventually().until(c.groups()::mayBePromoted);
        c.store().close();

        rig.setRoster(ids(a, outsider), c.id());

        assertThat(c.groups().mayBePromoted()).isFalse();
    }

    @Test
    void aNodeDropsTheFilesOfAShardThatHasLeftIt() {
        putOnAllThree(CONTENT);
        rig.setRoster(ids(a, b));

        List.of(a, c).forEach(node -> node.store().start());

        eventually().until(() -> c.files().isEmpty());
        assertThat(a.files()).hasSize(1);
    }

    /** All hashes would look like one range to it, and one shard's word would pass for every shard's. */
    @Test
    void aNodeThatHasNoMapYetDropsNothing() throws IOException {
        putOnAllThree(CONTENT);
        Node lost = rig.add("a");
        Path file = lost.objects()
                .resolve(c.objects().relativize(c.files().getFirst().toPath()));
        Files.createDirectories(file.getParent());
        Files.copy(c.files().getFirst().toPath(), file);

        lost.store().start();

        eventually().during(Duration.ofSeconds(3)).until(() -> Files.exists(file));
        rig.setRoster(ids(a, b, c));
        eventually().until(() -> !Files.exists(file));
    }

    @Test
    void damageInDifferentBlocksOfOneChunkIsMended() throws IOException {
        putOnAllThree(CONTENT);
        byte[] sound = Files.readAllBytes(a.files().getFirst().toPath());
        a.flipBit(MIB);
        b.flipBit(MIB + BLOCK_BYTES);
        c.flipBit(MIB + 2 * BLOCK_BYTES);

        a.store().start();

        eventually().until(() -> a.count("repaired.files") == 1);
        assertThat(a.files().getFirst()).hasBinaryContent(sound);
    }

    @Test
    void aBlockThatIsDamagedEverywhereCostsANewcomerOnlyThatBlock() throws IOException {
        putOnAllThree(CONTENT);
        for (Node voter : List.of(a, b, c)) {
            voter.flipBit(MIB);
        }
        rig.setRoster(ids(a, b, c), outsider.id());
        outsider.store().start();
        eventually().until(outsider.groups()::mayBePromoted);

        List.of(a, b, c).forEach(Node::kill);
        ByteBuffer rest = ByteBuffer.allocate(MIB - BLOCK_BYTES);
        outsider.store().read(NAME, 1, MIB + BLOCK_BYTES, rest, StoreRig.deadline());
        assertThat(rest.array()).isEqualTo(Arrays.copyOfRange(CONTENT, MIB + BLOCK_BYTES, 2 * MIB));
        assertThatThrownBy(() -> outsider.store()
                        .read(NAME, 1, MIB, ByteBuffer.allocate(1), Deadline.after(Duration.ofMillis(300))))
                .isInstanceOf(StoreException.Unavailable.class);
    }

    @Test
    void aSilentVoterIsWaitedForUntilItIsDeclaredLost() throws IOException {
        putOnAllThree(CONTENT);
        a.flipBit(MIB);
        b.flipBit(MIB);
        c.kill();
        rig.setRoster(ids(a, b, c), outsider.id());
        outsider.store().start();
        eventually().until(outsider.groups()::isBehind);
        assertThat(outsider.groups().mayBePromoted()).isFalse();

        rig.declareLost(c);
        rig.setRoster(ids(a, b, c), outsider.id());
        eventually().until(outsider.groups()::mayBePromoted);
    }

    @Test
    void aBlockThatOnlyAReplacedVoterHasIsFetchedWhenThatReturns(@TempDir Path away) throws IOException {
        putOnAllThree(CONTENT);
        a.flipBit(MIB);
        b.flipBit(MIB);
        // The third can say nothing of its copy for now.
        Path third = c.files().getFirst().toPath();
        Path sound = Files.move(third, away.resolve("sound"));
        Files.createDirectory(third);
        rig.declareLost(c);
        rig.setRoster(ids(a, b, c), outsider.id());
        outsider.store().start();
        eventually().until(outsider.groups()::mayBePromoted);
        rig.setRoster(ids(a, b, outsider));

        Files.delete(third);
        Files.move(sound, third);
        rig.declareReturned(c);
        rig.setRoster(ids(a, b, outsider));
        c.store().start();

        eventually().until(() -> outsider.count("repaired.files") == 1);
        List.of(a, b, c).forEach(Node::kill);
        assertThat(outsider.read(NAME)).isEqualTo(CONTENT);
    }

    @Test
    void aReplacedVoterKeepsItsFilesWhileAHolderWaitsForThemOrIsSilent(@TempDir Path away) throws IOException {
        Path sound = replaceTheVoterThatHasTheOnlySoundBlock(away);
        outsider.store().close();

        bringBack(sound, a, b, outsider);

        eventually().during(TIME_TO_SWEEP).until(() -> c.files().size() == 1);
        outsider.kill();
        eventually().during(TIME_TO_SWEEP).until(() -> c.files().size() == 1);
    }

    @Test
    void aReplacedVoterDropsItsFilesOnceItsBlockHasBeenFetched(@TempDir Path away) throws IOException {
        bringBack(replaceTheVoterThatHasTheOnlySoundBlock(away), a, b, outsider);

        eventually().until(() -> c.files().isEmpty());
        assertThat(outsider.read(NAME)).isEqualTo(CONTENT);
    }

    @Test
    void aBlockThatOnlyAReplacedVoterHasOutlastsAnotherMove(@TempDir Path away) throws IOException {
        Path sound = replaceTheVoterThatHasTheOnlySoundBlock(away);
        Node next = rig.add("r2");
        rig.setRoster(ids(a, b, outsider), next.id());
        next.store().start();
        eventually().until(next.groups()::mayBePromoted);
        outsider.kill();

        bringBack(sound, a, b, next);

        eventually().until(() -> c.files().isEmpty());
        List.of(a, b, c).forEach(Node::kill);
        assertThat(next.count("repaired.files"))
                .as("files with all blocks fetched")
                .isOne();
        assertThat(next.read(NAME)).isEqualTo(CONTENT);
    }

    @Test
    void aNodeThatHasLeftGivesBackABlockThatWasDamagedOnEveryVoterAfterwards() throws IOException {
        putOnAllThree(CONTENT);
        rig.setRoster(ids(a, b));
        a.flipBit(MIB);
        Files.delete(b.files().getFirst().toPath());

        List.of(a, c).forEach(node -> node.store().start());

        eventually().until(() -> c.files().isEmpty());
        assertThat(a.store().read(NAME, 1, MIB, ByteBuffer.allocate(1), Deadline.after(TIME_TO_SWEEP)))
                .isOne();
    }

    @Test
    void aNodeThatHasLeftGivesWhatItHasOfAFileThatIsWholeNowhereAndThenDropsIt() throws IOException {
        putOnAllThree(CONTENT);
        c.flipBit(MIB);
        byte[] best = Files.readAllBytes(c.files().getFirst().toPath());
        rig.setRoster(ids(a, b));
        for (Node voter : List.of(a, b)) {
            voter.flipBit(0);
            voter.flipBit(MIB);
        }

        List.of(a, c).forEach(node -> node.store().start());

        eventually().until(() -> c.files().isEmpty());
        assertThat(a.files().getFirst()).hasBinaryContent(best);
    }

    @Test
    void aNewcomerKeepsTheLastSoundBlockThoughItsCopyHasLostItsFooter() throws IOException {
        putOnAllThree(CONTENT);
        a.flipBit(MIB);
        b.flipBit(MIB);
        try (var file = new RandomAccessFile(c.files().getFirst(), "rw")) {
            file.setLength(file.length() - 1);
        }
        rig.setRoster(ids(a, b), c.id());

        c.store().start();

        eventually().until(c.groups()::mayBePromoted);
        assertThat(c.count("repaired.files")).isOne();
        assertThat(c.read(NAME)).isEqualTo(CONTENT);
    }

    @Test
    void aBlockThatIsLostEverywhereDoesNotKeepAnotherFromBeingMended() throws IOException {
        putOnAllThree(CONTENT);
        for (Node voter : List.of(a, b, c)) {
            voter.flipBit(MIB);
        }
        a.flipBit(0);

        a.store().start();

        eventually().until(() -> a.count("repaired.bytes") > 0);
        eventually()
                .until(() ->
                        a.meters().get("driftwood.store.wanted.files").gauge().value() == 0);
        assertThat(Files.readAllBytes(a.files().getFirst().toPath())[0])
                .as("the other block")
                .isEqualTo(Files.readAllBytes(b.files().getFirst().toPath())[0]);
    }

    /** Returns where the sound file is kept meanwhile, so that its node can say nothing of it. */
    private Path replaceTheVoterThatHasTheOnlySoundBlock(Path away) throws IOException {
        putOnAllThree(CONTENT);
        a.flipBit(MIB);
        b.flipBit(MIB);
        Path third = c.files().getFirst().toPath();
        Path sound = Files.move(third, away.resolve("sound"));
        Files.createDirectory(third);
        rig.declareLost(c);
        rig.setRoster(ids(a, b, c), outsider.id());
        outsider.store().start();
        eventually().until(outsider.groups()::mayBePromoted);
        rig.setRoster(ids(a, b, outsider));
        return sound;
    }

    private void bringBack(Path sound, Node... voters) throws IOException {
        Path third = c.files().getFirst().toPath();
        Files.delete(third);
        Files.move(sound, third);
        rig.declareReturned(c);
        rig.setRoster(ids(voters));
        c.store().start();
    }
}
