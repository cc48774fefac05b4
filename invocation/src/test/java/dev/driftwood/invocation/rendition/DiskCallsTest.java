package dev.driftwood.invocation.rendition;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class DiskCallsTest {
    @Test
    void aStalledCallIsGivenUpOnAndNoOtherIsBegunMeanwhile() {
        var stalled = new CompletableFuture<String>();
        var begun = new AtomicInteger();
        try (var disk = new DiskCalls(Duration.ofMillis(1))) {
            assertThat(disk.call(stalled::join)).isEmpty();

            assertThat(disk.call(begun::incrementAndGet)).isEmpty();
            assertThat(begun).hasValue(0);
        } finally {
            stalled.complete("at last");
        }
    }
}
