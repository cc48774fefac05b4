package dev.driftwood.continuation;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.prepare.ModuleParts;
import dev.driftwood.continuation.run.FunctionRuntime;
import dev.driftwood.wasm.InvalidModuleException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** Builds the JavaScript that the tests run. Scripts on one runtime share its code here, as they do in a node. */
public final class Scripts {
    public static final Path SOURCES = Guests.HOME.resolve("continuation/src/test/resources/scripts");

    /** Where {@code ./driftwood test} installs what the package.json among the sources lists. */
    public static final Path LIBRARIES = Guests.HOME.resolve("build/script-libraries/node_modules");

    private static final Map<ByteString, BothEngines> RUNTIMES = new ConcurrentHashMap<>();

    private Scripts() {}

    /** Builds it in its own folder, so that errors name it without a path. */
    public static byte[] build(Path script) {
        return Guests.output(
                new byte[0],
                "env",
                "--chdir=" + script.getParent(),
                "NODE_PATH=" + LIBRARIES,
                Guests.HOME.resolve("functions/sdk/js").toString(),
                script.toString(),
                "-o",
                "/dev/stdout");
    }

    /** Without a captured start-up. */
    public static BothEngines load(Path script) {
        try {
            ModuleParts parts = ModuleParts.of(build(script));
            return RUNTIMES.computeIfAbsent(parts.code().toByteString(), code -> Guests.load(prepare(code)))
                    .withImage(parts.image());
        } catch (InvalidModuleException e) {
            throw new AssertionError(e);
        }
    }

    public static BothEngines load(Path folder, String text) {
        try {
            return load(Files.writeString(folder.resolve("script.js"), text));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private static byte[] prepare(ByteString code) {
        try {
            return new FunctionRuntime().prepare(code.toByteArray());
        } catch (InvalidModuleException e) {
            throw new AssertionError(e);
        }
    }
}
