package dev.driftwood.lab.chaos.fault;

import com.google.protobuf.ByteString;
import dev.driftwood.cluster.membership.MapMachine;
import dev.driftwood.invocation.home.v37.V37HomeMachine;
import dev.driftwood.invocation.notice.NoticeMachine;
import dev.driftwood.invocation.workflow.WorkflowMachine;
import dev.driftwood.lab.chaos.history.Digest;
import dev.driftwood.lab.chaos.history.Event;
import dev.driftwood.lab.chaos.history.Span;
import dev.driftwood.lab.cluster.LabNode;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.FormatMachine;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.ratis.RaftLogFolder;
import dev.driftwood.replication.state.MachineRegistry;
import dev.driftwood.replication.state.ReplicaDatabase;
import dev.driftwood.replication.state.RocksMemoryBudget;
import dev.driftwood.replication.wire.Batch;
import dev.driftwood.store.catalog.CatalogMachine;
import dev.driftwood.store.heat.ObjectHeat;
import dev.driftwood.store.index.IndexMachine;
import dev.driftwood.store.outbox.OutboxMachine;
import dev.driftwood.store.shard.KeyEvents;
import dev.driftwood.store.shard.ObjectMachine;
import dev.driftwood.tooling.CommandException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.zip.CRC32;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.proto.RaftProtos.RaftConfigurationProto;
import org.apache.ratis.proto.RaftProtos.RaftPeerProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.SizeInBytes;

/**
 * Reads the replicas that stopped nodes have left. Their states were saved at different entries, so each is brought up to
 * a common one from its own log. That changes the folders, and no node may start on them afterwards.
 */
final class ReplicaFiles {
    private static final long STATE_MEMORY_BYTES = 64 << 20;
    private static final SizeInBytes LARGEST_ENTRY = SizeInBytes.valueOf(64 << 20);

    private final RocksMemoryBudget memory;
    private final MachineRegistry machines = new MachineRegistry();
    private final List<Event> found = new ArrayList<>();

    /** @param log the entries that follow the state */
    private record Copy(NodeId member, ReplicaDatabase state, NavigableMap<Long, LogEntryProto> log) {
        long lastIndex() {
            return log.isEmpty() ? state.applied().getIndex() : log.lastKey();
        }
    }

    private ReplicaFiles(RocksMemoryBudget memory) {
        this.memory = memory;
        List.of(
                        new MapMachine(),
                        new FormatMachine(),
                        new IndexMachine(),
                        new ObjectMachine(new ObjectHeat(() -> 0)),
                        new CatalogMachine(),
                        new OutboxMachine(KeyEvents::visitHeads),
                        new NoticeMachine(),
                        new WorkflowMachine(),
                        new V37HomeMachine())
                .forEach(machines::register);
    }

    /** A replica for each voter that the newest map names, or an incident if that cannot be read. */
    static List<Event> of(List<LabNode> nodes) {
        Map<String, Path> folders = nodes.stream().collect(Collectors.toMap(LabNode::name, LabNode::dataDir));
        try (var memory = new RocksMemoryBudget(STATE_MEMORY_BYTES, System::nanoTime)) {
            ClusterMap newest = ClusterMap.NONE;
            for (Path folder : folders.values()) {
                ClusterMap map = new MapCache(folder).current();
                newest = map.epoch() > newest.epoch() ? map : newest;
            }
            var files = new ReplicaFiles(memory);
            for (GroupPlacement group : newest.groups()) {
                files.read(group, folders);
            }
            return files.found;
        } catch (IOException | NotApplied e) {
            throw new CommandException("cannot read the nodes' replicas: " + e, e);
        }
    }

    private void read(GroupPlacement group, Map<String, Path> folders) throws IOException, NotApplied {
        var copies = new ArrayList<Copy>();
        try {
            for (NodeId voter : group.voters()) {
                Path data = folders.get(voter.name());
                Path folder = data == null
                        ? null
                        : data.resolve(
                                "members/" + voter + "/groups/" + group.id().value());
                if (folder != null && Files.isDirectory(folder.resolve("state"))) {
                    copies.add(open(group, voter, folder));
                } else if (group.isSettled()) {
                    found.add(new Event.Incident(Span.now(), voter.name(), "has no replica of " + group.id()));
                }
            }
            long common = Math.max(
                    copies.stream().mapToLong(Copy::lastIndex).min().orElse(0),
                    copies.stream()
                            .mapToLong(copy -> copy.state.applied().getIndex())
                            .max()
                            .orElse(0));
            for (Copy copy : copies) {
                found.add(describe(group, copy, common));
            }
        } finally {
            copies.forEach(copy -> copy.state.close());
        }
    }

