package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.net.transport.Tap;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.ratis.RaftReplica;
import dev.driftwood.replication.replica.Gates;
import java.lang.reflect.Field;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What logs hold is read from Ratis's own fields, and not from the count that is meant to bound it. */
class LogMemoryTest {
    private static final int LOG_BYTES = 300 << 10;
    private static final String PADDING = " ".repeat(30 << 10);

    private final List<String> saved = new ArrayList<>();
    private TestCluster cluster;
    private Node leader;
    private Node follower;

    @BeforeEach
    void start(@TempDir Path folder) throws Exception {
        cluster = new TestCluster(folder, 3);
        leader = cluster.node(0);
        follower = cluster.node(2);
        restartAllWith(LOG_BYTES);
    }

    @AfterEach
    void stop() {
        cluster.close();
    }

    @Test
    void entriesThatAFollowerHasYetToApplyWaitOnItsDisk() throws Exception {
        var _ = Gates.whileStalled(follower.replica().orElseThrow(), () -> {
            save(200, PADDING);
            cluster.runUntil(() -> lastIndexOf(follower) == lastIndexOf(leader));
            cluster.runUntil(() -> cachedBytes(follower) < LOG_BYTES);

            assertThat((Map<?, ?>)
                            read(Gates.serverOf(follower.replica().orElseThrow()), "transactionManager", "contexts"))
                    .hasSizeLessThanOrEqualTo(1);
            return true;
        });

        awaitAllItemsAt(follower);
    }

    @Test
    void aFollowerWithAFullBacklogTakesNoEntriesButKeepsItsLeader() throws Exception {
        restartAllWith(12 << 10);
        var refusals = new AtomicInteger();
        follower.tap(RaftReplica.MESSAGE, (request, caller, real) -> {
            refusals.incrementAndGet();
            var reply = real.handle(request, caller);
            refusals.set(0);
            return reply;
        });
        Replica stalled = follower.replica().orElseThrow();

        var _ = Gates.whileStalled(stalled, () -> {
            save(600, "");
            // They come a tenth of a second apart, so this is several election timeouts.
            cluster.runUntil(() -> refusals.get() > 40);

            assertThat(lastIndexOf(follower)).isLessThan(lastIndexOf(leader) - 200);
            assertThat(Gates.serverOf(stalled).getInfo().getLeaderId()).isNotNull();
            return true;
        });

        awaitAllItemsAt(follower);
    }

    @Test
    void aFollowerThatHasMuchToApplyDoesNotTakeTheLead() throws Exception {
        Replica stalled = follower.replica().orElseThrow();

        var _ = Gates.whileStalled(stalled, () -> {
            save(300, "");
            cluster.runUntil(() -> lastIndexOf(follower) == lastIndexOf(leader));

            assertThat(Gates.handOver(leader.replica().orElseThrow(), follower.id()))
                    .isFalse();
            assertThat(Gates.serverOf(stalled).getInfo().isLeader()).isFalse();
            return true;
        });

        awaitAllItemsAt(follower);
    }

    @Test
    void aLeaderSendsAReturningFollowerWhatItNoLongerCachesInMessagesThatFitItsShare() throws Exception {
        follower.stop();
        save(100, PADDING);
        cluster.runUntil(() -> cachedBytes(leader) < LOG_BYTES);
        var largest = new AtomicLong();

        follower.start(transport -> Tap.install(transport, RaftReplica.MESSAGE, (request, caller, real) -> {
            largest.accumulateAndGet(request.getSerializedSize(), Math::max);
            return real.handle(request, caller);
        }));
        cluster.publish();

        awaitAllItemsAt(follower);
        assertThat(largest.get()).isLessThan(LOG_BYTES / 3);
        assertThat(cachedBytes(leader)).isLessThan(LOG_BYTES);
    }

    @Test
    void aLogThatIsOpenedAgainKeepsNoObjectForEachEntry() throws Exception {
        save(60, PADDING);

        restartAllWith(LOG_BYTES);

        awaitAllItemsAt(follower);
        assertThat(cachedBytes(follower)).isLessThan(LOG_BYTES);
        assertThat(segmentsOf(follower)).hasSizeGreaterThan(1);
        for (Object segment : segmentsOf(follower)) {
            assertThat(((ConcurrentSkipListMap<?, ?>) read(segment, "records", "map"))
                            .values()
                            .iterator())
                    .isExhausted();
        }
    }

    private void restartAllWith(long logBytes) throws Exception {
        cluster.close();
        for (int i = 0; i < 3; i++) {
            cluster.node(i).logBytes = logBytes;
            cluster.node(i).start();
        }
        cluster.publish();
        cluster.settle();
        save(1, "");
        awaitAllItemsAt(follower);
    }

    private void save(int count, String padding) throws GroupFailure {
        for (int i = 0; i < count; i++) {
            saved.add("item " + saved.size());
            var _ = leader.append(saved.getLast() + padding);
        }
    }

    private void awaitAllItemsAt(Node node) {
        cluster.runUntil(() -> node.localItems().equals(saved));
    }

    private static long lastIndexOf(Node node) throws ReflectiveOperationException {
        return Gates.serverOf(node.replica().orElseThrow()).getRaftLog().getFlushIndex();
    }

    private static long cachedBytes(Node node) throws ReflectiveOperationException {
        long bytes = 0;
        for (Object segment : segmentsOf(node)) {
            for (Object entry : ((Map<?, ?>) read(segment, "entryCache")).values()) {
                bytes += ((LogEntryProto) entry).getSerializedSize();
            }
        }
        return bytes;
    }

    private static List<Object> segmentsOf(Node node) throws ReflectiveOperationException {
        Object cache = read(Gates.serverOf(node.replica().orElseThrow()).getRaftLog(), "cache");
        var segments = new ArrayList<Object>((List<?>) read(cache, "closedSegments", "segments"));
        segments.add(read(cache, "openSegment"));
        return segments;
    }

    private static Object read(Object owner, String... path) throws ReflectiveOperationException {
        Object value = owner;
        for (String name : path) {
            Field field = value.getClass().getDeclaredField(name);
            field.setAccessible(true);
            value = field.get(value);
        }
        return value;
    }
}
