package dev.driftwood.invocation.function;

import static dev.driftwood.invocation.function.FunctionCatalog.FUNCTIONS;
import static dev.driftwood.invocation.function.FunctionCatalog.MODULES;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.continuation.InvalidModuleException;
import dev.driftwood.continuation.run.FunctionRuntime;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.FunctionRecord;
import dev.driftwood.invocation.wire.ModuleRecord;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.Section.Entry;
import dev.driftwood.store.catalog.Snapshot;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The modules that this node has loaded. A node that runs the native engine waits for a module's native code if there is
 * any, however long fetching it takes. It falls back to the JVM engine only if there is none, and then asks for it.
 */
public final class Modules {
    private static final Logger log = LoggerFactory.getLogger(Modules.class);

    private static final String NOT_COMPILED_YET = "no node has compiled it for this node's processor";
    private static final Duration PATIENCE = Duration.ofSeconds(8);
    /** On and off the heap together. The heap's limit is all that is known here of the process's size. */
    private static final long MAX_LOADED_BYTES =
            Math.max(64 << 20, Runtime.getRuntime().maxMemory() / 8);
    /** Each module also takes several memory mappings, of which a process has a limited number. */
    private static final int MAX_LOADED_MODULES = 512;
    /** Of stored code, which takes about twice as much once it is loaded. The rest is for what the node is asked to run. */
    private static final long MAX_PRELOADED_BYTES = MAX_LOADED_BYTES / 4;

    private static final int MAX_PRELOADED_MODULES = 16;

    private final Catalog catalog;
    private final CodeStore codeStore;
    private final NativeCompiler compiler;
    private final NativeBuilds nativeBuilds;
    private final CodeThreads loaders;
    private final FunctionRuntime jvmRuntime = new FunctionRuntime();
    private final AsyncCache<String, LoadedModule> loaded = Caffeine.newBuilder()
            .maximumWeight(MAX_LOADED_BYTES)
            .<String, LoadedModule>weigher((_, module) -> weightOf(module))
            .removalListener(
                    (_, module, _) -> Objects.requireNonNull(module).function().unload())
            .executor(Thread::startVirtualThread)
            .buildAsync();
    /** Each module is preloaded once. Only the thread that calls {@link #follow} uses this. */
    private final Set<String> preloaded = new HashSet<>();

    Modules(
            Catalog catalog,
            CodeStore codeStore,
            NativeCompiler compiler,
            NativeBuilds nativeBuilds,
            CodeThreads loaders) {
        this.catalog = catalog;
        this.codeStore = codeStore;
        this.compiler = compiler;
        this.nativeBuilds = nativeBuilds;
        this.loaders = loaders;
    }

    /** Waits for the code to be loaded. Callers share one load, and a failed one is tried again by the next. */
    public LoadedModule load(Code code) throws InvalidModuleException {
        return load(code.getHash());
    }

    long loadedCount() {
        return loaded.synchronous().estimatedSize();
    }

    /**
     * Drops the modules that have been collected, and loads the newest ones before they are first called here.
     *
     * @param catalog a recent copy
     */
    void follow(Snapshot catalog) {
        loaded.asMap().keySet().removeIf(hash -> catalog.get(MODULES, hash).isEmpty());
        compiler.engineName().ifPresent(engine -> preloadNewest(catalog, engine));
    }

    private LoadedModule load(String hash) throws InvalidModuleException {
        CompletableFuture<LoadedModule> loading = loaded.get(hash, (_, _) -> loadInBackground(hash));
        LoadedModule module = CodeThreads.await(loading);
        if (module.fallbackReason().equals(Optional.of(NOT_COMPILED_YET))) {
            String engine = compiler.engineName().orElseThrow();
            if (!isSettled(catalog.lastKnown(), hash, engine)) {
                nativeBuilds.requestInBackground(hash, engine);
                return module;
            }
            loaded.asMap().remove(hash, loading);
            return CodeThreads.await(loaded.get(hash, (_, _) -> loadInBackground(hash)));
        }
        return module;
    }

