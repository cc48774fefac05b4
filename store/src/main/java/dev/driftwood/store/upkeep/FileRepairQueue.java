package dev.driftwood.store.upkeep;

import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.store.shard.ShardView.Arrival;
import dev.driftwood.store.wire.StoredFile;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.Function;

/** The files that one replica knows it lacks. It holds only so many, and the scrubber finds the others again. Thread-safe. */
final class FileRepairQueue {
    private static final int BATCH = FileRepairCursor.BATCH;
    private static final int MOST = 4 * BATCH;

    /** The last copy of an upload is often a little late. One that is still arriving after this long is lacking. */
    private static final Duration USUAL_LATENESS = Duration.ofSeconds(3);

    /** Stands for a serial when a file holds up no promotion. It is above every real one. */
    private static final long NO_SERIAL = Long.MAX_VALUE;

    /** Every read of a lost block reports its file, and every try reads all of it. So the next try waits this long. */
    private static final Duration REST_AFTER_SEARCH = Duration.ofSeconds(10);

    private final Function<Duration, Deadline> timer;

    /** The least recently tried first. */
    private final SequencedMap<StoredFile, Want> wanted = new LinkedHashMap<>();

    /** Files that no storage node has, and the ends of their rests. */
    private final SequencedMap<StoredFile, Deadline> lost = new LinkedHashMap<>();

    private boolean hasDroppedUndecided;

    /**
     * @param due when it begins to count as lacking
     * @param offeredBy nodes that have left the shard, and still have a copy
     */
    private record Want(long serial, Deadline restEnd, Deadline due, Set<NodeId> offeredBy) {
        boolean isReady() {
            return restEnd.hasPassed() || !offeredBy.isEmpty();
        }
    }

    FileRepairQueue(Function<Duration, Deadline> timer) {
        this.timer = timer;
    }

    /** @param isArriving its uploader is still sending it here */
    synchronized void add(Arrival arrival, boolean isArriving) {
        wanted.put(arrival.file(), want(arrival.serial(), Duration.ZERO, isArriving ? USUAL_LATENESS : Duration.ZERO));
    }

    /** For a file that a reader has missed. Returns whether this is news. */
    synchronized boolean report(StoredFile file) {
        Duration rest =
                Optional.ofNullable(lost.get(file)).map(Deadline::remaining).orElse(Duration.ZERO);
        return wanted.size() < MOST + BATCH
                && wanted.putIfAbsent(file, want(NO_SERIAL, rest, rest.plus(USUAL_LATENESS))) == null;
    }

    /** An offer that is dropped will be made again. */
    synchronized void noteOffer(StoredFile file, NodeId formerHolder) {
        var _ = report(file);
        Optional.ofNullable(wanted.get(file)).ifPresent(want -> want.offeredBy().add(formerHolder));
    }

    synchronized Set<NodeId> offersOf(StoredFile file) {
        return Set.copyOf(Objects.requireNonNull(wanted.get(file)).offeredBy());
    }

    /** It is here, or no longer needed. */
    synchronized void remove(StoredFile file) {
        wanted.remove(file);
        lost.remove(file);
    }

    /** Only a node that does not answer may have it. It is still lacking, but holds up no promotion. */
    synchronized void putOff(StoredFile file) {
        wanted.remove(file);
        if (wanted.values().stream().filter(want -> want.serial() == NO_SERIAL).count() < BATCH) {
            wanted.put(file, want(NO_SERIAL, REST_AFTER_SEARCH, Duration.ZERO));
        } else {
            hasDroppedUndecided = true;
        }
    }

    synchronized void giveUp(StoredFile file) {
        wanted.remove(file);
        lost.putLast(file, timer.apply(REST_AFTER_SEARCH));
        if (lost.size() > MOST) {
            lost.pollFirstEntry();
        }
    }

    /** Whether files were put off that there was no room for, and now there is. It says so once. */
    synchronized boolean callsForAnotherWalk() {
        boolean isDue = hasDroppedUndecided && wanted.isEmpty();
        hasDroppedUndecided &= !isDue;
        return isDue;
    }

    synchronized List<StoredFile> lost() {
        return List.copyOf(lost.keySet());
    }

    synchronized int size() {
        return wanted.size();
    }

    synchronized boolean hasRoom() {
        return ready() < MOST;
    }

    synchronized boolean isAnyLacking() {
        return hasDroppedUndecided
                || ready() >= BATCH
                || wanted.values().stream().anyMatch(want -> want.due().hasPassed());
    }

    /** Moves them to the back, so that files that nobody has cannot starve the rest. */
    synchronized List<StoredFile> next() {
        List<StoredFile> next = wanted.entrySet().stream()
                .filter(each -> each.getValue().isReady())
                .map(Map.Entry::getKey)
                .limit(BATCH)
                .toList();
        next.forEach(file -> wanted.putLast(file, Objects.requireNonNull(wanted.get(file))));
        return next;
    }

    synchronized long leastSerial() {
        return wanted.values().stream().mapToLong(Want::serial).min().orElse(NO_SERIAL);
    }

    private long ready() {
        return wanted.values().stream().filter(Want::isReady).count();
    }

    private Want want(long serial, Duration rest, Duration grace) {
        return new Want(serial, timer.apply(rest), timer.apply(grace), new HashSet<>());
    }
}
