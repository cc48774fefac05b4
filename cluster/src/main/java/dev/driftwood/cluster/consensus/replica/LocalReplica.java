package dev.driftwood.cluster.consensus.replica;

import com.google.protobuf.ByteString;
import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.consensus.Context;
import dev.driftwood.cluster.consensus.MachineId;
import dev.driftwood.cluster.consensus.NotApplied;
import dev.driftwood.cluster.consensus.OutcomeUnknown;
import dev.driftwood.cluster.consensus.Replica;
import dev.driftwood.cluster.consensus.Split;
import dev.driftwood.cluster.consensus.TableView;
import dev.driftwood.cluster.consensus.ratis.Leadership;
import dev.driftwood.cluster.consensus.ratis.Predecessor;
import dev.driftwood.cluster.consensus.ratis.Raft;
import dev.driftwood.cluster.consensus.ratis.ReplicaHost;
import dev.driftwood.cluster.consensus.state.Lineage;
import dev.driftwood.cluster.consensus.state.State;
import dev.driftwood.cluster.consensus.wire.Applied;
import dev.driftwood.cluster.consensus.wire.Batch;
import dev.driftwood.cluster.consensus.wire.Command;
import dev.driftwood.cluster.consensus.wire.Reply;
import dev.driftwood.cluster.consensus.wire.Status;
import dev.driftwood.cluster.consensus.wire.StatusRequest;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.cluster.map.GroupId;
import dev.driftwood.cluster.transport.Lane;
import dev.driftwood.cluster.transport.Poll;
import dev.driftwood.cluster.transport.Rpc;
import io.micrometer.core.instrument.DistributionSummary;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;

/** A replica from its opening to its closing. Taking a snapshot closes it and opens another. Thread-safe. */
public final class LocalReplica implements Replica {
    public static final Rpc<StatusRequest, Status> STATUS =
            Rpc.of("raft.status", Lane.CONSENSUS, StatusRequest.parser(), Status.parser());

    /** The same, for those outside the group. Hundreds may ask at once, so they must not get ahead of its election. */
    public static final Rpc<StatusRequest, Status> WHO_LEADS =
            Rpc.of("group.who-leads", Lane.CONTROL, StatusRequest.parser(), Status.parser());

    private final ReplicaHost host;
    private final ReplicaFolder folder;
    private final State state;
    private final Raft raft;
    private final Proposer proposer;
    private final ReadBarrier barrier;
    private final Rehearsal rehearsal;
    private final Compaction compaction;
    private final SnapshotReceiver snapshots;
    private final Timer commits;
    private final DistributionSummary batches;

    /** Ratis's thread starts during the constructor, and listeners must not see half an object. */
    private volatile boolean constructed;

    LocalReplica(ReplicaHost host, ReplicaFolder folder, Collection<NodeId> founders, Consumer<Replica> onApplied)
            throws IOException {
        this.host = host;
        this.folder = folder;
        folder.prepare();
        Predecessor predecessor = folder.predecessor();
        state = new State(folder.group(), folder.state(), host.memory());
        try {
            raft = new Raft(host, folder.log(), state, founders, predecessor, () -> tell(onApplied));
        } catch (IOException | RuntimeException e) {
            state.close();
            throw e;
        }
        proposer = new Proposer(this::commit, host.batching()::gap);
        barrier = new ReadBarrier(host, folder.group(), raft);
        rehearsal = new Rehearsal(host, folder.group());
        compaction = new Compaction(state, raft, host.reserve());
        snapshots = new SnapshotReceiver(host, folder);
        commits = Timer.builder("driftwood.consensus.commit")
                .description("From appending an entry at its leader to having applied it")
                .register(host.metrics());
        batches = DistributionSummary.builder("driftwood.consensus.batch")
                .description("Commands in each entry")
                .register(host.metrics());
        constructed = true;
    }

    @Override
    public GroupId group() {
        return folder.group();
    }

    @Override
    public boolean isLeader() {
        return raft.isLeader() && !state.isDamaged();
    }

    @Override
    public long term() {
        return raft.term();
    }

    @Override
    public Context context() {
        return state.context();
    }

    @Override
    public <T> T read(MachineId machine, BiFunction<TableView, Context, T> reader) throws NotApplied {
        return state.read(machine.value(), reader);
    }

