package dev.driftwood.invocation.function;

import com.github.benmanes.caffeine.cache.AsyncCache;
import com.github.benmanes.caffeine.cache.Caffeine;
import com.google.protobuf.UnsafeByteOperations;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.Hashing;
import dev.driftwood.continuation.InvalidModuleException;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.run.FunctionRuntime;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.StoreException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HexFormat;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;

/** Prepared modules: saved once in the store under their hash, and loaded by each node when it first needs them. */
public final class Modules implements AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(8);

    /** Of prepared modules. Their compiled code takes several times as much. */
    private static final int MAX_LOADED_BYTES = 48 << 20;

    private static final int COMPILERS = 2;

    private record Loaded(LoadedFunction function, int bytes) {}

    private final ObjectStore store;
    private final FunctionRuntime runtime = new FunctionRuntime();
    private final Optional<NativeBuilds> nativeBuilds;

    // Compiling takes seconds, and a virtual thread that did it would keep others off its carrier for that long.
    // Deployments have threads of their own, so that they never hold up an invocation.
    private final ExecutorService loaders = platformThreads("module-loader-");
    private final ExecutorService preparers = platformThreads("module-preparer-");
    private final ExecutorService fetchers = Executors.newVirtualThreadPerTaskExecutor();
    private final AsyncCache<String, Loaded> loaded = Caffeine.newBuilder()
            .maximumWeight(MAX_LOADED_BYTES)
            .<String, Loaded>weigher((_, module) -> module.bytes())
            .buildAsync();

    public Modules(ObjectStore store, EngineChoice engine, int cores) {
        this.store = store;
        this.nativeBuilds =
                engine == EngineChoice.NATIVE ? Optional.of(new NativeBuilds(store, cores)) : Optional.empty();
        nativeBuilds.ifPresent(builds -> builds.preload(loaded.asMap()::containsKey, this::keep));
    }

    /** Prepares the module, checks that it loads, and saves it. The result says where it is. */
    Code.Builder publish(byte[] wasm) throws InvalidModuleException {
        byte[] prepared = await(run(preparers, () -> runtime.prepare(wasm)));
        String hash = sha256(prepared);
        await(loaded.get(hash, (_, _) -> run(preparers, () -> compile(hash, prepared))));

        ObjectName name = nameOf(hash);
        var put = new Mutation.Put(name, UnsafeByteOperations.unsafeWrap(prepared), Metadata.NONE, Condition.ABSENT);
        store.write(put, Deadline.after(PATIENCE));
        ObjectVersion saved = store.open(name, Deadline.after(PATIENCE)).orElseThrow();
        return Code.newBuilder().setHash(hash).setObjectVersion(saved.version()).setSize(saved.size());
    }

    /** Waits for the code to be loaded. Callers share one load, and a failed one is tried again by the next. */
    public LoadedFunction load(Code code) throws InvalidModuleException {
        var loading = loaded.get(code.getHash(), (_, _) -> run(fetchers, () -> fetchAndLoad(code)));
        return await(loading).function();
    }

    private void keep(String hash, NativeBuilds.Found built) {
        var _ = loaded.asMap()
                .putIfAbsent(hash, CompletableFuture.completedFuture(new Loaded(built.function(), built.bytes())));
    }

    private Loaded fetchAndLoad(Code code) throws InvalidModuleException {
        Optional<NativeBuilds.Found> built = nativeBuilds.flatMap(builds -> builds.find(code.getHash()));
        if (built.isPresent()) {
            return new Loaded(built.get().function(), built.get().bytes());
        }
        byte[] prepared = fetch(code);
        return await(run(loaders, () -> compile(code.getHash(), prepared)));
    }

    private byte[] fetch(Code code) {
        var prepared = ByteBuffer.allocate(Math.toIntExact(code.getSize()));
        store.read(nameOf(code.getHash()), code.getObjectVersion(), 0, prepared, Deadline.after(PATIENCE));
        return prepared.array();
    }

    private Loaded compile(String hash, byte[] prepared) throws InvalidModuleException {
        LoadedFunction onJvm = runtime.load(prepared);
        return new Loaded(
                nativeBuilds
                        .map(builds -> builds.onceBuilt(hash, prepared, onJvm))
                        .orElse(onJvm),
                prepared.length);
    }

    @Override
    public void close() {
        nativeBuilds.ifPresent(NativeBuilds::close);
        fetchers.shutdown();
        loaders.shutdown();
        preparers.shutdown();
    }

    static String sha256(byte[] bytes) {
        return HexFormat.of().formatHex(Hashing.SHA_256.begin().digest(bytes));
    }

    private static ObjectName nameOf(String hash) {
        return ObjectName.system("code/" + hash);
    }

    private static ExecutorService platformThreads(String name) {
        return Executors.newFixedThreadPool(
                COMPILERS, Thread.ofPlatform().daemon().name(name, 0).factory());
    }

    private static <T> CompletableFuture<T> run(ExecutorService threads, Callable<T> task) {
        try {
            return CompletableFuture.supplyAsync(() -> call(task), threads);
        } catch (RejectedExecutionException closed) {
            return CompletableFuture.failedFuture(closed);
        }
    }

    private static <T> T call(Callable<T> task) {
        try {
            return task.call();
        } catch (Exception e) {
            throw new CompletionException(e);
        }
    }

    private static <T> T await(CompletableFuture<T> result) throws InvalidModuleException {
        try {
            return result.join();
        } catch (CompletionException e) {
            if (e.getCause() instanceof InvalidModuleException invalid) {
                throw invalid;
            }
            if (e.getCause() instanceof RejectedExecutionException) {
                throw new StoreException.Unavailable("this node is closing", null);
            }
            throw e.getCause() instanceof RuntimeException cause ? cause : e;
        }
    }
}
