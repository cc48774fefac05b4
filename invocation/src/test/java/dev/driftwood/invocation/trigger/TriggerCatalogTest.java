package dev.driftwood.invocation.trigger;

import static dev.driftwood.invocation.trigger.TriggerCatalog.MAX_TRIGGERS;
import static dev.driftwood.invocation.trigger.TriggerCatalog.MAX_TRIGGERS_OF_A_KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.MemoryCatalog;
import dev.driftwood.invocation.trigger.TriggerCatalog.Draft;
import dev.driftwood.invocation.trigger.TriggerCatalog.PutResult;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogSection;
import dev.driftwood.store.catalog.CatalogTransaction;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.outbox.Subscriptions;
import dev.driftwood.store.wire.Event;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class TriggerCatalogTest {
    private static final CatalogSection<BytesValue> OWNERS = new CatalogSection<>("owners", BytesValue.parser());
    private static final int SEGMENTS = 64;
    private static final int SEGMENT_BYTES = 128 << 10;

    private final MemoryCatalog groups = new MemoryCatalog();
    private final Catalog catalog = groups.onANewNode();
    private final TriggerCatalog triggers = triggersIn(catalog);
    private Instant medianTime = Instant.now();
    private boolean areAllEventsMatched;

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

        assertThat(triggersIn(groups.onANewNode()).delete("lost", _ -> true)).isTrue();

        assertThat(triggers.list()).isEmpty();
    }

    @Test
    void aWriteThatIsMatchedLateIsCoveredByThePrefixThatWasInForce() {
        moveTo("box/first/");
        moveTo("box/second/");
        moveTo("box/third/");
        Trigger last = moveTo("box/third/");

        assertThat(last.covers(written("box/first/key", medianTime))).isTrue();
        assertThat(last.covers(written("box/second/key", medianTime))).isTrue();
        assertThat(last.covers(written("box/other/key", medianTime))).isFalse();
        assertThat(last.covers(written("box/first/key", medianTime.plusSeconds(3))))
                .isFalse();
    }

    @Test
    void soIsOneThatCameBeforeTheReplacementByMostClocksThoughTheReplacersIsBehind() {
        medianTime = medianTime.plusSeconds(3600);
        moveTo("box/first/");

        assertThat(moveTo("box/second/").covers(written("box/first/key", medianTime)))
                .isTrue();
    }

    @Test
    void aReplacementIsRefusedRatherThanForgetAPrefixThatAnEventMayNeed() {
        moveTo("box/first/");
        IntStream.range(0, 40).forEach(i -> moveTo(longPrefix(i)));

        assertThat(triggers.list().getFirst().covers(written("box/first/key", medianTime)))
                .isTrue();
        assertThat(save(longPrefix(40))).isInstanceOf(PutResult.FormerPrefixesNeeded.class);
        assertThat(triggers.list().getFirst().formerPrefixes()).hasSizeBetween(10, 15);
    }

    @Test
    void formerPrefixesMakeRoomOnceAllEventsAreMatchedButForTheOneThatWasInForce() {
        areAllEventsMatched = true;
        moveTo(longPrefix(0));

        for (int i = 1; i < 40; i++) {
            Trigger moved = moveTo(longPrefix(i));
            assertThat(moved.prefix()).isEqualTo(longPrefix(i));
            assertThat(moved.covers(written(longPrefix(i - 1), medianTime))).isTrue();
            assertThat(moved.formerPrefixes()).hasSizeLessThan(16);
        }
    }

    private TriggerCatalog triggersIn(Catalog copy) {
        return new TriggerCatalog(copy, () -> medianTime, () -> areAllEventsMatched);
    }

    private static String longPrefix(int number) {
        return "box/" + number + "x".repeat(1000);
    }

    private Trigger moveTo(String prefix) {
        save(prefix);
        return triggers.list().getFirst();
    }

    private PutResult save(String prefix) {
        return triggers.save("moved", new Draft(prefix, "f", "{}", Optional.empty()), _ -> true);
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
        triggersIn(groups.onANewNode()).save(name, draft, _ -> true);
    }

    private PutResult put(String name, String key, String arguments) {
        var draft = new Draft("box/", "f", arguments, Optional.of(key));
        return triggers.save(name, draft, _ -> true);
    }

    private void fill(int segment, int bytes) {
        String name = namesInSegment(OWNERS, segment).findFirst().orElseThrow();
        change(transaction -> transaction.put(OWNERS, name, BytesValue.of(ByteString.copyFrom(new byte[bytes]))));
    }

    private Stream<String> namesInSegment(CatalogSection<?> section, int segment) {
        return Stream.iterate(0, n -> n + 1)
                .map(n -> "name" + n)
                .filter(name -> catalog.lastKnown().revisionFor(section, name).getSegment() == segment);
    }

    private <R> R change(Function<CatalogTransaction, R> body) {
        return catalog.change(Deadline.after(Duration.ofMinutes(1)), body);
    }
}
