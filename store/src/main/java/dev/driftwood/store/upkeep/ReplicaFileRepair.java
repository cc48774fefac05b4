package dev.driftwood.store.upkeep;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.shard.ShardView.Arrival;
import dev.driftwood.store.wire.StoredFile;
import dev.driftwood.store.wire.Ticket;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one replica's files up with its log. It walks the files in the order of their commits, and fetches those that
 * are not here. So a node that was away fetches only what it missed, and memory holds a cursor and a short list.
 *
 * <p><b>Why a promotion is safe.</b> For each roster that names this node as a listener, the walk starts over and reads
 * every byte, since the disk may be an old copy. A restart under that roster spares what a {@link RepairBookmark} covers.
 * The node is fit once it has every file that was committed up to a state
 * with that roster. Every later commit under the roster reached a majority of the next voters by itself.
 * A file or a block that no voter has, as after a revival, is sought on every other node. It is lost only once all storage nodes have
 * answered. Until then it is lacking, but holds up no promotion: waiting for it would only keep the rest short of copies.
 */
final class ReplicaFileRepair implements PeriodicTask.Round {
    private static final Logger log = LoggerFactory.getLogger(ReplicaFileRepair.class);
    private static final int BATCH = FileRepairCursor.BATCH;
    private static final Duration REST_AFTER_FAILURE = Duration.ofSeconds(2);
    private static final Duration QUERY_PATIENCE = Duration.ofSeconds(5);

    /** A file that its uploader is still pushing is left to it, unless it has been silent for this long. */
    private static final Duration PUSH_SILENCE = Duration.ofSeconds(3);

    private final StoreMaintenance.Node node;
    private final FileRebuilder fetcher;
    private final RepairWorkers workers;
    private final ShardId shard;
    private final FileRepairQueue wanted = new FileRepairQueue(Deadline::after);
    private final FileRepairCursor walk;
    private final UnseenEntries unseen = new UnseenEntries(MonotonicClock.SYSTEM);

    /** For the files that have been given up, the nodes that were asked. */
    private final Set<Set<NodeId>> vainSearches = ConcurrentHashMap.newKeySet();

    private Probation probation = Probation.NONE;
    private volatile long fitForRoster = Probation.NONE.rosterIndex();

    /** Until a walk has reached its end, nobody knows what is lacking. */
    private volatile boolean hasWalkedAll;

    /** @param checkedSerial how far an earlier process had got */
    private record Probation(long rosterIndex, long lastSerial, long checkedSerial) {
        static final Probation NONE = new Probation(Long.MIN_VALUE, 0, 0);
    }

    private record Sight(long index, CommittedMembers roster, HashRange range, long lastSerial, List<Arrival> next) {}

    ReplicaFileRepair(StoreMaintenance.Node node, FileRebuilder fetcher, RepairWorkers workers, ShardId shard) {
        this.workers = workers;
        this.node = node;
        this.fetcher = fetcher;
        this.shard = shard;
        this.walk = new FileRepairCursor(node, shard);
    }

    boolean isFitUnder(CommittedMembers roster) {
        return fitForRoster == roster.index();
    }

    /** Returns whether this is news. When the list is full it is dropped, and the scrubber will find it again. */
    boolean report(StoredFile file) {
        return wanted.report(file);
    }

    void noteOffer(StoredFile file, NodeId formerHolder) {
        wanted.noteOffer(file, formerHolder);
    }

    int wantedFiles() {
        return wanted.size();
    }

    int lostFiles() {
        return wanted.lost().size();
    }

    Set<Ticket> ticketsOfLostFiles() {
        return wanted.lost().stream().map(StoredFile::getTicket).collect(Collectors.toSet());
    }

    boolean lacksFiles() {
        return unseen.areOverdue(node.shards().appliedHere(shard)) || !hasWalkedAll || wanted.isAnyLacking();
    }

    @Override
    public void run() throws InterruptedException {
        for (StoredFile file : wanted.lost()) {
            if (!isNamedHere(file).orElse(true)) {
                wanted.remove(file);
            }
        }
        long before = walk.cursor();
        walk.audit();
        if (wanted.callsForAnotherWalk() || hasANodeTurnedUp()) {
            walk.moveTo(0);
        }
        if (walk.cursor() < before) {
            hasWalkedAll = false;
        }
        boolean more = true;
        while (more && !Thread.currentThread().isInterrupted()) {
            more = step();
        }
    }

    /** One that was declared lost may have a file that has been given up since. It says so once. */
    private boolean hasANodeTurnedUp() {
        return vainSearches.removeIf(asked -> !asked.containsAll(fetcher.searchedNodes()));
    }

