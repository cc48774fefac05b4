package dev.driftwood.net.transport;

import dev.driftwood.base.VirtualClock;
import dev.driftwood.net.identity.NodeId;
import java.time.Duration;

/** What a real {@link PeerTable} says of a peer that owes an answer and sends nothing. */
public final class SilentPeer {
    private static final NodeId PEER = new NodeId("s1", 1);

    private final VirtualClock clock;
    private final PeerTable table;

    public SilentPeer(VirtualClock clock) {
        this.clock = clock;
        table = new PeerTable(clock, _ -> {});
        table.expectAnswer(PEER);
    }

    /** Lets time pass in which this node is not paused. */
    public void runFor(Duration time) {
        for (long tick = 0; tick < time.dividedBy(PeerTable.TICK); tick++) {
            clock.sleep(PeerTable.TICK);
            table.tick();
        }
    }

    public PeerState state() {
        return table.watch(PEER);
    }
}
