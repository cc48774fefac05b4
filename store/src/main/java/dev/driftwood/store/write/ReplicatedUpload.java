package dev.driftwood.store.write;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.ParallelPeerQuery;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.file.DiskFullException;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.wire.Content;
import dev.driftwood.store.wire.StoredFile;
import dev.driftwood.store.wire.Ticket;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * One file on its way to a {@link FileSyncQuorum} of its shard's holders. For one thread.
 *
 * <p><b>Why it is safe.</b> It reports a roster only if a quorum of that roster sealed the file after the roster was
 * read. If the commit finds the same roster in force, those nodes were members throughout and still have the file. If
 * not, the commit is refused and the file goes to the new members from this node's own copy. So an upload that was
 * paused while every holder was replaced, or until its ticket was retired, still succeeds. A split changes
 * nothing here: both halves inherit the roster, and number their entries on from the same index.
 */
final class ReplicatedUpload implements AutoCloseable {
    /** The body is read no further ahead of the quorum than this. */
    private static final long MAX_LAG_BYTES = 4 << 20;

    /** After a standstill this long, the holders may no longer be the ones that the file is going to. */
    private static final Duration ROSTER_CHECK_INTERVAL = Duration.ofSeconds(1);

    /** A disk is not given up on sooner, even by an upload that has no time left. */
    private static final Duration LEAST_PATIENCE_WITH_THE_DISK = Duration.ofSeconds(1);

    /** A pause can outlast a ticket. If every send does, the file is too large for its links, and always will be. */
    private static final int MAX_REISSUES = 2;

    private final UploadResources node;
    private final KeyHash key;
    private final ProgressDeadline patience;
    private final SpoolFile spool;
    private final Map<NodeId, ReplicaUploader> couriers = new TreeMap<>();
    private Ticket ticket;
    private CommittedMembers roster = CommittedMembers.UNKNOWN;
    private int reissues;
    private boolean committed;

    ReplicatedUpload(UploadResources node, ProgressDeadline patience, Ticket ticket, CommittedMembers roster) {
        this.node = node;
        this.key = new KeyHash(ticket.getKeyHash());
        this.patience = patience;
        this.ticket = ticket;
        try {
            this.spool = new SpoolFile(node.shelf().draft(ticket, forTheDisk(patience)), ticket, node.memory());
        } catch (IOException failure) {
            throw cannotSpool(failure);
        }
        sendTo(roster);
    }

    long size() {
        return spool.size();
    }

    void append(ByteBuffer bytes) {
        try {
            spool.append(bytes, forTheDisk(patience));
        } catch (IOException failure) {
            throw cannotSpool(failure);
        }
        awaitQuorum(courier -> courier.delivered() >= size() - MAX_LAG_BYTES);
    }

    void finish() {
        try {
            spool.finish(forTheDisk(patience));
        } catch (IOException failure) {
            throw cannotSpool(failure);
        }
        patience.noteProgress(size(), ReplicaUploader.timeToSeal(size()));
    }

    /** Waits until a quorum has synced the finished file, and names the file and their roster in {@code content}. */
    void awaitSynced(Content.Builder content) {
        awaitQuorum(ReplicaUploader::isSealed);
        patience.noteProgress(size(), Duration.ZERO);
        content.setFile(StoredFile.newBuilder().setTicket(ticket).setSize(size()))
                .setSyncedTo(roster.index());
    }

    void followRoster(Deadline deadline) {
        CommittedMembers current = node.shards().status(key, deadline).roster();
        if (current.index() != roster.index()) {
            sendTo(current);
        }
    }

    /** Starts again under a new ticket. The nonce stays, because the checksums depend on it. */
    void reissue() {
        if (++reissues > MAX_REISSUES) {
            throw new StoreException.Unavailable(
                    "sending the file to its holders keeps taking longer than store.upload_life", null);
        }
        ShardClient.Status status = node.shards().status(key, patience.deadline());
        ticket = ticket.toBuilder().setIssuedAt(status.clock()).build();
        couriers.values().forEach(ReplicaUploader::stop);
        couriers.clear();
        sendTo(status.roster());
    }

    void noteCommitted() {
        committed = true;
    }

