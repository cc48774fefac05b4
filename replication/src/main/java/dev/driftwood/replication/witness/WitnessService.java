package dev.driftwood.replication.witness;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.Address;
import dev.driftwood.replication.wire.Ledger;
import dev.driftwood.replication.wire.Progress;
import dev.driftwood.replication.wire.RecallRequest;
import dev.driftwood.replication.wire.Recollection;
import dev.driftwood.replication.wire.Testify;
import dev.driftwood.replication.wire.Testimony;
import dev.driftwood.replication.wire.Witnessed;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * This node as a witness of others: one small file for each disk that has testified to it, with the strongest of all that
 * it has been told. It serves whether or not its own disk has been cleared yet, which is what lets a whole cluster start at
 * once, but it clears nobody if this machine knows that the files have gone back in time. Records are never dropped, since a backup of
 * any age may turn up. Thread-safe.
 */
public final class WitnessService {
    static final String FOLDER = "witnessed";

    private final WitnessEnvironment node;
    private final PeerProgressCache peers;
    private final BootRecord boot;
    private final int copies;
    private final BooleanSupplier isCleared;
    private final Supplier<Optional<List<Progress>>> ownReplicas;
    private final Map<NodeId, Subject> subjects = new ConcurrentHashMap<>();
    private volatile boolean isOldCopy;
    private volatile boolean wasRestored;

    /** @param ownReplicas empty while this node cannot say how far they had got */
    WitnessService(
            WitnessEnvironment node,
            PeerProgressCache peers,
            BootRecord boot,
            Ledger ledger,
            Supplier<Optional<List<Progress>>> ownReplicas,
            BooleanSupplier isCleared) {
        this.isCleared = isCleared;
        this.copies = ledger.getCopies();
        this.ownReplicas = ownReplicas;
        this.node = node;
        this.peers = peers;
        this.boot = boot;
        this.isOldCopy =
                boot.isAheadOf(ledger, id -> subject(NodeId.parse(id)).latest().getWrites());
    }

    /** Whether this machine knows that the ledger or these records have gone back in time. */
    boolean isOldCopy() {
        return isOldCopy;
    }

    void trustOwnDisk(boolean isKnownOld) {
        wasRestored = isKnownOld;
        isOldCopy = false;
    }

    /** Syncs a testimony, or relays it to the witness that it is meant for. The reply is empty if relaying failed. */
    public void testify(Testify request, Duration timeout, Consumer<Optional<Witnessed>> reply) {
        if (!request.getPassTo().isEmpty()) {
            Testify onward = request.toBuilder().clearPassTo().build();
            node.testify(Address.parse(request.getPassTo()), onward, timeout, reply);
            return;
        }
        Testimony told = request.getTestimony();
        Subject subject = subject(NodeId.parse(told.getSubject()));
        if (request.getOnlyRenewsLease()) {
            reply.accept(subject.isRefusedByDisk ? Optional.empty() : Optional.of(verdict(told, subject.latest())));
        } else {
            subject.keep(
                    known -> isSuperseded(told, known) ? known : joined(known, told),
                    kept -> reply.accept(Optional.of(verdict(told, kept))));
        }
    }

    private Witnessed verdict(Testimony told, Testimony known) {
        return Witnessed.newBuilder()
                .setWitness(node.self().toString())
                .setCounter(known.getCounter())
                .setRound(known.getProcess() == told.getProcess() ? known.getRound() : 0)
                .setIsOldCopy(isSuperseded(told, known))
                .setStarved(node.isStarved())
                .build();
    }

    /**
     * Replies with everything that this node remembers of the asker, as its witness and as its peer. It first syncs the
     * asker's generation, so that no other copy of that disk can add to what it has told.
     */
    public void recall(NodeId asker, RecallRequest request, Consumer<Optional<Recollection>> reply) {
        if (isOldCopy) {
            reply.accept(Optional.empty());
            return;
        }
        subject(asker)
                .keep(
                        known -> known.toBuilder()
                                .setGeneration(Math.max(known.getGeneration(), request.getGeneration()))
                                .build(),
                        kept -> reply.accept(Optional.of(recollection(asker, request, kept))));
    }

    /** Whether another copy of that disk has been started since this generation was. */
    public boolean isOutdated(NodeId subject, long generation) {
        return subject(subject).latest().getGeneration() > generation;
    }

    boolean hasReadRecordOf(NodeId subject) {
        return subject(subject).latest != null;
    }

    private Recollection recollection(NodeId asker, RecallRequest request, Testimony witnessed) {
        Recollection seen = peers.of(asker);
        Optional<List<Progress>> known = ownReplicas.get();
        List<Progress> own = known.orElse(List.of()).stream()
                .filter(replica -> request.getGroupsList().contains(replica.getGroup()))
                .toList();
        return seen.toBuilder()
                .setCounter(Math.max(seen.getCounter(), witnessed.getCounter()))
                .setGeneration(witnessed.getGeneration())
                .setWasRestored(wasRestored)
                .setNode(node.self().toString())
                .setEpoch(node.map().epoch())
                .addAllPromised(witnessed.getReplicasList())
                .setIsFromCopy(witnessed.getCopies() != copies)
                .setIsCleared(isCleared.getAsBoolean())
                .addAllOwn(own)
                .setIsUnsureOfOwn(known.isEmpty() || own.stream().anyMatch(Progress::getIsCatchingUp))
                .build();
    }

