package dev.driftwood.invocation.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A function kills any of 24 nodes that runs it, and its id is sent again each second, as by a client or a trigger. */
class SlowRestartsTest {
    private static final int MOST_KILLS = 6;

    @ParameterizedTest
    @ValueSource(ints = {0, 10, 30})
    void oneIdKillsOnlyAsManyNodesAsItHasAttemptsHoweverLongTheyStayDown(int seconds) {
        assertThat(killsIfRestartsTake(Duration.ofSeconds(seconds))).isBetween(1, MOST_KILLS);
    }

    private static int killsIfRestartsTake(Duration down) {
        var world = new Simulation(0, Workload.HELD_BACK, Sabotage.NONE, 24, 1) {
            int kills;

            @Override
            List<Entry> run() {
                Arrays.setAll(nodes, _ -> new SimulatedNode(this));
                tables.create("sim/a");
                IntStream.range(0, 40).forEach(second -> time.after(Duration.ofSeconds(second), this::resend));
                time.run(Duration.ofHours(1));
                return List.of();
            }

            private void resend() {
                awakeNodes().stream()
                        .findFirst()
                        .ifPresent(node -> node.send(request("deadly", List.of("sim/a")), () -> {}));
            }

            @Override
            void compute(SimulatedNode victim) {
                kills++;
                victim.life.killed = true;
                int index = Arrays.asList(nodes).indexOf(victim);
                time.after(down, () -> restart(index));
                time.sleep(TICK);
            }

            @Override
            boolean looksDown(ShardId shard) {
                return false;
            }
        };
        world.countsEarlyRuns = true;
        var _ = world.run();
        return world.kills;
    }
}
