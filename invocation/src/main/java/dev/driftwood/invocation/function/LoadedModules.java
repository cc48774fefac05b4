package dev.driftwood.invocation.function;

import static dev.driftwood.invocation.function.FunctionCatalog.FUNCTIONS;
import static dev.driftwood.invocation.function.FunctionCatalog.MODULES;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.base.Deadline;
import dev.driftwood.continuation.run.FunctionRuntime;
import dev.driftwood.continuation.run.LoadedCode;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.FunctionRecord;
import dev.driftwood.invocation.wire.ModuleRecord;
import dev.driftwood.invocation.wire.StoredCode;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.catalog.CatalogSection.Entry;
import dev.driftwood.store.catalog.CatalogSnapshot;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.engine.StalledDiskException;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.time.Duration;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The modules that this node has loaded. A node that runs the native engine waits for a module's native code if there is
 * any, however long fetching it takes. It falls back to the JVM engine only if there is none, and then asks for it.
 */
public final class LoadedModules implements ModuleLoader {
    private static final Logger log = LoggerFactory.getLogger(LoadedModules.class);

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
    private final CompilationThreads loaders;
    private final FunctionRuntime jvmRuntime = new FunctionRuntime();
    /** A module that the cache has dropped stays until its last run ends, so there is as much room again for those. */
    private final ModuleMemoryBudget memory = new ModuleMemoryBudget(2 * MAX_LOADED_BYTES);

    private final AsyncCache<String, LoadedModule> loaded = Caffeine.newBuilder()
            .maximumWeight(MAX_LOADED_BYTES)
            .<String, LoadedModule>weigher((_, module) -> weightOf(module))
            .removalListener(
                    (_, module, _) -> Objects.requireNonNull(module).function().unload())
            .executor(Thread::startVirtualThread)
            .buildAsync();
    /** An entry lasts for as long as some loaded module has that code. */
    private final Cache<StoredCode, LoadedCode> sharedCode =
            Caffeine.newBuilder().weakValues().executor(Runnable::run).build();
    /** Each module is preloaded once. Only the thread that calls {@link #follow} uses this. */
    private final Set<String> preloaded = new HashSet<>();

    /** @param fallbackReason why it is on the JVM engine, if this node would rather run native code */
    record CodeOnEngine(LoadedCode code, Optional<String> fallbackReason) {}

    LoadedModules(
            Catalog catalog,
            CodeStore codeStore,
            NativeCompiler compiler,
            NativeBuilds nativeBuilds,
            CompilationThreads loaders) {
        this.catalog = catalog;
        this.codeStore = codeStore;
        this.compiler = compiler;
        this.nativeBuilds = nativeBuilds;
        this.loaders = loaders;
    }

    /** Waits for the code to be loaded. Callers share one load, and a failed one is tried again by the next. */
    @Override
    public LoadedModule load(Code code) throws InvalidModuleException {
        return load(code.getHash());
    }

    /** How many of the loaded modules are on the JVM engine, though this node would rather run native code. */
    int fallbackCount() {
        return (int) loaded.synchronous().asMap().values().stream()
                .filter(module -> module.fallbackReason().isPresent())
                .count();
    }

    long loadedCount() {
        return loaded.synchronous().estimatedSize();
    }

    /**
     * Drops the modules that have been collected, and loads the newest ones before they are first called here.
     *
     * @param catalog a recent copy
     */
    void follow(CatalogSnapshot catalog) {
        loaded.asMap().keySet().removeIf(hash -> catalog.get(MODULES, hash).isEmpty());
        compiler.engineName().ifPresent(engine -> preloadNewest(catalog, engine));
    }

