package dev.driftwood.invocation.function;

import static dev.driftwood.invocation.function.FunctionCatalog.FUNCTIONS;

import dev.driftwood.base.Deadline;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.prepare.ModuleParts;
import dev.driftwood.continuation.run.LoadedCode;
import dev.driftwood.continuation.run.StartUpSnapshot;
import dev.driftwood.invocation.function.DeploymentStage.Stage;
import dev.driftwood.invocation.function.ModuleRegistry.AwaitedPart;
import dev.driftwood.invocation.wire.FunctionRecord;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogSection.Entry;
import dev.driftwood.store.catalog.CatalogTransaction;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.engine.StalledDiskException;
import dev.driftwood.wasm.job.JobMemory;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/**
 * A new version of a function, which nobody can invoke yet. It takes over only once its code
 * has been prepared and compiled and its start-up has been captured, so that its first call runs as fast as any other. The start-up runs
 * here alone, and every node fetches the image that it leaves, so nodes cannot disagree on it.
 *
 * <p>Compiling can take minutes, and goes on if the client goes away. So each deployment and each deletion is numbered
 * when it begins, and a deployment never replaces the work of one that has a higher number. Nor does it
 * bring back grants or limits that it took over from a version that has since been replaced.
 */
public final class Deployment {
    /** A deployment that has not taken over by then fails. */
    static final Duration TIME_LIMIT = Duration.ofHours(1);

    private static final Duration PATIENCE = Duration.ofSeconds(8);
    private static final int MAX_ERROR_CHARS = 500;

    /** A deployment or a deletion of the same name finished first, and began later or changed what this one was to keep. */
    public static final class Overtaken extends Exception {
        Overtaken(String name) {
            super("'" + name + "' was deployed again, rolled back or deleted while this was under way");
        }
    }

    /** The parts of this node that every deployment uses. */
    record Services(
            Catalog catalog,
            ModuleRegistry registry,
            CodePreparer preparer,
            NativeBuilds nativeBuilds,
            LoadedModules modules,
            CompilationThreads starters,
            JobMemory memory) {}

    private record Takeover(FunctionRecord current, boolean nameWasKnown) {
        boolean overtakes(FunctionRecord own) {
            return !areEquivalent(current, own);
        }
    }

    private final Services services;
    /** It names no image yet. */
    private final FunctionRecord draft;

    private final UnaryOperator<FunctionSettings> change;
    private final MappedBytes original;
    private final ModuleParts parts;
    private final Deadline deadline;

    Deployment(
            Services services,
            FunctionRecord draft,
            UnaryOperator<FunctionSettings> change,
            MappedBytes original,
            ModuleParts parts,
            Deadline deadline) {
        this.change = change;
        this.services = services;
        this.draft = draft;
        this.original = original;
        this.parts = parts;
        this.deadline = deadline;
    }

    /**
     * Returns once every node would start this version, or one that is identical to it. Call it at most once.
     *
     * @throws StoreException.OutcomeUnknown if it may have taken over. After any other exception it never will
     */
    public FunctionVersion complete(Consumer<DeploymentStage> progress) throws Overtaken, InvalidModuleException {
        try {
            return buildAndTakeOver(progress);
        } finally {
            end();
        }
    }

    /** For one that will not be completed. */
    public void end() {
        PendingFirstDeployments.end(services.catalog(), name(), draft.getVersion(), deadline.clock());
    }

