package dev.driftwood.continuation.overlay;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.local.LocalObjects;
import dev.driftwood.continuation.local.LocalTransaction;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RepeatedListingsTest implements RepeatedListings {
    private final LocalObjects objects = new LocalObjects();
    private final ReadSet reads = new ReadSet();
    private final List<String> deleted = new ArrayList<>();
    private Consumer<Effect.List> beforeEachListing = _ -> {};
    private Runnable atTheMoment = () -> {};

    @BeforeEach
    void createBucket() {
        objects.createBucket("box");
    }

    /** A client moves one file to and fro by a put and then a delete, so the two folders are never both empty. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void listingsThatNeverHeldTogetherDoNotPass(boolean asFolder) {
        beforeEachListing = list -> {
            put(list.prefix().equals("box/a/") ? "box/b/file" : "box/a/file");
            delete(list.prefix() + "file");
        };
        show(new Effect.List("box/a/", "", 10, asFolder));
        show(new Effect.List("box/b/", "", 10, asFolder));

        assertThat(reads.doPagesHoldTogether(this))
                .as("the run has found them both empty")
                .isFalse();
    }

    @ParameterizedTest
    @CsvSource({
        "box/a/file, false",
        "box/a/only/one, false",
        "box/a/sub/first, true",
        "box/a/sub/second, true",
        "box/b/other, true"
    })
    void aKeyThatIsAwayForAMomentMattersOnlyIfANameMayHaveGoneWithIt(String key, boolean holds) {
        List.of("box/a/file", "box/a/only/one", "box/a/sub/first", "box/a/sub/second", "box/b/other")
                .forEach(this::put);
        show(new Effect.List("box/a/", "", 10, true));
        atTheMoment = () -> {
            delete(key);
            put(key);
        };

        assertThat(reads.doPagesHoldTogether(this)).isEqualTo(holds);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aQueueThatIsBeingConsumedStillExists(boolean isProbed) {
        var queue = new ArrayDeque<>(List.of("box/a/queue/1", "box/a/queue/2", "box/a/queue/3", "box/a/queue/4"));
        queue.forEach(this::put);
        show(isProbed ? Effect.List.anyIn("box/a/queue/") : new Effect.List("box/a/", "", 10, true));
        atTheMoment = () -> delete(queue.remove());

        assertThat(reads.doPagesHoldTogether(this)).isTrue();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void butNotIfItMayHaveBeenEmpty(boolean isProbed) {
        var names = new AtomicInteger();
        var queue = new ArrayList<String>();
        Runnable replaceAll = () -> {
            queue.forEach(this::delete);
            queue.clear();
            IntStream.range(0, 3).forEach(_ -> queue.add("box/a/queue/" + names.incrementAndGet()));
            queue.forEach(this::put);
        };
        replaceAll.run();
        show(isProbed ? Effect.List.anyIn("box/a/queue/") : new Effect.List("box/a/", "", 10, true));
        atTheMoment = replaceAll;

        assertThat(reads.doPagesHoldTogether(this)).isFalse();
    }

    @Test
    void aKeyThatComesJustBeforeTheMomentIsNoticed() {
        show(new Effect.List("box/a/", "", 10));
        atTheMoment = () -> put("box/a/file");

        assertThat(reads.doPagesHoldTogether(this)).isFalse();
    }

    private void show(Effect.List list) {
        beforeEachListing.accept(list);
        var _ = reads.list(list, list.isProbe(), List.of(), objects);
        deleted.clear();
    }

    private void put(String key) {
        var _ = objects.put(key, new byte[0]);
    }

    private void delete(String key) {
        var deletion = new LocalTransaction(objects);
        var _ = deletion.answer(new Effect.Delete(key, new Condition.Always(), true));
        assertThat(deletion.commit(new Outcome.Succeeded("", ""))).isTrue();
        deleted.add(key);
    }

    @Override
    public EffectAnswer list(Effect.List list) {
        beforeEachListing.accept(list);
        return objects.list(list);
    }

    @Override
    public void passMoment() {
        atTheMoment.run();
    }

    @Override
    public boolean mayHaveDeleted(Predicate<String> matters) {
        return deleted.stream().anyMatch(matters);
    }
}
