package dev.driftwood.invocation.trigger;

import static dev.driftwood.invocation.trigger.TriggerCatalog.MAX_TRIGGERS;
import static dev.driftwood.invocation.trigger.TriggerCatalog.MAX_TRIGGERS_OF_A_KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.invocation.MemoryCatalog;
import dev.driftwood.invocation.trigger.TriggerCatalog.Draft;
import dev.driftwood.invocation.trigger.TriggerCatalog.PutResult;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.Section;
import dev.driftwood.store.catalog.Transaction;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.outbox.Subscriptions;
import dev.driftwood.store.wire.Event;
import dev.driftwood.testing.ExpectedToFail;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TriggerCatalogTest {
    private static final Section<BytesValue> OWNERS = new Section<>("owners", BytesValue.parser());
    private static final int SEGMENTS = 64;
    private static final int SEGMENT_BYTES = 128 << 10;

    private final MemoryCatalog groups = new MemoryCatalog();
    private final Catalog catalog = groups.onANewNode();
    private final TriggerCatalog triggers = new TriggerCatalog(catalog);

    @Test
    void whateverTheirNamesTriggersLeaveHalfOfEachSegmentToTheOwner() {
        List<String> names =
                namesInSegment(Subscriptions.SECTION, 7).limit(MAX_TRIGGERS).toList();
        for (int i = 0; i < MAX_TRIGGERS; i++) {
            try {
                put(names.get(i), "key" + i / MAX_TRIGGERS_OF_A_KEY, "x".repeat(15_000));
            } catch (StoreException.DiskFull _) {
                break;
            }
        }

        assertThatCode(() -> IntStream.range(0, SEGMENTS).forEach(segment -> fill(segment, SEGMENT_BYTES / 2)))
                .doesNotThrowAnyException();
        assertThat(triggers.list()).hasSize(MAX_TRIGGERS);
        assertThat(put("another", "another", "{}")).isInstanceOf(PutResult.TooMany.class);
    }

    @Test
    void aTriggerCanBeMadeWhileAnySegmentHasRoom() {
        IntStream.range(0, SEGMENTS - 1).forEach(segment -> fill(segment, SEGMENT_BYTES - 100));

        assertThat(put("first", "key", "x".repeat(1000))).isInstanceOf(PutResult.Saved.class);
    }

    @Test
    void aTriggerThatIsReplacedKeepsItsIdAndAllAreListedByName() {
        Stream.of("b", "c", "a").forEach(name -> put(name, "key", "{}"));
        List<Long> ids = triggers.list().stream().map(Trigger::id).toList();

        put("b", "key", "new");

        assertThat(triggers.list()).extracting(Trigger::name).containsExactly("a", "b", "c");
        assertThat(triggers.list()).extracting(Trigger::arguments).containsExactly("{}", "new", "{}");
        assertThat(triggers.list()).extracting(Trigger::id).isEqualTo(ids);
    }

    @Test
    void aTriggerThatIsMadeAgainAfterARevivalActsOnceThoughANodeRemembersTheLostOne() {
        loseAndMakeAgain("lost");

        assertThat(triggers.list()).extracting(Trigger::arguments).containsExactly("again");
        assertThat(new Subscriptions().matching(catalog.lastKnown(), "box/key")).hasSize(1);
    }

    @Test
    void andNotAtAllOnceItIsDeleted() {
        loseAndMakeAgain("lost");

        change(transaction -> TriggerCatalog.remove(transaction, "lost", _ -> true));

        assertThat(triggers.list()).isEmpty();
    }

    @Test
    void norIfItIsDeletedThroughANodeThatHasNeverSeenTheLostOne() {
        loseAndMakeAgain("lost");

        assertThat(new TriggerCatalog(groups.onANewNode()).delete("lost", _ -> true))
                .isTrue();

        assertThat(triggers.list()).isEmpty();
    }

    @Test
    void aWriteThatIsMatchedLateIsCoveredByThePrefixThatWasInForce() {
        Trigger first = moveTo("box/first/");
        moveTo("box/second/");
        moveTo("box/third/");
        Trigger last = moveTo("box/third/");

        assertThat(last.covers(written("box/first/key", first.modified()))).isTrue();
        assertThat(last.covers(written("box/second/key", first.modified()))).isTrue();
        assertThat(last.covers(written("box/other/key", first.modified()))).isFalse();
        assertThat(last.covers(written("box/first/key", last.modified().plusSeconds(3))))
                .isFalse();
    }

    @Test
    @ExpectedToFail(
            issue = "With a wrong clock, changing a trigger's prefix during a cut can miss writes",
            with = "it is covered")
    void soIsOneWhoseWritersClockIsAhead() {
        Trigger first = moveTo("box/first/");

        assertThat(moveTo("box/second/")
                        .covers(written("box/first/key", first.modified().plusSeconds(3600))))
                .as("it is covered")
                .isTrue();
    }

    @Test
    void formerPrefixesAreBounded() {
        IntStream.range(0, 40).forEach(i -> moveTo("box/" + i + "x".repeat(1000)));

        assertThat(triggers.list().getFirst().formerPrefixes()).hasSizeBetween(10, 15);
    }

    private Trigger moveTo(String prefix) {
        var draft = new Draft(prefix, "f", "{}", Optional.empty());
        change(transaction -> triggers.put(transaction, "moved", draft, _ -> true));
        return triggers.list().getFirst();
    }

    private static Event written(String object, Instant at) {
        return Event.newBuilder()
                .setObject(object)
                .setWrittenMillis(at.toEpochMilli())
                .build();
    }

    private void loseAndMakeAgain(String name) {
        // So that it does not get the same slot twice.
        put("other", "key", "{}");
        put(name, "key", "{}");
        groups.reviveEmpty();
        var draft = new Draft("box/", "f", "again", Optional.of("key"));
        groups.onANewNode()
                .change(
                        Deadline.after(Duration.ofMinutes(1)),
                        transaction -> triggers.put(transaction, name, draft, _ -> true));
    }

    private PutResult put(String name, String key, String arguments) {
        var draft = new Draft("box/", "f", arguments, Optional.of(key));
        return change(transaction -> triggers.put(transaction, name, draft, _ -> true));
    }

    private void fill(int segment, int bytes) {
        String name = namesInSegment(OWNERS, segment).findFirst().orElseThrow();
        change(transaction -> transaction.put(OWNERS, name, BytesValue.of(ByteString.copyFrom(new byte[bytes]))));
    }

    private Stream<String> namesInSegment(Section<?> section, int segment) {
        return Stream.iterate(0, n -> n + 1)
                .map(n -> "name" + n)
                .filter(name -> catalog.lastKnown().revisionFor(section, name).getSegment() == segment);
    }

    private <R> R change(Function<Transaction, R> body) {
        return catalog.change(Deadline.after(Duration.ofMinutes(1)), body);
    }
}
