package dev.driftwood.cli.bench;

import dev.driftwood.lab.bench.age.AgeBenchmark;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.host.ByteSize;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        name = "age",
        header = "Measure what grows with a cluster's age: rewriting, freeing, catching up and repair.",
        description =
                "Takes about an hour, and five times the largest size in disk. The parts catchup and disks need root.")
public final class AgeBenchCommand implements Runnable {
    enum Part {
        OUTPUTS,
        CATCHUP,
        REPAIR,
        RECEIVER,
        FILES,
        LOAD,
        DISKS
    }

    @Option(
            names = "--only",
            split = ",",
            paramLabel = "PART",
            description = "outputs, catchup, repair, receiver, files, load or disks.")
    Set<Part> only = EnumSet.noneOf(Part.class);

    @Option(
            names = "--sizes",
            split = ",",
            defaultValue = "512m,5g",
            paramLabel = "BYTES",
            description = "How much is stored first. Default: 512m,5g.")
    List<ByteSize> sizes = new ArrayList<>();

    @Option(names = "--away", paramLabel = "SECONDS", description = "How long a node stays away. Default: 540.")
    int awaySeconds = 540;

    @Option(names = "--files", paramLabel = "N", description = "On the node of the part files. Default: 450000.")
    int files = 450_000;

    @Option(names = "--outputs", paramLabel = "N", description = "On the node of the part load. Default: 1000000.")
    int outputs = 1_000_000;

    @Option(names = "--seed", paramLabel = "N", description = "Makes the data. Default: a new one.")
    long seed = ThreadLocalRandom.current().nextLong(Long.MAX_VALUE);

    @Option(names = "--json", paramLabel = "FILE", description = "Also write every measurement here.")
    @Nullable
    Path json;

    @Override
    public void run() {
        if (files < 10 || outputs < 1) {
            throw new CommandException("--files must be at least 10, and --outputs at least 1");
        }
        Path dir = Checkout.root()
                .resolve("build/bench/age-" + ProcessHandle.current().pid());
        var benchmark = new AgeBenchmark(dir, seed);
        var all = new ArrayList<Finding>();
        for (Part part : only.isEmpty() ? EnumSet.allOf(Part.class) : only) {
            // The last three parts go by counts, and run once.
            for (ByteSize size : part.compareTo(Part.FILES) < 0 ? sizes : sizes.subList(0, 1)) {
                List<Finding> findings = switch (part) {
                    case OUTPUTS -> benchmark.outputs(size);
                    case CATCHUP -> benchmark.catchUp(size, Duration.ofSeconds(awaySeconds));
                    case REPAIR -> benchmark.repair(size);
                    case RECEIVER -> benchmark.receiver(size);
                    case FILES -> benchmark.files(files);
                    case LOAD -> benchmark.load(outputs);
                    case DISKS -> benchmark.disks();
                };
                findings.forEach(finding -> System.out.print(finding.line()));
                all.addAll(findings);
                if (json != null) {
                    Json.write(json, Map.of("seed", seed, "findings", all));
                }
            }
        }
    }
}
