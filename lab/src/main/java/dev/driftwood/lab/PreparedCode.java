package dev.driftwood.lab;

import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.memory.WrittenPages;
import dev.driftwood.continuation.prepare.PreparedCache;
import dev.driftwood.continuation.run.FunctionRuntime;
import dev.driftwood.continuation.run.LoadedCode;
import dev.driftwood.continuation.wire.PreparedModule;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.wasm.InvalidModuleException;
import dev.driftwood.wasm.engine.Engine;
import dev.driftwood.wasm.mapped.MappedBytes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;

/** Functions that are prepared and compiled once for the checkout. */
public final class PreparedCode {
    private PreparedCode() {}

    /** Shared by every cluster of this checkout, so that each function is prepared once and not at every start. */
    public static PreparedCache cache() {
        return new PreparedCache(Checkout.root().resolve("build/prepared"));
    }

    /** A shipped function on this engine, for running without a cluster. It is compiled once for the checkout. */
    public static LoadedFunction loadShipped(String name, Engine engine) {
        return load(Objects.requireNonNull(Checkout.shippedFunctions().get(name)), engine);
    }

    public static LoadedFunction load(Path module, Engine engine) {
        LoadedCode code = loadCode(module, engine);
        try {
            return code.withImage(code.ownImage());
        } catch (InvalidModuleException e) {
            throw new CommandException("cannot load " + module + ": " + e.getMessage(), e);
        }
    }

    /** Any module on this engine. Its code is compiled once for the checkout. */
    public static LoadedCode loadCode(Path module, Engine engine) {
        try {
            PreparedCache cache = cache();
            var prepared = PreparedModule.parseFrom(cache.prepare(Files.readAllBytes(module)));
            var compiled = prepared.toBuilder().putCompiled(engine.name(), cache.compile(engine, prepared));
            return new FunctionRuntime(engine, WrittenPages.best())
                    .loadCode(MappedBytes.of(compiled.build().toByteArray()));
        } catch (InvalidModuleException | IOException e) {
            throw new CommandException("cannot prepare " + module + ": " + e.getMessage(), e);
        }
    }
}
