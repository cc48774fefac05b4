package dev.driftwood.invocation.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.testing.ExpectedToFail;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ContentionSimulationTest {
    /** Rivals that each wait for what the other holds get on only as their leases end, and most then run out of time. */
    @ParameterizedTest
    @CsvSource({"3, 3", "2, 5"})
    void callsThatUpdateTheSameKeysInAnyOrderAllSucceed(int keysOfEach, int keys) {
        Map<String, Long> endings = Seeds.runEach(
                Seeds.FIRST, Math.ceilDiv(Seeds.COUNT, 60), seed -> new Burst(seed, 16, keysOfEach, keys));

        assertThat(endings.keySet()).as("%s", endings).isSubsetOf("succeeded", "recovered", "trap");
    }

    @Test
    void ofMoreCallsThanTheKeysHaveTimeForTheRestFailWithoutWriting() {
        assertThat(Seeds.runEach(Seeds.FIRST, 1, seed -> new Burst(seed, 400, 3, 3))
                        .keySet())
                .contains("succeeded")
                .containsAnyOf("conflict", "timed_out");
    }

    @Test
    void callsThatContentionKeepsFromCommittingAreNotSaidToHaveTimedOut() {
        assertThat(Seeds.runEach(Seeds.FIRST, 1, seed -> new Burst(seed, 400, 3, 3)))
                .as("the endings of calls that only queued")
                .doesNotContainKey("timed_out");
    }

    @Test
    void ofABurstTooLargeForItsKeysOnlyThoseThatSucceedAreAccepted() {
        assertThat(Seeds.runEach(Seeds.FIRST, 8, seed -> new Burst(seed, Workload.HELD_BACK, 400, 3, 3))
                        .keySet())
                .as("the endings of calls that were accepted")
                .contains("succeeded")
                .isSubsetOf("succeeded", "trap");
    }

    @Test
    @ExpectedToFail(
            issue = "Calls that contend for the same keys can be accepted and then fail",
            with = "were accepted")
    void callsThatWereAcceptedBeforeTheirQueueShowedSucceed() {
        assertThat(Seeds.runEach(Seeds.FIRST, 1, seed -> new Burst(seed, 400, 3, 3)))
                .as("the endings of calls that were accepted")
                .doesNotContainKey("conflict");
    }

    /** Nothing fails. */
    private static final class Burst extends FaultlessSimulation {

        private static final Duration LENGTH = Duration.ofSeconds(60);

        private final int calls;
        private final int keysOfEach;
        private final List<String> keys;

        Burst(long seed, int calls, int keysOfEach, int keys) {
            this(seed, Workload.STARTED_EARLY, calls, keysOfEach, keys);
        }

        Burst(long seed, Workload workload, int calls, int keysOfEach, int keys) {
            super(seed, workload, 4);
            this.calls = calls;
            this.keysOfEach = keysOfEach;
            this.keys = IntStream.range(0, keys).mapToObj(i -> "sim/" + i).toList();
        }

        @Override
        List<Entry> run() {
            Arrays.setAll(nodes, _ -> new SimulatedNode(this));
            keys.forEach(tables::create);
            for (int call = 0; call < calls; call++) {
                List<String> shuffled = new ArrayList<>(keys);
                Collections.shuffle(shuffled, random);
                anyNode().send(request(call + ScriptedFunction.UPDATES, shuffled.subList(0, keysOfEach)), () -> {});
            }
            tick();
            time.run(LENGTH.multipliedBy(2));
            return checkPromises(_ -> 0);
        }

        private void tick() {
            tickNodesAndHomes();
            if (time.nanos() < LENGTH.toNanos()) {
                time.after(TICK, this::tick);
            }
        }
    }
}
