package dev.driftwood.invocation.attempt;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.overlay.KeyCommit;
import dev.driftwood.continuation.overlay.PageDigests;
import dev.driftwood.continuation.overlay.ReadSet;
import dev.driftwood.continuation.wire.Content;
import dev.driftwood.continuation.wire.Sighting;
import dev.driftwood.continuation.wire.StoredKey;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.wire.Dependency;
import dev.driftwood.invocation.wire.EarlierOutputs;
import dev.driftwood.store.commit.KeyStamp;
import dev.driftwood.store.commit.ReadRanges;
import dev.driftwood.store.commit.Transaction;
import dev.driftwood.store.commit.TransactionReadSet;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.wire.MadeFrom;
import dev.driftwood.store.wire.ReadRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A run's {@link ReadSet} in the store's terms, for its commit.
 *
 * <p><b>Why inputs that never rest freeze no output.</b> A run that was held back looks its outputs up before it reads anything again.
 * Those versions cannot be from later inputs than its own. Rivals that would keep spoiling that for one another take turns.
 */
record AttemptReadSet(Attempt attempt, List<KeyCommit> commits, StoreEffects store)
        implements TransactionReadSet, EarlierReads.Present {
    /** Call it before each effect. */
    static void beforeReading(Attempt attempt, StoreEffects store) {
        EarlierOutputs wanted = attempt.earlierOutputs();
        if (wanted.getToLookUpCount() == 0) {
            return;
        }
        if (wanted.hasQueuesAt()) {
            String key = wanted.getQueuesAt();
            var _ = attempt.turns().lookUp(key, new Effect.Append(key, ByteString.EMPTY, false), store);
        }
        EarlierOutputs.Builder found = wanted.toBuilder().clearToLookUp();
        wanted.getToLookUpList()
                .forEach(key -> found.putVersions(key, store.lookUp(key).getVersion()));
        attempt.remember(found.build());
    }

    @Override
    public Map<ObjectName, KeyStamp> oldest() {
        return byName(reads().sightings().stream(), seen -> ChangeSetBuilder.stampOf(seen.getFirst()));
    }

    @Override
    public Map<ObjectName, Long> newest() {
        return byName(
                reads().sightings().stream().filter(Sighting::hasLatest),
                seen -> seen.getLatest().getVersion());
    }

    @Override
    public Map<ObjectName, Long> fromEarlierSteps() {
        return attempt.earlierReads().map(EarlierReads::versions).orElse(Map.of());
    }

    @Override
    public MadeFrom describe(boolean listsKeys) {
        MadeFrom.Builder described = MadeFrom.newBuilder().setReadBy(attempt.readBy());
        List<ReadRange> ranges = new ArrayList<>();
        Consumer<String> cover = prefix -> ranges.add(ReadRanges.of(prefix, attempt.readBy()));
        for (Sighting seen : reads().sightings()) {
            if (!(listsKeys && ReadSet.latestOf(seen).getExists())
                    && !attempt.overlay().hasWritten(seen.getKey())) {
                cover.accept(seen.getKey());
            }
        }
        if (!listsKeys) {
            PageDigests.of(reads()).forEach(page -> cover.accept(page.getPrefix()));
            readByRenditions()
                    .forEach(each ->
                            cover.accept(RenditionDependencies.questionOf(each).key()));
        }
        attempt.earlierReads().ifPresent(earlier -> {
            described.setWorkflow(earlier.workflow()).setIsUnlisted(earlier.hasOthers());
            ranges.addAll(earlier.ranges(listsKeys));
        });
        return (ranges.isEmpty() ? described : described.addAllRanges(ReadRanges.covering(ranges))).build();
    }

    @Override
    public Optional<ObjectName> findOvertaken(Map<ObjectName, MadeFrom> outputs) {
        return attempt.earlierReads().flatMap(earlier -> earlier.findOvertaken(outputs, this));
    }

    @Override
    public StoredKey lookUp(String key) {
        return store.lookUp(key);
    }

    @Override
    public EffectAnswer list(Effect.List list) {
        return store.listAgain(grants(), Optional.empty()).list(list);
    }

    @Override
    public boolean isCurrent(Dependency ofRendition) {
        return areCurrent(List.of(ofRendition));
    }

    @Override
    public boolean hasOthers() {
        return reads().hasPages() || !readByRenditions().isEmpty();
    }

    @Override
    public boolean haveOthersChanged() {
        return (reads().hasPages() && reads().hasAPageChanged(store.listAgain(grants(), Optional.empty())::list))
                || !areCurrent(readByRenditions());
    }

    private boolean areCurrent(List<Dependency> ofRenditions) {
        return new RenditionDependencies(store, _ -> Optional.empty())
                .areCurrent(ofRenditions, grants().withoutWriting());
    }

    @Override
    public boolean checksListings() {
        return attempt.overlay().checksListings();
    }

    @Override
    public boolean haveListingsChangedFor(Transaction staged) {
        return haveListingsChanged(Optional.of(staged));
    }

    boolean haveListingsChanged(Optional<Transaction> staged) {
        return !reads().doPagesHoldTogether(store.listAgain(grants(), staged));
    }

    @Override
    public long versionBeforeReading(ObjectName output) {
        return attempt.earlierOutputs().getVersionsOrDefault(output.toString(), 0);
    }

    @Override
    public void noteHeldBackAt(ObjectName output) {
        EarlierOutputs.Builder next = EarlierOutputs.newBuilder();
        commits.stream()
                .filter(commit -> commit.content()
                        .filter(content -> content.getStart() != Content.Start.STORED)
                        .isPresent())
                .forEach(commit -> next.addToLookUp(commit.key()));
        if (hasOthers() || attempt.earlierOutputs().getVersionsCount() > 0) {
            next.setQueuesAt(output.toString());
        }
        attempt.remember(next.build());
    }

    @Override
    public Map<String, Long> bucketIds() {
        return reads().bucketIds();
    }

    private List<Dependency> readByRenditions() {
        return attempt.capture().getDependenciesList().stream()
                .filter(each -> !each.hasFunction())
                .toList();
    }

    private ReadSet reads() {
        return attempt.overlay().reads();
    }

    private Grants grants() {
        return Grants.of(attempt.request().getCode());
    }

    private static <T> Map<ObjectName, T> byName(Stream<Sighting> sightings, Function<Sighting, T> value) {
        Map<ObjectName, T> values = new HashMap<>();
        sightings.forEach(
                seen -> StoreEffects.nameOf(seen.getKey()).ifPresent(name -> values.put(name, value.apply(seen))));
        return values;
    }
}
