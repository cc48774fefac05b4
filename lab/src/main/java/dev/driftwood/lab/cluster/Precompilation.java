package dev.driftwood.lab.cluster;

import dev.driftwood.continuation.InvalidModuleException;
import dev.driftwood.continuation.engine.aot.NativeEngine;
import dev.driftwood.continuation.prepare.PreparedCache;
import dev.driftwood.continuation.wire.PreparedModule;
import dev.driftwood.lab.Checkout;
import dev.driftwood.lab.LabException;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.host.Folders;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/**
 * Prepares and compiles the shipped functions once for the checkout, on every core. A lab's node would take minutes over
 * that, and a small one would not have the memory.
 */
final class Precompilation {
    private static final int MODULES_AT_ONCE = 2;

    private Precompilation() {}

    static synchronized void runFor(ClusterSpec spec) {
        boolean toNativeCode = !"jvm".equalsIgnoreCase(spec.settings().get("engine")) && canCompile();
        PreparedCache cache = Checkout.preparedCache();
        Path lock = Folders.create(cache.folder()).resolve("lock");
        var notice = CompletableFuture.runAsync(
                () -> System.err.println("driftwood: compiling the shipped functions, once"),
                CompletableFuture.delayedExecutor(2, TimeUnit.SECONDS));
        try (var file = FileChannel.open(lock, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
                var _ = file.lock()) {
            Parallel.map(
                    largestFirst(Checkout.shippedFunctions().values()),
                    MODULES_AT_ONCE,
                    module -> compile(cache, module, toNativeCode));
        } catch (IOException e) {
            throw new LabException("cannot lock " + lock + ": " + e.getMessage(), e);
        } finally {
            notice.cancel(false);
        }
    }

    /** Otherwise the largest would start last, and keep only its share of the cores busy. */
    private static List<Path> largestFirst(Collection<Path> modules) {
        return modules.stream()
                .sorted(Comparator.comparingLong(module -> -module.toFile().length()))
                .toList();
    }

    private static boolean canCompile() {
        Optional<String> hindrance = NativeEngine.whyItCannotCompile();
        hindrance.ifPresent(
                why -> System.err.println("driftwood: functions will run on the slower JVM engine, because " + why));
        return hindrance.isEmpty();
    }

    private static Path compile(PreparedCache cache, Path module, boolean toNativeCode) {
        var engine = new NativeEngine(Math.ceilDiv(Runtime.getRuntime().availableProcessors(), MODULES_AT_ONCE));
        try {
            byte[] prepared = cache.prepare(Folders.readBytes(module));
            if (toNativeCode) {
                cache.compile(engine, PreparedModule.parseFrom(prepared));
            }
            return module;
        } catch (InvalidModuleException | IOException e) {
            throw new LabException("cannot compile " + module + ": " + e.getMessage(), e);
        }
    }
}
