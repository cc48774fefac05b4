package dev.driftwood.store.peer;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.load.DiskLoad;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.ParallelPeerQuery;
import dev.driftwood.net.transport.RpcPayload;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.liveness.LinkThroughput;
import dev.driftwood.replication.liveness.PeerSuspicion;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupPlacement;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.replication.map.MapCache;
import dev.driftwood.replication.map.Member;
import dev.driftwood.replication.map.Role;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.meter.StoreCounter;
import dev.driftwood.store.wire.FileReply;
import dev.driftwood.store.wire.FileReply.Status;
import dev.driftwood.store.wire.PullRange;
import dev.driftwood.store.wire.StoredFile;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Gets up to a chunk of a file from the nearest other holder that has it. It chooses again every time, so a holder that
 * dies, pauses or slows down costs a read one wait, and later reads none.
 */
public final class ChunkFetcher {
    /** Delays are compared in these steps. Finer differences are noise. */
    private static final Duration DELAY_STEP = Duration.ofMillis(50);

    /** A holder in this rack is asked first unless it is as slow as this, which no healthy one is. */
    private static final Duration LEAST_PATIENCE = Duration.ofSeconds(1);

    /** When all holders are slow, it is the link: giving up on each in turn would only add to its load. */
    private static final int PATIENCE_IN_USUAL_DELAYS = 4;

    /** A copy may have to fetch the chunk first, and giving up on it puts its load back on the holders. */
    private static final Duration PATIENCE_WITH_A_COPY = Duration.ofSeconds(3);

    private static final Duration DELAY_MEMORY = Duration.ofSeconds(10);

    private final Transport transport;
    private final MapCache maps;
    private final PeerSuspicion liveness;
    private final HolderDiskLoads disks;
    private final Counter pulled;
    private final Cache<NodeId, Duration> delays = Caffeine.newBuilder()
            .expireAfterWrite(DELAY_MEMORY)
            .executor(Runnable::run)
            .build();

    private record Source(NodeId node, boolean doubtful, boolean far, long delaySteps, long shuffle) {
        static final Comparator<Source> BEST_FIRST = Comparator.comparing(Source::doubtful)
                .thenComparing(Source::far)
                .thenComparingLong(Source::delaySteps)
                .thenComparingLong(Source::shuffle);
    }

    private record Answer(Status status, Optional<ByteBuffer> bytes) {
        static final Answer NONE = new Answer(Status.STATUS_UNSPECIFIED, Optional.empty());
    }

    public ChunkFetcher(Transport transport, MapCache maps, PeerSuspicion liveness, MeterRegistry meters) {
        this.transport = transport;
        this.maps = maps;
        this.liveness = liveness;
        this.disks = new HolderDiskLoads(transport, maps, liveness);
        this.pulled = StoreCounter.PULLED.in(meters);
    }

    public static PullRange.Builder range(StoredFile file, long offset, int length) {
        return PullRange.newBuilder().setFile(file).setOffset(offset).setLength(length);
    }

    /**
     * For repair. The holders serve it after the reads that clients are waiting for.
     *
     * @param formerHolders are asked last
     */
    public Optional<ByteBuffer> pullInBackground(
            StoredFile file, long offset, int length, Collection<NodeId> formerHolders, Deadline deadline) {
        PullRange range = range(file, offset, length).setIsBackground(true).build();
        return pull(range, Optional.empty(), deadline, deadline)
                .or(() -> formerHolders.stream()
                        .flatMap(node -> askHolder(node, range, deadline, deadline).bytes().stream())
                        .findFirst());
    }

    /**
     * Asks each holder in turn. Empty if none gave the bytes.
     *
     * @param advised comes first among the holders that seem to be well and are equally near
     * @param giveUp after it, only a reply that is queued on the way here is still waited for
     */
    public Optional<ByteBuffer> pull(
            StoredFile file, long offset, int length, Optional<NodeId> advised, Deadline giveUp, Deadline deadline) {
        return pull(range(file, offset, length).build(), advised, giveUp, deadline);
    }

