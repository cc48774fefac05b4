package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Locale;
import java.util.Optional;

/** Words a job's progress as one line. Its speed is that of the last half minute in which it was seen running. */
final class JobProgress {
    private static final Duration WINDOW = Duration.ofSeconds(30);

    private record Sample(Duration at, long ended) {}

    private final Deque<Sample> samples = new ArrayDeque<>();

    String describe(JsonNode job, Duration now) {
        long failed = job.path("failed").asLong();
        long ended = job.path("succeeded").asLong() + failed;
        long total = job.path("total").asLong();
        String counts = String.format(
                Locale.ROOT,
                "%s %,d of %s, %,d failed",
                ProgressLine.bar(ended, total),
                ended,
                total == 0 ? "?" : String.format(Locale.ROOT, "%,d", total),
                failed);
        Optional<String> holdUp = holdUpOf(job);
        if (holdUp.isPresent()) {
            samples.clear();
            return counts + ", " + holdUp.get();
        }
        samples.removeIf(sample -> now.minus(sample.at()).compareTo(WINDOW) > 0);
        samples.add(new Sample(now, ended));
        Sample first = samples.getFirst();
        if (ended <= first.ended()) {
            return counts;
        }
        double perSecond = 1e9 * (ended - first.ended()) / now.minus(first.at()).toNanos();
        String speed = String.format(Locale.ROOT, "%s, %,.1f/s", counts, perSecond);
        return total == 0
                ? speed
                : speed + ", " + inWords(Duration.ofSeconds((long) Math.ceil((total - ended) / perSecond))) + " left";
    }

    private static Optional<String> holdUpOf(JsonNode job) {
        if (job.path("unreachable_shards").asInt() > 0) {
            return Optional.of("without " + job.path("unreachable_shards") + " silent shards");
        }
        return job.path("state").asText().equals("paused")
                ? Optional.of("paused")
                : Optional.ofNullable(job.path("stalled").textValue());
    }

    private static String inWords(Duration time) {
        if (time.toHours() > 0) {
            return time.toHours() + " h " + time.toMinutesPart() + " min";
        }
        return (time.toMinutes() > 0 ? time.toMinutes() + " min " : "") + time.toSecondsPart() + " s";
    }
}