    private Copy open(GroupPlacement group, NodeId member, Path folder) throws IOException {
        var log = new TreeMap<Long, LogEntryProto>();
        var state = new ReplicaDatabase(group.id(), folder.resolve("state"), memory);
        try (var files = Files.list(new RaftLogFolder(group.id(), folder).home().resolve("current"))) {
            for (Path file : files.toList()) {
                LogSegmentPath segment = LogSegmentPath.matchLogSegment(file);
                if (segment != null) {
                    LogSegment.readSegmentFile(
                            file.toFile(),
                            segment.getStartEnd(),
                            LARGEST_ENTRY,
                            CorruptionPolicy.WARN_AND_RETURN,
                            null,
                            entry -> log.put(entry.getIndex(), entry));
                }
            }
        }
        return new Copy(member, state, log.tailMap(state.applied().getIndex(), false));
    }

    private Event.Replica describe(GroupPlacement group, Copy copy, long upTo) throws IOException, NotApplied {
        ReplicaDatabase state = copy.state;
        RaftConfigurationProto last = LogEntryProto.parseFrom(
                        state.applied().getConfiguration().toByteArray())
                .getConfigurationEntry();
        for (LogEntryProto entry : copy.log.values()) {
            last = entry.hasConfigurationEntry() ? entry.getConfigurationEntry() : last;
            if (entry.getIndex() <= upTo && entry.getIndex() == state.applied().getIndex() + 1) {
                apply(entry, state);
            }
        }
        return new Event.Replica(
                group.id().toString(),
                copy.member.toString(),
                state.applied().getIndex(),
                state.applied().getHistory(),
                digestsOf(state),
                namesOf(nodesIn(last.getPeersList())),
                group.isSettled() ? namesOf(Set.copyOf(group.voters())) : List.of());
    }

    private void apply(LogEntryProto entry, ReplicaDatabase state) throws IOException {
        if (entry.hasConfigurationEntry()) {
            RaftConfigurationProto members = entry.getConfigurationEntry();
            CommittedMembers before = state.context().roster();
            var after = new CommittedMembers(
                    entry.getIndex(), nodesIn(members.getPeersList()), nodesIn(members.getListenersList()));
            boolean stands = members.getOldPeersCount() > 0
                    || before.equals(new CommittedMembers(before.index(), after.voters(), after.listeners()));
            state.applyConfiguration(
                    entry.getTerm(),
                    entry.getIndex(),
                    ByteString.copyFrom(entry.toByteArray()),
                    stands ? before : after);
        } else {
            Batch batch =
                    Batch.parseFrom(entry.getStateMachineLogEntry().getLogData().asReadOnlyByteBuffer());
            state.apply(entry.getTerm(), entry.getIndex(), batch.getCommandsList(), machines);
        }
    }

    /** A row's key begins with its machine's number. */
    private static Map<Integer, Digest> digestsOf(ReplicaDatabase state) throws NotApplied {
        var digests = new TreeMap<Integer, Digest>();
        try (ReplicaDatabase.Export rows = state.export()) {
            while (rows.hasNext()) {
                TableView.Entry row = rows.next();
                var crc = new CRC32();
                crc.update(row.key().asReadOnlyByteBuffer());
                crc.update(row.value().asReadOnlyByteBuffer());
                digests.merge(
                        (int) row.key().byteAt(0),
                        new Digest(row.key().size() + row.value().size(), crc.getValue()),
                        (sum, next) -> new Digest(sum.size() + next.size(), sum.crc() + next.crc()));
            }
        }
        return digests;
    }

    private static Set<NodeId> nodesIn(List<RaftPeerProto> peers) {
        return peers.stream()
                .map(peer -> NodeId.parse(peer.getId().toStringUtf8()))
                .collect(Collectors.toSet());
    }

    private static List<String> namesOf(Set<NodeId> members) {
        return members.stream().map(NodeId::toString).sorted().toList();
    }
}
