package dev.driftwood.continuation.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.wire.Reads;
import dev.driftwood.continuation.wire.StoredKey;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class KeyReadMergeTest {
    private static final String KEY = "b/k";

    /** Version 1 is staged, the shard forgets another key's deletion, and then this key is made, replaced, deleted and forgotten. */
    private static final List<StoredKey> HISTORY = List.of(
            state(0, false, 1),
            state(0, false, 131),
            state(1, true, 2),
            state(2, true, 3),
            state(3, false, 4),
            state(0, false, 131));

    static Stream<List<StoredKey>> stretches() {
        return IntStream.range(0, HISTORY.size())
                .boxed()
                .flatMap(from ->
                        IntStream.rangeClosed(from + 2, HISTORY.size()).mapToObj(to -> HISTORY.subList(from, to)));
    }

    @ParameterizedTest
    @MethodSource("stretches")
    void aRunThatHasSeenTwoStatesOfAKeyPassesNoCheckOfIt(List<StoredKey> seen) {
        ReadSet run = lookingAt(seen, Reads.getDefaultInstance());

        assertThat(HISTORY).allMatch(now -> run.hasAKeyChanged(_ -> now));
    }

    @ParameterizedTest
    @MethodSource("stretches")
    void aRunGoesOnWithItsLastLookAndDependsOnItsFirst(List<StoredKey> seen) {
        ReadSet run = lookingAt(seen, Reads.getDefaultInstance());

        assertThat(run.first(KEY)).contains(seen.getFirst());
        assertThat(run.latest(KEY)).contains(seen.getLast());
    }

    @ParameterizedTest
    @MethodSource("stretches")
    void soItDoesIfATaskLookedAgainAndItsSiblingsDidNot(List<StoredKey> seen) {
        ReadSet parent = lookingAt(seen.subList(0, 1), Reads.getDefaultInstance());
        Reads atTheFork = parent.pack();

        List.of(atTheFork, lookingAt(seen, atTheFork).pack(), atTheFork).forEach(parent::join);

        assertThat(parent.first(KEY)).contains(seen.getFirst());
        assertThat(parent.latest(KEY)).contains(seen.getLast());
        assertThat(HISTORY).allMatch(now -> parent.hasAKeyChanged(_ -> now));
    }

    private static ReadSet lookingAt(List<StoredKey> states, Reads inherited) {
        var reads = new ReadSet();
        reads.join(inherited);
        states.forEach(state -> reads.lookUp(KEY, new Showing(state)));
        return reads;
    }

    private static StoredKey state(long version, boolean exists, long next) {
        return StoredKey.newBuilder()
                .setVersion(version)
                .setExists(exists)
                .setNextVersion(next)
                .build();
    }

    private record Showing(StoredKey state) implements CommittedObjects {
        @Override
        public StoredKey lookUp(String key) {
            return state;
        }

        @Override
        public EffectAnswer list(Effect.List list) {
            throw new AssertionError("nothing lists");
        }

        @Override
        public boolean isVisible(String key) {
            return true;
        }
    }
}