    private LoadedModule load(String hash) throws InvalidModuleException {
        CompletableFuture<LoadedModule> loading = loaded.get(hash, (_, _) -> loadInBackground(hash));
        LoadedModule module = CompilationThreads.await(loading);
        if (module.fallbackReason().equals(Optional.of(NOT_COMPILED_YET))) {
            String engine = compiler.engineName().orElseThrow();
            if (settledCodeOrRequest(catalog.lastKnown(), hash, engine).isEmpty()) {
                return module;
            }
            loaded.asMap().remove(hash, loading);
            return CompilationThreads.await(loaded.get(hash, (_, _) -> loadInBackground(hash)));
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
        ModuleRecord image = recordOf(hash, Optional.empty());
        CodeOnEngine code = loadCode(image.getCodeHash());
        MappedBytes bytes = codeStore.read(image.getPortable());
        return new LoadedModule(onLoader(() -> code.code().withImage(bytes, memory)), code.fallbackReason());
    }

    /** The code with this hash, on the best engine that it has been compiled for. */
    CodeOnEngine loadCode(String hash) throws InvalidModuleException {
        Optional<String> engine = compiler.engineName();
        ModuleRecord module = recordOf(hash, engine);
        if (engine.isEmpty()) {
            return loadOnJvm(module, Optional.empty());
        }
        if (!module.containsNativeBuilds(engine.get())) {
            return loadOnJvm(module, Optional.of(module.getCompileErrorsOrDefault(engine.get(), NOT_COMPILED_YET)));
        }
        try {
            LoadedCode code = loadShared(module.getNativeBuildsOrThrow(engine.get()), compiler.runtime());
            log.info("Module {} runs as native code", hash);
            return new CodeOnEngine(code, Optional.empty());
        } catch (InvalidModuleException e) {
            log.warn("Module {} runs on the JVM engine, because {}", hash, e.getMessage());
            return loadOnJvm(module, Optional.of(String.valueOf(e.getMessage())));
        }
    }

    private CodeOnEngine loadOnJvm(ModuleRecord module, Optional<String> reason) throws InvalidModuleException {
        return new CodeOnEngine(loadShared(module.getPortable(), jvmRuntime), reason);
    }

    /** Two modules that ask for the same code at once may both fetch it, but they then share one copy. */
    private LoadedCode loadShared(StoredCode stored, FunctionRuntime runtime) throws InvalidModuleException {
        LoadedCode known = sharedCode.getIfPresent(stored);
        if (known != null) {
            return known;
        }
        MappedBytes bytes = codeStore.read(stored);
        LoadedCode fetched = onLoader(() -> runtime.loadCode(bytes));
        return sharedCode.get(stored, _ -> fetched);
    }

    private <T> T onLoader(Callable<T> load) throws InvalidModuleException {
        try {
            return loaders.call(load);
        } catch (StalledDiskException e) {
            throw codeStore.stalled(e);
        }
    }

    /** This node's copy of the catalog will do if it names the objects, which are never changed once they are named. */
    private ModuleRecord recordOf(String hash, Optional<String> engine) {
        return catalog.lastKnown()
                .get(MODULES, hash)
                .map(Entry::value)
                .filter(known -> engine.map(known::containsNativeBuilds).orElse(known.hasPortable()))
                .orElseGet(() -> FunctionCatalog.require(
                        catalog.latest(Deadline.after(PATIENCE)).get(MODULES, hash), hash));
    }

    private void preloadNewest(CatalogSnapshot catalog, String engine) {
        List<String> newest = catalog.list(FUNCTIONS).stream()
                .map(Entry::value)
                .filter(FunctionRecord::hasCode)
                .sorted(Comparator.comparingLong(FunctionRecord::getVersion).reversed())
                .map(function -> function.getCode().getHash())
                .distinct()
                .limit(MAX_PRELOADED_MODULES)
                .toList();
        preloaded.retainAll(newest);
        var parts = new HashSet<StoredCode>();
        for (String hash : newest) {
            Optional<StoredCode> built = settledCodeOrRequest(catalog, hash, engine)
                    .map(code -> code.getNativeBuildsMap().get(engine));
            if (built.isPresent()) {
                parts.add(built.get());
                parts.add(catalog.get(MODULES, hash).orElseThrow().value().getPortable());
                long bytes = parts.stream().mapToLong(StoredCode::getSize).sum();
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

    /** The record of an image's code, if that is compiled or is known not to compile. Otherwise a build is asked for. */
    private Optional<ModuleRecord> settledCodeOrRequest(CatalogSnapshot catalog, String imageHash, String engine) {
        Optional<Entry<ModuleRecord>> code =
                FunctionCatalog.codeHashOf(catalog, imageHash).flatMap(hash -> catalog.get(MODULES, hash));
        if (code.isPresent() && !NativeBuilds.isSettled(code.get().value(), engine)) {
            nativeBuilds.requestInBackground(code.get().name(), engine);
            return Optional.empty();
        }
        return code.map(Entry::value);
    }

    /** A module that outweighed the whole cache would be fetched again for every call. */
    private static int weightOf(LoadedModule module) {
        long least = MAX_LOADED_BYTES / MAX_LOADED_MODULES;
        return (int)
                Math.min(Integer.MAX_VALUE, Math.clamp(module.function().footprintBytes(), least, MAX_LOADED_BYTES));
    }
}
