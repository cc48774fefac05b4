package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.TestCluster.Node;
import dev.driftwood.replication.replica.Gates;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** When every holder meets damage or an error, none gives up its copy, and whatever is sound on one of them comes back on all. */
class LastCopiesTest {
    @TempDir
    Path folder;

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void logsThatCannotBeReadAtAStartAreWaitedFor(int size) throws Exception {
        try (var cluster = new TestCluster(folder, size)) {
            var saved = new SavedItems(cluster, size);
            String item = saved.add(3, 100).getFirst();
            cluster.cutPower();
            var faults = new ArrayList<AutoCloseable>();
            for (Node node : saved.holders()) {
                faults.add(Damage.makeUnreadable(
                        Damage.find(node, "log_.*", item).file(), folder.resolve("hidden-" + faults.size())));
                node.start();
            }

            for (Node node : saved.holders()) {
                cluster.runUntil(() -> node.groups().isReady() && node.groups().isStoppedByDamage());
            }
            for (AutoCloseable fault : faults) {
                fault.close();
            }

            saved.assertAllIsMended();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void rotInEntriesThatTheStatesHaveCostsNothing(int size) throws Exception {
        try (var cluster = new TestCluster(folder, size)) {
            var saved = new SavedItems(cluster, size);
            String item = saved.add(3, 100).getFirst();
            saved.closeSegment();
            cluster.cutPower();

            for (Node node : saved.holders()) {
                Damage.find(node, "log_.*", item).flip();
                node.start();
            }

            saved.assertAllIsMended();
        }
    }

    @Test
    void logsThatEachHaveLostAnotherEntryAreMendedFromOneAnother() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            var saved = new SavedItems(cluster, 3);
            List<String> items = saved.add(4, 100);
            cluster.cutPower();

            for (int i = 0; i < 3; i++) {
                Damage.find(cluster.node(i), "log_.*", items.get(i + 1)).flip();
                cluster.node(i).start();
            }

            saved.assertAllIsMended();
        }
    }

    @Test
    void statesThatEachHaveLostAnotherValueAreMendedFromOneAnotherThoughTheyWereFlushedAtDifferentEntries()
            throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            var saved = new SavedItems(cluster, 3);
            List<String> items = saved.add(3, 2000);
            saved.dropFromLogs();
            for (Node node : saved.holders()) {
                Damage.removeParity(node);
                saved.add(1, 10);
                Gates.flush(node.replica().orElseThrow());
            }

            for (int i = 0; i < 3; i++) {
                Damage.find(cluster.node(i), ".*blob", items.get(i).substring(0, 12))
                        .flip();
            }
            assertThat(SavedItems.passesScrub(cluster.node(2))).isFalse();

            cluster.runUntil(() -> cluster.node(2).localItems().containsAll(items));
            saved.assertAllIsMended();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void statesWhoseReadsFailedForAMomentServeAgain(int size) throws Exception {
        try (var cluster = new TestCluster(folder, size)) {
            var saved = new SavedItems(cluster, size);
            String item = saved.add(1, 2000).getFirst();
            saved.dropFromLogs();
            var places = new ArrayList<Damage.Place>();
            for (Node node : saved.holders()) {
                Damage.removeParity(node);
                places.add(Damage.find(node, ".*blob", item.substring(0, 12)));
                places.getLast().flip();
            }
            assertThat(saved.holders()).allMatch(node -> node.localItems().isEmpty());

            for (Damage.Place place : places) {
                place.flip();
            }

            saved.assertAllIsMended();
        }
    }

    @Test
    void statesWhoseManifestsAreEachDamagedElsewhereAreMended() throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            var saved = new SavedItems(cluster, 3);
            String item = saved.add(1, 100).getFirst();
            saved.dropFromLogs();
            cluster.cutPower();

            for (int i = 0; i < 3; i++) {
                Damage.flip(Damage.filesOf(cluster.node(i), "MANIFEST.*").getFirst(), 10 + i, 0);
                cluster.node(i).start();
            }

            assertThat(cluster.node(0).query(ByteString.EMPTY, Duration.ofSeconds(15)))
                    .contains(item);
        }
    }

    @Test
    void aScrubFindsRotInAClosedSegmentBeforeAnybodyNeedsIt() throws Exception {
        try (var cluster = new TestCluster(folder, 1)) {
            var saved = new SavedItems(cluster, 1);
            String item = saved.add(3, 100).getFirst();
            saved.add(3, 400 << 10);
            Damage.Place rot = Damage.find(cluster.node(0), "log_0-.*", item);
            rot.flip();

            assertThat(SavedItems.passesScrub(cluster.node(0))).as("the state").isTrue();

            cluster.runUntil(() -> Files.notExists(rot.file()));
            saved.assertAllIsMended();
        }
    }
}
