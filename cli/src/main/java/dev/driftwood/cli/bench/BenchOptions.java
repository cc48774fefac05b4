package dev.driftwood.cli.bench;

import static java.util.Objects.requireNonNullElse;

import dev.driftwood.cli.cluster.ClusterOptions;
import dev.driftwood.lab.bench.BenchmarkPlan;
import dev.driftwood.lab.bench.report.Chart;
import dev.driftwood.lab.bench.report.Report;
import dev.driftwood.lab.bench.report.ScenarioReport;
import dev.driftwood.lab.bench.report.Totals;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.host.ByteSize;
import dev.driftwood.lab.host.HostPrivileges;
import dev.driftwood.lab.media.CorpusSpec;
import dev.driftwood.lab.media.MixSpec;
import dev.driftwood.lab.network.LinkRate;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The reference lab as flags: its cluster, its objects, its traffic, and how long each run lasts. */
final class BenchOptions {
    private static final ClusterSpec REFERENCE_LAB =
            ClusterSpec.of(10, 2).withCores(2).withSetting("reuse", "off");
    private static final ByteSize REFERENCE_MEMORY = ByteSize.parse("3g");
    private static final LinkRate REFERENCE_UPLINK = LinkRate.parse("250mbit");

    private record Scale(int objects, int warmUpSeconds, int probes, int probeSeconds, int measureSeconds) {}

    private static final Scale FULL = new Scale(CorpusSpec.REFERENCE_OBJECTS, 480, 5, 12, 30);
    private static final Scale SHORT = new Scale(100, 120, 4, 6, 15);

    private final Path folder = Checkout.root()
            .resolve("build/bench")
            .resolve("run-" + ProcessHandle.current().pid());

    @Option(names = "--json", paramLabel = "FILE", description = "Write the whole report here, and plots beside it.")
    @Nullable
    Path json;

    /**
     * Ends sooner, with a quarter of the objects and of the warm-up. It is off because nodes may then still be warming
     * up (journal 80). Use it to compare two commits. The time that it saves was not measured.
     */
    @Option(names = "--short", description = "Fewer objects and shorter runs.")
    boolean brief;

    @Mixin
    ClusterOptions lab;

    /**
     * Needs no root for the network. It is off because thin uplinks are what shipping a function is for: the lead over
     * sharp was 2.85 times with them and 1.15 without (journal 49). Use it without root, or to measure CPU alone.
     */
    @Option(names = "--unshaped", description = "No namespaces and no uplinks.")
    boolean unshaped;

    /**
     * Needs no root for memory. It is off because a node that outgrows its memory would go unnoticed. Use it where
     * control groups cannot be made. Journal 612 ran with it, but its effect was not measured.
     */
    @Option(names = "--uncapped", description = "No memory caps.")
    boolean uncapped;

    @Option(names = "--seed", paramLabel = "N", description = "Of the corpus and the traffic. Default: a new one.")
    long seed = ThreadLocalRandom.current().nextInt(Integer.MAX_VALUE);

    @Option(names = "--corpus", paramLabel = "DIR", description = "Keep the objects here, for runs with the same seed.")
    @Nullable
    Path keptCorpora;

    @Option(names = "--objects", paramLabel = "N", description = "Default: 400.")
    @Nullable
    Integer objects;

    @Option(names = "--median-size", paramLabel = "SIZE", description = "Of an object. Default: 6m.")
    ByteSize medianSize = new ByteSize(CorpusSpec.REFERENCE_MEDIAN_BYTES);

    @Option(names = "--sigma", paramLabel = "X", description = "Of the log-normal sizes. Default: 0.7.")
    double sigma = CorpusSpec.REFERENCE_SIGMA;

    @Option(names = "--cache-percent", paramLabel = "X", description = "Of the corpus, for a node. Default: 2.")
    double cachePercent = 2;

    @Option(names = "--zipf", paramLabel = "X", description = "The exponent of popularity. Default: 0.9.")
    double zipf = MixSpec.REFERENCE.zipfExponent();

    @Option(
            names = "--mix",
            paramLabel = "MIX",
            description = "reference, phones, real, or the reference's jobs with other weights, as in 70,10,10,10 for"
                    + " thumbnails, previews, transcodes and sheets. Default: reference.")
    String mixName = "reference";

    /**
     * Measures clients that do not route their ids, so use it if yours do not. It gains no speed, and is off because
     * such calls make three commits and not one: 305 calls a second against 316, in one run each (journal 80).
     */
    @Option(names = "--plain-keys", description = "Do not route the invocations' ids to their outputs.")
    boolean plainKeys;

    @Option(names = "--live-state-kib", paramLabel = "MIN,MAX", description = "Default: 16,256.")
    String liveStateKib = "16,256";

