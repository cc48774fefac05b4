package dev.driftwood.invocation.trigger;

import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.wire.TriggerDefinition;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogSection.Entry;
import dev.driftwood.store.catalog.CatalogSnapshot;
import dev.driftwood.store.catalog.CatalogTransaction;
import dev.driftwood.store.outbox.EventFilters;
import dev.driftwood.store.outbox.Outbox;
import dev.driftwood.store.outbox.Subscriptions;
import dev.driftwood.store.wire.EventFilter;
import dev.driftwood.store.wire.Subscription;
import dev.driftwood.store.wire.Walk;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;

/**
 * Makes, finds and deletes triggers and jobs. Methods throw a {@code StoreException} if too little of the cluster can be reached.
 *
 * <p>Any key may make triggers, so their names must not decide where they lie in the catalog. Each keeps one
 * {@linkplain CatalogTransaction#freeSlot slot} for life. Where a name has come to have two, only the later counts, and a change removes the other.
 */
public final class TriggerCatalog {
    public static final int MAX_TRIGGERS = Subscriptions.MAX_COUNT;

    /** So that no one key can use up the cluster's. The owner has no such limit. */
    public static final int MAX_TRIGGERS_OF_A_KEY = 32;

    private static final Duration PATIENCE = Duration.ofSeconds(3);
    private static final Duration CHANGE_PATIENCE = Duration.ofSeconds(8);

    /** @param walk the generation of the walk that it gets unless it has one, if it is to cover the objects that exist */
    public record Draft(EventFilter filter, TriggerDefinition definition, OptionalLong walk) {}

    public sealed interface PutResult {
        record Saved(Trigger trigger) implements PutResult {}

        record NameTaken() implements PutResult {}

        record TooMany() implements PutResult {}

        record TooManyOfKey() implements PutResult {}

        /** A node that is cut off may have confirmed writes under this, which can only be matched later. */
        record FilterStillNeeded(EventFilter filter) implements PutResult {}

        /** The trigger has run without a walk of all those names, and one would act again on all that it has acted on. */
        record TooLateForAWalk() implements PutResult {}

        /** A job that has the name does something else. */
        record OtherJob() implements PutResult {}
    }

    private final Catalog catalog;
    private final Subscriptions subscriptions = new Subscriptions();
    private final SecureRandom ids = new SecureRandom();

    TriggerCatalog(Catalog catalog) {
        this.catalog = catalog;
    }

    /** Call it after {@link #save}. It returns once every write that begins on any node is covered. */
    void awaitOldLeases() {
        catalog.awaitOldLeases();
    }

    /** Returns once no node would go by the old definition, or with nothing if the trigger has been deleted. */
    public Optional<Trigger> redefine(Trigger trigger, UnaryOperator<TriggerDefinition.Builder> edit) {
        Optional<Trigger> changed = change(
                trigger,
                old -> old.subscription().toBuilder()
                        .setDefinition(
                                edit.apply(old.definition().toBuilder()).build().toByteString()));
        catalog.awaitOldLeases();
        return changed;
    }

    /** Every shard has begun its walk. */
    Optional<Trigger> markStarted(Trigger trigger) {
        return change(trigger, old -> old.subscription().toBuilder().clearIsStarting());
    }

    private Optional<Trigger> change(Trigger trigger, Function<Trigger, Subscription.Builder> edit) {
        return catalog.change(
                Deadline.after(CHANGE_PATIENCE),
                transaction -> find(transaction, trigger.subscription().getName())
                        .filter(entry -> entry.value().getId() == trigger.id())
                        .map(entry -> write(
                                transaction,
                                entry.name(),
                                edit.apply(Trigger.of(entry)).build())));
    }

    PutResult save(String name, Draft draft, Predicate<Trigger> mayReplace) {
        return catalog.change(
                Deadline.after(CHANGE_PATIENCE),
                transaction -> put(transaction, name, draft, mayReplace),
                result -> !(result instanceof PutResult.Saved));
    }

    private PutResult put(CatalogTransaction transaction, String name, Draft draft, Predicate<Trigger> mayReplace) {
        Optional<Entry<Subscription>> entry = find(transaction, name);
        Optional<Trigger> old = entry.map(Trigger::of);
        if (old.isPresent() && !mayReplace.test(old.get())) {
            return new PutResult.NameTaken();
        }
        if (old.isPresent() && old.get().kind() == Trigger.Kind.JOB) {
            boolean isRepeat = old.get().filter().equals(draft.filter())
                    && old.get().definition().toBuilder()
                            .clearIsPaused()
                            .build()
                            .equals(draft.definition());
            return isRepeat ? new PutResult.Saved(old.get()) : new PutResult.OtherJob();
        }
        if (old.isPresent() && !EventFilters.includes(draft.filter(), old.get().filter())) {
            return new PutResult.FilterStillNeeded(old.get().filter());
        }
        if (old.isPresent() && draft.walk().isPresent() && !walksAllOf(draft.filter(), old.get())) {
            return new PutResult.TooLateForAWalk();
        }
        Optional<String> slot =
                entry.map(Entry::name).or(() -> transaction.freeSlot(Subscriptions.SECTION, MAX_TRIGGERS));
        if (slot.isEmpty()) {
            return new PutResult.TooMany();
        }
        String maker = draft.definition().getAccessKey();
        if (old.isEmpty() && !maker.isEmpty() && countMadeBy(maker, transaction) >= MAX_TRIGGERS_OF_A_KEY) {
            return new PutResult.TooManyOfKey();
        }
        Subscription.Builder subscription = entry.map(replaced -> replaced.value().toBuilder())
                .orElseGet(() -> Subscription.newBuilder()
                        .setId(ids.nextLong(Outbox.UNMATCHED + 1, Long.MAX_VALUE))
                        .setName(name)
                        .setIsStarting(draft.walk().equals(OptionalLong.of(0))));
        removeAllBut(slot, name, transaction);
        return new PutResult.Saved(write(transaction, slot.get(), filledIn(subscription, draft)));
    }

