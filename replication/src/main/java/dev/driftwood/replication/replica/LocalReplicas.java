package dev.driftwood.replication.replica;

import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.FatalError;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.CompletedSplit;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.ratis.PriorIncarnation;
import dev.driftwood.replication.ratis.ReplicaHost;
import dev.driftwood.replication.state.DamagedReplicaException;
import dev.driftwood.replication.state.LostVoteException;
import dev.driftwood.replication.wire.Progress;
import dev.driftwood.replication.witness.LogPosition;
import dev.driftwood.replication.witness.PromiseVerifier;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Opens, reopens and closes this node's replicas, one change at a time. Look-ups never wait for a change.
 *
 * <p>Why an empty replica is safe: one is made only on a disk that witnesses vouch for. If the disk has no folder for
 * the group, this member has never promised it anything. If it has, the term and the vote are still there, and the new
 * replica does not vote until it has caught up with its {@link PriorIncarnation}.
 *
 * <p>A replica whose files cannot be used is <em>unreadable</em>. It stays closed and unchanged, as if its node were down, until the
 * {@link DamagedReplicaRepair} gets it back.
 */
public final class LocalReplicas implements AutoCloseable {
    private static final Logger log = LoggerFactory.getLogger(LocalReplicas.class);

    /** Better to stop, and be started again, than to hang with the ports closed. */
    private static final Duration CLOSING_TIMEOUT = Duration.ofMinutes(1);

    private static final Duration PAUSE_WITHOUT_ROOM = Duration.ofSeconds(1);

    /** RocksDB writes a new manifest, its options and its diary. */
    private static final long OPENING_BYTES = 96 << 10;

    /** Each reads its whole log, and waits for a dozen syncs. */
    private static final int OPENED_AT_ONCE = 6;

    private final ReplicaHost host;
    private final Map<GroupId, LocalReplica> running;
    private final Set<GroupId> unreadable;
    private final Consumer<Replica> onApplied;
    private final TermExchange terms;

    /** What each replica had promised that was closed to be opened again, until the disk has room for that. */
    private final Map<GroupId, Progress> reopening = new ConcurrentHashMap<>();

    private final CatchUpProgress headway = new CatchUpProgress();
    private volatile Deadline waitsForRoomUntil = Deadline.after(Duration.ZERO);
    private Deadline nextOpening = Deadline.after(Duration.ZERO);
    private volatile boolean hasOpenedSaved;
    private boolean closed;

    /** The map and the set are empty and concurrent. This class fills them, and others may read them. */
    public LocalReplicas(
            ReplicaHost host, Map<GroupId, LocalReplica> running, Set<GroupId> unreadable, Consumer<Replica> onApplied)
            throws IOException {
        this.host = host;
        Files.createDirectories(host.identity().stateDir().resolve("groups"));
        ChecksummedFile.syncFolder(host.identity().stateDir());
        this.running = running;
        this.unreadable = unreadable;
        this.onApplied = onApplied;
        this.terms = ReadBarrier.newExchange(host);
    }

    /** An unreadable replica must not pass for one that has promised nothing. */
    public static List<Progress> progressOf(Collection<LocalReplica> running, Set<GroupId> unreadable) {
        return Stream.concat(
                        running.stream().map(replica -> replica.raft().progressAsPeer()),
                        unreadable.stream()
                                .map(group -> PromiseVerifier.none(group.value()).toBuilder()
                                        .setIsCatchingUp(true)
                                        .build()))
                .toList();
    }

    /** The groups whose replicas here are unreadable, or have a state that is known to be damaged. */
    public Set<GroupId> damaged() {
        return Stream.concat(
                        unreadable.stream(),
                        all().stream()
                                .filter(replica -> replica.state().isDamaged()
                                        || replica.state().bearsDamage())
                                .map(LocalReplica::group))
                .collect(Collectors.toSet());
    }

    /** How many are damaged, or have been emptied for that and still wait for their state. */
    public long countUnmended() {
        return damaged().size()
                + all().stream().filter(replica -> replica.raft().lacksState()).count();
    }