    /** A disk that was cleared without this witness may have counted past the evidence since, but not from where it started. */
    private static boolean isSuperseded(Testimony told, Testimony known) {
        return known.getGeneration() > told.getGeneration()
                || (known.getProcess() == told.getProcess()
                        ? isFromAnotherRun(told, known)
                        : known.getCounter() > told.getStartedFrom());
    }

    /**
     * A machine that is resumed from a snapshot of its memory runs the same process again, and may count past the rounds of
     * its first run while nobody answers. But it then has had fewer confirmed, or began the same rounds at other instants.
     */
    private static boolean isFromAnotherRun(Testimony told, Testimony known) {
        return (told.getRound() >= known.getRound() && told.getConfirmedRound() < known.getConfirmedRound())
                || told.getStampsMap().entrySet().stream()
                        .anyMatch(stamp ->
                                known.getStampsOrDefault(stamp.getKey(), stamp.getValue()) != stamp.getValue());
    }

    /** Testimonies arrive in any order. A group is forgotten only when a disk that has been cleared no longer lists it. */
    private Testimony joined(Testimony known, Testimony told) {
        var promises = new TreeMap<Integer, Progress>();
        told.getReplicasList().forEach(promise -> promises.put(promise.getGroup(), promise));
        boolean mayForget = told.getIsComplete() && told.getCounter() > known.getCounter();
        for (Progress promise : known.getReplicasList()) {
            if (!mayForget || promises.containsKey(promise.getGroup())) {
                promises.merge(promise.getGroup(), promise, PromiseVerifier::strongest);
            }
        }
        Testimony later = known.getProcess() == told.getProcess() && known.getRound() > told.getRound() ? known : told;
        return known.toBuilder()
                .setCounter(Math.max(known.getCounter(), told.getCounter()))
                .setGeneration(told.getGeneration())
                .setProcess(told.getProcess())
                .setRound(later.getRound())
                .setConfirmedRound(later.getConfirmedRound())
                .clearStamps()
                .putAllStamps(later.getStampsMap())
                .setCopies(told.getIsComplete() ? copies : known.getCopies())
                .clearReplicas()
                .addAllReplicas(promises.values())
                .build();
    }

    private Subject subject(NodeId id) {
        return subjects.computeIfAbsent(id, Subject::new);
    }

    private record Waiter(Testimony record, Consumer<Testimony> onKept) {}

    /** The record of one other disk. */
    private final class Subject {
        private final NodeId id;
        private final String file;
        private final List<Waiter> waiting = new ArrayList<>();
        private volatile @Nullable Testimony latest;
        private long syncedWrites;
        private boolean isSyncing;

        /** A witness that cannot record a round is of no more use than one that is silent. */
        private volatile boolean isRefusedByDisk;

        Subject(NodeId id) {
            this.id = id;
            this.file = FOLDER + "/" + id;
        }

        Testimony latest() {
            Testimony known = latest;
            return known != null ? known : read();
        }

        private synchronized Testimony read() {
            Testimony known = latest;
            if (known == null) {
                try {
                    known = Testimony.parseFrom(node.read(file).orElse(new byte[0]));
                } catch (InvalidProtocolBufferException e) {
                    throw new UncheckedIOException(e);
                }
                syncedWrites = known.getWrites();
                latest = known;
            }
            return known;
        }

        /**
         * Changes the record, and calls back with it once it is on the disk. Changes that arrive during a sync share the
         * next, so the backlog of a pause costs two syncs however long it is. One that changes nothing costs none.
         */
        void keep(UnaryOperator<Testimony> change, Consumer<Testimony> onKept) {
            Testimony record;
            boolean isSynced;
            boolean mustSync;
            synchronized (this) {
                Testimony changed = change.apply(latest());
                record = changed.equals(latest)
                        ? changed
                        : changed.toBuilder().setWrites(changed.getWrites() + 1).build();
                latest = record;
                isSynced = record.getWrites() <= syncedWrites;
                mustSync = !isSynced && !isSyncing;
                if (!isSynced) {
                    waiting.add(new Waiter(record, onKept));
                    isSyncing = true;
                }
            }
            if (isSynced) {
                onKept.accept(record);
            } else if (mustSync) {
                syncLatest();
            }
        }

        private void syncLatest() {
            Testimony newest = latest();
            try {
                node.sync(file, newest.toByteArray(), () -> finishSync(newest.getWrites()));
            } catch (UncheckedIOException e) {
                abandonSync();
                throw e;
            }
        }

        private void syncBacklog() {
            try {
                syncLatest();
            } catch (UncheckedIOException _) {
                // Those who were waiting get no answer, and will testify again.
            }
        }

        private void finishSync(long writes) {
            if (!isOldCopy) {
                boot.noteWitnessed(id.toString(), writes);
            }
            List<Waiter> served;
            synchronized (this) {
                syncedWrites = writes;
                isRefusedByDisk = false;
                served = waiting.stream()
                        .filter(each -> each.record().getWrites() <= writes)
                        .toList();
                waiting.removeIf(each -> each.record().getWrites() <= writes);
                isSyncing = !waiting.isEmpty();
                if (isSyncing) {
                    // The caller of this sync has its answer, and must not wait for the next.
                    node.schedule(Duration.ZERO, this::syncBacklog);
                }
            }
            served.forEach(each -> each.onKept().accept(each.record()));
        }

        private synchronized void abandonSync() {
            waiting.clear();
            isSyncing = false;
            isRefusedByDisk = true;
        }
    }
}
