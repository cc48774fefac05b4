package dev.driftwood.invocation.function;

import static dev.driftwood.invocation.function.FunctionCatalog.MODULES;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.continuation.GuestThread;
import dev.driftwood.invocation.InvocationService;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.memory.CompilerMemory;
import dev.driftwood.invocation.workflow.WorkflowMachine;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogSection.Entry;
import dev.driftwood.store.catalog.CatalogSnapshot;
import dev.driftwood.store.object.StoreException;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** This node's part in deploying, compiling, loading and collecting functions, wired together. */
public final class FunctionService implements AutoCloseable {
    private static final Logger log = LoggerFactory.getLogger(FunctionService.class);

    /** Each node's clock has its own origin, so nodes do not all fetch a new module at the same moment. */
    private static final Duration INTERVAL = Duration.ofSeconds(5);

    private static final int THREADS = 2;

    private final Catalog catalog;
    private final CodePreparer preparer;
    // Deployments have threads of their own, so that they never hold up an invocation.
    private final CompilationThreads starters = new CompilationThreads(GuestThread.factory("start-up"), THREADS);
    private final CompilationThreads loaders = new CompilationThreads("module-loader", THREADS);
    private final NativeCompiler compiler;
    private final Functions functions;
    private final LoadedModules modules;
    private final CodeCollector collector;
    private final BooleanSupplier leadsTheMap;
    private final Consumer<Set<String>> keepProfilesOf;
    private final PeriodicTask following = new PeriodicTask("module-upkeep", INTERVAL, this::followCatalog);
    private final PeriodicTask collecting = new PeriodicTask("code-collection", INTERVAL, this::collect);
    private Set<String> knownModules = Set.of();
    private volatile boolean hasPreloaded;

    /** @param keepProfilesOf is told the hashes of all modules, whenever some module has been collected */
    public FunctionService(
            InvocationService.Settings settings,
            InvocationService.Cluster cluster,
            HomeClient homes,
            CompilerMemory compilerMemory,
            Consumer<Set<String>> keepProfilesOf,
            MeterRegistry metrics) {
        this.catalog = cluster.store().catalog();
        this.keepProfilesOf = keepProfilesOf;
        var codeStore = new CodeStore(cluster.store(), cluster.maps(), cluster.liveness());
        var nativeBuilds = new NativeBuilds(cluster.transport(), cluster.maps(), cluster.liveness(), catalog);
        compiler = new NativeCompiler(catalog, codeStore, settings.engine(), settings.cores(), compilerMemory);
        modules = new LoadedModules(catalog, codeStore, compiler, nativeBuilds, loaders);
        compiler.serve(cluster.transport(), modules::fallbackCount);
        var registry = new ModuleRegistry(catalog, codeStore);
        preparer = new CodePreparer(registry, compilerMemory);
        functions = new Functions(
                new Deployment.Services(catalog, registry, preparer, nativeBuilds, modules, starters, compilerMemory));
        collector = new CodeCollector(
                catalog,
                codeStore,
                fence -> homes.modulesInUse(cluster.maps().current(), fence, WorkflowMachine.ID),
                System::nanoTime);
        leadsTheMap = () ->
                cluster.groups().replica(GroupId.MAP).filter(Replica::isLeader).isPresent();
        registerMetrics(metrics, compilerMemory);
        following.start();
        collecting.start();
    }

    private void registerMetrics(MeterRegistry metrics, CompilerMemory compilerMemory) {
        Gauge.builder("driftwood.modules.fallback", modules::fallbackCount)
                .description("Loaded modules that this node runs on the slower JVM engine for lack of native code")
                .register(metrics);
        Gauge.builder("driftwood.compiler.available", () -> compiler.canCompile() ? 1 : 0)
                .description("1 if this node compiles functions to native code")
                .register(metrics);
        Gauge.builder("driftwood.modules.loaded", modules::loadedCount)
                .description("Modules that this node has in memory")
                .register(metrics);
        Gauge.builder(
                        "driftwood.modules.stored",
                        () -> catalog.lastKnown().list(MODULES).stream()
                                .filter(part -> !part.value().getCodeHash().isEmpty())
                                .count())
                .description("Modules that the cluster keeps, including those that are waiting to be collected")
                .register(metrics);
        Gauge.builder("driftwood.compiler.memory", compilerMemory::usedBytes)
                .description("What the processes that prepare and compile modules have reserved")
                .baseUnit("bytes")
                .register(metrics);
    }

    public Functions functions() {
        return functions;
    }

    /** Waits until the newest modules have been loaded, and returns false if the cluster is known to have none. */
    public boolean preload(Deadline deadline) {
        following.wake();
        deadline.await(() -> hasPreloaded);
        return !hasPreloaded || !catalog.lastKnown().list(MODULES).isEmpty();
    }

    public LoadedModules modules() {
        return modules;
    }

    @Override
    public void close() {
        collecting.close();
        following.close();
        compiler.close();
        loaders.close();
        starters.close();
        preparer.close();
    }

    private void followCatalog() {
        try {
            CatalogSnapshot latest = catalog.recent(Deadline.after(INTERVAL));
            Set<String> hashes = latest.list(MODULES).stream().map(Entry::name).collect(Collectors.toSet());
            if (!hashes.containsAll(knownModules)) {
                keepProfilesOf.accept(hashes);
            }
            knownModules = hashes;
            modules.follow(latest);
            hasPreloaded = true;
        } catch (StoreException e) {
            log.debug("Cannot follow the catalog", e);
        }
    }

    private void collect() throws HomeUnreachable {
        try {
            if (leadsTheMap.getAsBoolean()) {
                collector.collect(catalog.lastKnown());
            }
        } catch (StoreException e) {
            log.debug("Cannot collect code", e);
        }
    }
}
