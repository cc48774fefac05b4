package dev.driftwood.replication.ratis.patches;

import static dev.driftwood.replication.ratis.patches.RatisInternals.field;
import static dev.driftwood.replication.ratis.patches.RatisInternals.inner;
import static dev.driftwood.replication.ratis.patches.RatisInternals.read;
import static dev.driftwood.replication.ratis.patches.RatisInternals.write;

import java.lang.reflect.Field;
import java.util.Map;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.server.RaftConfiguration;

/**
 * A leader that is elected during a promotion makes the newcomer's appender twice, as a voter and then as a former
 * listener. It fails, and so does every later leader. Former listeners count for nothing, but cannot be set aside
 * through anything public.
 */
public final class DuplicateAppenderPatch {
    private static final Field PREVIOUS_PEERS = field(inner("RaftConfigurationImpl"), "oldConf");
    private static final Field LISTENERS = field(inner("PeerConfiguration"), "listeners");

    private DuplicateAppenderPatch() {}

    public static void forgetPreviousListeners(RaftConfiguration latest) {
        if (!latest.getPreviousPeers(RaftPeerRole.LISTENER).isEmpty()) {
            write(LISTENERS, read(PREVIOUS_PEERS, latest), Map.of());
        }
    }
}
