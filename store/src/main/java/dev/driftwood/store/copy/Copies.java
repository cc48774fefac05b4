package dev.driftwood.store.copy;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.store.file.Shelf;
import dev.driftwood.store.wire.StoredFile;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which files this node keeps copies of, within its allowance. A file gets a copy when it is read again, and
 * only in place of colder ones, so a stream of objects that are read once neither writes to the disk nor pushes out what
 * is hot. A copy that nobody reads goes by itself. Thread-safe.
 */
public final class Copies {
    private static final Logger log = LoggerFactory.getLogger(Copies.class);

    /** Less than this, and going back is one reader seeking about in a large file. */
    private static final double LEAST_READINGS = 0.5;

    private static final Duration LONGEST_IDLE = Duration.ofMinutes(2);
    private static final int MAX_COPIES = 1024;
    private static final int MAX_WATCHED_FILES = 8192;

    private final Shelf shelf;
    private final long allowanceBytes;
    private final LongSupplier nanoTime;
    private final Map<StoredFile, Kept> kept = new ConcurrentHashMap<>();
    private final Cache<StoredFile, Heat> watched = Caffeine.newBuilder()
            .maximumSize(MAX_WATCHED_FILES)
            .expireAfterAccess(LONGEST_IDLE)
            .executor(Runnable::run)
            .build();
    private long reservedBytes;

    private record Kept(StoredFile file, Copy copy, Heat heat) {}

    private record Ranked(Kept kept, double readings) {}

    public Copies(Shelf shelf, long allowanceBytes, LongSupplier nanoTime) {
        this.shelf = shelf;
        this.allowanceBytes = allowanceBytes;
        this.nanoTime = nanoTime;
    }

    /** Each copy counts at its whole size, however much of it has arrived. */
    public synchronized long reservedBytes() {
        return reservedBytes;
    }

    Optional<Copy> of(StoredFile file) {
        return Optional.ofNullable(kept.get(file)).map(Kept::copy);
    }

    /** Counts a read, and returns the file's copy if it has one now. */
    Optional<Copy> noteRead(StoredFile file, long offset, int length) {
        if (file.getSize() > allowanceBytes) {
            return Optional.empty();
        }
        long now = nanoTime.getAsLong();
        Heat heat = heatOf(file, now);
        boolean wentBack = heat.add(offset, length, file.getSize(), now);
        if (!kept.containsKey(file) && wentBack && heat.readings(now) >= LEAST_READINGS) {
            admit(file, heat, now);
        }
        return of(file);
    }

    /** Counts a read that went to the file instead. Only a viral file gets a copy for that. */
    void noteMissed(StoredFile file, long offset, int length) {
        long now = nanoTime.getAsLong();
        Heat heat = heatOf(file, now);
        if (heat.addMiss(offset, length, file.getSize(), now) && file.getSize() <= allowanceBytes) {
            admit(file, heat, now);
        }
    }

    /** The file's copy, if it has one and there is reason to fill all of it. */
    Optional<Copy> ofViral(StoredFile file) {
        return Optional.ofNullable(kept.get(file))
                .filter(known -> known.heat().isViral(nanoTime.getAsLong()))
                .map(Kept::copy);
    }

    private Heat heatOf(StoredFile file, long now) {
        Kept known = kept.get(file);
        return known == null ? watched.get(file, _ -> new Heat(now)) : known.heat();
    }

    synchronized void dropIdle() {
        long now = nanoTime.getAsLong();
        kept.values().stream()
                .filter(each -> each.heat().idle(now).compareTo(LONGEST_IDLE) > 0)
                .forEach(this::drop);
    }

    private synchronized void admit(StoredFile file, Heat heat, long now) {
        if (kept.containsKey(file) || shelf.pace().isSlow() || !makeRoom(file.getSize(), heat.readings(now), now)) {
            return;
        }
        try {
            kept.put(file, new Kept(file, new Copy(shelf.sparse(file)), heat));
            reservedBytes += file.getSize();
        } catch (IOException failure) {
            log.debug("No copy can be made: {}", failure.toString());
        }
    }

    /** Drops the coldest copies, but only if dropping those that are colder than the newcomer is enough. */
    private boolean makeRoom(long size, double readings, long now) {
        var colder = kept.values().stream()
                .map(each -> new Ranked(each, each.heat().hold(now)))
                .filter(each -> each.readings() < readings)
                .sorted(Comparator.comparingDouble(Ranked::readings))
                .iterator();
        List<Kept> victims = new ArrayList<>();
        long excess = reservedBytes + size - allowanceBytes;
        while (excess > 0 || kept.size() - victims.size() >= MAX_COPIES) {
            if (!colder.hasNext()) {
                return false;
            }
            victims.add(colder.next().kept());
            excess -= victims.getLast().file().getSize();
        }
        victims.forEach(this::drop);
        return true;
    }

    private void drop(Kept victim) {
        kept.remove(victim.file());
        reservedBytes -= victim.file().getSize();
        watched.put(victim.file(), victim.heat());
        try {
            victim.copy().delete();
        } catch (IOException failure) {
            log.warn("Could not delete a cached copy: {}", failure.toString());
        }
    }
}
