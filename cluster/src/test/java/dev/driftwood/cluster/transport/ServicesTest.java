package dev.driftwood.cluster.transport;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.Empty;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class ServicesTest {
    private static final Rpc<Empty, Empty> COMMIT = Rpc.of("commit", Lane.CONTROL, Empty.parser(), Empty.parser());
    private static final Rpc<Empty, Empty> NEW_WORK = COMMIT.sheddable();

    @Test
    void aNodeThatIsFarBehindRefusesOnlyNewWorkAndOnlyUntilItHasCaughtUp() throws CallFailed {
        var now = new AtomicLong();
        var hold = new CompletableFuture<Void>();
        var caughtUp = new CompletableFuture<Void>();
        try (var services =
                new Services(1 << 20, new SimpleMeterRegistry(), Executors.newSingleThreadExecutor(), now::get)) {
            services.run(hold::join);
            services.run(() -> caughtUp.complete(null));
            services.admit(NEW_WORK, 0).close();

            now.addAndGet(Duration.ofSeconds(1).toNanos());
            services.admit(COMMIT, 0).close();
            assertThatThrownBy(() -> services.admit(NEW_WORK, 0))
                    .matches(failure -> failure instanceof CallFailed.Refused refusal && refusal.isBusy());

            hold.complete(null);
            caughtUp.join();
            services.admit(NEW_WORK, 0).close();
        } finally {
            hold.complete(null);
        }
    }
}
