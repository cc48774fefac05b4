package dev.driftwood.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.transport.CallFailed;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CatchUpQueueTest {
    private final Deadline now = Deadline.after(Duration.ZERO);

    @Test
    void aQuickDiskTakesAppendsSideBySide() throws Exception {
        var queue = new CatchUpQueue(() -> false);

        String inner = queue.run(now, () -> queue.run(now, () -> "written"));

        assertThat(inner).isEqualTo("written");
    }

    @Test
    void aSlowDiskTakesOneAtATimeAndTheNextAfterAFailure() throws Exception {
        var queue = new CatchUpQueue(() -> true);

        assertThatThrownBy(() -> queue.run(now, () -> queue.run(now, () -> "written")))
                .isInstanceOf(CallFailed.Refused.class);
        String next = queue.run(now, () -> "written");

        assertThat(next).isEqualTo("written");
    }
}
