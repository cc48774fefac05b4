package dev.driftwood.replication.ratis;

import static com.google.protobuf.UnsafeByteOperations.unsafeWrap;

import com.google.protobuf.ByteString;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.witness.LogPosition;
import java.util.Collection;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import org.apache.ratis.proto.RaftProtos.AppendEntriesRequestProtoOrBuilder;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerRole;
import org.apache.ratis.proto.RaftProtos.TermIndexProto;
import org.apache.ratis.protocol.RaftGroupId;
import org.apache.ratis.protocol.RaftPeer;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.thirdparty.com.google.protobuf.MessageLite;

/** Translates between our names and Ratis's, which come with a private copy of Protocol Buffers. */
public final class RatisConversions {
    private RatisConversions() {}

    static RaftGroupId groupId(GroupId group) {
        return RaftGroupId.valueOf(new UUID(0, group.value() + 1L));
    }

    static RaftPeerId peerId(NodeId node) {
        return RaftPeerId.valueOf(node.toString());
    }

    static List<RaftPeer> peers(Collection<NodeId> nodes, RaftPeerRole role) {
        return nodes.stream()
                .sorted()
                .map(node -> RaftPeer.newBuilder()
                        .setId(peerId(node))
                        .setStartupRole(role)
                        .build())
                .toList();
    }

    static NodeId node(RaftPeerId peer) {
        return NodeId.parse(peer.toString());
    }

    static Set<NodeId> nodes(Collection<RaftPeer> peers) {
        return peers.stream().map(peer -> node(peer.getId())).collect(Collectors.toSet());
    }

    static Set<NodeId> nodesInEntry(List<RaftPeerProto> peers) {
        return peers.stream()
                .map(peer -> NodeId.parse(peer.getId().toStringUtf8()))
                .collect(Collectors.toSet());
    }

    public static LogPosition position(TermIndexProto entry) {
        return entry.getTerm() == 0 ? LogPosition.NONE : new LogPosition(entry.getTerm(), entry.getIndex());
    }

    static ByteString bytes(MessageLite message) {
        return unsafeWrap(message.toByteArray());
    }

    static ByteString bytes(org.apache.ratis.thirdparty.com.google.protobuf.ByteString bytes) {
        return unsafeWrap(bytes.toByteArray());
    }

    /** The last entry that a follower holds once it has accepted the request, or -1. */
    static long lastIndexOf(AppendEntriesRequestProtoOrBuilder request) {
        if (request.getEntriesCount() > 0) {
            return request.getEntries(request.getEntriesCount() - 1).getIndex();
        }
        return request.hasPreviousLog() ? request.getPreviousLog().getIndex() : -1;
    }
}
