package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.replica.Gates;
import java.io.IOException;
import java.lang.reflect.Field;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.StateMachineLogEntryProto;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.raftlog.RaftLog;
import org.apache.ratis.server.raftlog.RaftLogBase;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLog;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogCache;
import org.apache.ratis.util.AwaitToRun;
import org.apache.ratis.util.DataBlockingQueue;
import org.apache.ratis.util.SizeInBytes;
import org.apache.ratis.util.TimeDuration;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A power cut would not show a missing sync of a name on ext4, which orders them anyway. So the syncs are recorded. */
class LogSegmentsTest {
    private static final String LARGE_ITEM = "x".repeat(32 << 10);

    @TempDir
    Path folder;

    private TestCluster cluster;
    private Node first;
    private List<Node> others;

    @BeforeEach
    void start() throws Exception {
        cluster = new TestCluster(folder, 5);
        first = cluster.node(0);
        others = List.of(cluster.node(1), cluster.node(2));
        // The other two nodes are there to be witnesses, so that these three can be restarted in any order.
        others.forEach(node -> cluster.foundAnotherShard(node, cluster.node(3), cluster.node(4)));
        cluster.runUntil(() -> Stream.of(0, 1, 2)
                .allMatch(number -> cluster.node(number).witnesses().size() == 4));
        cluster.settle();
        first.append("saved");
        // A majority can settle and save before the third replica has opened.
        cluster.runUntil(() -> others.stream().allMatch(node -> node.replica().isPresent()));
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void aNewSegmentsNameIsSyncedBeforeItsFirstEntryIsSaved() throws Exception {
        Path full = openSegment();
        List<Path> synced = RecordedSyncs.during(folder, () -> {
            while (Files.exists(full)) {
                first.append(LARGE_ITEM);
            }
        });

        assertThat(synced).contains(full.getParent());
    }

    @Test
    void aSegmentThatWasCutShortIsSynced() throws Exception {
        restartWithAnEntryToTakeBack();
        String start = openSegment().getFileName().toString().replace("inprogress_", "");

        List<Path> synced = RecordedSyncs.during(folder, () -> {
            startTheOthers();
            cluster.runUntil(() -> first.localItems().equals(List.of("saved", "kept")));
        });

        assertThat(synced)
                .filteredOn(file -> file.startsWith(first.folder))
                .anyMatch(file -> file.getFileName().toString().startsWith(start + "-"));
    }

    @Test
    void aReplicaThatCannotCutItsLogShortIsReplacedRatherThanHang() throws Exception {
        restartWithAnEntryToTakeBack();
        Path segment = openSegment();
        Files.delete(segment);
        Files.createDirectories(segment.resolve("in the way"));

        startTheOthers();

        cluster.runUntil(() -> first.localItems().equals(List.of("saved", "kept")));
        assertThat(first.shardFolder().resolve("damaged")).exists();
        assertThat(others.getFirst().items()).containsExactly("saved", "kept");
    }

    /** The file is as a crash leaves it between being cut short and being renamed. */
    @Test
    void aSegmentThatEndsBeforeItsNameSaysCanBeReadAgain() throws Exception {
        first.stop();
        Path segment = openSegment();
        String start = segment.getFileName().toString().replace("inprogress_", "");
        Files.move(segment, segment.resolveSibling(start + "-1000"));

        for (String item : List.of("second", "third", "fourth")) {
            first.start();
            cluster.settle();
            first.save(item);
            first.stop();
        }
        first.start();

        cluster.runUntil(() -> first.localItems().containsAll(List.of("saved", "fourth")));
        assertThat(first.shardFolder().resolve("damaged")).doesNotExist();
    }

    @Test
    void aReplicaClosesWhileItsLogsCacheIsAboutToBeTrimmed() throws Exception {
        Node follower = others.getFirst();

        assertClosesAheadOfTheTrimmer(follower, follower::stop);
    }

    /** These are the steps that Ratis takes when a leader's append fails. */
    @Test
    void aLogThatHasRunOutOfRoomClosesWhileItsCacheIsAboutToBeTrimmed() throws Exception {
        Node follower = others.getFirst();
        RaftServer.Division server = Gates.serverOf(follower.replica().orElseThrow());

        assertClosesAheadOfTheTrimmer(follower, () -> {
            server.getStateMachine().event().notifyLogFailed(new IOException("No space left on device"), null);
            assertThatCode(server.getRaftLog()::close).doesNotThrowAnyException();
        });
    }

    /** One message can carry this many small entries. The trimmer waits for the lock, which whoever appends them holds. */
    @Test
    void aLogThatRunsOutOfRoomDuringALongAppendDoesNotHang() throws Exception {
        Replica replica = others.getFirst().replica().orElseThrow();
        Gates.shut(replica);
        RaftServer.Division server = Gates.serverOf(replica);
        RaftLog log = server.getRaftLog();
        var eviction =
                (AwaitToRun) field(SegmentedRaftLog.class, "cacheEviction").get(log);
        var isAboutToFail = new CompletableFuture<Boolean>();
        var mayFail = new CompletableFuture<Boolean>();
        Thread test = Thread.currentThread();
        for (boolean isWritersTurn = false; !isWritersTurn; ) {
            var written = appendEmptyEntry(log).thenRun(() -> {
                if (!Thread.currentThread().equals(test)) {
                    isAboutToFail.complete(true);
                    mayFail.join();
                    server.getStateMachine().event().notifyLogFailed(new IOException("No space left on device"), null);
                }
            });
            isWritersTurn = !written.isDone();
        }
        isAboutToFail.join();

        Thread appender = Thread.ofPlatform().daemon().start(() -> {
            for (int i = 0; i < 20_000; i++) {
                var _ = appendEmptyEntry(log);
            }
        });
        await().atMost(TestCluster.PATIENCE)
                .until(() -> !appender.isAlive() || appender.getState() == Thread.State.TIMED_WAITING);
        Object cache = field(SegmentedRaftLog.class, "cache").get(log);
        field(SegmentedRaftLogCache.class, "maxCachedSegments").set(cache, -1);
        eviction.signal();
        var lock = (ReentrantReadWriteLock) field(RaftLogBase.class, "lock").get(log);
        await().atMost(TestCluster.PATIENCE).until(() -> !appender.isAlive() || lock.hasQueuedThreads());
        mayFail.complete(true);

        boolean hasEnded = appender.join(Duration.ofSeconds(10));
        appender.interrupt();
        assertThat(hasEnded).as("the append has ended").isTrue();
    }

    /** The entry never reaches the log's writer, so the append is never completed, as when a later entry of it has been refused. */
    @Test
    void anAppendThatTheLogNeverCompletesLetsGoOfItsReplicaOnceAWriteIsRefused() throws Exception {
        Node follower = others.getFirst();
        cluster.runUntil(() -> follower.localItems().contains("saved"));
        Replica replica = follower.replica().orElseThrow();
        RaftServer.Division server = Gates.serverOf(replica);
        Object writer = field(SegmentedRaftLog.class, "fileLogWorker").get(server.getRaftLog());
        Field queue = field(writer.getClass(), "queue");
        var isDropped = new CompletableFuture<Boolean>();
        queue.set(writer, new DataBlockingQueue<Object>("lossy", SizeInBytes.ONE_MB, 1, _ -> 0) {
            @Override
            public boolean offer(Object task, TimeDuration timeout) {
                isDropped.complete(true);
                return true;
            }
        });
        first.save("later");
        cluster.runUntil(isDropped::isDone);

        server.getStateMachine().event().notifyLogFailed(new IOException("Disk quota exceeded"), null);

        try {
            cluster.runUntil(() -> follower.localItems().contains("later"));
        } finally {
            server.close();
        }
    }

    private static CompletableFuture<Long> appendEmptyEntry(RaftLog log) {
        return log.appendEntry(LogEntryProto.newBuilder()
                .setTerm(log.getLastEntryTermIndex().getTerm())
                .setIndex(log.getNextIndex())
                .setStateMachineLogEntry(StateMachineLogEntryProto.getDefaultInstance())
                .build());
    }

    /** The log is closed as it is after a failed append, so the next entry cannot be read. */
    @Test
    void aReplicaClosesThoughItsLogFailsBeforeAllThatIsCommittedIsApplied() throws Exception {
        Node follower = others.getFirst();
        Replica replica = follower.replica().orElseThrow();
        RaftLog log = Gates.serverOf(replica).getRaftLog();
        Thread closing = Thread.ofPlatform().unstarted(follower::stop);
        cluster.runUntil(() -> follower.localItems().contains("saved"));

        Gates.whileStalled(replica, () -> {
            first.append("being applied");
            first.append("unreadable");
            long committed = Gates.applied(first.replica().orElseThrow()).getIndex();
            await().atMost(TestCluster.PATIENCE).until(() -> log.getLastCommittedIndex() >= committed);
            // A follower may put off applying, and its closing would then wait for nothing.
            await().atMost(TestCluster.PATIENCE).until(LogSegmentsTest::isAnyApplierStalled);
            closing.start();
            await().atMost(TestCluster.PATIENCE).until(LogSegmentsTest::isAnyThreadWaitingForAnApplier);
            log.close();
            return true;
        });

        assertThat(closing.join(TestCluster.PATIENCE.dividedBy(2)))
                .as("it has closed")
                .isTrue();
    }

    private static boolean isAnyApplierStalled() {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> thread.getName().endsWith("StateMachineUpdater"))
                .anyMatch(thread -> thread.getState() == Thread.State.BLOCKED);
    }

