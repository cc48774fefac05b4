package dev.driftwood.invocation.trigger;

import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.wire.TriggerDefinition;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogSection.Entry;
import dev.driftwood.store.catalog.CatalogSnapshot;
import dev.driftwood.store.catalog.CatalogTransaction;
import dev.driftwood.store.outbox.Outbox;
import dev.driftwood.store.outbox.Subscriptions;
import dev.driftwood.store.wire.Subscription;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;

/**
 * Makes, finds and deletes triggers. Methods throw a {@code StoreException} if too little of the cluster can be reached.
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

    /** @param accessKey the key that asks for it, unless that is the cluster's owner */
    public record Draft(String prefix, String function, String arguments, Optional<String> accessKey) {}

    public sealed interface PutResult {
        record Saved(Trigger trigger) implements PutResult {}

        record NameTaken() implements PutResult {}

        record TooMany() implements PutResult {}

        record TooManyOfKey() implements PutResult {}

        /** A node that is cut off may have confirmed writes under this, which can only be matched later. */
        record PrefixStillNeeded(String prefix) implements PutResult {}
    }

    private final Catalog catalog;
    private final Subscriptions subscriptions = new Subscriptions();
    private final SecureRandom ids = new SecureRandom();

    TriggerCatalog(Catalog catalog) {
        this.catalog = catalog;
    }

    /** If it saves the trigger, it returns once every write that begins on any node is covered. */
    public PutResult put(String name, Draft draft, Predicate<Trigger> mayReplace) {
        PutResult result = save(name, draft, mayReplace);
        if (result instanceof PutResult.Saved) {
            catalog.awaitOldLeases();
        }
        return result;
    }

    PutResult save(String name, Draft draft, Predicate<Trigger> mayReplace) {
        return catalog.change(
                Deadline.after(CHANGE_PATIENCE), transaction -> put(transaction, name, draft, mayReplace));
    }

    private PutResult put(CatalogTransaction transaction, String name, Draft draft, Predicate<Trigger> mayReplace) {
        Optional<Entry<Subscription>> entry = find(transaction, name);
        Optional<Trigger> old = entry.map(Trigger::of);
        if (old.isPresent() && !mayReplace.test(old.get())) {
            return new PutResult.NameTaken();
        }
        if (old.isPresent() && !old.get().prefix().startsWith(draft.prefix())) {
            return new PutResult.PrefixStillNeeded(old.get().prefix());
        }
        Optional<String> slot =
                entry.map(Entry::name).or(() -> transaction.freeSlot(Subscriptions.SECTION, MAX_TRIGGERS));
        if (slot.isEmpty()) {
            return new PutResult.TooMany();
        }
        if (old.isEmpty()
                && draft.accessKey().isPresent()
                && countMadeBy(draft.accessKey(), transaction) >= MAX_TRIGGERS_OF_A_KEY) {
            return new PutResult.TooManyOfKey();
        }
        var subscription = Subscription.newBuilder()
                .setId(old.map(Trigger::id).orElseGet(() -> ids.nextLong(Outbox.UNMATCHED + 1, Long.MAX_VALUE)))
                .setName(name)
                .setPrefix(draft.prefix())
                .setDefinition(TriggerDefinition.newBuilder()
                        .setFunction(draft.function())
                        .setArguments(draft.arguments())
                        .setAccessKey(draft.accessKey().orElse(""))
                        .build()
                        .toByteString());
        entry.ifPresent(
                replaced -> subscription.addAllFormerPrefixes(replaced.value().getFormerPrefixesList()));
        removeAllBut(slot, name, transaction);
        long revision = transaction.put(Subscriptions.SECTION, slot.get(), subscription.build());
        return new PutResult.Saved(
                Trigger.of(new Entry<>(slot.get(), subscription.build(), revision, transaction.now())));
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

    private static long countMadeBy(Optional<String> accessKey, CatalogTransaction transaction) {
        return transaction.list(Subscriptions.SECTION).stream()
                .filter(entry -> Trigger.of(entry).accessKey().equals(accessKey))
                .count();
    }

    /** Returns once no node would queue or send another event for it, and says whether there was such a trigger. */
    public boolean delete(String name, Predicate<Trigger> mayDelete) {
        var existed = new AtomicBoolean();
        Deadline deadline = Deadline.after(CHANGE_PATIENCE);
        boolean isDone = false;
        while (!isDone) {
            isDone = catalog.change(deadline, transaction -> {
                // A revival may have lost a trigger of this name in any slot.
                if (transaction.rewriteSegmentsFromBeforeRevival()) {
                    return false;
                }
                existed.compareAndSet(false, remove(transaction, name, mayDelete));
                return true;
            });
        }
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

    /** Every trigger that was made before this call, by name. */
    public List<Trigger> list() {
        return subscriptions.all(latest()).stream()
                .map(Trigger::of)
                .sorted(Comparator.comparing(Trigger::name))
                .toList();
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
