package dev.driftwood.invocation.host;

import com.google.protobuf.Empty;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.home.EarlyRunCounter;
import dev.driftwood.invocation.home.EarlyRunKeeper;
import dev.driftwood.invocation.wire.EarlyRun;
import dev.driftwood.invocation.wire.NoteAnswer;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.MapCache;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Takes the notes of early runs to the holders of their homes. */
public record EarlyRunService(Transport transport, MapCache maps, MonotonicClock clock)
        implements EarlyRunCounter.Holders {
    private static final Rpc<EarlyRun, NoteAnswer> KEEP =
            Rpc.of("invocation.keep-note", TrafficClass.CONTROL, EarlyRun.parser(), NoteAnswer.parser());
    private static final Rpc<EarlyRun, Empty> DROP =
            Rpc.of("invocation.drop-note", TrafficClass.CONTROL, EarlyRun.parser(), Empty.parser());

    public void serve(EarlyRunKeeper keeper) {
        transport.serve(
                KEEP,
                (run, _) -> NoteAnswer.newBuilder().setKind(keeper.keep(run)).build());
        transport.serve(DROP, (run, _) -> {
            keeper.drop(run);
            return Empty.getDefaultInstance();
        });
    }

    @Override
    public List<EarlyRunCounter.Holder> of(KeyHash home) {
        ClusterMap map = maps.current();
        return map.holders(map.shardFor(home)).stream()
                .sorted(Comparator.comparingInt(
                        node -> node.equals(transport.self()) ? 0 : transport.isUnresponsive(node) ? 2 : 1))
                .map(this::holderAt)
                .toList();
    }

    private EarlyRunCounter.Holder holderAt(NodeId node) {
        return new EarlyRunCounter.Holder() {
            @Override
            public CompletableFuture<NoteAnswer.Kind> keep(EarlyRun run) {
                return transport.isUnresponsive(node)
                        ? CompletableFuture.completedFuture(NoteAnswer.Kind.UNSURE)
                        : transport
                                .callAsync(node, KEEP, run, Deadline.after(clock, EarlyRunCounter.PATIENCE))
                                .handle((answer, failure) ->
                                        failure == null ? answer.getKind() : NoteAnswer.Kind.UNSURE);
            }

            @Override
            public void drop(EarlyRun run) {
                var _ = transport.callAsync(node, DROP, run, Deadline.after(clock, EarlyRunCounter.PATIENCE));
            }
        };
    }
}
