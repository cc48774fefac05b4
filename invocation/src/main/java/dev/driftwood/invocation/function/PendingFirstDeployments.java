package dev.driftwood.invocation.function;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.wire.AwaitedVersions;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogSection;
import dev.driftwood.store.catalog.CatalogTransaction;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import java.util.List;
import java.util.function.LongPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Notes the deployments of names that have no function. A deletion stops those, so it must not answer that it found nothing to delete.
 * The notes decide only that answer. The {@link CodeCollector} removes those that a dead node has left.
 */
final class PendingFirstDeployments {
    /** By the function's name. */
    static final CatalogSection<AwaitedVersions> NOTES =
            new CatalogSection<>("first-deployments", AwaitedVersions.parser());

    private static final Logger log = LoggerFactory.getLogger(PendingFirstDeployments.class);
    private static final Duration PATIENCE = Duration.ofSeconds(3);

    private PendingFirstDeployments() {}

    /** Returns the deployment's version. */
    static long begin(CatalogTransaction transaction, String name) {
        long version = FunctionCatalog.nextVersion(transaction);
        if (!FunctionCatalog.exists(transaction, name)) {
            AwaitedVersions.Builder notes = AwaitedVersions.newBuilder().addAllVersions(versionsOf(transaction, name));
            transaction.put(NOTES, name, notes.addVersions(version).build());
        }
        return version;
    }

    /** Returns whether there were any such. */
    static boolean forget(CatalogTransaction transaction, String name, LongPredicate isOver) {
        List<Long> before = versionsOf(transaction, name);
        List<Long> left =
                before.stream().filter(version -> !isOver.test(version)).toList();
        if (left.isEmpty()) {
            return transaction.remove(NOTES, name);
        } else if (left.size() < before.size()) {
            transaction.put(
                    NOTES,
                    name,
                    AwaitedVersions.newBuilder().addAllVersions(left).build());
        }
        return left.size() < before.size();
    }

    /** For a deployment that is over, however it has ended. It costs nothing unless a note is left. */
    static void end(Catalog catalog, String name, long version, MonotonicClock clock) {
        if (catalog.lastKnown()
                .get(NOTES, name)
                .filter(notes -> notes.value().getVersionsList().contains(version))
                .isEmpty()) {
            return;
        }
        try {
            catalog.change(
                    Deadline.after(clock, PATIENCE),
                    transaction -> forget(transaction, name, other -> other == version));
        } catch (StoreException e) {
            log.debug("The note of a deployment of {} is left to be collected later", name, e);
        }
    }

    private static List<Long> versionsOf(CatalogTransaction transaction, String name) {
        return transaction
                .get(NOTES, name)
                .map(notes -> notes.value().getVersionsList())
                .orElse(List.of());
    }
}