    private static boolean walksAllOf(EventFilter filter, Trigger trigger) {
        return trigger.subscription().hasWalk()
                && EventFilters.includesNames(trigger.subscription().getWalk().getFilter(), filter);
    }

    private static Subscription filledIn(Subscription.Builder subscription, Draft draft) {
        EventFilter filter = draft.filter();
        if (draft.walk().isPresent() && !subscription.hasWalk()) {
            subscription.setWalk(Walk.newBuilder()
                    .setSubscription(subscription.getId())
                    .setFilter(filter)
                    .setGeneration(draft.walk().getAsLong()));
        }
        return subscription
                .setPrefix(filter.getPrefix())
                .clearSuffixes()
                .addAllSuffixes(filter.getSuffixesList())
                .setSkipsWrites(filter.getSkipsWrites())
                .setTakesDeletes(filter.getTakesDeletes())
                .setDefinition(draft.definition().toByteString())
                .build();
    }

    private static Trigger write(CatalogTransaction transaction, String slot, Subscription subscription) {
        long revision = transaction.put(Subscriptions.SECTION, slot, subscription);
        return Trigger.of(new Entry<>(slot, subscription, revision, transaction.now()));
    }

    private static Optional<Entry<Subscription>> find(CatalogTransaction transaction, String name) {
        return Subscriptions.latestOfEachName(entriesOf(name, transaction)).stream()
                .findFirst();
    }

    private static List<Entry<Subscription>> entriesOf(String name, CatalogTransaction transaction) {
        return transaction.list(Subscriptions.SECTION).stream()
                .filter(entry -> entry.value().getName().equals(name))
                .toList();
    }

    private static void removeAllBut(Optional<String> slot, String name, CatalogTransaction transaction) {
        entriesOf(name, transaction).stream()
                .map(Entry::name)
                .filter(other -> !slot.equals(Optional.of(other)))
                .forEach(other -> transaction.remove(Subscriptions.SECTION, other));
    }

    private static long countMadeBy(String accessKey, CatalogTransaction transaction) {
        return transaction.list(Subscriptions.SECTION).stream()
                .filter(entry -> Trigger.of(entry).definition().getAccessKey().equals(accessKey))
                .count();
    }

    /** Returns once no node would queue or send another event for it, and says whether there was such a trigger. */
    public boolean delete(String name, Predicate<Trigger> mayDelete) {
        var existed = new AtomicBoolean();
        catalog.change(
                Deadline.after(CHANGE_PATIENCE),
                transaction -> existed.compareAndSet(false, remove(transaction, name, mayDelete)));
        // This may be the repeat of a call that removed the entry a moment ago and was cut off.
        catalog.awaitOldLeases();
        return existed.get();
    }

    static boolean remove(CatalogTransaction transaction, String name, Predicate<Trigger> mayDelete) {
        boolean isFound =
                find(transaction, name).map(Trigger::of).filter(mayDelete).isPresent();
        if (isFound) {
            removeAllBut(Optional.empty(), name, transaction);
        }
        return isFound;
    }

    /**
     * For the id of a subscription that some node has seen: whether it has been deleted, and no node would any longer send its events.
     * It asks the primary, because the mirrors may also lack one that is merely new.
     */
    boolean isGoneForGood(long id) {
        boolean isGone = catalog.change(
                Deadline.after(CHANGE_PATIENCE),
                transaction -> Subscriptions.latestOfEachName(transaction.list(Subscriptions.SECTION)).stream()
                        .noneMatch(entry -> entry.value().getId() == id));
        if (isGone) {
            catalog.awaitOldLeases();
        }
        return isGone;
    }

    /** Every trigger and job that was made before this call, by name. */
    public List<Trigger> list() {
        return subscriptions.all(latest()).stream()
                .map(Trigger::of)
                .sorted(Comparator.comparing(Trigger::name))
                .toList();
    }

    /** Brings what is last known up to at most a lease ago, if that is quick. */
    void refresh() {
        catalog.renewIfQuick(Deadline.after(PATIENCE));
    }

    /** As it was at most a lease ago. */
    Optional<Trigger> withId(long id) {
        return catalog.leased().flatMap(leased -> withId(leased, id)).or(() -> withId(latest(), id));
    }

    /** It never blocks, and may be out of date. */
    Optional<Trigger> lastKnownWithId(long id) {
        return withId(catalog.lastKnown(), id);
    }

    /** It never blocks, and may be out of date. */
    List<Entry<Subscription>> lastKnown() {
        return subscriptions.all(catalog.lastKnown());
    }

    private Optional<Trigger> withId(CatalogSnapshot snapshot, long id) {
        return subscriptions.all(snapshot).stream()
                .filter(entry -> entry.value().getId() == id)
                .findAny()
                .map(Trigger::of);
    }

    private CatalogSnapshot latest() {
        return catalog.latest(Deadline.after(PATIENCE));
    }
}
