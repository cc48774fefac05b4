package dev.driftwood.cli.bench;

import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.BenchmarkPlan;
import dev.driftwood.lab.bench.peer.SharpService;
import dev.driftwood.lab.bench.scenario.PeersScenario;
import dev.driftwood.lab.bench.scenario.PeersScenario.Row;
import dev.driftwood.tooling.CommandException;
import java.util.EnumSet;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "peers",
        header = "Thumbnails against sharp and nginx, on the same cores and racks. Needs root.",
        description = {"It installs sharp from npm, which needs Node.js 20.15 or later. See docs/goodput.md.", ""},
        sortOptions = false,
        abbreviateSynopsis = true,
        footer = {
            "",
            "Examples:",
            "  ./driftwood bench peers --json results/peers.json",
            "  ./driftwood bench peers --mix phones",
            "  ./driftwood bench peers --short --rows unshaped --rounds 1"
        })
public final class PeersBenchCommand implements Runnable {
    @Option(
            names = "--rows",
            paramLabel = "ROW",
            split = ",",
            defaultValue = "shaped,unshaped,quality",
            description = "Default: ${DEFAULT-VALUE}.")
    List<Row> rows;

    @Option(names = "--rounds", paramLabel = "N", description = "How often the two take turns. Default: 3.")
    int rounds = 3;

    @Mixin
    BenchOptions options;

    @Override
    public void run() {
        if (options.cluster().uplink() == null || rounds < 1) {
            throw new CommandException(
                    "give at least one round, and for unshaped links --rows unshaped, not --unshaped");
        }
        if (options.hasOwnWeights()) {
            throw new CommandException("sharp makes only thumbnails, so here --mix is reference, phones or real");
        }
        SharpService.install();
        BenchmarkPlan plan = options.plan();
        options.publish(BenchmarkCluster.onLab(
                plan.withMix(plan.mix().withWeights(1, 0, 0, 0)),
                options.cluster(),
                rig -> PeersScenario.run(rig, EnumSet.copyOf(rows), rounds)));
    }
}
