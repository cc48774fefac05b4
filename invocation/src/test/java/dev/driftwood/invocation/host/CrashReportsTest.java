package dev.driftwood.invocation.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.LoneTransport;
import dev.driftwood.net.transport.Transport;
import java.util.List;
import org.junit.jupiter.api.Test;

class CrashReportsTest {
    @Test
    void theNextProcessSuspectsWhatWasRunningAndNothingThatHadEnded() throws Exception {
        try (Transport first = LoneTransport.open();
                Transport second = LoneTransport.open()) {
            CrashSuspects crashed = new CrashReports(first, MonotonicClock.SYSTEM).suspects();
            crashed.noteRunOf("ended").close();
            var _ = crashed.noteRunOf("running");

            try (var restarted = new CrashReports(second, MonotonicClock.SYSTEM)) {
                restarted.send(List.of());

                assertThat(restarted.suspects().includes("running")).isTrue();
                assertThat(restarted.suspects().includes("ended")).isFalse();
            }
        }
    }
}
