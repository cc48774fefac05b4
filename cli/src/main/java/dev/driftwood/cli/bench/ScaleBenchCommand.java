package dev.driftwood.cli.bench;

import dev.driftwood.cli.cluster.ClusterOptions;
import dev.driftwood.cli.load.CatalogueOptions;
import dev.driftwood.cli.load.TrafficOptions;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.scale.Crowd;
import dev.driftwood.tooling.Json;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.ExitCode;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "scale",
        header = "Sixty nodes on this host, under load while they crash and return.",
        description = {"The first step warms up, and has no crashes. See docs/capacity.md.", ""},
        sortOptions = false,
        abbreviateSynopsis = true,
        footer = {"", "Example:", "  ./driftwood bench scale --steps 100x60,300x300 --record 0.1"})
public final class ScaleBenchCommand implements Callable<Integer> {
    private static final ClusterSpec USUAL = ClusterSpec.of(60, 0)
            .withSetting("memory", "1g")
            .withSetting("reuse", "off")
            .withJvmOptions("-XX:ActiveProcessorCount=2");

    @Mixin
    TrafficOptions traffic;

    @Option(names = "--churn", paramLabel = "PERCENT", description = "Of nodes that crash each minute. Default: 2.")
    double churn = 2;

    @Option(names = "--dir", paramLabel = "DIR", description = "A new folder for the history and the nodes' logs.")
    Path dir = Path.of("build", "scale-" + System.currentTimeMillis());

    @Option(names = "--json", paramLabel = "FILE", description = "Also write the results there.")
    @Nullable
    Path json;

    @Mixin
    CatalogueOptions catalogue;

    @Mixin
    ClusterOptions cluster;

    @Override
    public Integer call() {
        ClusterSpec spec = cluster.over(USUAL);
        var crowd = new Crowd(spec, catalogue.forNodes(spec.storage()), traffic.traffic(), churn / 100);
        Crowd.Findings findings = crowd.run(dir, System.out::println);
        if (json != null) {
            Json.write(json, findings);
        }
        return findings.passed() ? ExitCode.OK : ExitCode.SOFTWARE;
    }
}
