package dev.driftwood.cli.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.tooling.Json;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class JobProgressTest {
    private final JobProgress progress = new JobProgress();

    @Test
    void theTimeLeftGoesByTheSpeedSinceTheLastPause() {
        assertThat(at(0, "running", 0, "null")).isEqualTo("[--------------------] 0 of ?, 0 failed");
        assertThat(at(10, "running", 10, "10000")).endsWith("1.0/s, 2 h 46 min left");
        assertThat(at(11, "paused", 10, "10000")).endsWith("paused");
        at(20, "running", 4900, "10000");
        assertThat(at(22, "running", 5000, "10000"))
                .isEqualTo("[##########----------] 5,000 of 10,000, 0 failed, 50.0/s, 1 min 40 s left");
    }

    private String at(int seconds, String state, int succeeded, String total) {
        String job = "{\"state\": \"%s\", \"succeeded\": %d, \"total\": %s}".formatted(state, succeeded, total);
        return progress.describe(Json.parse(job), Duration.ofSeconds(seconds));
    }
}
