package dev.driftwood.invocation.function;

import static dev.driftwood.invocation.function.FunctionCatalog.FUNCTIONS;
import static dev.driftwood.invocation.function.FunctionCatalog.MODULES;

import com.google.protobuf.MessageLite;
import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.home.AcceptanceTimes;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.wire.AwaitedVersions;
import dev.driftwood.invocation.wire.FunctionRecord;
import dev.driftwood.invocation.wire.ModuleRecord;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogSection;
import dev.driftwood.store.catalog.CatalogSection.Entry;
import dev.driftwood.store.catalog.CatalogSnapshot;
import dev.driftwood.store.catalog.CatalogTransaction;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Removes the modules that no name and no unfinished invocation uses, and then their objects. The leader of the map's
 * group runs it. All that it remembers can be lost, and two that run at once do no harm. It belongs to one thread.
 *
 * <h2>Why no accepted invocation loses its code</h2>
 *
 * <ol>
 *   <li>A module's record gets a new revision whenever a name starts or stops pointing at it. So if no name points at it
 *       now, none has since that revision. One that a function keeps for a rollback is not unused.
 *   <li>The collector publishes the catalog when it first sees such a revision, and then waits for {@link #GRACE}. By then
 *       every lease on the old name has run out, and so has the time that a send has to be proposed in.
 *   <li>Only then does it ask every home which modules its unfinished invocations run. If one home cannot be asked,
 *       nothing is removed. Each home first sets a fence, which denies every acceptance that is still on its way.
 *   <li>The record is removed only if it still has that revision, and a deployment takes over only if the record is there.
 *   <li>Names and invocations refer to a module's image. Its code is kept for as long as the record of any image names it,
 *       and such a record is made only in a transaction that finds the code's.
 *   <li>A record is made before any of its objects, and its id is never used again. So an object is garbage if the catalog,
 *       read after the object was listed, has no record with its id.
 * </ol>
 */
final class CodeCollector {
    static final Duration GRACE = AcceptanceTimes.TIME_TO_ACCEPT.multipliedBy(2);
    /** For what a deployment may still need: the module that it waits for, and the record of a deletion that overtook it. */
    static final Duration GRACE_FOR_DEPLOYMENTS = Deployment.TIME_LIMIT.multipliedBy(2);

    private static final Logger log = LoggerFactory.getLogger(CodeCollector.class);
    private static final Duration PATIENCE = Duration.ofSeconds(8);
    /** Objects are also looked for this often without cause, because a slow upload can end after its module is gone. */
    private static final Duration SWEEP_INTERVAL = Duration.ofHours(1);

    /** The hashes of the modules that unfinished invocations run, in the whole cluster. */
    @FunctionalInterface
    interface CodeInUse {
        Set<String> hashes(long fence) throws HomeUnreachable;
    }

    /** The objects that hold code. */
    interface CodeObjects {
        List<CodeStore.StoredObject> list();

        void delete(CodeStore.StoredObject object);
    }

    private final Catalog catalog;
    private final CodeObjects objects;
    private final CodeInUse inUse;
    private final LongSupplier nanoClock;
    /** When each unused entry, at its present revision, was first known to be published. */
    private final Map<Entry<?>, Long> unusedSinceNanos = new HashMap<>();

    private long nextSweepNanos;

    CodeCollector(Catalog catalog, CodeObjects objects, CodeInUse inUse, LongSupplier nanoClock) {
        this.catalog = catalog;
        this.objects = objects;
        this.inUse = inUse;
        this.nanoClock = nanoClock;
        this.nextSweepNanos = nanoClock.getAsLong() + SWEEP_INTERVAL.toNanos();
    }

    /** One round. While there is nothing to collect, it sends no message. */
    void collect(CatalogSnapshot recent) throws HomeUnreachable {
        Set<String> named = FunctionCatalog.hashesNamedBy(recent.list(FUNCTIONS), recent.list(MODULES));
        List<Entry<ModuleRecord>> modules = recent.list(MODULES).stream()
                .filter(module -> !named.contains(module.name()))
                .toList();
        List<Entry<FunctionRecord>> deletions = recent.list(FUNCTIONS).stream()
                .filter(function ->
                        !function.value().hasCode() && !function.value().hasAwaited())
                .toList();
        List<Entry<AwaitedVersions>> notes = recent.list(PendingFirstDeployments.NOTES);
        noteUnused(Stream.of(modules, deletions, notes).flatMap(List::stream).collect(Collectors.toSet()));

        forgetOnceNoDeploymentNeeds(FUNCTIONS, deletions);
        forgetOnceNoDeploymentNeeds(PendingFirstDeployments.NOTES, notes);
        removeUnlessInUse(modules.stream()
                .filter(module ->
                        hasBeenUnusedFor(module, module.value().getAwaitedBy() == 0 ? GRACE : GRACE_FOR_DEPLOYMENTS))
                .toList());
        if (nanoClock.getAsLong() - nextSweepNanos >= 0) {
            sweep();
            nextSweepNanos = nanoClock.getAsLong() + SWEEP_INTERVAL.toNanos();
        }
    }

    private void noteUnused(Set<Entry<?>> unused) {
        unusedSinceNanos.keySet().retainAll(unused);
        if (!unusedSinceNanos.keySet().containsAll(unused)) {
            // Whoever made the change may have died before it reached the mirrors. Any transaction publishes it.
            catalog.change(Deadline.after(PATIENCE), _ -> true);
            long now = nanoClock.getAsLong();
            unused.forEach(entry -> unusedSinceNanos.putIfAbsent(entry, now));
        }
    }

    private boolean hasBeenUnusedFor(Entry<?> entry, Duration time) {
        long now = nanoClock.getAsLong();
        return now - unusedSinceNanos.getOrDefault(entry, now) >= time.toNanos();
    }

    private <T extends MessageLite> void forgetOnceNoDeploymentNeeds(
            CatalogSection<T> section, List<Entry<T>> entries) {
        entries.stream()
                .filter(entry -> hasBeenUnusedFor(entry, GRACE_FOR_DEPLOYMENTS))
                .forEach(entry -> catalog.change(
                        Deadline.after(PATIENCE),
                        transaction -> transaction.get(section, entry.name()).equals(Optional.of(entry))
                                && transaction.remove(section, entry.name())));
    }

    private void removeUnlessInUse(List<Entry<ModuleRecord>> due) throws HomeUnreachable {
        Set<String> running = due.isEmpty() ? Set.of() : inUse.hashes(fenceFor(due));
        for (Entry<ModuleRecord> module : due) {
            if (!running.contains(module.name())) {
                nextSweepNanos = nanoClock.getAsLong();
                if (catalog.change(Deadline.after(PATIENCE), transaction -> removeIfUnchanged(transaction, module))) {
                    log.info("Collected module {}, which nothing uses", module.name());
                }
            }
        }
    }

    /** A fence costs gateways a command, so rounds that wait for the same modules share one. */
    private static long fenceFor(List<Entry<ModuleRecord>> due) {
        return KeyHash.of(due.stream()
                        .map(module -> module.name() + "@" + module.revision())
                        .collect(Collectors.joining(" ")))
                .value();
    }

    /** The last image takes its code with it. */
    private static boolean removeIfUnchanged(CatalogTransaction transaction, Entry<ModuleRecord> module) {
        List<Entry<ModuleRecord>> others = transaction.list(MODULES).stream()
                .filter(other -> !other.equals(module))
                .toList();
        Set<String> named = FunctionCatalog.hashesNamedBy(transaction.list(FUNCTIONS), others);
        if (!transaction.get(MODULES, module.name()).equals(Optional.of(module)) || named.contains(module.name())) {
            return false;
        }
        transaction
                .get(MODULES, module.value().getCodeHash())
                .filter(code -> code.value().getAwaitedBy() == 0 && !named.contains(code.name()))
                .ifPresent(code -> transaction.remove(MODULES, code.name()));
        return transaction.remove(MODULES, module.name());
    }

    private void sweep() {
        List<CodeStore.StoredObject> listed = objects.list();
        Set<Long> kept = catalog.change(
                Deadline.after(PATIENCE),
                transaction -> transaction.list(MODULES).stream()
                        .map(module -> module.value().getId())
                        .collect(Collectors.toSet()));
        listed.stream().filter(object -> !kept.contains(object.moduleId())).forEach(objects::delete);
    }
}
