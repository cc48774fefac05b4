package dev.driftwood.invocation.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A function has found a way to kill any node that runs it, and its client sends the same id again and again. */
class DeadlyFunctionTest {
    private static final int SENDS = 40;

    /** Its attempts, and one run before it was accepted. */
    private static final int MOST_KILLS = 6;

    @Test
    void oneIdKillsOnlyAsManyNodesAsItHasAttempts() {
        var world = new Resends();
        var _ = world.run();

        assertThat(world.kills).as("nodes killed").isLessThanOrEqualTo(MOST_KILLS);
    }

    private static final class Resends extends Simulation {
        int kills;

        Resends() {
            super(0, Workload.STARTED_EARLY, Sabotage.NONE, 3, 1);
            countsEarlyRuns = true;
        }

        @Override
        List<Entry> run() {
            Arrays.setAll(nodes, _ -> new SimulatedNode(this));
            tables.create("sim/a");
            for (int send = 0; send < SENDS; send++) {
                time.after(
                        Duration.ofSeconds(5L * send),
                        () -> anyNode().send(request("deadly", List.of("sim/a")), () -> {}));
            }
            time.run(Duration.ofHours(1));
            return List.of();
        }

        @Override
        void compute(SimulatedNode node) {
            kills++;
            restart(Arrays.asList(nodes).indexOf(node));
            time.sleep(TICK);
        }

        @Override
        boolean looksDown(ShardId shard) {
            return false;
        }
    }
}
