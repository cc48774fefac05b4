package dev.driftwood.cli.bench;

import dev.driftwood.lab.bench.report.Chart;
import dev.driftwood.lab.bench.report.Plot;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(name = "plot", header = "Draw the plots of an earlier report again, beside it.")
public final class PlotCommand implements Runnable {
    record Plots(@Nullable List<Plot> plots) {}

    @Parameters(paramLabel = "FILE", description = "What a benchmark wrote with --json.")
    Path report;

    @Override
    public void run() {
        List<Plot> plots = Json.read(report, Plots.class).plots();
        if (plots == null || plots.isEmpty()) {
            throw new CommandException(report + " has no plots");
        }
        plots.forEach(plot -> System.out.println(
                "Drew " + Chart.draw(plot, report.toAbsolutePath().resolveSibling(""))));
    }
}