    /** Whether damage keeps a replica here from answering at all. */
    public boolean isAnyStoppedByDamage() {
        return !unreadable.isEmpty()
                || all().stream().anyMatch(replica -> replica.state().isDamaged());
    }

    public boolean isAnyCatchingUp() {
        return hasOpenedSaved
                ? running.values().stream().anyMatch(replica -> replica.raft().isCatchingUp())
                : !isWaitingForRoom();
    }

    List<ReplicaFolder> unreadableFolders() {
        return unreadable.stream().map(this::folder).toList();
    }

    /** Empty until the replica has been cleared, so that nobody reads from an old copy. */
    public Optional<LocalReplica> get(GroupId group) {
        return host.witnesses().isCleared(group) ? Optional.ofNullable(running.get(group)) : Optional.empty();
    }

    public List<LocalReplica> all() {
        return running.values().stream()
                .filter(replica -> host.witnesses().isCleared(replica.group()))
                .toList();
    }

    /** Opens what is on the disk, and returns how far each group had got here, removed ones included. It may be repeated if it fails. */
    synchronized List<Progress> openSaved() throws IOException {
        var openings = new ArrayList<Future<Progress>>();
        try (var threads = Executors.newFixedThreadPool(
                OPENED_AT_ONCE,
                Thread.ofPlatform().name("replica-opening").daemon().factory())) {
            for (ReplicaFolder folder : ReplicaFolder.allIn(host.identity().stateDir())) {
                openings.add(threads.submit(() -> openSaved(folder)));
            }
        }
        for (Future<Progress> opening : openings) {
            if (opening.state() == Future.State.FAILED) {
                switch (opening.exceptionNow()) {
                    case IOException e -> throw e;
                    case Error e -> throw e;
                    default -> throw (RuntimeException) opening.exceptionNow();
                }
            }
        }
        hasOpenedSaved = true;
        return openings.stream().map(Future::resultNow).toList();
    }

    private Progress openSaved(ReplicaFolder folder) throws IOException {
        LocalReplica opened = running.get(folder.group());
        if (opened == null) {
            var _ = host.reserve().drawFor(OPENING_BYTES);
            folder.settle();
        }
        if (folder.isRemoved()) {
            return folder.past().orElseThrow();
        }
        Optional<LocalReplica> replica = opened == null ? open(folder) : Optional.of(opened);
        return replica.isPresent() ? extent(replica.get()) : folder.log().progressWithoutLog();
    }

    /** Tries an unreadable replica again. Returns whether it is no longer that. */
    synchronized boolean openIfReadable(GroupId group) throws IOException {
        return !isUnreadable(group) || open(folder(group)).isPresent();
    }

    /** For an unreadable replica that nobody can mend. If only some of its tables are lost, it then serves the rows of the others. */
    synchronized void openDespiteDamage(GroupId group) throws IOException {
        if (isUnreadable(group)) {
            open(folder(group), true);
        }
    }

    @FunctionalInterface
    interface FileChange {
        void make() throws IOException;
    }

    /** Changes the files of a replica if it is still unreadable, and returns whether it has. */
    synchronized boolean whileUnreadable(GroupId group, FileChange change) throws IOException {
        if (isUnreadable(group)) {
            change.make();
        }
        return isUnreadable(group);
    }

    /** Changes the files of a replica unless it has been closed. */
    synchronized void whileOpen(LocalReplica replica, FileChange change) throws IOException {
        if (isCurrent(replica)) {
            change.make();
        }
    }

    boolean isUnreadable(GroupId group) {
        return !closed && unreadable.contains(group);
    }

    /** Says that an unreadable replica's files have been set aside. */
    void noteRemoved(GroupId group) {
        unreadable.remove(group);
        reopening.remove(group);
    }

    synchronized void create(GroupId group) throws IOException {
        if (mayCreate(group)) {
            log.info("Starting a replica of {}", group);
            open(folder(group));
        }
    }

