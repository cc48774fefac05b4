package dev.driftwood.store.lifecycle;

import com.google.protobuf.Empty;
import com.google.protobuf.Int64Value;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.ParallelPeerQuery;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.CommittedMembers;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** The time that the wall clocks of a majority of a shard's voters have reached. One clock that is ahead cannot move it. */
public final class MajorityClock {
    private static final Rpc<Empty, Int64Value> TIME =
            Rpc.of("store.time", TrafficClass.CONTROL, Empty.parser(), Int64Value.parser());

    private final Transport transport;

    public MajorityClock(Transport transport, InstantSource wallClock) {
        this.transport = transport;
        transport.serve(TIME, (_, _) -> Int64Value.of(wallClock.millis()));
    }

    Optional<Instant> read(CommittedMembers members, Deadline deadline) {
        Map<NodeId, Int64Value> answers = ParallelPeerQuery.of(
                        members.voters(), voter -> transport.call(voter, TIME, Empty.getDefaultInstance(), deadline))
                .await(all -> all.size() == members.voters().size(), deadline);
        return reachedBy(
                members.majority(),
                answers.values().stream().map(Int64Value::getValue).toList());
    }

    static Optional<Instant> reachedBy(int majority, List<Long> millis) {
        return millis.stream()
                .sorted(Comparator.reverseOrder())
                .skip(majority - 1L)
                .findFirst()
                .map(Instant::ofEpochMilli);
    }
}
