package dev.driftwood.net.transport;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.net.identity.NodeId;
import io.netty.channel.embedded.EmbeddedChannel;
import org.junit.jupiter.api.Test;

class HandshakeTest {
    @Test
    void aStrangerWhoHasHungUpLeavesNoTimerToKeepItsConnectionInMemory() {
        var self = new Handshake.Party(new NodeId("s0", 1), new Address("localhost", 1));
        var channel = new EmbeddedChannel(
                new Handshake(Handshake.Role.LISTENER, self, new ClusterSecret("0123456789abcdef")));
        assertThat(channel.runScheduledPendingTasks()).isPositive();

        // Closing this kind of channel would end its event loop, and all timers with it.
        channel.pipeline().fireChannelInactive();

        assertThat(channel.runScheduledPendingTasks()).isNegative();
        channel.finishAndReleaseAll();
    }
}
