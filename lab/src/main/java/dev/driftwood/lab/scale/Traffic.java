package dev.driftwood.lab.scale;

import dev.driftwood.tooling.CommandException;
import java.time.Duration;
import java.util.List;

/**
 * How much a load sends, and how closely it looks at what was saved.
 *
 * @param readBack the share of outputs that are read again at the end
 * @param recorded the share of invocations that go into the history, and are audited through each of their holders
 */
public record Traffic(List<Step> steps, double zipfExponent, double readBack, double recorded, boolean routesIds) {
    public Traffic {
        if (!(zipfExponent >= 0 && readBack >= 0 && readBack <= 1 && recorded >= 0 && recorded <= 1)) {
            throw new CommandException("a load needs a Zipf exponent from 0, and shares from 0 to 1");
        }
    }

    Duration length() {
        return Duration.ofSeconds(steps.stream().mapToLong(Step::seconds).sum());
    }
}
