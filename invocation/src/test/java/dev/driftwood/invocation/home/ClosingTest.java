package dev.driftwood.invocation.home;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.consensus.GroupCalls;
import dev.driftwood.cluster.consensus.MachineId;
import dev.driftwood.cluster.map.Recipient;
import dev.driftwood.invocation.LookUps;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.store.object.StoreException;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ClosingTest {
    private static final Entry HAS_WRITTEN =
            Entry.newBuilder().setIntents(1).setOpenKey("test/output").build();

    @Test
    void anElectionAtTheShardThatItWroteDoesNotEarnAnInvocationItsTimeAgain() {
        assertThat(withAShardSilentFor(Duration.ofSeconds(3)).wouldStall(HAS_WRITTEN))
                .isFalse();
    }

    @Test
    void aShardThatStaysSilentPastThePromisedAnswerDoes() {
        Duration left = Duration.ofSeconds(30).minus(Recovery.TIME_LIMIT);

        assertThat(withAShardSilentFor(left).wouldStall(HAS_WRITTEN)).isTrue();
    }

    private static Closing withAShardSilentFor(Duration silence) {
        return new Closing(new Homes(new Unasked()), LookUps.thatFirst(deadline -> {
            if (deadline.remaining().compareTo(silence) < 0) {
                throw new StoreException.Unavailable("it has no leader", null);
            }
        }));
    }

    private static final class Unasked implements GroupCalls {
        @Override
        public ByteString propose(Recipient to, MachineId machine, ByteString command, Deadline deadline) {
            throw new AssertionError("a probe changes nothing");
        }

        @Override
        public ByteString query(Recipient to, MachineId machine, ByteString query, Deadline deadline) {
            throw new AssertionError("a probe asks only the store");
        }
    }
}