    private static boolean isAnyThreadWaitingForAnApplier() {
        return Thread.getAllStackTraces().values().stream()
                .map(Arrays::toString)
                .anyMatch(stack -> stack.contains("stopAndJoin") && stack.contains("Thread.join"));
    }

    /** The log's lock is fair, so the closing gets it first, with Ratis's thread that trims the cache, unless that has been ended, in line behind it. */
    private void assertClosesAheadOfTheTrimmer(Node follower, Runnable close) throws Exception {
        cluster.runUntil(() -> follower.localItems().contains("saved"));
        Gates.shut(follower.replica().orElseThrow());
        RaftLog log = Gates.serverOf(follower.replica().orElseThrow()).getRaftLog();
        var lock = (ReentrantReadWriteLock) field(RaftLogBase.class, "lock").get(log);
        var eviction =
                (AwaitToRun) field(SegmentedRaftLog.class, "cacheEviction").get(log);
        var daemon = (AtomicReference<?>) field(AwaitToRun.class, "daemon").get(eviction);
        var trimmer = (Thread) daemon.get();
        Object cache = field(SegmentedRaftLog.class, "cache").get(log);
        Thread closing = Thread.ofPlatform().unstarted(close);

        lock.readLock().lock();
        try {
            closing.start();
            await().atMost(TestCluster.PATIENCE).until(lock::hasQueuedThreads);
            // So the cache counts as overfull.
            field(SegmentedRaftLogCache.class, "maxCachedSegments").set(cache, -1);
            await().atMost(TestCluster.PATIENCE).until(() -> {
                eviction.signal();
                return trimmer == null || lock.hasQueuedThread(trimmer) || !trimmer.isAlive();
            });
        } finally {
            lock.readLock().unlock();
        }

        assertThat(closing.join(TestCluster.PATIENCE.dividedBy(2)))
                .as("it has closed")
                .isTrue();
    }

    private static Field field(Class<?> owner, String name) throws NoSuchFieldException {
        Field field = owner.getDeclaredField(name);
        field.setAccessible(true);
        return field;
    }

    /** Leaves the first node running alone, with an entry in whose place the others have committed another. */
    private void restartWithAnEntryToTakeBack() throws Exception {
        others.forEach(node -> Gates.shut(node.replica().orElseThrow()));
        assertThatThrownBy(() -> first.append("lost", Duration.ofSeconds(5))).isInstanceOf(OutcomeUnknown.class);
        first.stop();
        others.forEach(Node::stop);
        startTheOthers();
        others.getFirst().append("kept");
        others.forEach(Node::stop);
        first.start();
        cluster.publish();
        cluster.runUntil(() -> first.replica().isPresent());
    }

    private void startTheOthers() throws IOException {
        for (Node node : others) {
            node.start();
        }
        cluster.publish();
    }

    private Path openSegment() throws IOException {
        try (var files = Files.walk(first.shardFolder())) {
            return files.filter(file -> file.getFileName().toString().startsWith("log_inprogress_"))
                    .findAny()
                    .orElseThrow();
        }
    }
}
