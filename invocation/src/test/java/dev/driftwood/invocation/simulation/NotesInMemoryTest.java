package dev.driftwood.invocation.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.replication.map.ShardId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A function kills the very nodes that remember its early run. No home retries here, so an id may run early once and accepted once. */
class NotesInMemoryTest {
    private static final int SEEDS = 60;
    private static final int SENDS = 8;
    private static final int MOST_DEADLY_RUNS = 2;

    @ParameterizedTest
    @CsvSource({"1, 0, 60", "2, 0, 1", "2, 0, 60", "3, 0, 1", "3, 0, 8", "3, 0, 60", "3, 30, 1", "5, 2, 20"})
    void anIdRunsEarlyOnceThoughItsVictimForgets(int nodes, int secondsDown, int secondsApart) {
        assertThat(deadlyRuns(nodes, secondsDown, secondsApart, "deadly")).contains(MOST_DEADLY_RUNS);
    }

    @Test
    void anIdRunsEarlyOnceThoughItsTasksKillEveryNode() {
        assertThat(deadlyRuns(3, 0, 60, "deadly" + ScriptedFunction.FORKS)).contains(MOST_DEADLY_RUNS);
    }

    @Test
    void aNoteTakesNoCommandUnlessItsRunIsLost() {
        var world = new Resends(0, 3, 0, 60, "harmless" + ScriptedFunction.UPDATES);
        List<String> commands = new ArrayList<>();
        world.homes.reportStepsTo(commands::add);
        var _ = world.run();

        assertThat(commands).contains("END with changes").noneMatch(command -> command.contains("EARLY_RUN"));
    }

    private static List<Integer> deadlyRuns(int nodes, int secondsDown, int secondsApart, String id) {
        List<Integer> runs = IntStream.range(0, SEEDS)
                .mapToObj(seed -> {
                    var world = new Resends(seed, nodes, secondsDown, secondsApart, id);
                    var _ = world.run();
                    return world.deadlyRuns;
                })
                .toList();
        assertThat(runs).allMatch(count -> count <= MOST_DEADLY_RUNS);
        return runs;
    }

    private static final class Resends extends Simulation {
        private final Duration down;
        private final Duration apart;
        private final String id;
        int deadlyRuns;

        Resends(long seed, int nodes, int secondsDown, int secondsApart, String id) {
            super(seed, Workload.HELD_BACK, Sabotage.NONE, nodes, 1);
            countsEarlyRuns = true;
            down = Duration.ofSeconds(secondsDown);
            apart = Duration.ofSeconds(secondsApart);
            this.id = id;
        }

        @Override
        List<Entry> run() {
            Arrays.setAll(nodes, _ -> new SimulatedNode(this));
            tables.create("sim/a");
            IntStream.range(0, SENDS)
                    .forEach(send -> time.after(
                            apart.multipliedBy(send), () -> anyNode().send(request(id, List.of("sim/a")), () -> {})));
            time.run(Duration.ofHours(1));
            return List.of();
        }

        @Override
        void compute(SimulatedNode node) {
            boolean forks = id.contains(ScriptedFunction.FORKS);
            if (id.startsWith("deadly") && (!forks || !inboxesByRun.isEmpty())) {
                deadlyRuns++;
                (forks ? awakeNodes() : List.of(node)).forEach(this::kill);
                inboxesByRun.clear();
                time.sleep(TICK);
            }
        }

        private void kill(SimulatedNode victim) {
            victim.life.killed = true;
            int index = Arrays.asList(nodes).indexOf(victim);
            time.after(down, () -> restart(index));
        }

        @Override
        boolean looksDown(ShardId shard) {
            return false;
        }
    }
}