    private Optional<ByteBuffer> pull(PullRange range, Optional<NodeId> advised, Deadline giveUp, Deadline deadline) {
        for (Source source : sources(range.getFile(), advised)) {
            if (giveUp.hasPassed()) {
                break;
            }
            Answer answer = askHolder(source.node(), range, giveUp, deadline);
            if (answer.bytes().isPresent()) {
                return answer.bytes();
            } else if (answer.status() == Status.NO_SOUND_COPY || answer.status() == Status.ABSENT) {
                maps.refreshFrom(source.node());
            }
        }
        return Optional.empty();
    }

    /** Whether the file has other holders, and none of them has been heard from lately. It never blocks. */
    public boolean areAllSilent(StoredFile file) {
        List<Source> sources = sources(file, Optional.empty());
        return !sources.isEmpty() && sources.stream().map(Source::node).allMatch(transport::isUnresponsive);
    }

    /** The load on the disk of the holder that a pull would ask first. It never blocks. */
    public Optional<DiskLoad> diskLoadFor(StoredFile file) {
        return sources(file, Optional.empty()).stream().findFirst().map(source -> transport.diskLoadOf(source.node()));
    }

    /** Whether each of the nodes answers that the range is damaged or absent there. */
    public boolean isLostOn(Collection<NodeId> nodes, StoredFile file, long offset, int length) {
        PullRange range = range(file, offset, length).setIsBackground(true).build();
        return nodes.stream()
                .map(node -> ask(node, range, PATIENCE_WITH_A_COPY, Deadline.after(PATIENCE_WITH_A_COPY))
                        .status())
                .allMatch(status -> status == Status.DAMAGED || status == Status.ABSENT);
    }

    /** Waiting for the word of a node that is declared lost would keep its shard from ever replacing it. A majority must still speak. */
    public List<NodeId> notGivenUp(Collection<NodeId> nodes) {
        ClusterMap map = maps.current();
        List<NodeId> left = nodes.stream()
                .filter(node -> map.member(node).filter(Member::lost).isEmpty() || !liveness.isSuspect(node))
                .toList();
        return 2 * left.size() > nodes.size() ? left : List.copyOf(nodes);
    }

    /** Whether the node is a member that is neither declared lost nor silent. */
    public boolean isPresent(NodeId node) {
        return maps.current().member(node).isPresent() && !liveness.isSuspect(node);
    }

    /** Whether each of the nodes answers that it has nothing of the file. */
    public boolean isAbsentFrom(Collection<NodeId> nodes, StoredFile file) {
        try {
            for (NodeId node : nodes) {
                if (transport
                                .call(node, FileService.SEEK, file, Deadline.after(LEAST_PATIENCE))
                                .getStatus()
                        != Status.ABSENT) {
                    return false;
                }
            }
            return true;
        } catch (CallFailed _) {
            return false;
        }
    }

    /** @param isComplete every storage node that is not declared lost has answered, for all of its disks */
    public record Search(Set<NodeId> holders, boolean isComplete) {}

    /** The nodes that a search asks. */
    public List<Member> searched() {
        return maps.current().members().stream()
                .filter(member -> !member.lost() && !member.id().equals(transport.self()))
                .toList();
    }

    /** Finds who has anything of the file, besides these nodes. A compute node may once have stored it. */
    public Search searchBeyond(Set<NodeId> asked, StoredFile file) {
        List<Member> others = searched();
        Deadline deadline = Deadline.after(PATIENCE_WITH_A_COPY);
        Map<NodeId, FileReply> answers = ParallelPeerQuery.<NodeId, FileReply>of(
                        others.stream().map(Member::id).filter(this::isPresent).toList(),
                        node -> transport.call(node, FileService.SEEK, file, deadline))
                .await(_ -> false, deadline);
        return new Search(
                answers.entrySet().stream()
                        .filter(answer -> !asked.contains(answer.getKey())
                                && answer.getValue().getStatus() != Status.ABSENT)
                        .map(Map.Entry::getKey)
                        .collect(Collectors.toSet()),
                others.stream()
                        .filter(member -> member.role() == Role.STORAGE)
                        .map(member -> answers.get(member.id()))
                        .allMatch(answer -> answer != null && !answer.getIsADiskAway()));
    }