    /** Returns whether there is more to do at once. */
    private boolean step() throws InterruptedException {
        long from = walk.cursor();
        Optional<Sight> sight = node.shards()
                .readHere(
                        shard,
                        (view, context) -> new Sight(
                                context.index(),
                                context.roster(),
                                context.range(),
                                view.state().getLastSerial(),
                                view.arrivals(from, BATCH)));
        if (sight.isEmpty()) {
            return false;
        }
        if (!sight.get().roster().names(node.self())) {
            unseen.noteSeenUpTo(sight.get().index());
            hasWalkedAll = true;
            return false;
        }
        if (walk.followDisks(sight.get().lastSerial())) {
            fitForRoster = Probation.NONE.rosterIndex();
            hasWalkedAll = false;
        }
        if (walk.cursor() != from) {
            return true;
        }
        CommittedMembers roster = sight.get().roster();
        boolean newcomer = roster.listeners().contains(node.self());
        var bookmark = new RepairBookmark(node.shelf(), "newcomer-" + shard.value(), node.self(), roster.index());
        if (newcomer && probation.rosterIndex() != roster.index()) {
            node.custody().claim(sight.get().range());
            probation = new Probation(roster.index(), sight.get().lastSerial(), bookmark.read());
            walk.moveTo(0);
            return true;
        }
        boolean walked = wanted.hasRoom();
        if (walked) {
            walk(sight.get(), newcomer);
        }
        boolean fetched = fetchWanted(roster);
        long complete = Math.min(walk.cursor(), wanted.leastSerial() - 1);
        walk.noteComplete(complete);
        if (newcomer && !isFitUnder(roster)) {
            bookmark.write(Math.max(complete, probation.checkedSerial()));
            if (complete >= probation.lastSerial()) {
                fitForRoster = roster.index();
            }
        }
        return fetched || (walked && sight.get().next().size() == BATCH);
    }

    private void walk(Sight sight, boolean newcomer) {
        for (Arrival arrival : sight.next()) {
            StoredFile file = arrival.file();
            boolean isDoubted = newcomer && arrival.serial() > probation.checkedSerial();
            if (isDoubted && node.shelf().has(file)) {
                node.shards().noteHeadway(file.getSize());
            }
            if (!(isDoubted ? node.shelf().confirm(file) : node.shelf().has(file))) {
                wanted.add(arrival, node.shelf().isArriving(file.getTicket(), PUSH_SILENCE));
            }
        }
        if (sight.next().size() < BATCH) {
            walk.moveTo(Math.max(walk.cursor(), sight.lastSerial()));
            unseen.noteSeenUpTo(sight.index());
            hasWalkedAll = true;
        } else {
            walk.moveTo(sight.next().getLast().serial());
        }
    }

    /** Returns whether the list got shorter. */
    private boolean fetchWanted(CommittedMembers roster) throws InterruptedException {
        var progress = new AtomicBoolean();
        Queue<IOException> failures = new ConcurrentLinkedQueue<>();
        workers.runAll(wanted.next(), file -> {
            try {
                if (!node.shelf().isArriving(file.getTicket(), PUSH_SILENCE)
                        || node.shelf().has(file)) {
                    fetchIfNamed(file, roster);
                    progress.set(true);
                }
            } catch (IOException notYet) {
                failures.add(notYet);
            }
        });
        if (!failures.isEmpty() && !progress.get()) {
            log.warn(
                    "{} lacks {} or more files here: {}",
                    shard,
                    wantedFiles(),
                    failures.element().getMessage());
            Thread.sleep(REST_AFTER_FAILURE);
        }
        return progress.get();
    }

    private void fetchIfNamed(StoredFile file, CommittedMembers roster) throws IOException, InterruptedException {
        boolean named = isNamedHere(file).orElseThrow(() -> new IOException("the replica is not running"));
        if (!named || fetcher.fetch(file, roster.voters(), wanted.offersOf(file)) || !isStillNamed(file)) {
            wanted.remove(file);
            return;
        }
        Set<NodeId> asked = fetcher.searchedNodes();
        switch (fetcher.fetchFromAnyNode(file, roster.voters())) {
            case WHOLE -> wanted.remove(file);
            case UNDECIDED -> wanted.putOff(file);
            case LOST -> {
                log.error(
                        "{} has lost all or part of a file of {} bytes. Its object cannot be read whole until it is written again",
                        shard,
                        file.getSize());
                wanted.giveUp(file);
                vainSearches.add(asked);
            }
        }
    }

    /** Empty if the replica is not running. */
    private Optional<Boolean> isNamedHere(StoredFile file) {
        return node.shards().readHere(shard, (view, _) -> view.names(file.getTicket()));
    }

    /** A replica that is catching up names files that the others have rightly collected since. */
    private boolean isStillNamed(StoredFile file) throws IOException {
        try {
            return node.shards()
                    .fileNamed(file.getTicket(), Deadline.after(QUERY_PATIENCE))
                    .isPresent();
        } catch (StoreException.Unavailable e) {
            throw new IOException("no voter has it, and the shard cannot say whether it is still needed", e);
        }
    }
}
