package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.FileTree;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.replica.Gates;
import dev.driftwood.replication.replica.LocalReplica;
import dev.driftwood.replication.state.DiskReserve;
import dev.driftwood.replication.state.OutOfSpaceException;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.state.RocksMemoryBudget;
import dev.driftwood.replication.state.SplitState;
import dev.driftwood.replication.wire.DiskLevel;
import dev.driftwood.replication.wire.Headroom;
import dev.driftwood.replication.wire.SnapshotFile;
import dev.driftwood.replication.wire.SnapshotPage;
import dev.driftwood.testing.ExpectedToFail;
import java.io.FileOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A disk that takes no writes costs time, and nothing that it holds. */
class OutOfRoomTest {
    /** Several election timeouts. */
    private static final Duration TIME_TO_GO_WRONG = Duration.ofSeconds(6);

    private final List<Path> mounts = new ArrayList<>();

    @TempDir
    Path folder;

    @AfterEach
    void unmountAll() throws Exception {
        while (!mounts.isEmpty()) {
            run("umount", "--lazy", mounts.removeLast().toString());
        }
    }

    @Test
    void anElectionOnADiskWithoutAFreeByteLosesNothingAndEndsOnceThereIsRoom() throws Exception {
        mountDisk(folder, "size=256m");
        try (var cluster = clusterWithASavedWrite()) {
            Path filler = fill(folder);
            cluster.node(0).stop();
            assertThatThrownBy(() -> cluster.node(1).append("refused", TIME_TO_GO_WRONG))
                    .isInstanceOf(NotApplied.class);
            Files.delete(filler);

            assertThat(cluster.node(1).append("more")).isEqualTo(2);
            assertNothingIsLostByARestart(cluster, "saved", "more");
        }
    }

    /** The followers' heartbeats say what they would have said just before room was made. */
    @Test
    void aLeaderRefusesNoWriteByWhatItHeardBeforeRoomWasMade() throws Exception {
        try (var cluster = clusterWithASavedWrite()) {
            for (Node follower : List.of(cluster.node(1), cluster.node(2))) {
                follower.tap(
                        RaftReplica.MESSAGE,
                        (request, caller, real) -> real.handle(request, caller).toBuilder()
                                .setDisk(DiskLevel.FULL)
                                .build());
            }
            var leader = (LocalReplica) cluster.node(0).replica().orElseThrow();
            cluster.node(0).append("more");
            cluster.runUntil(() -> !leader.hasRoomFor(SplitState.NO_STEP));

            assertThat(cluster.node(0).append("most")).isEqualTo(3);
        }
    }

    /** The followers say that their disks are just above the reserve. */
    @Test
    void aShardDoesNotSplitWhileItsDisksHaveNoRoomToRewriteItsHalves() throws Exception {
        try (var cluster = clusterWithASavedWrite()) {
            for (Node follower : List.of(cluster.node(1), cluster.node(2))) {
                follower.tap(
                        RaftReplica.MESSAGE,
                        (request, caller, real) -> real.handle(request, caller).toBuilder()
                                .setHeadroom(Headroom.getDefaultInstance())
                                .build());
            }
            Node leader = cluster.node(0);
            cluster.runUntil(() -> {
                leader.save("more");
                return !Gates.hasHeadroomFor(leader.replica().orElseThrow(), 1);
            });

            assertThat(catchThrowable(
                            () -> leader.groups().split(TestCluster.SHARD, Deadline.after(TestCluster.PATIENCE))))
                    .as("the refusal of a split without room")
                    .isInstanceOf(NotApplied.NoRoom.class);
        }
    }

    @Test
    void aReplicaThatCannotSaveATermNeitherStandsNorVotesUntilItCan() throws Exception {
        try (var cluster = clusterWithASavedWrite()) {
            mountReadOnly(find(cluster.node(1).shardFolder(), "raft-meta").getFirst());
            cluster.node(0).stop();
            assertThatThrownBy(() -> cluster.node(2).query(ByteString.EMPTY, TIME_TO_GO_WRONG))
                    .isInstanceOf(NotApplied.class);
            unmountAll();

            assertThat(cluster.node(1).append("more")).isEqualTo(2);
            assertNothingIsLostByARestart(cluster, "saved", "more");
        }
    }

    @Test
    void aReplicaThatCannotBeOpenedForWritingIsWaitedForAndNotDiscarded() throws Exception {
        try (var cluster = clusterWithASavedWrite()) {
            Node node = cluster.node(1);
            node.stop();
            mountReadOnly(node.shardFolder().resolve("state"));
            node.start();
            cluster.node(0).stop();
            assertThatThrownBy(() -> node.query(ByteString.EMPTY, TIME_TO_GO_WRONG))
                    .isInstanceOf(NotApplied.class);
            unmountAll();

            cluster.node(0).start();
            assertNothingIsLostByARestart(cluster, "saved");
        }
    }

