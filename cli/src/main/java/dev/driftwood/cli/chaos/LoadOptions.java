package dev.driftwood.cli.chaos;

import dev.driftwood.lab.chaos.Recording;
import dev.driftwood.lab.chaos.workload.Traffic;
import dev.driftwood.tooling.Checkout;
import java.nio.file.Path;
import java.time.Duration;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.concurrent.ThreadLocalRandom;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The flags that describe a campaign's load. */
final class LoadOptions {
    private static final DateTimeFormatter CLOCK = DateTimeFormatter.ofPattern("HH:mm:ss");

    @Option(names = "--seed", paramLabel = "N", description = "Repeats a schedule. Default: a new one.")
    long seed = ThreadLocalRandom.current().nextInt(10_000, 1_000_000);

    @Option(names = "--minutes", paramLabel = "N", description = "How long it lasts. Default: ${DEFAULT-VALUE}.")
    double minutes = 5;

    @Option(
            names = "--traffic",
            paramLabel = "KIND",
            description =
                    "mixed, throngs, hot_key, transfers, viral, routed, triggers, jobs, races, accounts, workflows or outage."
                            + " Default: races, but mixed for a seed under 10000, and outage in an outage.")
    @Nullable
    Traffic traffic;

    @Option(names = "--rate", paramLabel = "N", description = "New clients a second. Default: ${DEFAULT-VALUE}.")
    double rate = 60;

    @Option(names = "--dir", paramLabel = "DIR", description = "For the history. Default: a new one in build/chaos.")
    @Nullable
    Path dir;

    Recording recording() {
        return recording(Recording.isShort(seed) ? Traffic.MIXED : Traffic.RACES);
    }

    Recording recording(Traffic usual) {
        String name = "seed-" + seed + "-" + System.currentTimeMillis() / 1000;
        Path folder = dir != null ? dir : Checkout.root().resolve("build/chaos").resolve(name);
        say("seed " + seed + ", recording in " + folder);
        return new Recording(
                folder,
                seed,
                Duration.ofMillis((long) (minutes * 60_000)),
                traffic != null ? traffic : usual,
                rate,
                LoadOptions::say);
    }

    private static void say(String news) {
        System.err.println(CLOCK.format(LocalTime.now(ZoneOffset.UTC)) + "  " + news);
    }
}
