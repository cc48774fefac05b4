package dev.driftwood.invocation.trigger;

import static dev.driftwood.invocation.trigger.TriggerCatalog.MAX_TRIGGERS;
import static dev.driftwood.invocation.trigger.TriggerCatalog.MAX_TRIGGERS_OF_A_KEY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import com.google.protobuf.BytesValue;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.FormatVersion;
import dev.driftwood.invocation.MemoryCatalog;
import dev.driftwood.invocation.trigger.TriggerCatalog.PutResult;
import dev.driftwood.replication.MemoryTable;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogSection;
import dev.driftwood.store.catalog.CatalogTransaction;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.outbox.Outbox;
import dev.driftwood.store.outbox.Subscriptions;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.EventFilter;
import dev.driftwood.store.wire.Stage;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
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
    private final TriggerCatalog triggers = new TriggerCatalog(catalog);

    @Test
    void aPutThatIsOvertakenWhileItsCommitIsInDoubtIsNotSaidToBeRefused() {
        var unlucky = new TriggerCatalog(groups.onANodeThatLosesAReply(() -> true, () -> {
            var _ = triggers.save("name", Triggers.draft("box/", "{}", "key"), _ -> true);
        }));

        assertThatCode(() -> unlucky.save("name", Triggers.draft("box/in/", "{}", "key"), _ -> true))
                .isInstanceOf(StoreException.OutcomeUnknown.class);
    }

    @Test
    void onlyANewTriggerCanCoverTheObjectsThatExist() {
        TriggerCatalog.Draft plain = Triggers.draft("box/", "{}", "key");
        var covering = new TriggerCatalog.Draft(plain.filter(), plain.definition(), OptionalLong.of(0));
        var _ = triggers.save("running", plain, _ -> true);
        var _ = triggers.save("covering", covering, _ -> true);

        assertThat(triggers.save("running", covering, _ -> true)).isNotInstanceOf(PutResult.Saved.class);
        assertThat(triggers.save("covering", covering, _ -> true)).isInstanceOf(PutResult.Saved.class);
    }

    @Test
    void aTriggerThatIsWidenedCannotCoverTheExistingObjectsThatItAdds() {
        var first = EventFilter.newBuilder()
                .setPrefix("box/in/")
                .addSuffixes(".jpg")
                .build();
        var definition = Triggers.draft("box/in/", "{}", "key").definition();
        Function<EventFilter.Builder, PutResult> cover = filter -> triggers.save(
                "covering", new TriggerCatalog.Draft(filter.build(), definition, OptionalLong.of(0)), _ -> true);
        assertThat(cover.apply(first.toBuilder())).isInstanceOf(PutResult.Saved.class);

        assertThat(Stream.of(
                                first.toBuilder().addSuffixes(".heic"),
                                first.toBuilder().setPrefix("box/"))
                        .map(cover))
                .containsOnly(new PutResult.TooLateForAWalk());
        assertThat(cover.apply(first.toBuilder().setTakesDeletes(true))).isInstanceOf(PutResult.Saved.class);
    }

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
        assertThat(new Subscriptions().matching(catalog.lastKnown(), "box/key", false))
                .hasSize(1);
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
    void aPrefixMayWidenButNeverLeaveOutWhatItHasCovered() {
        save("box/first/");

        assertThat(List.of("box/second/", "box/first/part", "other/").stream().map(this::save))
                .containsOnly(new PutResult.FilterStillNeeded(
                        EventFilter.newBuilder().setPrefix("box/first/").build()));
        assertThat(triggers.list()).extracting(Trigger::prefix).containsExactly("box/first/");
        assertThat(save("box/")).isInstanceOf(PutResult.Saved.class);
        assertThat(triggers.list().getFirst().covers(unmatched("box/first/key", false)))
                .isTrue();
    }

    @Test
    void aPrefixThatV37ReplacedCoversOnlyTheUnmatchedEventsOfV37() {
        save("box/second/");
        change(transaction -> {
            var entry = transaction.list(Subscriptions.SECTION).getFirst();
            var moved = entry.value().toBuilder();
            moved.addFormerPrefixesBuilder().setPrefix("box/first/");
            return transaction.put(Subscriptions.SECTION, entry.name(), moved.build());
        });

        save("box/second/");

        Trigger replaced = triggers.list().getFirst();
        assertThat(replaced.covers(unmatched("box/first/key", true))).isTrue();
        assertThat(replaced.covers(unmatched("box/first/key", false))).isFalse();
        assertThat(replaced.covers(unmatched("box/other/key", true))).isFalse();
    }

    private PutResult save(String prefix) {
        return triggers.save("moved", Triggers.draft(prefix, "{}", ""), _ -> true);
    }

    private static Event unmatched(String object, boolean isFromV37) {
        var table = new MemoryTable();
        table.takeCommandsFrom(isFromV37 ? FormatVersion.V37 : FormatVersion.current());
        Outbox outbox = Outbox.beside(table);
        outbox.publish(Event.newBuilder().setObject(object).build(), List.of(Outbox.UNMATCHED));
        return outbox.events(Outbox.UNMATCHED, Stage.WAITING, 0).findFirst().orElseThrow();
    }

    private void loseAndMakeAgain(String name) {
        // So that it does not get the same slot twice.
        put("other", "key", "{}");
        put(name, "key", "{}");
        groups.reviveEmpty();
        var draft = Triggers.draft("box/", "again", "key");
        new TriggerCatalog(groups.onANewNode()).save(name, draft, _ -> true);
    }

    private PutResult put(String name, String key, String arguments) {
        var draft = Triggers.draft("box/", arguments, key);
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