    @Test
    void aStateThatCannotBeFlushedIsMadeAgainFromItsLog() throws Exception {
        mountDisk(folder, "size=256m");
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.settle();
            Replica replica = cluster.node(0).replica().orElseThrow();
            // A flush of nothing needs no room.
            Gates.putOffFlushes(replica);
            saveAWrite(cluster);
            Path filler = fill(folder);
            assertThatThrownBy(() -> Gates.flush(replica)).isInstanceOf(OutOfSpaceException.class);
            Files.delete(filler);

            assertThat(cluster.node(1).items()).containsExactly("saved");
            cluster.runUntil(() -> cluster.node(0).localItems().equals(List.of("saved")));
            assertNothingIsLostByARestart(cluster, "saved");
        }
    }

    @Test
    @Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aStateThatIsOpenDespiteDamageSaysSoTooIfItCannotBeFlushed() throws Exception {
        mountDisk(folder, "size=4m");
        try (var memory = new RocksMemoryBudget(8 << 20, System::nanoTime);
                var state = ReplicaDatabase.despiteDamage(TestCluster.SHARD, folder.resolve("state"), memory)) {
            state.applyConfiguration(1, 0, ByteString.EMPTY, CommittedMembers.UNKNOWN);
            fill(folder);

            assertThatThrownBy(state::flush).matches(OutOfSpaceException::isShownBy);
            assertThat(state.isOutOfRoom()).isTrue();
        }
    }

    @Test
    void anEntryThatALogHadNoRoomForIsNotAcknowledged() throws Exception {
        try (var cluster = clusterWithASavedWrite()) {
            // Only the log's own disk is small, so the node has no warning.
            Node cramped = cluster.node(1);
            cramped.stop();
            Path log = find(cramped.shardFolder(), "current").getFirst();
            Path aside = Files.move(log, folder.resolve("aside"));
            mountDisk(Files.createDirectory(log), "size=400k");
            run("cp", "-a", aside + "/.", log.toString());
            cramped.start();
            cluster.runUntil(() -> cramped.localItems().equals(List.of("saved")));
            cluster.node(2).stop();

            assertThatThrownBy(() -> cluster.node(0).append("x".repeat(512 << 10), TIME_TO_GO_WRONG))
                    .isInstanceOf(GroupFailure.class);
            run("mount", "-o", "remount,size=16m", log.toString());

            assertThat(cramped.items()).startsWith("saved");
            assertThat(cramped.hasRetired()).isFalse();
            assertThat(cramped.shardFolder().resolve("damaged")).doesNotExist();
        }
    }

    @Test
    void aFullVoterIsSentWhatANewLeaderNeedsOnceTheGroupCannotDoWithoutIt() throws Exception {
        Path disk = Files.createDirectory(folder.resolve("n2"));
        mountDisk(disk, "size=128m");
        try (var cluster = clusterWithASavedWrite()) {
            Node full = cluster.node(2);
            long used = disk.toFile().getTotalSpace() - disk.toFile().getUsableSpace();
            run("mount", "-o", "remount,size=" + (used + (14 << 20)), disk.toString());
            cluster.runUntil(() -> full.groups().holding().isBehind());
            cluster.node(0).append("more");
            cluster.node(0).stop();

            assertThat(cluster.node(1).items()).containsExactly("saved", "more");
            assertThat(full.groups().holding().isShortOfRoom()).isTrue();
        }
    }

    @Test
    void aMajorityServesReadsAfterAnElectionThoughOneOfItHasNoFreeByte() throws Exception {
        Path disk = Files.createDirectory(folder.resolve("n2"));
        mountDisk(disk, "size=128m");
        try (var cluster = clusterWithASavedWrite()) {
            fill(disk);
            cluster.node(0).stop();

            assertThat(cluster.node(1).query(ByteString.EMPTY, TIME_TO_GO_WRONG.multipliedBy(2)))
                    .isEqualTo("saved");
            assertThat(cluster.node(2).query(ByteString.EMPTY, TIME_TO_GO_WRONG.multipliedBy(2)))
                    .isEqualTo("saved");
        }
    }

    /** The restart leaves the new leader unaware that its last entry is committed. */
    @Test
    void aMajorityServesReadsThoughOneOfItHasNoFreeByteAndTheLastWriteIsInDoubt() throws Exception {
        Path disk = Files.createDirectory(folder.resolve("n2"));
        mountDisk(disk, "size=128m");
        try (var cluster = clusterWithASavedWrite()) {
            fill(disk);
            cluster.node(0).append("more");
            cluster.node(0).stop();
            cluster.node(1).stop();
            cluster.node(1).start();

            assertThat(cluster.node(1).query(ByteString.EMPTY, TIME_TO_GO_WRONG))
                    .isEqualTo("saved,more");
        }
    }

    @Test
    void theOneVoterWithRoomTakesTheLeadAndSaysWhyItTakesNoWrites() throws Exception {
        for (int number = 0; number < 2; number++) {
            mountDisk(Files.createDirectory(folder.resolve("n" + number)), "size=128m");
        }
        try (var cluster = clusterWithASavedWrite()) {
            fill(cluster.node(1).folder);
            fill(cluster.node(0).folder);

            Node roomy = cluster.node(2);
            var replica = (LocalReplica) roomy.replica().orElseThrow();

            cluster.runUntil(() -> roomy.leads()
                    && !replica.hasRoomFor(SplitState.NO_STEP)
                    && IntStream.range(0, 2)
                            .allMatch(full -> cluster.node(full)
                                    .replica()
                                    .flatMap(each -> ((LocalReplica) each).leader())
                                    .equals(Optional.of(roomy.id()))));

            assertThatThrownBy(() -> roomy.append("refused")).isInstanceOf(NotApplied.NoRoom.class);
            assertThat(cluster.node(0).items()).containsExactly("saved");
        }
    }

    /** Until it has heard of both disks, a leader cannot tell such a write from one that comes just before they fill. */
    @Test
    void aWriteThatComesAsTwoDisksFillIsSavedOnceInDoubtOrRefusedForGood() throws Exception {
        for (int number = 0; number < 2; number++) {
            mountDisk(Files.createDirectory(folder.resolve("n" + number)), "size=128m");
        }
        try (var cluster = clusterWithASavedWrite()) {
            Path first = fill(cluster.node(0).folder);
            Path second = fill(cluster.node(1).folder);

            Throwable failure = catchThrowable(() -> cluster.node(2).append("early", TIME_TO_GO_WRONG));
            Files.delete(first);
            Files.delete(second);
            cluster.node(2).save("later");

            List<String> before = cluster.node(2).items().stream()
                    .filter(item -> !item.equals("later"))
                    .toList();
            switch (failure) {
                case null -> assertThat(before).containsExactly("saved", "early");
                case NotApplied _ -> assertThat(before).containsExactly("saved");
                case OutcomeUnknown _ -> assertThat(before).isIn(List.of("saved"), List.of("saved", "early"));
                default -> throw new AssertionError(failure);
            }
        }
    }

    /** The leader's disk is full too, so that it does not matter who leads. */
    @Test
    void andThoughBothOfItHaveNoFreeByte() throws Exception {
        for (int number = 0; number < 3; number++) {
            mountDisk(Files.createDirectory(folder.resolve("n" + number)), "size=128m");
        }
        try (var cluster = clusterWithASavedWrite()) {
            var nodes = new ArrayList<>(List.of(cluster.node(0), cluster.node(1), cluster.node(2)));
            for (Node node : nodes) {
                fill(node.folder);
            }
            Node leader = nodes.stream().filter(Node::leads).findAny().orElse(cluster.node(0));
            leader.stop();
            nodes.remove(leader);

            for (Node node : nodes) {
                assertThat(node.query(ByteString.EMPTY, TIME_TO_GO_WRONG.multipliedBy(2)))
                        .isEqualTo("saved");
            }
        }
    }

    @Test
    @ExpectedToFail(
            issue = "A full disk that has missed many writes cannot settle one that is in doubt",
            with = "Cannot read from")
    void andThoughThatOneHasMissedMoreThanItKeptRoomFor() throws Exception {
        mountDisk(Files.createDirectory(folder.resolve("n2")), "size=128m");
        try (var cluster = clusterWithASavedWrite()) {
            fill(cluster.node(2).folder);
            for (int i = 0; i < 20; i++) {
                cluster.node(0).append("more" + " ".repeat(512 << 10));
            }
            cluster.node(0).stop();
            cluster.node(1).stop();

            assertThat(cluster.node(1).start().query(ByteString.EMPTY, TIME_TO_GO_WRONG))
                    .contains("more");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aVoterWithoutAFreeBytePassesOnTheWriteThatOnlyItHas(boolean restarts) throws Exception {
        mountDisk(Files.createDirectory(folder.resolve("n2")), "size=128m");
        try (var cluster = clusterWithASavedWrite()) {
            cluster.runUntil(() -> cluster.node(2).hasWitnessed(cluster.node(1)));
            cluster.node(1).stop();
            cluster.node(0).save("more");
            cluster.node(0).stop();
            Node full = cluster.node(2);
            fill(full.folder);
            if (restarts) {
                full.stop();
                full.start();
            }

            assertThat(cluster.node(1).start().items()).contains("more");
        }
    }

    @Test
    void aNodeWhoseDiskTurnsReadOnlyWaitsForItAndLosesNothing() throws Exception {
        try (var cluster = clusterWithASavedWrite()) {
            mountReadOnly(folder.resolve("n2"));
            cluster.node(0).stop();
            assertThatThrownBy(() -> cluster.node(1).append("refused", TIME_TO_GO_WRONG))
                    .isInstanceOf(NotApplied.class);
            unmountAll();

            assertThat(cluster.node(1).append("more")).isEqualTo(2);
            assertNothingIsLostByARestart(cluster, "saved", "more");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"ledger", "witnessed"})
    void aWitnessFileThatTakesNoWritesNeitherStopsItsNodeNorKeepsItFromStarting(String name) throws Exception {
        try (var cluster = clusterWithASavedWrite()) {
            mountReadOnly(find(folder.resolve("n2"), name).getFirst());
            assertThat(cluster.node(0).append("more")).isEqualTo(2);
            cluster.node(2).stop();
            cluster.node(2).start();
            cluster.node(1).stop();
            cluster.node(1).start();
            assertThat(cluster.node(0).length())
                    .as("a read once a majority is back")
                    .isEqualTo(2);
            assertThat(cluster.node(0).append("most")).isEqualTo(3);
            unmountAll();

            assertNothingIsLostByARestart(cluster, "saved", "more", "most");
        }
    }

    @Test
    void aReadAtAReplicaThatItsDiskHoldsUpIsAnsweredByAnother() throws Exception {
        try (var cluster = clusterWithASavedWrite()) {
            Node stalled = cluster.node(1);
            var read = new FutureTask<>(stalled::items);

            List<String> items = Gates.whileStalled(stalled.replica().orElseThrow(), () -> {
                Thread.startVirtualThread(read);
                return read.get(TestCluster.PATIENCE.toSeconds(), TimeUnit.SECONDS);
            });

            assertThat(items).containsExactly("saved");
        }
    }

    @Test
    void inodesHaveAReserveAsBytesDo() throws Exception {
        mountDisk(folder, "size=1g,nr_inodes=1024");
        var reserve = new DiskReserve(folder, 256 << 20);
        var levels = new ArrayList<DiskLevel>();
        for (int file = 0; file < 1020; file++) {
            Files.createFile(folder.resolve("empty-" + file));
            var _ = reserve.isFull();
            levels.add(reserve.level());
        }
        assertThat(levels.stream().distinct())
                .containsExactly(DiskLevel.ROOMY, DiskLevel.LOW, DiskLevel.CRITICAL, DiskLevel.FULL);
    }

    @Test
    void statesThatDoNotFitTogetherGiveBackTheirRoomAndTakeTurns() throws Exception {
        mountDisk(Files.createDirectory(folder.resolve("n2")), "size=100m");
        try (var cluster = clusterWithASavedWrite()) {
            Node leader = cluster.node(0);
            Node cramped = cluster.node(2);
            cluster.foundAnotherShard(leader, cluster.node(1), cramped);
            cluster.runUntil(() -> cramped.groups().replicas().size() == 2);
            List<Replica> replicas = List.copyOf(cramped.groups().replicas());
            SnapshotPage.Builder small = begin(leader, cramped, replicas.getFirst());
            sendNext(leader, cramped, small);
            SnapshotPage.Builder endless = begin(leader, cramped, replicas.getLast());

            assertThatThrownBy(() -> {
                        while (true) {
                            sendNext(leader, cramped, endless);
                        }
                    })
                    .isInstanceOf(CallFailed.class);

            assertThat(find(cramped.folder, "received"))
                    .as("states that are arriving")
                    .hasSize(1);
            assertThatThrownBy(() -> begin(leader, cramped, replicas.getLast())).hasMessageContaining("room");
            sendNext(leader, cramped, small);
            Gates.discardSnapshotIfIdleFor(replicas.getFirst(), Duration.ZERO);
            assertThat(find(cramped.folder, "received")).isEmpty();
            sendNext(leader, cramped, begin(leader, cramped, replicas.getLast()));
        }
    }

    /** Its old state may be what fills the disk, so the new one is the only way to make room. */
    @Test
    void aDiskThatIsNearlyFullTakesASmallStateButNoneThatWouldFillIt() throws Exception {
        mountDisk(Files.createDirectory(folder.resolve("n2")), "size=100m");
        try (var cluster = clusterWithASavedWrite()) {
            Node leader = cluster.node(0);
            Node cramped = cluster.node(2);
            Replica replica = cramped.replica().orElseThrow();
            long free = cramped.folder.toFile().getUsableSpace();
            Files.write(cramped.folder.resolve("filler"), new byte[(int) (free - (32 << 20))]);
            SnapshotPage.Builder state = begin(leader, cramped, replica);

            for (int page = 0; page < 4; page++) {
                sendNext(leader, cramped, state);
            }

            assertThatThrownBy(() -> {
                        while (state.getNumber() < 32) {
                            sendNext(leader, cramped, state);
                        }
                    })
                    .hasMessageContaining("room");
            assertThat(find(cramped.folder, "received")).isEmpty();
        }
    }

    private static SnapshotPage.Builder begin(Node from, Node to, Replica replica) throws CallFailed {
        SnapshotPage.Builder page = SnapshotPage.newBuilder()
                .setGroup(replica.group().value())
                .setLeaderTerm(replica.term() + 1000)
                .setIndex(Integer.MAX_VALUE);
        return page.setOpening(from.transport()
                .call(to.id(), RaftReplica.SNAPSHOT, page.build(), Deadline.after(TestCluster.PATIENCE))
                .getOpening());
    }

    /** The term rises, so that no election overtakes the transfer. */
    private static void sendNext(Node from, Node to, SnapshotPage.Builder page) throws CallFailed {
        byte[] value = new byte[512 << 10];
        ThreadLocalRandom.current().nextBytes(value);
        page.setNumber(page.getNumber() + 1)
                .setLeaderTerm(page.getLeaderTerm() + 1000)
                .setFile(SnapshotFile.newBuilder()
                        .setName("1.sst")
                        .setSize(Long.MAX_VALUE)
                        .setSha256(ByteString.copyFromUtf8("any")))
                .setBytes(ByteString.copyFrom(value));
        from.call(to, RaftReplica.SNAPSHOT, page.build());
    }

    private TestCluster clusterWithASavedWrite() throws Exception {
        var cluster = new TestCluster(folder, 3);
        cluster.settle();
        saveAWrite(cluster);
        return cluster;
    }

    private static void saveAWrite(TestCluster cluster) throws Exception {
        cluster.node(0).append("saved");
        cluster.runUntil(() -> IntStream.range(0, 3)
                .allMatch(number -> cluster.node(number).localItems().equals(List.of("saved"))));
    }

    private static void assertNothingIsLostByARestart(TestCluster cluster, String... items) throws Exception {
        List<Node> nodes = IntStream.range(0, 3).mapToObj(cluster::node).toList();
        assertThat(nodes).noneMatch(Node::hasRetired);
        nodes.forEach(Node::stop);
        for (Node node : nodes) {
            node.start();
        }
        cluster.runUntil(() -> nodes.stream().allMatch(node -> node.localItems().equals(List.of(items))));
        assertThat(nodes)
                .noneMatch(Node::hasRetired)
                .noneMatch(node -> Files.exists(node.shardFolder().resolve("damaged")));
    }

    /** Takes every byte, and the ballast too, as a program does that goes on trying. */
    private static Path fill(Path disk) throws IOException {
        for (Path ballast : find(disk, "ballast")) {
            FileTree.delete(ballast);
        }
        Path filler = disk.resolve("filler");
        try (var out = new FileOutputStream(filler.toFile())) {
            while (true) {
                out.write(new byte[1 << 20]);
            }
        } catch (IOException _) {
            return filler;
        }
    }

    private static List<Path> find(Path root, String name) throws IOException {
        try (var files = Files.walk(root)) {
            return files.filter(file -> file.endsWith(name)).toList();
        }
    }

    private void mountDisk(Path at, String options) throws Exception {
        mount(at, "-t", "tmpfs", "-o", options, "small");
    }

    private void mountReadOnly(Path path) throws Exception {
        mount(path, "--bind", "-o", "ro", path.toString());
    }

    private void mount(Path at, String... arguments) throws Exception {
        var command = new ArrayList<>(List.of("mount"));
        command.addAll(List.of(arguments));
        command.add(at.toString());
        assumeTrue(new ProcessBuilder(command).start().waitFor() == 0, "mounting needs root");
        mounts.add(at);
    }

    private static void run(String... command) throws Exception {
        assertThat(new ProcessBuilder(command).inheritIO().start().waitFor()).isZero();
    }
}
