package dev.driftwood.invocation.function;

import static dev.driftwood.invocation.function.FunctionCatalog.FUNCTIONS;

import dev.driftwood.cluster.Deadline;
import dev.driftwood.invocation.function.Progress.Stage;
import dev.driftwood.invocation.wire.FunctionRecord;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.Section.Entry;
import dev.driftwood.store.catalog.Transaction;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * A new version of a function whose module has been saved, but which nobody can invoke yet. It takes over only once the
 * module has been compiled, so that its first call runs as fast as any other.
 *
 * <p>Compiling can take minutes, and goes on if the client goes away. So each deployment and each deletion is numbered
 * when it begins, and a deployment never replaces the work of one that has a higher number.
 */
public final class Deployment {
    /** A deployment that has not taken over by then fails. */
    static final Duration TIME_LIMIT = Duration.ofHours(1);

    private static final Duration PATIENCE = Duration.ofSeconds(8);

    /** A deployment or a deletion of the same name began later than this one, and finished first. */
    public static final class Overtaken extends Exception {
        private Overtaken(String name) {
            super("'" + name + "' was deployed again or deleted while this deployment was under way");
        }
    }

    private record Takeover(FunctionRecord current, boolean nameWasKnown) {}

    private final Catalog catalog;
    private final NativeBuilds nativeBuilds;
    private final FunctionRecord record;
    private final long moduleId;
    private final Deadline deadline;

    Deployment(Catalog catalog, NativeBuilds nativeBuilds, FunctionRecord record, long moduleId, Deadline deadline) {
        this.catalog = catalog;
        this.nativeBuilds = nativeBuilds;
        this.record = record;
        this.moduleId = moduleId;
        this.deadline = deadline;
    }

    /**
     * Returns once every node would start this version, or one that is identical to it.
     *
     * @throws StoreException.OutcomeUnknown if it may have taken over. After any other exception it never will
     */
    public FunctionVersion complete(Consumer<Progress> progress) throws Overtaken {
        Takeover takeover;
        try {
            nativeBuilds.build(hash(), progress, deadline);
            progress.accept(new Progress(Stage.TAKING_OVER, "Making it the current version on every node"));
            takeover = catalog.change(deadline.atMost(PATIENCE), this::takeOver);
        } catch (StoreException e) {
            FunctionCatalog.abandon(catalog, hash(), moduleId, record.getVersion());
            throw e;
        }
        if (!isEquivalent(takeover.current())) {
            throw new Overtaken(name());
        }
        if (takeover.nameWasKnown()) {
            catalog.awaitOldLeases();
        }
        return Functions.describe(takeover.current(), catalog.lastKnown());
    }

    private Takeover takeOver(Transaction transaction) {
        Optional<FunctionRecord> current = transaction.get(FUNCTIONS, name()).map(Entry::value);
        boolean isNewest = current.isEmpty() || current.get().getVersion() < record.getVersion();
        if (isNewest) {
            FunctionCatalog.point(transaction, name(), record);
        }
        // This fails the transaction if the module has been collected, so a name never points at nothing.
        FunctionCatalog.stopAwaiting(transaction, hash(), moduleId, record.getVersion());
        return new Takeover(isNewest ? record : current.orElseThrow(), current.isPresent());
    }

    /** A client that sends its deployment again after a time-out must not be told that it conflicts with itself. */
    private boolean isEquivalent(FunctionRecord other) {
        return other.hasCode()
                && other.getCode().toBuilder()
                        .setVersion(record.getVersion())
                        .build()
                        .equals(record.getCode());
    }

    private String name() {
        return record.getCode().getFunction();
    }

    private String hash() {
        return record.getCode().getHash();
    }
}
