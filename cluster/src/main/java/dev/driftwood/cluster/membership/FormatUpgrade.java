package dev.driftwood.cluster.membership;

import static java.util.stream.Collectors.toCollection;

import com.google.protobuf.UInt32Value;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.FatalError;
import dev.driftwood.base.FormatVersion;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.cluster.membership.wire.MapCommand;
import dev.driftwood.cluster.membership.wire.MapResult.Refusal;
import dev.driftwood.net.identity.Identity;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.ParallelPeerQuery;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.FormatMachine;
import dev.driftwood.replication.GroupFailure;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.MapUpdates;
import dev.driftwood.replication.map.Member;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Raises the cluster's format, at an operator's word.
 *
 * <p>Why no release meets a format that it lacks: every member first seals its folder with the new format, after which an older release
 * neither opens that folder nor is admitted as its peer. Only then does the map name the format, in a revision of the very epoch whose
 * members were asked. A later member gets its first map from one of those. Only then do the groups switch.
 * A member that is lost, or is drained and silent, is not waited for. If it returns with an older release, the others refuse it.
 */
public final class FormatUpgrade implements AutoCloseable {
    private static final Logger log = LoggerFactory.getLogger(FormatUpgrade.class);

    /** Seals the node's folder with at least this format. The answer is the newest that it speaks. */
    private static final Rpc<UInt32Value, UInt32Value> SEAL =
            Rpc.of("cluster.format", TrafficClass.CONTROL, UInt32Value.parser(), UInt32Value.parser());

    private static final Duration INTERVAL = Duration.ofSeconds(5);

    private final Identity identity;
    private final Transport transport;
    private final MapClient mapLog;
    private final MonotonicClock clock;
    private final PeriodicTask task = new PeriodicTask("format-upgrade", INTERVAL, this::followTheMap);

    /** @param heldBackBy the nodes that do not answer or run an older release. If there are any, the format has not risen */
    public record Outcome(int format, List<String> heldBackBy) {}

    FormatUpgrade(Identity identity, Transport transport, MapClient mapLog, MonotonicClock clock) {
        this.identity = identity;
        this.transport = transport;
        this.mapLog = mapLog;
        this.clock = clock;
        mapLog.groups().register(new FormatMachine());
    }

    void start() {
        transport.serve(SEAL, (format, _) -> {
            seal(format.getValue());
            return UInt32Value.of(FormatVersion.current().number());
        });
        // A newcomer seals its folder with its first map, which is before that can give it a replica.
        mapLog.maps().onChange(map -> sealOrStop(map.format()));
        sealOrStop(mapLog.maps().current().format());
        if (FormatVersion.oldestSpoken() != FormatVersion.current()) {
            task.start();
        }
    }

    /** It is safe to ask again. */
    public Outcome finish(Deadline deadline) throws NotApplied, OutcomeUnknown {
        ClusterMap map = mapLog.latest(deadline);
        List<NodeId> members = map.members().stream()
                .filter(member -> !member.lost())
                .map(Member::id)
                .collect(toCollection(ArrayList::new));
        Map<NodeId, Integer> newest = sealAll(members, 0, deadline);
        for (Member drained : MissingFileCounts.emptiedIn(map)) {
            if (!newest.containsKey(drained.id())) {
                members.remove(drained.id());
            }
        }
        int format = newest.values().stream().reduce(FormatVersion.current().number(), Math::max);
        List<String> behind = members.stream()
                .filter(node -> newest.getOrDefault(node, 0) < format)
                .map(NodeId::name)
                .toList();
        if (behind.isEmpty() && format > map.format()) {
            MapCommand.Builder raise =
                    MapCommand.newBuilder().setRevise(MapUpdates.between(map, map.at(map.epoch() + 1, format)));
            if (sealAll(members, format, deadline).size() < members.size()
                    || mapLog.propose(raise, deadline) != Refusal.NONE) {
                throw new OutcomeUnknown("the cluster changed meanwhile");
            }
        }
        return new Outcome(format, behind);
    }

    @Override
    public void close() {
        task.close();
    }

    private Map<NodeId, Integer> sealAll(List<NodeId> nodes, int format, Deadline deadline) {
        Deadline soon = deadline.atMost(MapClient.PATIENCE);
        return ParallelPeerQuery.of(
                        nodes,
                        node -> transport
                                .call(node, SEAL, UInt32Value.of(format), soon)
                                .getValue())
                .await(_ -> false, soon);
    }

    private void seal(int number) throws CallFailed.Refused {
        FormatVersion format = FormatVersion.spokenAt(number)
                .orElseThrow(() -> new CallFailed.Refused("this release lacks format " + number));
        try {
            identity.raiseFormat(format);
        } catch (IOException e) {
            throw new CallFailed.Refused("its folder cannot be sealed: " + e.getMessage());
        }
    }

    private void sealOrStop(int number) {
        try {
            seal(number);
        } catch (CallFailed.Refused e) {
            throw FatalError.stop("this node cannot take its cluster's format", e);
        }
    }

    private void followTheMap() {
        FormatVersion format =
                FormatVersion.spokenAt(mapLog.maps().current().format()).orElseThrow();
        for (Replica replica : mapLog.groups().replicas()) {
            try {
                if (replica.isLeader()
                        && replica.read(FormatMachine.ID, (table, _) -> FormatMachine.formatIn(table))
                                        .compareTo(format)
                                < 0) {
                    var _ = mapLog.groups()
                            .propose(
                                    replica.group(),
                                    FormatMachine.ID,
                                    FormatMachine.raiseTo(format),
                                    Deadline.after(clock, MapClient.PATIENCE));
                }
            } catch (GroupFailure e) {
                log.debug("{} is left to the next round: {}", replica.group(), e.getMessage());
            }
        }
    }
}
