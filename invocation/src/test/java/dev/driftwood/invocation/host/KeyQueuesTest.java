package dev.driftwood.invocation.host;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.SequencedMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A hundred attempts begin to wait at once, and one leaves the queue at every look, five times a second. */
class KeyQueuesTest {
    private final KeyQueues<Integer> queues = new KeyQueues<>();
    private final SequencedMap<Integer, String> awaited = new TreeMap<>();

    KeyQueuesTest() {
        IntStream.range(0, 100).forEach(attempt -> awaited.put(attempt, "box/log"));
    }

    @Test
    void onlyThoseThatThePaceLeavesNoTimeForAreHeldBack() {
        // Ten have had their turn, and 36 more will within 7.3 s.
        assertThat(heldBackAfterTwoSeconds(false))
                .isEqualTo(Set.copyOf(IntStream.range(46, 100).boxed().toList()));
    }

    @Test
    void cancelledAttemptsShowNoPace() {
        assertThat(heldBackAfterTwoSeconds(true)).hasSize(90);
    }

    @Test
    void thePaceAtOneKeySaysNothingOfAnother() {
        awaited.put(100, "box/stuck");

        assertThat(heldBackAfterTwoSeconds(false)).contains(100);
    }

    private Set<Integer> heldBackAfterTwoSeconds(boolean areCancelled) {
        Set<Integer> held = queues.heldBack(awaited, _ -> areCancelled, 0);
        for (int look = 1; look <= 10; look++) {
            awaited.pollFirstEntry();
            held = queues.heldBack(
                    awaited, _ -> areCancelled, Duration.ofMillis(200L * look).toNanos());
        }
        return held;
    }
}
