package dev.driftwood.cli.author;

import dev.driftwood.cli.client.JsonArgument;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.LoadedFunction;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.continuation.RandomSeed;
import dev.driftwood.continuation.RunInputs;
import dev.driftwood.continuation.local.LocalRunner;
import dev.driftwood.continuation.local.LocalWorkflow;
import dev.driftwood.continuation.run.FunctionRuntime;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import dev.driftwood.wasm.InvalidModuleException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.Callable;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "run",
        header = "Run a function on local files, without a cluster.",
        description = "It has the sandbox and the limits of a node, and it moves to another instance at every effect."
                + " It may be a workflow, whose children then run in turn, and whose sleeps only move its clock.",
        sortOptions = false,
        footer = {
            "",
            "Examples:",
            "  ./driftwood run count.wasm --objects data --trace \\",
            "      '{\"argv\": [\"count\", \"/books/index\", \"/books/total\"]}'"
        })
public final class RunCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "FILE.wasm", description = "As ./driftwood build made it.")
    Path module;

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "ARGUMENTS",
            converter = JsonArgument.class,
            description = "A JSON object. Default: {}.")
    String arguments = "{}";

    @Option(
            names = "--objects",
            required = true,
            paramLabel = "DIR",
            description = "The object BUCKET/KEY is the file DIR/BUCKET/KEY. Writes change it.")
    Path folder;

    @Option(
            names = "--function",
            paramLabel = "NAME=FILE.wasm",
            description = "Another function that a workflow calls. The shipped ones need not be named.")
    Map<String, Path> others = new HashMap<>();

    /**
     * Shows why a function is dear to move, so use it to shrink a continuation (journal 09). It is off because it
     * prints a line for each effect. Its gain was not measured.
     */
    @Option(names = "--trace", description = "Show each effect, and the size of the continuation that it would ship.")
    boolean trace;

    @Override
    public Integer call() throws IOException {
        if (!Json.parse(arguments).isObject()) {
            throw new CommandException("the arguments must be a JSON object");
        }
        var files = new ObjectFolder(folder);
        var inputs = new RunInputs(arguments, RandomSeed.random(), Instant.now(), false);
        var workflow = new LocalWorkflow(inputs.time(), name -> fileOf(name).map(RunCommand::load));
        LocalRunner.Result result = LocalRunner.moving(load(module), files.objects())
                .within(workflow)
                .run(inputs, Limits.DEFAULT);
        files.save(workflow.committedEffects());
        for (int i = 0; trace && i < result.effects().size(); i++) {
            System.err.printf(
                    "%,11d bytes  %s%n",
                    result.continuationBytes().get(i), describe(result.effects().get(i)));
        }
        switch (result.outcome()) {
            case Outcome.Returned _ -> throw new IllegalStateException("only a task returns");
            case Outcome.Succeeded(var stdout, var stderr) -> {
                System.err.print(stderr);
                System.out.print(stdout);
            }
            case Outcome.Failed(var code, var message, var stderr) -> {
                System.err.print(stderr);
                throw new CommandException(module + " failed: " + message + " (" + code + ")");
            }
        }
        return 0;
    }

    private Optional<Path> fileOf(String function) {
        // A checkout and a release keep the shipped functions in different folders.
        return Optional.ofNullable(others.get(function))
                .or(() -> Stream.of("build/functions", "functions")
                        .map(Checkout.root()::resolve)
                        .filter(Files::isDirectory)
                        .flatMap(shipped ->
                                Stream.ofNullable(Checkout.modulesIn(shipped).get(function)))
                        .findFirst());
    }

    private static LoadedFunction load(Path module) {
        var runtime = new FunctionRuntime();
        try {
            return runtime.load(runtime.prepare(Folders.readBytes(module)));
        } catch (InvalidModuleException e) {
            throw new CommandException(module + " cannot be a function: " + e.getMessage(), e);
        }
    }

    private static String describe(Effect effect) {
        return switch (effect) {
            case Effect.Open(var key) -> "open " + key;
            case Effect.OpenRendition open -> "open a rendition of " + open.key();
            case Effect.Stat(var key) -> "stat " + key;
            case Effect.Read read -> "read " + read.key() + ", " + read.length() + " bytes at " + read.offset();
            case Effect.Refetch(var read) -> describe(read);
            case Effect.Setting(var name) -> "read the setting " + name;
            case Effect.Fetch fetch -> "fetch " + fetch.key();
            case Effect.Look(var look) -> "look at " + look;
            case Effect.Fork(int tasks) -> "fork " + tasks + " tasks";
            case Effect.Checkpoint _ -> "checkpoint";
            case Effect.List list -> "list " + list.prefix();
            case Effect.Write write -> "write " + write.key();
            case Effect.Append append -> "append " + append.key();
            case Effect.Delete delete -> "delete " + delete.key();
        };
    }
}