    /** Asks a node that has a cached copy. */
    public Optional<ByteBuffer> pullCopy(NodeId node, PullRange range, Deadline deadline) {
        return liveness.isSuspect(node)
                ? Optional.empty()
                : ask(node, range, PATIENCE_WITH_A_COPY, deadline).bytes();
    }

    private Answer askHolder(NodeId holder, PullRange range, Deadline giveUp, Deadline deadline) {
        // A silent holder's delays are only the waits that it has cost already.
        Duration usual = liveness.isSuspect(holder) ? Duration.ZERO : delayOf(holder);
        long patience = Math.max(LEAST_PATIENCE.toNanos(), usual.toNanos() * PATIENCE_IN_USUAL_DELAYS);
        long start = System.nanoTime();
        Answer answer =
                ask(holder, range, giveUp.atMost(Duration.ofNanos(patience)).remaining(), deadline);
        // Quick to rise and slow to fall.
        long took = System.nanoTime() - start;
        delays.put(holder, Duration.ofNanos(Math.max(took, (delayOf(holder).toNanos() * 3 + took) / 4)));
        return answer;
    }

    private Answer ask(NodeId node, PullRange range, Duration patience, Deadline deadline) {
        try (LinkThroughput.Transfer transfer = liveness.linkTo(node).begin(range.getLength())) {
            RpcPayload<FileReply> reply = transport.callParcel(
                    node, FileService.PULL, RpcPayload.of(range), deadline.atMost(patience), deadline);
            ByteBuffer bytes = reply.attachment();
            if (bytes.remaining() != range.getLength()
                    || FileService.crcOf(bytes) != reply.message().getCrc32C()) {
                return new Answer(reply.message().getStatus(), Optional.empty());
            }
            transfer.arrived();
            pulled.increment(range.getLength());
            return new Answer(Status.DONE, Optional.of(bytes));
        } catch (CallFailed _) {
            return Answer.NONE;
        }
    }

    /** Equals are ordered by the file's nonce: one file stays in one node's memory, and many files spread over all. */
    private List<Source> sources(StoredFile file, Optional<NodeId> advised) {
        ClusterMap map = maps.current();
        var key = new KeyHash(file.getTicket().getKeyHash());
        ShardId shard = map.shardFor(key);
        Optional<String> rack = map.member(transport.self()).map(Member::rack);
        List<NodeId> voters = map.holders(shard);
        return map.group(shard).map(GroupPlacement::hosts).orElse(List.of()).stream()
                .filter(node -> !node.equals(transport.self()))
                .map(node -> new Source(
                        node,
                        !liveness.healthOf(node).mayTakeWork() || !voters.contains(node) || disks.isOutpaced(node, key),
                        !map.member(node).map(Member::rack).equals(rack)
                                || expectedDelayOf(node).compareTo(LEAST_PATIENCE) >= 0,
                        advised.equals(Optional.of(node)) && delayOf(node).compareTo(LEAST_PATIENCE) < 0
                                ? -1
                                : expectedDelayOf(node).dividedBy(DELAY_STEP),
                        node.disk() ^ file.getTicket().getNonce()))
                .sorted(Source.BEST_FIRST)
                .toList();
    }

    private Duration expectedDelayOf(NodeId node) {
        return Collections.max(List.of(delayOf(node), transport.diskLoadOf(node).backlog()));
    }

    private Duration delayOf(NodeId node) {
        return Objects.requireNonNullElse(delays.getIfPresent(node), Duration.ZERO);
    }
}
