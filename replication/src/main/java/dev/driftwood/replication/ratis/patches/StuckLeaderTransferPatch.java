package dev.driftwood.replication.ratis.patches;

import static dev.driftwood.replication.ratis.patches.RatisInternals.call;
import static dev.driftwood.replication.ratis.patches.RatisInternals.field;
import static dev.driftwood.replication.ratis.patches.RatisInternals.inner;
import static dev.driftwood.replication.ratis.patches.RatisInternals.method;
import static dev.driftwood.replication.ratis.patches.RatisInternals.read;

import java.lang.reflect.Field;
import java.lang.reflect.Method;
import org.apache.ratis.server.RaftServer;

/**
 * Ends a hand-over that has failed. Ratis 3.3.0 forgets to if it fails at once, as when the successor has just died. The
 * leader would then refuse every write for as long as it led.
 *
 * <p>Why this is safe: it is what Ratis does when a hand-over times out. If the successor stands after all, that is an
 * ordinary election.
 */
public final class StuckLeaderTransferPatch {
    private static final Field OF_SERVER = field(inner("RaftServerImpl"), "transferLeadership");
    private static final Class<?> RESULT = inner("TransferLeadership$Result");
    private static final Method COMPLETE = method(inner("TransferLeadership"), "complete", RESULT);
    private static final Field FAILED = field(RESULT, "DIFFERENT_LEADER");

    private StuckLeaderTransferPatch() {}

    public static void abandon(RaftServer.Division division) {
        call(COMPLETE, read(OF_SERVER, division), read(FAILED, RESULT));
    }
}
