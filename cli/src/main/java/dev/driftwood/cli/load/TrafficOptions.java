package dev.driftwood.cli.load;

import dev.driftwood.lab.media.MixSpec;
import dev.driftwood.lab.scale.Step;
import dev.driftwood.lab.scale.Traffic;
import java.util.List;
import picocli.CommandLine.Option;

/** How much is sent, and how closely it is checked. Every reply is checked whatever these say. */
public final class TrafficOptions {
    @Option(
            names = "--steps",
            required = true,
            split = ",",
            paramLabel = "RATExSECONDS",
            description = "Invocations a second, from all parts together, and for how long.")
    List<Step> steps = List.of();

    @Option(names = "--zipf", paramLabel = "S", description = "How uneven the keys are. Default: 0.9.")
    double zipf = MixSpec.REFERENCE.zipfExponent();

    @Option(names = "--read-back", paramLabel = "SHARE", description = "Of outputs to read again. Default: 1.")
    double readBack = 1;

    @Option(names = "--record", paramLabel = "SHARE", description = "Of invocations to keep in a history. Default: 0.")
    double recorded;

    /**
     * Saves two of a call's three commits. It is off so that a load tests the dearer path: use it to size a cluster for the shipped
     * clients, which route their ids (journal 2012).
     */
    @Option(names = "--plain-keys", description = "Do not route the invocations' ids to their outputs.")
    boolean hasPlainKeys;

    /** Scripts written for 0.2.0 ask for what is now the default. */
    @Option(names = "--routed-keys", hidden = true)
    boolean hasRoutedKeys;

    public Traffic traffic() {
        return new Traffic(steps, zipf, readBack, recorded, hasRoutedKeys || !hasPlainKeys);
    }
}
