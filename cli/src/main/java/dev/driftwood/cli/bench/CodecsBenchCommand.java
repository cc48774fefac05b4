package dev.driftwood.cli.bench;

import static dev.driftwood.lab.bench.codecs.CodecsBenchmark.NATIVE;
import static dev.driftwood.lab.bench.codecs.CodecsBenchmark.OTHER;
import static dev.driftwood.lab.bench.codecs.CodecsBenchmark.OURS;

import dev.driftwood.lab.bench.codecs.CodecJobs;
import dev.driftwood.lab.bench.codecs.CodecJobs.Row;
import dev.driftwood.lab.bench.codecs.CodecPeers;
import dev.driftwood.lab.bench.codecs.CodecSources;
import dev.driftwood.lab.bench.codecs.CodecsBenchmark;
import dev.driftwood.lab.bench.codecs.CodecsBenchmark.Measurement;
import dev.driftwood.lab.bench.codecs.CodecsBenchmark.Output;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import dev.driftwood.wasm.engine.aot.NativeEngine;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.ToDoubleFunction;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "codecs",
        header = "Measure the CPU time and quality of each media job, and of each mix's mean call, without a cluster.",
        description = "A row takes seconds, once the native engine has compiled its function.",
        sortOptions = false,
        footer = {
            "",
            "Examples:",
            "  ./driftwood bench codecs --peers --against ../released",
            "  ./driftwood bench codecs --rows 'heic-(320|2048)'",
            "  ./driftwood bench codecs holiday.heic holiday.mov"
        })
public final class CodecsBenchCommand implements Runnable {
    @Parameters(paramLabel = "FILE", description = "Photos, clips or recordings. Default: generated ones.")
    List<Path> files = List.of();

    @Option(names = "--rows", paramLabel = "REGEX", description = "Only rows whose names hold a match. Default: all.")
    Pattern wanted = Pattern.compile("");

    @Option(names = "--against", paramLabel = "CHECKOUT", description = "Also run the modules that were built there.")
    @Nullable
    Path other;

    @Option(names = "--peers", description = "Also run sharp, and the vips and ffmpeg on the PATH.")
    boolean withPeers;

    @Option(names = "--rounds", paramLabel = "N", description = "Each time is the least of this many. Default: 7.")
    int rounds = 7;

    @Option(names = "--seed", paramLabel = "N", description = "Makes the generated files, which are kept. Default: 1.")
    long seed = 1;

    @Option(names = "--json", paramLabel = "FILE", description = "Also write every measurement here.")
    @Nullable
    Path json;

    private final Map<String, Measurement> measured = new LinkedHashMap<>();

    @Override
    public void run() {
        var sources = new CodecSources(Checkout.root().resolve("build/bench/codecs-" + seed), seed);
        List<Row> all = files.isEmpty()
                ? CodecJobs.generated()
                : files.stream()
                        .flatMap(file -> CodecJobs.of(sources.add(file)).stream())
                        .toList();
        List<Row> rows =
                all.stream().filter(row -> wanted.matcher(row.name()).find()).toList();
        if (rows.isEmpty()) {
            throw new CommandException(
                    "--rows matches none of " + all.stream().map(Row::name).toList());
        }
        try (CodecPeers peers = withPeers ? new CodecPeers() : null) {
            var engine = new NativeEngine(Runtime.getRuntime().availableProcessors());
            var benchmark = new CodecsBenchmark(engine, sources, other, peers);
            for (Row row : rows) {
                Measurement measurement = benchmark.measure(row.job(), Math.max(1, rounds));
                measured.put(row.name(), measurement);
                System.out.println(
                        times(row.name(), measurement::least) + bestPeer(measurement) + outputs(measurement));
            }
        }
        printMeanCall("reference mix", Row::percentOfReference);
        printMeanCall("mix of phones", Row::percentOfPhones);
        printMeanCall("real mix", Row::percentOfReal);
        if (json != null) {
            Json.write(json, Map.of("seed", seed, "rows", measured));
        }
    }

    /** Prints nothing unless all of the mix's rows were measured. */
    private void printMeanCall(String mix, ToDoubleFunction<Row> percent) {
        List<Row> rows = CodecJobs.generated().stream()
                .filter(row -> percent.applyAsDouble(row) > 0)
                .toList();
        if (rows.stream().allMatch(row -> measured.containsKey(row.name()))) {
            System.out.println(times(
                    mix,
                    contender -> rows.stream()
                            .mapToDouble(row -> percent.applyAsDouble(row)
                                    / 100
                                    * Objects.requireNonNull(measured.get(row.name()))
                                            .least(contender))
                            .sum()));
        }
    }

    private String times(String name, ToDoubleFunction<String> millis) {
        double ours = millis.applyAsDouble(OURS);
        String line = "%-20s %6.1f ms  native %6.1f".formatted(name, ours, millis.applyAsDouble(NATIVE));
        return other == null
                ? line
                : line
                        + "  %.2f of the other's %6.1f"
                                .formatted(ours / millis.applyAsDouble(OTHER), millis.applyAsDouble(OTHER));
    }

    private static String bestPeer(Measurement row) {
        return row.cpuMillis().keySet().stream()
                .filter(name -> !Set.of(OURS, OTHER, NATIVE).contains(name))
                .min(Comparator.comparingDouble(row::least))
                .map(peer -> "  %-6s %6.1f = %5.2f x ours"
                        .formatted(peer, row.least(peer), row.least(peer) / row.least(OURS)))
                .orElse("");
    }

    private static String outputs(Measurement row) {
        Output ours = Objects.requireNonNull(row.outputs().get(OURS));
        Output others = row.outputs().get(OTHER);
        return "  " + describe(ours) + (others == null ? "" : " (" + describe(others) + ")");
    }

    private static String describe(Output output) {
        var quality = output.quality();
        return output.bytes() + " B"
                + (quality == null ? "" : " %.2f dB SSIM %.4f".formatted(quality.psnrDb(), quality.ssim()));
    }
}