    /** Whether its state is of no use, until it has been {@linkplain Mending replaced}. */
    public boolean isDamaged() {
        return state.isDamaged() || raft.lacksState();
    }

    public Optional<NodeId> leader() {
        return raft.leader().filter(leader -> !leader.equals(host.self()) || isLeader());
    }

    public List<NodeId> votersBehind() {
        return raft.leadership().votersBehind();
    }

    public long lag() {
        return raft.leadership().lag();
    }

    @Override
    public List<Split> splits() {
        return lineage().splits();
    }

    public Lineage lineage() {
        return state.lineage();
    }

    public Applied applied() {
        return state.applied();
    }

    /** Whether the group's disks have room for the command, as far as a leader knows. */
    public boolean hasRoomFor(Command command) {
        Leadership leadership = raft.leadership();
        return leadership.hasRoom()
                && (leadership.mayGrow()
                        || (command.getMachine() != Lineage.SPLIT_STEP
                                && host.machines().get(command.getMachine()).mayUseDiskReserve(command.getBody())));
    }

    /** Asks the peers that were short of room how they stand now. Returns whether any has changed since its last heartbeat. */
    public boolean learnsNewsOfDisks(Deadline deadline) {
        var request = StatusRequest.newBuilder().setGroup(group().value()).build();
        Map<NodeId, Status> answers = Poll.<NodeId, Status>of(
                        raft.leadership().peersShortOfRoom(),
                        peer -> host.transport().call(peer, STATUS, request, deadline))
                .await(_ -> false, deadline);
        boolean isNews = false;
        for (var answer : answers.entrySet()) {
            isNews |= raft.leadership()
                    .noteDisk(answer.getKey(), answer.getValue().getDisk());
        }
        return isNews;
    }

    /**
     * Whether the command's sender has less in this group than is left for it. So a client stops at half of the room that it
     * found, the next at half of the rest, and there is always some for a newcomer.
     */
    public boolean isWithinItsShare(Command command) throws NotApplied {
        if (command.getMachine() == Lineage.SPLIT_STEP) {
            return true;
        }
        Optional<ByteString> account = host.machines().get(command.getMachine()).accountOf(command.getBody());
        if (account.isEmpty()) {
            return true;
        }
        Optional<Long> counted = state.read(command.getMachine(), (view, _) -> view.get(account.get()))
                .map(bytes -> bytes.asReadOnlyByteBuffer().getLong());
        // Rows are counted before they are compressed, which can make them many times smaller.
        return counted.isEmpty() || raft.leadership().hasHeadroomFor(Math.min(counted.get(), state.bytesOfRows()));
    }

    /** Commits a command, if this replica leads. */
    public Reply propose(Command command, Deadline deadline) throws NotApplied, OutcomeUnknown {
        return proposer.propose(command, deadline);
    }

    /** Waits until reads here see every write that was saved before this call. Returns false if it cannot be sure. */
    public boolean awaitFresh(Deadline deadline) {
        return barrier.pass(deadline);
    }

    boolean handOver(NodeId successor) {
        return proposer.betweenEntries(() -> raft.leadership().handOver(successor));
    }

    State state() {
        return state;
    }

    Raft raft() {
        return raft;
    }

    ReplicaFolder folder() {
        return folder;
    }

    ReadBarrier barrier() {
        return barrier;
    }

    Rehearsal rehearsal() {
        return rehearsal;
    }

    Compaction compaction() {
        return compaction;
    }

    SnapshotReceiver snapshots() {
        return snapshots;
    }

    void close() throws IOException {
        raft.close();
        snapshots.close();
        state.close();
    }

    private CompletableFuture<List<Reply>> commit(Batch batch) {
        if (state.isDamaged()) {
            return CompletableFuture.failedFuture(new NotApplied("the leader of " + group() + " is damaged"));
        }
        if (!host.witnesses().isVouchedFor()) {
            host.witnesses().reportSoon();
            return CompletableFuture.failedFuture(
                    new NotApplied("the leader of " + group() + " cannot reach its witnesses"));
        }
        long start = System.nanoTime();
        return raft.leadership().commit(batch).thenApply(results -> {
            commits.record(System.nanoTime() - start, TimeUnit.NANOSECONDS);
            batches.record(batch.getCommandsCount());
            return results;
        });
    }

    private void tell(Consumer<Replica> listener) {
        if (constructed && host.witnesses().isCleared(group())) {
            listener.accept(this);
        }
    }
}