    /** Starts a child's replica from the frozen parent, unless this member has, or has had, some of the child's state. */
    synchronized void seed(ShardId child, LocalReplica parent) throws IOException, NotApplied {
        ReplicaFolder folder = folder(child);
        if (folder.past().isPresent()) {
            return;
        }
        LocalReplica early = running.get(child);
        if (early != null && early.applied().getIndex() < 0) {
            // The child's leader has called for it already.
            early.snapshots()
                    .seedFrom(parent.state(), child)
                    .ifPresent(seed -> replacer().install(early, seed, seed));
        } else if (mayCreate(child)) {
            folder.prepare();
            // One that has a state was closed for want of room.
            if (!folder.hasState()
                    && parent.state()
                            .seed(child, folder.incoming(), host.machines())
                            .isPresent()) {
                folder.adoptIncoming();
            }
            log.info("Starting a replica of {} from {}", child, parent.group());
            openWithNewState(folder);
        }
    }

    /**
     * Who votes until the replica's log says otherwise, if this member is one of them and has not been removed since. With
     * them, a founder that has slept since the group began can vote. Neither source knows of a child that is still being born.
     */
    List<NodeId> founders(ReplicaFolder folder) throws IOException {
        List<NodeId> founders = host.maps()
                .current()
                .group(folder.group())
                // A sole voter would lead without asking for votes.
                .map(group -> group.hasHistory() && group.voters().size() == 1 ? List.<NodeId>of() : group.voters())
                .or(() -> unmappedSplits()
                        .filter(split -> split.child().equals(folder.group()))
                        .findAny()
                        .map(split -> List.copyOf(split.founders().voters())))
                .orElse(List.of());
        boolean mayUseThem = folder.past().isEmpty() || (folder.predecessor().wasDamaged() && founders.size() > 1);
        return founders.contains(host.self()) && mayUseThem ? founders : List.of();
    }

    /** The complete splits that this node took part in, and that its map has not heard of. */
    Stream<CompletedSplit> unmappedSplits() {
        ClusterMap map = host.maps().current();
        return all().stream()
                .flatMap(replica -> replica.splits().stream())
                .filter(split -> split.founders().names(host.self())
                        && map.group(split.child()).isEmpty());
    }

    /** Closes a replica and opens it again. Its log is read afresh, and may turn out to have rotted. */
    void reopen(LocalReplica replica) throws IOException {
        reopen(replica, false);
    }

    /** For a state that nobody can mend. It then serves the rows that it can read. */
    void reopenDespiteDamage(LocalReplica replica) throws IOException {
        replica.state().files().flushDespiteDamage();
        reopen(replica, true);
    }

    private synchronized void reopen(LocalReplica replica, boolean despiteDamage) throws IOException {
        if (isCurrent(replica)) {
            closeToReopen(replica);
            if (!host.reserve().drawFor(OPENING_BYTES)) {
                log.warn("The replica of {} stays closed until the disk has room", replica.group());
            } else {
                open(replica.folder(), despiteDamage);
            }
        }
    }

    /** Its log may turn out shorter than it is now, and then binds it as after a restart. */
    void closeToReopen(LocalReplica replica) {
        replica.raft().shutOutPeersIf(() -> true);
        reopening.put(replica.group(), replica.raft().progress());
        close(replica);
        host.witnesses().holdToPromises(replica.group());
    }

    /** Says that the disk has refused a write, so that no replica is opened for a moment. */
    synchronized void noteOutOfRoom(Exception refusal) {
        log.warn("The disk takes no writes, so a replica waits: {}", refusal.toString());
        nextOpening = Deadline.after(PAUSE_WITHOUT_ROOM);
        waitsForRoomUntil = Deadline.after(PAUSE_WITHOUT_ROOM.multipliedBy(3));
    }

    public boolean isWaitingForRoom() {
        return !waitsForRoomUntil.hasPassed();
    }

    ReplicaReplacer replacer() {
        return new ReplicaReplacer(host, this);
    }

    public CatchUpProgress headway() {
        return headway;
    }