    /** Every member seals anew, even one that did before: it may have left and come back in between. */
    private void sendTo(CommittedMembers members) {
        Map<NodeId, ReplicaUploader> earlier = Map.copyOf(couriers);
        earlier.values().forEach(ReplicaUploader::stop);
        couriers.clear();
        roster = members;
        Stream.concat(members.voters().stream(), members.listeners().stream()).forEach(holder -> {
            ReplicaUploader before = earlier.get(holder);
            long from = before == null ? 0 : before.delivered();
            couriers.put(holder, ReplicaUploader.start(spool, node.destination(holder), ticket, patience, from));
        });
    }

    private void awaitQuorum(Predicate<ReplicaUploader> done) {
        Map<ReplicaUploader, Long> progress = Map.of();
        while (!hasQuorum(done)) {
            if (isOutOfRoom()) {
                throw new StoreException.DiskFull(
                        "too many holders of " + node.shards().of(key) + " have full disks: " + couriers);
            }
            if (patience.deadline().hasPassed() || Thread.currentThread().isInterrupted()) {
                throw new StoreException.Unavailable(
                        "too few holders of " + node.shards().of(key) + " stored the bytes in time: " + couriers, null);
            }
            Deadline check = patience.deadline().atMost(ROSTER_CHECK_INTERVAL);
            boolean hasEnded = spool.await(() -> hasQuorum(done) || isOutOfRoom(), check);
            patience.noteDelivered(deliveredToAQuorum(), size());
            if (!hasEnded) {
                checkRoster();
                progress = checkDisks(done, progress);
            }
        }
    }

    /**
     * A holder takes no chunk while it syncs or checks the file, and among many uploads that can take long. It is no standstill
     * while the disks of a quorum get on with it.
     *
     * @return what to compare with the next time
     */
    private Map<ReplicaUploader, Long> checkDisks(Predicate<ReplicaUploader> done, Map<ReplicaUploader, Long> before) {
        if (!patience.isRenewable(size())) {
            return before;
        }
        List<ReplicaUploader> waiting = couriers.values().stream()
                .filter(done.negate().and(ReplicaUploader::isOnlyWaiting))
                .toList();
        Deadline deadline = patience.deadline().atMost(ROSTER_CHECK_INTERVAL);
        Map<ReplicaUploader, Long> now = ParallelPeerQuery.<ReplicaUploader, Long>of(
                        waiting, courier -> courier.progressOfItsDisk(deadline))
                .await(_ -> false, deadline);
        if (hasQuorum(
                done.or(courier -> now.getOrDefault(courier, 0L) > before.getOrDefault(courier, Long.MAX_VALUE)))) {
            patience.noteProgress(size(), Duration.ZERO);
            return now;
        }
        // The disks need not all move in the same second.
        var earliest = new HashMap<>(now);
        earliest.putAll(before);
        return earliest;
    }

    private void checkRoster() {
        try {
            followRoster(patience.deadline().atMost(ROSTER_CHECK_INTERVAL));
        } catch (StoreException.Unavailable _) {
            // Bytes can move during an election. If they do not, patience runs out.
        }
    }

    private long deliveredToAQuorum() {
        return couriers.values().stream()
                .mapToLong(uploader -> Math.min(uploader.delivered(), size()))
                .filter(bytes -> hasQuorum(uploader -> uploader.delivered() >= bytes))
                .max()
                .orElse(0);
    }

    private boolean isOutOfRoom() {
        return !hasQuorum(courier -> !courier.metFullDisk());
    }

    private boolean hasQuorum(Predicate<ReplicaUploader> condition) {
        return FileSyncQuorum.isMet(
                roster, holder -> couriers.containsKey(holder) && condition.test(couriers.get(holder)));
    }

    private static Supplier<Deadline> forTheDisk(ProgressDeadline patience) {
        Deadline least = Deadline.after(LEAST_PATIENCE_WITH_THE_DISK);
        return () -> least.hasPassed() ? patience.deadline() : least;
    }

    private static StoreException cannotSpool(IOException failure) {
        return failure instanceof DiskFullException
                ? new StoreException.DiskFull("the node that took the write is full: " + failure.getMessage())
                : new StoreException.Unavailable(
                        "the node that took the write could not store it: " + failure, failure);
    }

    @Override
    public void close() {
        node.windUp(List.copyOf(couriers.values()), spool, committed);
    }
}
