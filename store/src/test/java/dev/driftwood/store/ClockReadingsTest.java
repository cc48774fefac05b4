package dev.driftwood.store;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.object.WriteResult;
import java.io.IOException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** Which nodes a writer asks for the time, over real sockets. */
class ClockReadingsTest extends StoreScenario {
    @Test
    void aSoleVoterDatesNothingWhileItsNewcomerIsSilent() throws IOException {
        rig.setRoster(ids(a), rig.addPaused("r3"));

        assertThatThrownBy(() -> a.store().write(putting(new byte[1]), Deadline.after(Duration.ofSeconds(1))))
                .hasMessageContaining("confirm this node's clock");
    }

    @Test
    void aSoleHolderWritesAlone() {
        rig.setRoster(ids(a));
        b.kill();
        c.kill();

        assertThat(a.store().write(putting(new byte[1]), StoreRig.deadline())).isInstanceOf(WriteResult.Written.class);
    }
}