    /** Whether {@link #openSaved} has succeeded. */
    boolean hasOpenedSaved() {
        return hasOpenedSaved;
    }

    /** Refuses while a replica that is on the disk is neither open nor unreadable, since it would pass for none. */
    synchronized void checkIsOpen() throws NotApplied {
        if (closed || !hasOpenedSaved || !unreadable.containsAll(reopening.keySet())) {
            throw new NotApplied("this node is starting or stopping, or its disk is full");
        }
    }

    /** The replica, cleared or not. */
    Optional<LocalReplica> opened(GroupId group) {
        return Optional.ofNullable(running.get(group));
    }

    boolean lacks(ShardId child) {
        return opened(child).filter(own -> own.applied().getIndex() >= 0).isEmpty();
    }

    @Override
    public synchronized void close() {
        closed = true;
        var closings = running.values().stream()
                .map(replica -> Thread.ofPlatform().start(() -> close(replica)))
                .toList();
        for (Thread closing : closings) {
            try {
                if (!closing.join(CLOSING_TIMEOUT)) {
                    throw FatalError.stop("a replica does not close", null);
                }
            } catch (InterruptedException e) {
                throw FatalError.stop("interrupted while closing replicas", e);
            }
        }
    }

    private boolean mayCreate(GroupId group) {
        return !closed
                && !running.containsKey(group)
                && !unreadable.contains(group)
                && host.witnesses().isCleared()
                && host.witnesses().isVouchedFor()
                && nextOpening.hasPassed()
                && (reopening.containsKey(group)
                        ? host.reserve().drawFor(OPENING_BYTES)
                        : !host.reserve().isFull());
    }

    boolean isCurrent(LocalReplica replica) {
        return !closed && replica.equals(running.get(replica.group()));
    }

    /**
     * Empty if it is unreadable.
     *
     * @throws LostVoteException if no peer can mend it
     */
    Optional<LocalReplica> open(ReplicaFolder folder) throws IOException {
        return open(folder, false);
    }

    private Optional<LocalReplica> open(ReplicaFolder folder, boolean despiteDamage) throws IOException {
        GroupId group = folder.group();
        try {
            Progress promised = reopening.get(group);
            if (promised != null
                    && PromiseVerifier.isBroken(promised, folder.log().progressWithoutLog())) {
                throw new LostVoteException("the replica of " + group + " has lost its term or its vote");
            }
            running.put(
                    group,
                    new LocalReplica(host, folder, despiteDamage, founders(folder), terms, this::lacks, onApplied));
        } catch (LostVoteException e) {
            throw e;
        } catch (DamagedReplicaException e) {
            if (unreadable.add(group)) {
                log.warn("The replica of {} stays closed until it can be read or mended: {}", group, e.getMessage());
            }
            return Optional.empty();
        }
        if (unreadable.remove(group)) {
            log.info("The replica of {} is open again", group);
        }
        reopening.remove(group);
        return opened(group);
    }

    void openWithNewState(ReplicaFolder folder) throws IOException {
        open(folder).ifPresent(onApplied);
    }

    void startOver(ReplicaFolder folder, LogPosition end) throws IOException {
        log.warn("Discarding the damaged replica of {}, whose leader has a sound state to send", folder.group());
        folder.discard(end);
        open(folder);
    }

    void close(LocalReplica replica) {
        running.remove(replica.group());
        try {
            replica.close();
        } catch (IOException e) {
            throw FatalError.stop("cannot close the replica of " + replica.group(), e);
        }
    }

    /** A replica's progress, allowing for the entries that an earlier one promised and then rightly deleted. */
    static Progress extent(LocalReplica replica) throws IOException {
        Progress progress = replica.raft().progressAsPeer();
        long deleted = replica.folder().past().map(Progress::getLastIndex).orElse(-1L);
        return progress.toBuilder()
                .setLastIndex(Math.max(progress.getLastIndex(), deleted))
                .build();
    }

    ReplicaFolder folder(GroupId group) {
        return ReplicaFolder.in(host.identity().stateDir(), group);
    }
}
