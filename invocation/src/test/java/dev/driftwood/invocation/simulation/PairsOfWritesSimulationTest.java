package dev.driftwood.invocation.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.simulation.ScriptedFunction.WriteKind;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.commit.KeyLock;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Calls that write two keys, in every way that there is. */
class PairsOfWritesSimulationTest {
    private static final List<String> KEYS = List.of("sim/alice", "sim/bob");
    private static final List<List<WriteKind>> PROGRAMS = Stream.of(WriteKind.values())
            .flatMap(first -> Stream.of(WriteKind.values()).map(second -> List.of(first, second)))
            .toList();

    @Test
    void noTwoProgramsWaitForEachOther() {
        Seeds.forEach(0, (long) PROGRAMS.size() * PROGRAMS.size(), seed -> {
            var world = new SteadyCalls(seed, KEYS);
            for (int round = 0; round < 3; round++) {
                Duration at = Duration.ofSeconds(10L * round);
                world.send(at, KEYS, PROGRAMS.get((int) seed / PROGRAMS.size()));
                world.send(at, KEYS.reversed(), PROGRAMS.get((int) seed % PROGRAMS.size()));
            }

            assertThat(Seeds.run(seed, world)).hasSize(6).allSatisfy(entry -> {
                assertThat(entry.getEnding().getFault().getCode()).isIn("", "trap");
                assertThat(Duration.ofNanos(world.record.endedAt(entry))
                                .minusMillis(entry.getRequest().getTimeMillis()))
                        .as("seed %d: the time of %s", seed, entry.getRequest().getId())
                        .isLessThan(KeyLock.LONGEST_LEASE);
            });
        });
    }

    @Test
    void anUpdateOfALogGetsThroughCallsThatKeepAppendingToIt() {
        List<String> own =
                Stream.iterate(0, i -> i + 1).limit(1000).map(i -> "sim/" + i).toList();
        List<String> updated = List.of("sim/log", "sim/a", "sim/b", "sim/c", "sim/d", "sim/e");
        Seeds.forEach(Seeds.FIRST, 4, seed -> {
            var world = new SteadyCalls(
                    seed, Stream.concat(own.stream(), updated.stream()).toList());
            for (int i = 0; i < own.size(); i++) {
                world.send(
                        Duration.ofMillis(10L * i),
                        List.of(own.get(i), "sim/log"),
                        List.of(WriteKind.BLIND_PUT, WriteKind.BLIND_APPEND));
            }
            String update =
                    world.send(Duration.ofSeconds(1), updated, Collections.nCopies(updated.size(), WriteKind.UPDATE));

            List<Entry> entries = Seeds.run(seed, world);

            assertThat(entries)
                    .map(entry -> entry.getEnding().getFault().getCode())
                    .isSubsetOf("", "trap");
            assertThat(entries)
                    .filteredOn(entry -> entry.getRequest().getId().equals(update))
                    .singleElement()
                    .satisfies(entry -> assertThat(Duration.ofNanos(world.record.endedAt(entry)))
                            .isLessThan(Duration.ofSeconds(7)));
        });
    }

    @Test
    void everyAcceptedCallEndsThoughTheShardOfOneOfItsKeysTakesNoCommands() {
        Map<String, Long> endings = Seeds.runEach(0, 4L * PROGRAMS.size(), seed -> {
            var world = new SteadyCalls(seed, KEYS);
            world.network.fill(world.network.shardOf(KeyHash.of(KEYS.get((int) seed % 2))), Duration.ofMinutes(1));
            List<WriteKind> program = PROGRAMS.get((int) seed / 4);
            for (int call = 0; call < 3; call++) {
                world.send(Duration.ofSeconds(call), KEYS.subList(0, seed % 4 < 2 ? 1 : 2), program);
            }
            return world;
        });

        assertThat(endings.keySet()).contains("disk_full").isSubsetOf("disk_full", "succeeded", "trap");
    }
}
