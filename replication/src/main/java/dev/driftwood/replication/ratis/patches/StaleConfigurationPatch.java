package dev.driftwood.replication.ratis.patches;

import static dev.driftwood.replication.ratis.patches.RatisInternals.call;
import static dev.driftwood.replication.ratis.patches.RatisInternals.field;
import static dev.driftwood.replication.ratis.patches.RatisInternals.inner;
import static dev.driftwood.replication.ratis.patches.RatisInternals.method;
import static dev.driftwood.replication.ratis.patches.RatisInternals.read;

import dev.driftwood.base.FatalError;
import dev.driftwood.replication.state.ReplicaDatabase;
import java.lang.reflect.Field;
import java.lang.reflect.Method;
import java.util.List;
import java.util.NavigableMap;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftConfiguration;
import org.apache.ratis.server.RaftServer;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.LogEntryHeader;
import org.apache.ratis.server.raftlog.RaftLogBase;

/**
 * Raft is safe only if each replica goes by the last configuration in its log. Ratis 3.3.0 keeps its configurations
 * beside the log, and loses some in two ways. It drops all from the first entry of an append on, even if the log has
 * those entries already and keeps what follows them. And it adds an append's configurations before it cuts a conflicting
 * tail, which drops them again. {@link RepeatedAppendPatch} avoids the first and repairs the second. This class checks the result.
 */
public record StaleConfigurationPatch(RaftServer.Division division, ReplicaDatabase state) {
    private static final Method SERVER_STATE = method(inner("RaftServerImpl"), "getState");
    private static final Method ADD = method(inner("ServerState"), "setRaftConf", LogEntryProto.class);
    private static final Field MANAGER = field(inner("ServerState"), "configurationManager");
    private static final Field BY_INDEX = field(inner("ConfigurationManager"), "configurations");

    /** Makes Ratis go by those of these entries that are configurations and are in its log. */
    public void restore(List<LogEntryProto> entries) {
        for (LogEntryProto entry : entries) {
            if (entry.hasConfigurationEntry() && division.getRaftLog().contains(TermIndex.valueOf(entry))) {
                call(ADD, call(SERVER_STATE, division), entry);
            }
        }
    }

    /** The configuration that Ratis goes by. It is compared only with the state, which is cheap enough for every read. */
    public RaftConfiguration latest() {
        long applied = state.context().roster().index();
        RaftConfiguration latest = division.getRaftConf();
        if (latest.getLogEntryIndex() >= applied) {
            return latest;
        }
        // An entry can be applied before the append that holds the monitor has put its configuration back.
        synchronized (division) {
            latest = division.getRaftConf();
        }
        if (latest.getLogEntryIndex() < applied) {
            throw forgotten(applied, latest);
        }
        return latest;
    }

    /** Stops the node, which then reads its log afresh, if that has a later configuration than Ratis goes by. */
    public void check() {
        var log = (RaftLogBase) division.getRaftLog();
        synchronized (division) {
            RaftConfiguration latest = latest();
            try (var _ = log.readLock()) {
                long first = Math.max(latest.getLogEntryIndex() + 1, Math.max(0, log.getStartIndex()));
                LogEntryHeader[] later = first < log.getNextIndex() ? log.getEntries(first, log.getNextIndex()) : null;
                for (int i = 0; later != null && i < later.length; i++) {
                    if (later[i].getLogEntryBodyCase() == LogEntryProto.LogEntryBodyCase.CONFIGURATIONENTRY) {
                        throw forgotten(later[i].getIndex(), latest);
                    }
                }
            }
        }
    }

    /** Each election adds one, and Ratis keeps them all. No log is ever cut back beyond the one that has been applied. */
    @SuppressWarnings("unchecked") // That is the field's type.
    public void dropOutdated() {
        long applied = state.applied().getIndex();
        Object manager = read(MANAGER, call(SERVER_STATE, division));
        synchronized (manager) {
            var byIndex = (NavigableMap<Long, ?>) read(BY_INDEX, manager);
            Long inForce = byIndex.floorKey(applied);
            if (inForce != null) {
                byIndex.headMap(inForce).clear();
            }
        }
    }

    private Error forgotten(long index, RaftConfiguration latest) {
        String group = state.context().group().toString();
        return FatalError.stop(
                "%s has a configuration in entry %d, but goes by %s".formatted(group, index, latest), null);
    }
}
