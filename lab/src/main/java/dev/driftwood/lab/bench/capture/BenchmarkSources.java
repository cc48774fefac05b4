package dev.driftwood.lab.bench.capture;

import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;

/** The functions that are kept beside this class, and a folder to build them in. */
public record BenchmarkSources(Path folder) {
    static String textOf(String name) {
        try (var text = Objects.requireNonNull(BenchmarkSources.class.getResourceAsStream(name))) {
            return new String(text.readAllBytes(), StandardCharsets.UTF_8);
        } catch (IOException e) {
            throw new CommandException("cannot read " + name, e);
        }
    }

    public Path build(String name) {
        return build(name, textOf(name));
    }

    Path build(String name, String text) {
        Path source = Folders.create(folder).resolve(name);
        Path module = folder.resolve(name + ".wasm");
        Folders.replace(source, text);
        Path compiler = Checkout.root().resolve("functions/sdk").resolve(name.endsWith(".js") ? "js" : "cc");
        new ExternalCommand(List.of(compiler.toString(), source.toString(), "-o", module.toString())).run();
        return module;
    }
}
