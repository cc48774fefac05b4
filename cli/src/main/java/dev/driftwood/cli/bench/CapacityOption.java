package dev.driftwood.cli.bench;

import dev.driftwood.tooling.CommandException;
import java.util.OptionalDouble;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** For benchmarks whose load is a share, or a multiple, of the cluster's goodput. */
final class CapacityOption {
    @Option(names = "--capacity", paramLabel = "N", description = "The mix's goodput, if known. Saves the search.")
    @Nullable
    Double perSecond;

    OptionalDouble known() {
        if (perSecond != null && perSecond <= 0) {
            throw new CommandException("--capacity must be above zero");
        }
        return perSecond == null ? OptionalDouble.empty() : OptionalDouble.of(perSecond);
    }
}
