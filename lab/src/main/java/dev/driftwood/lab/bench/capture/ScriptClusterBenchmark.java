package dev.driftwood.lab.bench.capture;

import dev.driftwood.client.NodeClient;
import dev.driftwood.invocation.function.EngineChoice;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Folders;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import java.util.stream.IntStream;

/** JavaScript against C on a cluster of four nodes, with result reuse off. Every call's answer is checked. */
public final class ScriptClusterBenchmark implements AutoCloseable {
    private static final Duration WARM_UP = Duration.ofSeconds(45);
    private static final Duration COMPILING = Duration.ofMinutes(10);
    private static final int ROUNDS = 9;
    private static final int CLIENTS = 8;
    private static final int CALLS_OF_A_CLIENT = 150;

    private final BenchmarkSources sources;
    private final RangeReads ranges = new RangeReads();
    private final LocalCluster cluster;

    public ScriptClusterBenchmark(EngineChoice engine, Path folder) {
        sources = new BenchmarkSources(folder);
        cluster = LocalCluster.create(
                folder.resolve("cluster"),
                ClusterSpec.of(3, 1)
                        .withSetting("reuse", "off")
                        .withSetting("engine", engine.name().toLowerCase(Locale.ROOT)));
    }

    /** The CPU time of all nodes for a whole call that reads one range: HTTP, the commit, the read and the function. */
    public Ratio callOverC() {
        NodeClient client = cluster.precompileScriptRuntime().start().client().withTimeout(COMPILING);
        client.createBucket("bench").orThrow();
        client.put(RangeReads.SOURCE, ranges.object).orThrow();
        client.deploy("script", Folders.readBytes(sources.build("range.js"))).orThrow();
        client.deploy("c", Folders.readBytes(sources.build("range.c"))).orThrow();
        return Ratio.alternating("µs", WARM_UP, ROUNDS, () -> microsEach("script"), () -> microsEach("c"));
    }

    /** From saving a changed script to its result, by {@code deploy --invoke}. Shortest first. Call {@link #callOverC} before. */
    public List<Duration> editsByOneCommand() {
        return edits("\"$0\" deploy script edited.js --invoke \"$2\" --dir \"$1\"");
    }

    /** The same by {@code build}, {@code deploy} and {@code invoke} in turn, so that it waits for every node to have it. */
    public List<Duration> editsByThreeCommands() {
        return edits("\"$0\" build edited.js -o edited.wasm && \"$0\" deploy script edited.wasm --dir \"$1\""
                + " && \"$0\" invoke script \"$2\" --dir \"$1\"");
    }

    @Override
    public void close() {
        cluster.close();
    }

    private List<Duration> edits(String commands) {
        String launcher = Checkout.root().resolve("driftwood").toString();
        String arguments = "{\"source\": \"" + RangeReads.SOURCE + "\"}";
        var shell = new ProcessBuilder(
                        "bash", "-c", commands, launcher, cluster.dir().toString(), arguments)
                .directory(sources.folder().toFile())
                .redirectErrorStream(true);
        var times = new ArrayList<Duration>();
        for (int round = 0; round < ROUNDS; round++) {
            String word = UUID.randomUUID().toString();
            Folders.replace(
                    sources.folder().resolve("edited.js"),
                    "console.log('" + word + "', driftwood.stat(driftwood.args.source).size);");
            times.add(timeUntilPrinted(shell, word + " " + ranges.object.length));
        }
        return times.stream().sorted().toList();
    }

    private static Duration timeUntilPrinted(ProcessBuilder shell, String result) {
        long start = System.nanoTime();
        var printed = new LinkedHashMap<String, Duration>();
        try (var output = shell.start().inputReader(StandardCharsets.UTF_8)) {
            output.lines().forEach(line -> printed.put(line, Duration.ofNanos(System.nanoTime() - start)));
        } catch (IOException e) {
            throw new CommandException("cannot run the launcher: " + e.getMessage(), e);
        }
        return Optional.ofNullable(printed.get(result))
                .orElseThrow(() -> new CommandException("wrong answer after a change: " + printed.keySet()));
    }

    private double microsEach(String function) {
        List<LabNode> nodes = cluster.nodes();
        long before = cpuNanosOf(nodes);
        Parallel.forEach(IntStream.range(0, CLIENTS).boxed().toList(), number -> {
            NodeClient client = nodes.get(number % nodes.size()).client();
            for (int call = 0; call < CALLS_OF_A_CLIENT; call++) {
                ranges.callAndCheck(arguments -> {
                    var reply = client.invoke(function, arguments);
                    return reply.succeeded() ? reply.result() : reply.json().toString();
                });
            }
        });
        return (cpuNanosOf(nodes) - before) / 1e3 / (CLIENTS * CALLS_OF_A_CLIENT);
    }

    private static long cpuNanosOf(List<LabNode> nodes) {
        return nodes.stream()
                .map(node ->
                        ProcessHandle.of(node.process().orElseThrow().pid()).orElseThrow())
                .mapToLong(process ->
                        process.info().totalCpuDuration().orElseThrow().toNanos())
                .sum();
    }
}
