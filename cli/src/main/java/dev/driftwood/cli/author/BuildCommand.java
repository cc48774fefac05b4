package dev.driftwood.cli.author;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Unmatched;

@Command(
        name = "build",
        header = "Compile a function from JavaScript, C, Rust or Java.",
        description =
                "The first source's extension chooses the language. C gets the SDK, <driftwood.h>. Except for Java,"
                        + " options that are not listed here go to the compiler, which for JavaScript is esbuild;"
                        + " write each as one word, as in -Iinclude.",
        footer = {
            "",
            "Examples:",
            "  ./driftwood build functions/examples/count.c -o count.wasm",
            "  ./driftwood build functions/examples/meme.js -o meme.wasm"
        })
public final class BuildCommand implements Callable<Integer> {
    private static final String WASM_MAGIC = "\0asm";

    /** The scripts in functions/sdk, by the extension of a source. */
    private static final Map<String, String> COMPILERS =
            Map.of("js", "js", "mjs", "js", "cjs", "js", "ts", "js", "c", "cc", "rs", "rustc", "java", "javac");

    @Parameters(
            arity = "1..*",
            paramLabel = "SOURCE",
            description =
                    "For Rust and Java, the one with main comes first. A script is one source, and imports the others.")
    List<String> sources = List.of();

    @Option(
            names = {"-o", "--output"},
            required = true,
            paramLabel = "FILE.wasm",
            description = "The module to write.")
    Path output;

    @Unmatched
    List<String> compilerOptions = new ArrayList<>();

    @Override
    public Integer call() throws IOException, InterruptedException {
        requireThatOnlyAModuleIsReplaced();
        var command = new ArrayList<String>();
        command.add(Checkout.root()
                .resolve("functions/sdk")
                .resolve(compilerFor(sources.getFirst()))
                .toString());
        command.addAll(sources);
        command.addAll(compilerOptions);
        command.addAll(List.of("-o", output.toString()));
        return new ProcessBuilder(command).inheritIO().start().waitFor() == 0 ? 0 : 1;
    }

    /** A source may also be one that another includes, so the names on the command line do not tell. */
    private void requireThatOnlyAModuleIsReplaced() throws IOException {
        if (Files.isRegularFile(output) && !output.toRealPath().toString().endsWith(".wasm")) {
            try (var file = Files.newInputStream(output)) {
                if (!WASM_MAGIC.startsWith(new String(file.readNBytes(WASM_MAGIC.length()), ISO_8859_1))) {
                    throw new CommandException(
                            output + " is not a module, and would be overwritten. Give -o a name that ends in .wasm");
                }
            }
        }
    }

    public static boolean isSource(Path file) {
        return COMPILERS.containsKey(extensionOf(file.toString()));
    }

    /** Builds one source with no options. The compiler's complaints go to standard error. */
    public static byte[] moduleFrom(Path source) {
        var build = new BuildCommand();
        build.sources = List.of(source.toString());
        try {
            build.output = Files.createTempFile("driftwood-", ".wasm");
            try {
                if (build.call() != 0) {
                    throw new CommandException(source + " did not build");
                }
                return Files.readAllBytes(build.output);
            } finally {
                Files.deleteIfExists(build.output);
            }
        } catch (IOException | InterruptedException e) {
            throw new CommandException("cannot build " + source + ": " + e.getMessage(), e);
        }
    }

    private static String compilerFor(String source) {
        String compiler = COMPILERS.get(extensionOf(source));
        if (compiler == null) {
            throw new CommandException(
                    "cannot tell the language of " + source + "; it must end in .js, .ts, .c, .rs or .java");
        }
        return compiler;
    }

    private static String extensionOf(String file) {
        return file.substring(file.lastIndexOf('.') + 1);
    }
}
