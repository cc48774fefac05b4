package dev.driftwood.invocation.function;

import static dev.driftwood.invocation.function.FunctionCatalog.FUNCTIONS;
import static dev.driftwood.invocation.function.FunctionCatalog.MODULES;

import dev.driftwood.base.Deadline;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.prepare.ModuleParts;
import dev.driftwood.continuation.prepare.StrippedModule;
import dev.driftwood.invocation.wire.Allowance;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.FunctionRecord;
import dev.driftwood.invocation.wire.ModuleRecord;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogSection.Entry;
import dev.driftwood.store.catalog.CatalogSnapshot;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.wasm.InvalidModuleException;
import java.time.Duration;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;

/**
 * Deploys, finds and deletes functions. Their names are in the {@link Catalog}, so resolving one costs no message and needs
 * no particular shard. Methods throw a {@link StoreException} if too little of the cluster can be reached.
 */
public final class Functions {
    /** With its debug sections. Preparing has a lower limit for the rest. */
    public static final int MAX_UPLOAD_BYTES = 256 << 20;
    /** A result is committed at its home, so it must fit in a log entry even if each byte of it decodes to three. */
    public static final int MAX_RESULT_BYTES = 256 << 10;

    private static final Duration PATIENCE = Duration.ofSeconds(3);
    private static final Duration CHANGE_PATIENCE = Duration.ofSeconds(8);
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,127}");

    private final Catalog catalog;
    private final Deployment.Services services;

    Functions(Deployment.Services services) {
        this.catalog = services.catalog();
        this.services = services;
    }

    /**
     * Numbers a new version. The name keeps its meaning for now.
     *
     * @param change makes its settings from those that the name has
     */
    public Deployment beginDeployment(
            String name, StrippedModule module, UnaryOperator<FunctionSettings> change, Deployer deployer)
            throws InvalidModuleException, GrantsExceededException {
        if (!NAME.matcher(name).matches()) {
            throw new InvalidModuleException("a function's name is 1 to 128 letters, digits, dots, dashes and"
                    + " underscores, and starts with a letter or a digit");
        }
        FunctionSettings present = presentSettings(name);
        deployer.checkReplacing(present);
        FunctionSettings settings = change.apply(present);
        deployer.check(settings);
        Limits limits = settings.limits();
        if (limits.outputBytes() > MAX_RESULT_BYTES) {
            throw new InvalidModuleException(
                    "a function may print at most " + MAX_RESULT_BYTES + " bytes; write anything larger to an object");
        }
        Deadline deadline = Deadline.after(Deployment.TIME_LIMIT);
        ModuleParts parts = ModuleParts.of(module);
        long version = services.registry().numberDeployment(name);
        FunctionRecord record = FunctionRecord.newBuilder()
                .setVersion(version)
                .setCode(settings.applyTo(Code.newBuilder().setFunction(name).setVersion(version)))
                .setSha256(HexFormat.of().formatHex(module.sha256().toByteArray()))
                .build();
        return new Deployment(
                services,
                record,
                now -> deployer.mayReplace(now) ? change.apply(now) : now,
                module.wasm(),
                parts,
                deadline);
    }

    private FunctionSettings presentSettings(String name) {
        return FunctionSettings.of(catalog.latest(Deadline.after(CHANGE_PATIENCE))
                .get(FUNCTIONS, name)
                .map(Entry::value));
    }

    public FunctionBackups backups() {
        return new FunctionBackups(this, services);
    }

    /**
     * Returns once every node would start the kept version, with the limits and grants that it had. It returns nothing if there is no
     * such version. Deployments that are under way will not take over.
     *
     * @param version if it is empty, the one that served when the present one was deployed
     */
    public Optional<FunctionVersion> rollBack(String name, OptionalLong version, Deployer deployer)
            throws GrantsExceededException, Deployment.Overtaken {
        long number = services.registry().nextVersion();
        List<FunctionRecord> seen = versionsIn(catalog.lastKnown(), name);
        // It is chosen outside the transaction, which may run twice and must not go back twice.
        Optional<FunctionRecord> target = seen.stream()
                .findFirst()
                .flatMap(serving -> FunctionHistory.find(seen, version.orElse(serving.getReplacedVersion())));
        if (target.isEmpty()) {
            return Optional.empty();
        }
        deployer.checkReplacing(FunctionSettings.of(Optional.of(seen.getFirst())));
        deployer.check(FunctionSettings.of(target));
        services.registry().requireReadable(target.get().getCode().getHash());
        FunctionRecord next = FunctionHistory.afterRollingBack(target.get(), seen, number);
        boolean hasTakenOver = catalog.change(
                Deadline.after(CHANGE_PATIENCE),
                transaction -> {
                    long current = transaction
                            .get(FUNCTIONS, name)
                            .map(entry -> entry.value().getVersion())
                            .orElse(0L);
                    boolean isUnchanged = current == seen.getFirst().getVersion() && current < number;
                    if (isUnchanged) {
                        FunctionCatalog.point(transaction, name, next);
                    }
                    return isUnchanged || current == number;
                },
                isDone -> !isDone);
        if (!hasTakenOver) {
            throw new Deployment.Overtaken(name);
        }
        catalog.awaitOldLeases();
        return Optional.of(describe(next, catalog.lastKnown()));
    }

    /** The one that serves, and then the others that are kept, by how lately they served. */
    public List<FunctionVersion> versions(String name) {
        CatalogSnapshot latest = catalog.latest(Deadline.after(PATIENCE));
        return versionsIn(latest, name).stream()
                .map(record -> describe(record, latest))
                .toList();
    }

    private static List<FunctionRecord> versionsIn(CatalogSnapshot catalog, String name) {
        return catalog.get(FUNCTIONS, name).map(FunctionHistory::versionsIn).orElse(List.of());
    }

    /** The engine of each node that answers in time. */
    public List<EngineStatus> engines() {
        return services.nativeBuilds().engines();
    }

    /**
     * Returns once no node would accept a new invocation of the name, and says whether it existed or was being deployed. Deployments of it that
     * are under way will not take over. Invocations that were accepted still end, and the code is collected after that.
     */
    public boolean delete(String name, Deployer deployer) throws GrantsExceededException {
        if (!NAME.matcher(name).matches()) {
            return false;
        }
        if (!deployer.isOwner()) {
            deployer.checkReplacing(presentSettings(name));
        }
        var existed = new AtomicBoolean();
        catalog.change(Deadline.after(CHANGE_PATIENCE), transaction -> {
            long version = FunctionCatalog.nextVersion(transaction);
            boolean stopsADeployment = PendingFirstDeployments.forget(transaction, name, _ -> true);
            existed.compareAndSet(false, stopsADeployment || FunctionCatalog.exists(transaction, name));
            FunctionCatalog.point(
                    transaction,
                    name,
                    FunctionRecord.newBuilder().setVersion(version).build());
            return version;
        });
        catalog.awaitOldLeases();
        return existed.get();
    }

    public Optional<FunctionVersion> find(String name) {
        CatalogSnapshot latest = catalog.latest(Deadline.after(PATIENCE));
        return live(latest.get(FUNCTIONS, name)).map(record -> describe(record, latest));
    }

    /** The serving version of each function, by name. */
    public List<FunctionVersion> list() {
        CatalogSnapshot latest = catalog.latest(Deadline.after(PATIENCE));
        return latest.list(FUNCTIONS).stream()
                .map(Entry::value)
                .filter(FunctionRecord::hasCode)
                .map(record -> describe(record, latest))
                .toList();
    }

    /** The code that a new invocation of the name should run. */
    public Optional<Code> resolve(String name) {
        return NAME.matcher(name).matches()
                ? live(catalog.get(FUNCTIONS, name, Deadline.after(PATIENCE))).map(FunctionRecord::getCode)
                : Optional.empty();
    }

    /** What the name meant when this node last read the catalog. It never blocks. */
    public Optional<Code> lastKnown(String name) {
        return live(catalog.lastKnown().get(FUNCTIONS, name)).map(FunctionRecord::getCode);
    }

    public static Limits limitsOf(Code code) {
        Allowance limits = code.getLimits();
        return new Limits(
                limits.getMemoryBytes(),
                Duration.ofMillis(limits.getCpuMillis()),
                limits.getOutputBytes(),
                limits.getWrittenBytes(),
                limits.getEffects());
    }

    static FunctionVersion describe(FunctionRecord record, CatalogSnapshot catalog) {
        Code code = record.getCode();
        ModuleRecord module = FunctionCatalog.codeHashOf(catalog, code.getHash())
                .flatMap(hash -> catalog.get(MODULES, hash))
                .map(Entry::value)
                .orElse(ModuleRecord.getDefaultInstance());
        return new FunctionVersion(
                code.getFunction(),
                code.getVersion(),
                record.getSha256(),
                limitsOf(code),
                Grants.of(code),
                code.getEnvironment(),
                record.getDeployedMillis() != 0
                        ? Instant.ofEpochMilli(record.getDeployedMillis())
                        : catalog.get(FUNCTIONS, code.getFunction())
                                .map(Entry::modified)
                                .orElse(Instant.EPOCH),
                module.getNativeBuildsCount() > 0 ? EngineChoice.NATIVE : EngineChoice.JVM,
                module.getCompileErrorsMap().values().stream().findFirst(),
                Optional.of(record.getStartUpError()).filter(error -> !error.isEmpty()));
    }

    private static Optional<FunctionRecord> live(Optional<Entry<FunctionRecord>> entry) {
        return entry.map(Entry::value).filter(FunctionRecord::hasCode);
    }

    static Allowance.Builder allowance(Limits limits) {
        return Allowance.newBuilder()
                .setMemoryBytes(limits.memoryBytes())
                .setCpuMillis(limits.cpu().toMillis())
                .setOutputBytes(limits.outputBytes())
                .setWrittenBytes(limits.writtenBytes())
                .setEffects(limits.effects());
    }
}
