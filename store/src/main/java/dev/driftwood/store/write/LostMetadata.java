package dev.driftwood.store.write;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.GroupFailure;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.LostRow;
import dev.driftwood.store.wire.LostRows;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Has a version's summary take the place of its row, so that its key can be written again. That replaces the row on every replica, so
 * each holder must first say that it has lost it. One that is silent may have the last copy.
 */
final class LostMetadata {
    private static final Rpc<LostRows, LostRows> ASK =
            Rpc.of("store.lost-rows", TrafficClass.CONTROL, LostRows.parser(), LostRows.parser());

    private final Transport transport;
    private final ShardClient shards;

    LostMetadata(Transport transport, ShardClient shards) {
        this.transport = transport;
        this.shards = shards;
        transport.serve(
                ASK,
                (asked, _) -> shards.readHere(
                                shards.of(KeyHash.of(asked.getName().toByteArray())),
                                (view, _) -> view.lostRowsOf(asked.getName()))
                        .map(rows -> asked.toBuilder().addAllRows(rows).build())
                        .orElseThrow(() -> new CallFailed.Refused("this node cannot read its replica")));
    }

    /** Gives up the key's newest row that is lost everywhere, if it has one. */
    void giveUpOne(ByteString name, Deadline deadline) {
        KeyHash key = KeyHash.of(name.toByteArray());
        CommittedMembers roster = shards.status(key, deadline).roster();
        LostRows request = LostRows.newBuilder().setName(name).build();
        try {
            var answers = new ArrayList<List<LostRow>>();
            for (NodeId holder : Stream.concat(roster.voters().stream(), roster.listeners().stream())
                    .toList()) {
                answers.add(transport.call(holder, ASK, request, deadline).getRowsList());
            }
            for (LostRow row : answers.getFirst()) {
                if (answers.stream().allMatch(lost -> lost.contains(row))) {
                    var _ = shards.propose(
                            key, Command.newBuilder().setGiveUpMetadata(row).build(), deadline);
                    return;
                }
            }
        } catch (CallFailed | GroupFailure _) {
            // The write that needs this is refused again, and comes back here.
        }
    }
}
