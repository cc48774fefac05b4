package dev.driftwood.cli.bench;

import dev.driftwood.lab.LabException;
import dev.driftwood.lab.bench.scenario.PlacementScenario;
import dev.driftwood.lab.bench.scenario.PlacementScenario.Row;
import dev.driftwood.lab.network.LinkRate;
import java.util.ArrayList;
import java.util.EnumSet;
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
            "  ./driftwood bench placement --short --rows sweep,sheets --rates 100mbit,10gbit"
        })
public final class PlacementBenchCommand implements Runnable {
    @Option(
            names = "--rows",
            paramLabel = "ROW",
            split = ",",
            defaultValue = "sweep,goodput,bytes,sheets,heap,change,arca",
            description = "Default: ${DEFAULT-VALUE}.")
    List<Row> rows;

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
            description = "Their rivals in the sweeps. Default: ${DEFAULT-VALUE}.")
    List<String> fixed;

    @Option(
            names = "--rates",
            paramLabel = "RATE",
            split = ",",
            defaultValue = "100mbit,250mbit,1gbit,10gbit",
            description = "The uplinks of the sweep. Default: ${DEFAULT-VALUE}.")
    List<LinkRate> rates;

    @Option(
            names = "--goodput-rates",
            paramLabel = "RATE",
            split = ",",
            description = "The uplinks of the goodput row, which is slow. Default: those of the sweep.")
    List<LinkRate> goodputRates = new ArrayList<>();

    @Mixin
    BenchOptions options;

    @Override
    public void run() {
        if (options.cluster().uplink() == null) {
            throw new LabException("this benchmark is about uplinks; leave --unshaped out");
        }
        var choice = new PlacementScenario.Choice(
                EnumSet.copyOf(rows), rules, fixed, rates, goodputRates.isEmpty() ? rates : goodputRates);
        options.publish(PlacementScenario.run(options.plan(), options.cluster(), choice));
    }
}
