package dev.driftwood.store.upkeep;

import com.google.protobuf.BoolValue;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.consensus.Roster;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.map.HashRange;
import dev.driftwood.cluster.map.KeyHash;
import dev.driftwood.cluster.transport.CallFailed;
import dev.driftwood.cluster.transport.Lane;
import dev.driftwood.cluster.transport.Rpc;
import dev.driftwood.cluster.transport.Transport;
import dev.driftwood.store.wire.AwaitedRange;
import java.io.IOException;

/** Lets a node that has left a shard ask whether the voters have {@linkplain UnheardVoters notes} of its files. Thread-safe. */
record AwaitedFiles(Transport transport, UnheardVoters unheard) {
    private static final Rpc<AwaitedRange, BoolValue> IS_AWAITED =
            Rpc.of("file.is-awaited", Lane.BULK, AwaitedRange.parser(), BoolValue.parser());

    void serve() {
        transport.serve(IS_AWAITED, (range, caller) -> BoolValue.of(hasNoteFor(caller.node(), range)));
    }

    /** A voter that does not answer may have a note. */
    boolean mayBeAwaited(HashRange range, Roster roster, Deadline deadline) {
        AwaitedRange request = AwaitedRange.newBuilder()
                .setFirstHash(range.first())
                .setLastHash(range.last())
                .build();
        try {
            for (NodeId voter : roster.voters()) {
                if (transport.call(voter, IS_AWAITED, request, deadline).getValue()) {
                    return true;
                }
            }
            return false;
        } catch (CallFailed _) {
            return true;
        }
    }

    private boolean hasNoteFor(NodeId formerVoter, AwaitedRange asked) throws IOException {
        var range = new HashRange(asked.getFirstHash(), asked.getLastHash());
        return unheard.filesOf(formerVoter).stream()
                .anyMatch(file -> range.contains(new KeyHash(file.getTicket().getKeyHash())));
    }
}
