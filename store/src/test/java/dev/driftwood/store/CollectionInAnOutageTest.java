package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.MIB;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.driftwood.store.StoreRig.Node;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Tick;
import dev.driftwood.testing.ExpectedToFail;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** This shard is well, and one of its versions is replaced while another shard is down. */
class CollectionInAnOutageTest extends StoreScenario {
    private static final Duration KEEP_REPLACED = Duration.ofSeconds(10);
    private static final int TICKS = 4;

    private Node leader;
    private int rowsWithBothVersions;

    @BeforeEach
    void replaceAVersion() throws IOException {
        rig.isAnotherShardDown = true;
        put(new byte[] {1});
        put(new byte[] {2});
        rig.keepReplaced = KEEP_REPLACED;
        // This makes ticks short and frequent.
        rig.uploadLife = Duration.ofSeconds(1);
        leader = rig.add("r4");
        rig.setRoster(ids(leader, a, b));
    }

    @Test
    void itIsKeptUntilTheOutageIsOver() {
        leadAfterLives(2);
        awaitTicks();
        assertThat(isKept()).isTrue();

        rig.isAnotherShardDown = false;

        eventually().until(() -> !isKept());
    }

    @Test
    void itIsKeptForElevenTimesItsUsualLife() {
        leadAfterLives(11);
        awaitTicks();

        assertThat(isKept()).isTrue();
    }

    @Test
    void itIsCollectedInTheEndThoughThatShardNeverReturns() {
        leadAfterLives(12);

        eventually().until(() -> !isKept());
    }

    @Test
    @ExpectedToFail(
            issue = "An outage of two hours, or one with full disks, can leave a suspended invocation half done",
            with = "it is kept")
    void oneThatWaitingWorkNeedsIsKeptHoweverLongTheOutageLasts() {
        leadAfterLives(12);
        int before = rig.log.applied();
        eventually().until(() -> !isKept() || rig.log.applied() >= before + 30 * TICKS);

        assertThat(isKept()).as("it is kept").isTrue();
    }

    @Test
    void butNotUntilAnyHoldersDiskIsFull() throws Exception {
        withAFollowerNearItsReserve(() -> eventually().until(() -> !isKept()));
    }

    @Test
    @ExpectedToFail(
            issue = "An outage of two hours, or one with full disks, can leave a suspended invocation half done",
            with = "it is kept")
    void oneThatWaitingWorkNeedsIsKeptEvenThen() throws Exception {
        withAFollowerNearItsReserve(() -> {
            int before = rig.log.applied();
            eventually().until(() -> !isKept() || rig.log.applied() >= before + 30 * TICKS);
        });

        assertThat(isKept()).as("it is kept").isTrue();
    }

    private void withAFollowerNearItsReserve(Runnable test) throws Exception {
        rig.diskReserveBytes = 4 * MIB;
        Node follower = rig.add("r3");
        String disk = follower.objects().toString();
        assumeTrue(run("mount", "-t", "tmpfs", "-o", "size=16m", "small", disk), "mounting needs root");
        try {
            Files.write(follower.objects().resolve("filler"), new byte[10 * MIB]);
            rig.setRoster(ids(leader, b, follower));
            leadAfterLives(2);
            follower.store().start();
            test.run();
        } finally {
            follower.store().close();
            run("umount", "--lazy", disk);
        }
    }

    private void leadAfterLives(int lives) {
        rig.log.apply(Command.newBuilder()
                .setTick(Tick.newBuilder()
                        .setElapsedMillis(lives * KEEP_REPLACED.toMillis())
                        .setKeepReplacedMillis(Long.MAX_VALUE)));
        // That has retired the tickets too, so that only the version's rows can go.
        rowsWithBothVersions = rig.log.rows();
        leader.groups().lead();
        leader.store().start();
    }

    private void awaitTicks() {
        int before = rig.log.applied();
        eventually().until(() -> rig.log.applied() >= before + TICKS);
    }

    /** A read would go on finding it in its node's cache. */
    private boolean isKept() {
        return rig.log.rows() >= rowsWithBothVersions;
    }

    private static boolean run(String... command) throws IOException, InterruptedException {
        return new ProcessBuilder(command).start().waitFor() == 0;
    }
}
