package dev.driftwood.store.upkeep;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.PeriodicTask;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.map.HashRange;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.shard.ShardView.Arrival;
import dev.driftwood.store.wire.StoredFile;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.SequencedMap;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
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
 * A file or a block that no voter has, as after a revival, is done without: waiting for it would only keep the rest short of copies.
 */
final class ReplicaFileRepair implements PeriodicTask.Round {
    private static final Logger log = LoggerFactory.getLogger(ReplicaFileRepair.class);
    private static final int BATCH = FileWalk.BATCH;
    private static final int MAX_WANTED = 4 * BATCH;
    private static final Duration REST_AFTER_FAILURE = Duration.ofSeconds(2);
    private static final Duration QUERY_PATIENCE = Duration.ofSeconds(5);

    /** A file that its uploader is still pushing is left to it, unless it has been silent for this long. */
    private static final Duration PUSH_SILENCE = Duration.ofSeconds(3);

    /** The last copy of an upload is often a little late. A file that is wanted for longer is lacking. */
    private static final Duration USUAL_LATENESS = Duration.ofSeconds(3);

    /** Stands for a serial when a reader reports a file. It is above every real one: only the walk holds up a promotion. */
    private static final long REPORTED = Long.MAX_VALUE;

    /** Every read of a lost block reports its file, and every try reads all of it. So such a report waits this long. */
    private static final Duration REST_AFTER_LOSS = Duration.ofSeconds(10);

    private final StoreMaintenance.Node node;
    private final FileRebuilder fetcher;
    private final RepairWorkers workers;
    private final ShardId shard;

    /** Files and their serials, the least recently tried first. Readers add to it, so it is guarded by this. */
    private final SequencedMap<StoredFile, Want> wanted = new LinkedHashMap<>();

    /** Files that have just been found lost, and the ends of their rests. Guarded by this. */
    private final Map<StoredFile, Deadline> rests = new HashMap<>();

    private final FileWalk walk;
    private Probation probation = Probation.NONE;
    private volatile long fitForRoster = Probation.NONE.rosterIndex();

    /** @param checkedSerial how far an earlier process had got */
    private record Probation(long rosterIndex, long lastSerial, long checkedSerial) {
        static final Probation NONE = new Probation(Long.MIN_VALUE, 0, 0);
    }

    /** @param offeredBy nodes that have left the shard, and still have a copy */
    private record Want(long serial, Deadline restEnd, Deadline due, Set<NodeId> offeredBy) {
        Want(long serial, Duration rest) {
            this(serial, Deadline.after(rest), Deadline.after(rest.plus(USUAL_LATENESS)), new HashSet<>());
        }

        boolean isReady() {
            return restEnd.hasPassed() || !offeredBy.isEmpty();
        }
    }

    private record Sight(CommittedMembers roster, HashRange range, long lastSerial, List<Arrival> next) {}

    ReplicaFileRepair(StoreMaintenance.Node node, FileRebuilder fetcher, RepairWorkers workers, ShardId shard) {
        this.workers = workers;
        this.node = node;
        this.fetcher = fetcher;
        this.shard = shard;
        this.walk = new FileWalk(node, shard);
    }

    boolean isFitUnder(CommittedMembers roster) {
        return fitForRoster == roster.index();
    }

    /** Returns whether this is news. When the list is full it is dropped, and the scrubber will find it again. */
    synchronized boolean report(StoredFile file) {
        Duration rest =
                Optional.ofNullable(rests.get(file)).map(Deadline::remaining).orElse(Duration.ZERO);
        return wanted.size() < MAX_WANTED + BATCH && wanted.putIfAbsent(file, new Want(REPORTED, rest)) == null;
    }

    /** An offer that is dropped will be made again. */
    synchronized void noteOffer(StoredFile file, NodeId formerHolder) {
        var _ = report(file);
        Optional.ofNullable(wanted.get(file)).ifPresent(want -> want.offeredBy().add(formerHolder));
    }

    private synchronized Set<NodeId> offersOf(StoredFile file) {
        return Set.copyOf(Objects.requireNonNull(wanted.get(file)).offeredBy());
    }

    synchronized int wantedFiles() {
        return wanted.size();
    }

    private synchronized long readyFiles() {
        return wanted.values().stream().filter(Want::isReady).count();
    }

    synchronized boolean lacksFiles() {
        return readyFiles() >= BATCH
                || wanted.values().stream().anyMatch(want -> want.due().hasPassed());
    }

    @Override
    public void run() throws InterruptedException {
        walk.audit();
        boolean more = true;
        while (more && !Thread.currentThread().isInterrupted()) {
            more = step();
        }
    }

    /** Returns whether there is more to do at once. */
    private boolean step() throws InterruptedException {

        long from = walk.cursor();
        Optional<Sight> sight = node.shards()
                .readHere(
                        shard,
                        (view, context) -> new Sight(
                                context.roster(),
                                context.range(),
                                view.state().getLastSerial(),
                                view.arrivals(from, BATCH)))
                .filter(seen -> seen.roster().names(node.self()));
        if (sight.isEmpty()) {
            return false;
        }
        if (walk.followDisks(sight.get().lastSerial())) {
            fitForRoster = Probation.NONE.rosterIndex();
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
        boolean walked = readyFiles() < MAX_WANTED;
        if (walked) {
            walk(sight.get(), newcomer);
        }
        boolean fetched = fetchWanted(roster);
        long complete = Math.min(walk.cursor(), leastWantedSerial() - 1);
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
                want(arrival);
            }
        }
        walk.moveTo(
                sight.next().size() < BATCH
                        ? Math.max(walk.cursor(), sight.lastSerial())
                        : sight.next().getLast().serial());
    }

    /** Returns whether the list got shorter. */
    private boolean fetchWanted(CommittedMembers roster) throws InterruptedException {
        var progress = new AtomicBoolean();
        Queue<IOException> failures = new ConcurrentLinkedQueue<>();
        workers.runAll(nextWanted(), file -> {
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
        boolean named = node.shards()
                .readHere(shard, (view, _) -> view.names(file.getTicket()))
                .orElseThrow(() -> new IOException("the replica is not running"));
        if (named && !fetcher.fetch(file, roster.voters(), offersOf(file)) && isStillNamed(file)) {
            log.error(
                    "{} has lost all or part of a file of {} bytes. Its object cannot be read whole until it is written again",
                    shard,
                    file.getSize());
            rest(file);
        }
        forget(file);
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

    private synchronized void want(Arrival arrival) {
        wanted.put(arrival.file(), new Want(arrival.serial(), Duration.ZERO));
    }

    private synchronized void rest(StoredFile file) {
        rests.put(file, Deadline.after(REST_AFTER_LOSS));
    }

    private synchronized void forget(StoredFile file) {
        wanted.remove(file);
    }

    /** Moves them to the back, so that files that nobody has cannot starve the rest. */
    private synchronized List<StoredFile> nextWanted() {
        rests.values().removeIf(Deadline::hasPassed);
        List<StoredFile> next = wanted.entrySet().stream()
                .filter(each -> each.getValue().isReady())
                .map(Map.Entry::getKey)
                .limit(BATCH)
                .toList();
        next.forEach(file -> wanted.putLast(file, Objects.requireNonNull(wanted.get(file))));
        return next;
    }

    private synchronized long leastWantedSerial() {
        return wanted.values().stream().mapToLong(Want::serial).min().orElse(REPORTED);
    }
}
