package dev.driftwood.cli.bench;

import dev.driftwood.invocation.function.EngineChoice;
import dev.driftwood.lab.bench.capture.CaptureBenchmark;
import dev.driftwood.lab.bench.capture.Ratio;
import dev.driftwood.lab.bench.capture.ScriptBenchmark;
import dev.driftwood.lab.bench.capture.ScriptClusterBenchmark;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import dev.driftwood.wasm.engine.Engine;
import dev.driftwood.wasm.engine.aot.NativeEngine;
import dev.driftwood.wasm.engine.jvm.JvmEngine;
import java.nio.file.Path;
import java.time.Duration;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "capture",
        header = "Measure pausing, moving and running a function, in C and in JavaScript.",
        description =
                "Takes about five minutes. The figure for threads needs eight free cores. Only the last three figures start a cluster.")
public final class CaptureBenchCommand implements Runnable {
    @Option(names = "--seed", paramLabel = "N", description = "Makes the photo. Default: a new one.")
    long seed = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);

    @Option(names = "--json", paramLabel = "FILE", description = "Also write every measurement here.")
    @Nullable
    Path json;

    @Option(names = "--engine", paramLabel = "NAME", description = "jvm or native. Default: jvm.")
    EngineChoice engine = EngineChoice.JVM;

    @Option(
            names = "--rows",
            split = ",",
            paramLabel = "NAME",
            description = "Any of c, script and cluster. Default: all.")
    Set<Rows> rows = EnumSet.allOf(Rows.class);

    enum Rows {
        C,
        SCRIPT,
        CLUSTER
    }

    private final Map<String, Object> report = new LinkedHashMap<>();
    private final Map<String, Ratio> rounds = new LinkedHashMap<>();

    @Override
    public void run() {
        Path folder = Checkout.root()
                .resolve("build/bench/capture-" + ProcessHandle.current().pid());
        Engine chosen = engine == EngineChoice.JVM
                ? new JvmEngine()
                : new NativeEngine(Runtime.getRuntime().availableProcessors());
        try {
            if (rows.contains(Rows.C)) {
                measure(new CaptureBenchmark(chosen, folder));
            }
            if (rows.contains(Rows.SCRIPT)) {
                measure(new ScriptBenchmark(chosen, folder));
            }
            if (rows.contains(Rows.CLUSTER)) {
                try (var onCluster = new ScriptClusterBenchmark(engine, folder)) {
                    measure(onCluster);
                }
            }
        } finally {
            Folders.delete(folder);
        }
        report.put("engine", engine.name().toLowerCase(Locale.ROOT));
        report.put("seed", seed);
        report.put("cores", Runtime.getRuntime().availableProcessors());
        report.put("rounds", rounds);
        if (json != null) {
            Json.write(json, report);
        }
    }

    private void measure(CaptureBenchmark benchmark) {
        add("overhead_bytes", benchmark.overheadBytes(), "at most 32768");
        add("move_over_copy", benchmark.moveOverCopy(), "at most 25");
        add("pause_big_over_small", benchmark.pauseBigOverSmall(), "at most 2");
        add("threads8_over_1", benchmark.eightThreadsOverOne(), "at least 5");
        add("guest_over_native", benchmark.guestOverNative(seed), "at most 2");
    }

    private void measure(ScriptBenchmark benchmark) {
        add("script_move_bytes", benchmark.continuationBytes(), "under 131072");
        add("script_run_over_c", benchmark.runOverC(), "none");
        add("large_start_over_small", benchmark.largeStartUpOverSmall(), "none");
        add("script_thumbnail", benchmark.thumbnailOverC("thumbnail.js", seed), "at most 1.1");
        add("script_through_pixels", benchmark.thumbnailOverC("through_pixels.js", seed), "none");
    }

    private void measure(ScriptClusterBenchmark benchmark) {
        add("script_call_over_c", benchmark.callOverC(), "under 2");
        add("script_edit_ms", benchmark.editsByOneCommand(), "at most 3000");
        add("script_edit_slow_ms", benchmark.editsByThreeCommands(), "none");
    }

    private void add(String key, List<Duration> shortestFirst, String goal) {
        List<Long> millis = shortestFirst.stream().map(Duration::toMillis).toList();
        report.put(key + "_rounds", millis);
        add(key, millis.get(millis.size() / 2), "%-13s %,d at worst".formatted(goal, millis.getLast()));
    }

    private void add(String key, long figure, String goal) {
        report.put(key, figure);
        System.out.printf("%-22s %7d   goal: %s%n", key, figure, goal);
    }

    private void add(String key, Ratio ratio, String goal) {
        report.put(key, ratio.value());
        rounds.put(key, ratio);
        System.out.printf(
                "%-22s %7.2f   goal: %-13s %,.1f over %,.1f %s%n",
                key, ratio.value(), goal, ratio.numerator(), ratio.denominator(), ratio.unit());
    }
}
