package dev.driftwood.lab.chaos;

import static java.util.stream.Collectors.joining;

import dev.driftwood.lab.chaos.check.Promise;
import dev.driftwood.lab.chaos.check.Report;
import java.time.Duration;
import java.util.Set;

/** Judges a campaign that a test has run. Its folder may not outlive CI, so a failure says all that it can by itself. */
public final class CampaignAssertions {
    /** For ISOLATED. A test shares its host, so it tells a call that is held up by a fault only from one that is not. */
    private static final Duration ON_TIME = Duration.ofSeconds(5);

    private static final int VIOLATIONS_OF_EACH_PROMISE = 3;

    private CampaignAssertions() {}

    public static Report assertKept(Recording recording, Set<Promise> promises) {
        Report report = Report.on(recording.dir(), ON_TIME);
        System.out.println(report.summary());
        String violations = promises.stream()
                .flatMap(promise -> report.broken(promise).stream().limit(VIOLATIONS_OF_EACH_PROMISE))
                .map(violation -> "Seed %d broke %s at %s: %s%n"
                        .formatted(recording.seed(), violation.promise(), violation.subject(), violation.what()))
                .collect(joining());
        if (!violations.isEmpty()) {
            throw new AssertionError("%sSee %s%n%s"
                    .formatted(violations, recording.dir().resolve(Report.TIMELINE_FILE), report.stories(promises, 1)));
        }
        return report;
    }
}