    private FunctionVersion buildAndTakeOver(Consumer<DeploymentStage> progress)
            throws Overtaken, InvalidModuleException {
        AwaitedPart code = services.preparer().await(parts.code(), draft.getVersion(), progress);
        FunctionRecord.Builder record = draft.toBuilder();
        AwaitedPart image;
        try {
            services.nativeBuilds().build(code.hash(), progress, deadline);
            progress.accept(new DeploymentStage(Stage.STARTING_UP, "Running its start-up"));
            StartUpSnapshot startUp = captureStartUp(code);
            startUp.problem()
                    .ifPresent(
                            why -> record.setStartUpError(why.substring(0, Math.min(why.length(), MAX_ERROR_CHARS))));
            image = services.registry().saveImage(startUp.image(), original, code);
        } catch (StoreException e) {
            services.registry().abandon(code);
            throw e;
        }
        record.getCodeBuilder().setHash(image.hash());
        progress.accept(new DeploymentStage(Stage.TAKING_OVER, "Making it the current version"));
        return takeOver(record.build(), image, progress);
    }

    private StartUpSnapshot captureStartUp(AwaitedPart code) {
        try {
            LoadedCode loaded = services.modules().loadCode(code.hash()).code();
            Limits limits = Functions.limitsOf(draft.getCode());
            return services.starters().call(() -> {
                try (var memory = new DeploymentMemory(services.memory())) {
                    if (!memory.tryReserve(parts.dataBytes())) {
                        throw new StoreException.Unavailable(
                                "this node cannot spare the memory for a deployment now", null);
                    }
                    return loaded.captureStartUp(parts.image(), limits, memory);
                }
            });
        } catch (InvalidModuleException | StalledDiskException e) {
            throw new StoreException.Unavailable("this node cannot load the module: " + e.getMessage(), e);
        }
    }

    FunctionVersion takeOver(FunctionRecord record, AwaitedPart image, Consumer<DeploymentStage> progress)
            throws Overtaken {
        Catalog catalog = services.catalog();
        Takeover takeover;
        try {
            takeover = catalog.change(
                    deadline.atMost(PATIENCE),
                    transaction -> point(transaction, record, image),
                    found -> found.overtakes(record));
        } catch (StoreException e) {
            services.registry().abandon(image);
            throw e;
        }
        if (takeover.overtakes(record)) {
            throw new Overtaken(name());
        }
        if (takeover.nameWasKnown()) {
            progress.accept(
                    new DeploymentStage(Stage.SPREADING, "Waiting until no node would start the older version"));
            catalog.awaitOldLeases();
        }
        return Functions.describe(takeover.current(), catalog.lastKnown());
    }

    private Takeover point(CatalogTransaction transaction, FunctionRecord record, AwaitedPart image) {
        Optional<FunctionRecord> current = transaction.get(FUNCTIONS, name()).map(Entry::value);
        boolean takesOver = mayReplace(current, record, change);
        if (takesOver) {
            List<FunctionRecord> before = transaction
                    .get(FUNCTIONS, name())
                    .map(FunctionHistory::versionsIn)
                    .orElse(List.of());
            FunctionCatalog.point(
                    transaction, name(), FunctionHistory.afterDeploying(record, before, transaction.now()));
            PendingFirstDeployments.forget(transaction, name(), version -> version <= record.getVersion());
        }
        // This fails the transaction if the image has been collected, so a name never points at nothing.
        image.stopAwaiting(transaction);
        return new Takeover(takesOver ? record : current.orElseThrow(), current.isPresent());
    }

    static boolean mayReplace(
            Optional<FunctionRecord> current, FunctionRecord record, UnaryOperator<FunctionSettings> change) {
        return current.isEmpty()
                || (current.get().getVersion() < record.getVersion()
                        && change.apply(FunctionSettings.of(current)).equals(FunctionSettings.of(Optional.of(record))));
    }

    /**
     * A client that sends its deployment again after a time-out must not be told that it conflicts with itself. That holds
     * even if only one of the two could capture the start-up, so their images are not compared.
     */
    static boolean areEquivalent(FunctionRecord other, FunctionRecord own) {
        return other.getSha256().equals(own.getSha256())
                && other.getCode().toBuilder()
                        .setVersion(own.getVersion())
                        .setHash(own.getCode().getHash())
                        .build()
                        .equals(own.getCode());
    }

    private String name() {
        return draft.getCode().getFunction();
    }
}