    @Option(names = "--warm-up", paramLabel = "SECONDS", description = "At most. It ends once steady. Default: 480.")
    @Nullable
    Integer warmUpSeconds;

    @Option(names = "--probes", paramLabel = "N", description = "Steps of a search for goodput. Default: 5.")
    @Nullable
    Integer probes;

    @Option(names = "--probe", paramLabel = "SECONDS", description = "The length of each. Default: 12.")
    @Nullable
    Integer probeSeconds;

    @Option(names = "--measure", paramLabel = "SECONDS", description = "Of each run that gives a figure. Default: 30.")
    @Nullable
    Integer measureSeconds;

    BenchmarkPlan plan() {
        Scale scale = brief ? SHORT : FULL;
        MixSpec mix = namedMix();
        List<Integer> live = numbers("--live-state-kib", liveStateKib, 2);
        long start = System.nanoTime();
        return new BenchmarkPlan(
                new CorpusSpec(
                        seed, requireNonNullElse(objects, scale.objects()), medianSize.bytes(), sigma, mix.profile()),
                new MixSpec(
                        mix.thumbnails(),
                        mix.previews(),
                        mix.transcodes(),
                        mix.contactSheets(),
                        zipf,
                        live.get(0),
                        live.get(1),
                        mix.profile()),
                plainKeys,
                cachePercent / 100,
                new BenchmarkPlan.Timing(
                        Duration.ofSeconds(requireNonNullElse(warmUpSeconds, scale.warmUpSeconds())),
                        requireNonNullElse(probes, scale.probes()),
                        Duration.ofSeconds(requireNonNullElse(probeSeconds, scale.probeSeconds())),
                        Duration.ofSeconds(requireNonNullElse(measureSeconds, scale.measureSeconds()))),
                folder,
                keptCorpora,
                Optional.empty(),
                line -> System.err.printf("%4.0f s  %s%n", (System.nanoTime() - start) / 1e9, line));
    }

    boolean hasOwnWeights() {
        return mixName.contains(",");
    }

    private MixSpec namedMix() {
        return switch (mixName) {
            case "reference" -> MixSpec.REFERENCE;
            case "phones" -> MixSpec.PHONES;
            case "real" -> MixSpec.REAL;
            default -> {
                List<Integer> weights = numbers("--mix, unless it is reference, phones or real,", mixName, 4);
                yield MixSpec.REFERENCE.withWeights(weights.get(0), weights.get(1), weights.get(2), weights.get(3));
            }
        };
    }

    ClusterSpec cluster() {
        return cluster(REFERENCE_MEMORY);
    }

    ClusterSpec cluster(ByteSize usualMemory) {
        ClusterSpec spec = lab.over(
                REFERENCE_LAB.withMemory(uncapped ? null : usualMemory).withUplink(unshaped ? null : REFERENCE_UPLINK));
        if ((spec.uplink() != null || spec.memory() != null) && !HostPrivileges.overNetwork()) {
            throw new CommandException("shaped racks and memory caps need root. Without it, add --unshaped --uncapped");
        }
        if (!"off".equals(spec.settings().get("reuse")) || spec.settings().containsKey("intermediates")) {
            throw new CommandException(
                    "benchmarks turn reuse on where they mean to; leave --reuse out, and the setting intermediates");
        }
        return spec;
    }

    boolean describesALab() {
        return !lab.over(REFERENCE_LAB).equals(REFERENCE_LAB);
    }

    /** Prints and writes the report, and then throws if an answer was wrong or the run was not sound. */
    void publish(Report report) {
        if (json != null) {
            Json.write(json, report);
        }
        if (report instanceof ScenarioReport reach) {
            Path plots = json == null ? folder : json.toAbsolutePath().resolveSibling("");
            reach.plots().forEach(plot -> System.out.println("Drew " + Chart.draw(plot, plots)));
        }
        System.out.print(report.summary());
        Totals totals = report.totals();
        if (totals.wrong() > 0) {
            throw new CommandException(
                    totals.wrong() + " answers were wrong, such as:\n" + String.join("\n", totals.wrongExamples()));
        }
        if (!report.nodesThatDied().isEmpty()) {
            throw new CommandException(report.nodesThatDied() + " died. The logs are in " + folder);
        }
        if (totals.outputsChecked() == 0) {
            throw new CommandException("no invocation succeeded");
        }
    }

    private static List<Integer> numbers(String flag, String text, int count) {
        if (!text.matches("\\d{1,7}(,\\d{1,7}){" + (count - 1) + "}")) {
            throw new CommandException(flag + " takes " + count + " numbers with commas between them");
        }
        return Arrays.stream(text.split(",")).map(Integer::valueOf).toList();
    }
}
