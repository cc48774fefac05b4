package dev.driftwood.cli.bench;

import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.scenario.PlacementScenario;
import dev.driftwood.lab.network.LinkRate;
import dev.driftwood.tooling.CommandException;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "placement",
        header = "Adaptive placement against shipping, pulling and routing, on shaped racks. Needs root.",
        description = {"All policies run on one warm reference lab, on the same calls. See docs/benchmarks.md.", ""},
        sortOptions = false,
        abbreviateSynopsis = true,
        footer = {
            "",
            "Examples:",
            "  ./driftwood bench placement --json results/placement.json",
            "  ./driftwood bench placement --short --rates 100mbit,10gbit"
        })
public final class PlacementBenchCommand implements Runnable {
    @Option(
            names = "--rules",
            paramLabel = "RULE",
            split = ",",
            defaultValue = "adaptive",
            description = "The placement rules under test. Default: ${DEFAULT-VALUE}.")
    List<String> rules;

    @Option(
            names = "--fixed",
            paramLabel = "POLICY",
            split = ",",
            defaultValue = "ship,pull,route",
            description = "Their rivals. Default: ${DEFAULT-VALUE}.")
    List<String> fixed;

    @Option(
            names = "--rates",
            paramLabel = "RATE",
            split = ",",
            defaultValue = "100mbit,250mbit,1gbit,10gbit",
            description = "The uplinks of the sweep. Default: ${DEFAULT-VALUE}.")
    List<LinkRate> rates;

    @Mixin
    BenchOptions options;

    @Override
    public void run() {
        if (options.cluster().uplink() == null) {
            throw new CommandException("this benchmark is about uplinks; leave --unshaped out");
        }
        var choice = new PlacementScenario.Choice(rules, fixed, rates);
        options.publish(
                BenchmarkCluster.onLab(options.plan(), options.cluster(), rig -> PlacementScenario.run(rig, choice)));
    }
}