    private CompletableFuture<LoadedModule> loadInBackground(String hash) {
        var result = new CompletableFuture<LoadedModule>();
        Thread.startVirtualThread(() -> {
            try {
                result.complete(fetchAndLoad(hash));
            } catch (InvalidModuleException | RuntimeException | Error e) {
                result.completeExceptionally(e);
            }
        });
        return result;
    }

    private LoadedModule fetchAndLoad(String hash) throws InvalidModuleException {
        Optional<String> engine = compiler.engineName();
        ModuleRecord module = recordOf(hash, engine);
        if (engine.isEmpty()) {
            return loadOnJvm(module, Optional.empty());
        }
        if (!module.containsNativeBuilds(engine.get())) {
            return loadOnJvm(module, Optional.of(module.getCompileErrorsOrDefault(engine.get(), NOT_COMPILED_YET)));
        }
        byte[] built = codeStore.read(module.getNativeBuildsOrThrow(engine.get()));
        try {
            var function = loaders.call(() -> compiler.runtime().load(built));
            log.info("Module {} runs as native code", hash);
            return new LoadedModule(function, Optional.empty());
        } catch (InvalidModuleException e) {
            log.warn("Module {} runs on the JVM engine, because {}", hash, e.getMessage());
            return loadOnJvm(module, Optional.of(String.valueOf(e.getMessage())));
        }
    }

    private LoadedModule loadOnJvm(ModuleRecord module, Optional<String> reason) throws InvalidModuleException {
        byte[] prepared = codeStore.read(module.getPortable());
        return new LoadedModule(loaders.call(() -> jvmRuntime.load(prepared)), reason);
    }

    /** This node's copy of the catalog will do if it names the code, which is never changed once it has been named. */
    private ModuleRecord recordOf(String hash, Optional<String> engine) {
        return catalog.lastKnown()
                .get(MODULES, hash)
                .map(Entry::value)
                .filter(known -> engine.map(known::containsNativeBuilds).orElse(known.hasPortable()))
                .orElseGet(() -> FunctionCatalog.require(
                        catalog.latest(Deadline.after(PATIENCE)).get(MODULES, hash), hash));
    }

    private void preloadNewest(Snapshot catalog, String engine) {
        List<String> newest = catalog.list(FUNCTIONS).stream()
                .map(Entry::value)
                .filter(FunctionRecord::hasCode)
                .sorted(Comparator.comparingLong(FunctionRecord::getVersion).reversed())
                .map(function -> function.getCode().getHash())
                .distinct()
                .limit(MAX_PRELOADED_MODULES)
                .toList();
        preloaded.retainAll(newest);
        long bytes = 0;
        for (String hash : newest) {
            Optional<ModuleRecord> module = catalog.get(MODULES, hash).map(Entry::value);
            if (!isSettled(catalog, hash, engine)) {
                nativeBuilds.requestInBackground(hash, engine);
            } else if (module.orElseThrow().containsNativeBuilds(engine)) {
                bytes += module.get().getNativeBuildsOrThrow(engine).getSize();
                if (bytes <= MAX_PRELOADED_BYTES && !preloaded.contains(hash)) {
                    preload(hash);
                }
            }
        }
    }

    private void preload(String hash) {
        try {
            load(hash);
            preloaded.add(hash);
        } catch (InvalidModuleException e) {
            log.warn("Module {} cannot be loaded: {}", hash, e.getMessage());
            preloaded.add(hash);
        } catch (StoreException e) {
            log.debug("Module {} cannot be fetched yet", hash, e);
        }
    }

    private static boolean isSettled(Snapshot catalog, String hash, String engine) {
        return catalog.get(MODULES, hash)
                .filter(module -> NativeBuilds.isSettled(module.value(), engine))
                .isPresent();
    }

    /** A module that outweighed the whole cache would be fetched again for every call. */
    private static int weightOf(LoadedModule module) {
        long least = MAX_LOADED_BYTES / MAX_LOADED_MODULES;
        return (int) Math.min(
                Integer.MAX_VALUE, Math.clamp(module.function().footprintBytes(), least, MAX_LOADED_BYTES / 2));
    }
}
