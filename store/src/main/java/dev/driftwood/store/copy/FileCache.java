package dev.driftwood.store.copy;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.base.DecayingCount;
import dev.driftwood.base.load.DiskLoad;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.file.BlobStore;
import dev.driftwood.store.heat.ObjectHeat;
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
 * Decides which files this node keeps copies of, within its allowance. Thread-safe.
 *
 * <p>A copy is worth the traffic that it saves for each byte that it takes up, which is how many whole <em>readings</em> of
 * the file this node has lately needed. A file gets a copy when it is read again, and only in place of files that are
 * worth less, so a stream of objects that are read once neither writes to the disk nor pushes out what is useful. The long
 * memory that keeps ordinary traffic from shuffling the copies would also keep out a file that has just gone viral. So a
 * file whose object is {@linkplain ObjectHeat hot} is worth at once what its readings would add up to.
 */
public final class FileCache {
    private static final Logger log = LoggerFactory.getLogger(FileCache.class);

    /** Less than this, and going back is one reader seeking about in a large file. */
    private static final double LEAST_READINGS = 0.5;

    /** The mean life of a reading, and how long a copy is kept that nobody reads. */
    private static final Duration MEMORY = Duration.ofMinutes(2);

    /** This keeps a file that was hot a moment ago from outweighing one that is hot now. */
    private static final double MOST_READINGS = 100;

    /** Heat belongs to an object, so a file that is not read for this long is taken to be of an old version. */
    private static final Duration LONGEST_HOT_PAUSE = Duration.ofMillis(500);

    private static final int MAX_COPIES = 1024;

    private final BlobStore blobStore;
    private final long allowanceBytes;
    private final ObjectHeat heat;
    private final LongSupplier nanoTime;
    private final Map<StoredFile, Kept> kept = new ConcurrentHashMap<>();
    private final Cache<StoredFile, Readings> watched = Caffeine.newBuilder()
            .maximumSize(8L * MAX_COPIES)
            .expireAfterAccess(MEMORY)
            .executor(Runnable::run)
            .build();
    private long reservedBytes;

    private static final class Readings {
        final DecayingCount count;
        long lastEnd;

        Readings(long now) {
            count = new DecayingCount(MEMORY, now);
        }

        /** Returns whether the read went back over ground that the last one had passed, as a second reader's does. */
        synchronized boolean add(StoredFile file, long offset, int length, long now) {
            count.add(Math.min((double) length / (double) file.getSize(), MOST_READINGS - count.at(now)), now);
            boolean wentBack = offset < lastEnd;
            lastEnd = offset + length;
            return wentBack;
        }
    }

    private record Kept(StoredFile file, CachedFile copy, Readings readings) {}

    private record Ranked(Kept kept, double worth) {}

    public FileCache(BlobStore blobStore, long allowanceBytes, ObjectHeat heat, LongSupplier nanoTime) {
        this.heat = heat;
        this.blobStore = blobStore;
        this.allowanceBytes = allowanceBytes;
        this.nanoTime = nanoTime;
    }

    /** Each copy counts at its whole size, however much of it has arrived. */
    public synchronized long reservedBytes() {
        return reservedBytes;
    }

    /** On a slow disk, a copy is of use only for as long as it stays in memory. */
    Optional<CachedFile> of(StoredFile file) {
        Kept known = kept.get(file);
        if (known != null && isDiskSlow() && known.copy().hasLeftMemory()) {
            drop(known);
            return Optional.empty();
        }
        return Optional.ofNullable(known).map(Kept::copy);
    }

    private boolean isDiskSlow() {
        return blobStore.disks().hasAnyFallenBehind()
                && blobStore.disks().load().isFarSlowerThan(DiskLoad.IDLE);
    }

    /** Counts a read, and returns the file's copy if it has one now. */
    Optional<CachedFile> noteRead(StoredFile file, long offset, int length) {
        long now = nanoTime.getAsLong();
        Readings readings = readingsOf(file, now);
        if (readings.add(file, offset, length, now) && !kept.containsKey(file)) {
            admit(file, readings, now);
        }
        return of(file);
    }

    /** Counts a reader that went to the file instead. That earns a copy only if this node's own callers make it hot. */
    void noteMissed(StoredFile file, long offset, int length) {
        long now = nanoTime.getAsLong();
        Readings readings = readingsOf(file, now);
        var _ = readings.add(file, offset, length, now);
        if (heat.opensPerSecondHere(keyOf(file)) >= ObjectHeat.HOT_OPENS_PER_SECOND) {
            admit(file, readings, now);
        }
    }

    /** The file's copy, if it has one and there is reason to fill all of it. */
    Optional<CachedFile> ofHot(StoredFile file) {
        return Optional.ofNullable(kept.get(file))
                .filter(known -> isHot(file, known.readings(), nanoTime.getAsLong()))
                .map(Kept::copy);
    }

    /** Copies are not counted among what fills the disks, so they all go when those do. */
    synchronized void dropIdle() {
        long now = nanoTime.getAsLong();
        boolean needsRoom = !kept.isEmpty() && !blobStore.disks().hasMargin();
        kept.values().stream()
                .filter(each -> needsRoom || each.readings().count.idle(now).compareTo(MEMORY) > 0)
                .forEach(this::drop);
    }

    private Readings readingsOf(StoredFile file, long now) {
        Kept known = kept.get(file);
        return known == null ? watched.get(file, _ -> new Readings(now)) : known.readings();
    }

    private boolean isHot(StoredFile file, Readings readings, long now) {
        return readings.count.idle(now).compareTo(LONGEST_HOT_PAUSE) < 0 && heat.isHot(keyOf(file));
    }

    /** @param advantage what a hot file that has its copy gains, so that two of them do not take turns */
    private double worth(StoredFile file, Readings readings, int advantage, long now) {
        return isHot(file, readings, now)
                ? advantage * heat.opensPerSecond(keyOf(file)) * (double) MEMORY.toSeconds()
                : readings.count.at(now);
    }

    private static KeyHash keyOf(StoredFile file) {
        return new KeyHash(file.getTicket().getKeyHash());
    }

    private synchronized void admit(StoredFile file, Readings readings, long now) {
        if (kept.containsKey(file)
                || file.getSize() > allowanceBytes
                || readings.count.at(now) < LEAST_READINGS
                || isDiskSlow()
                || !blobStore.disks().hasMargin()
                || !makeRoom(file.getSize(), worth(file, readings, 1, now), now)) {
            return;
        }
        try {
            kept.put(file, new Kept(file, new CachedFile(blobStore.sparse(file)), readings));
            reservedBytes += file.getSize();
        } catch (IOException failure) {
            log.debug("No copy can be made: {}", failure.toString());
        }
    }

    /** Drops the coldest copies, but only if dropping those that are colder than the newcomer is enough. */
    private boolean makeRoom(long size, double worth, long now) {
        var colder = kept.values().stream()
                .map(each -> new Ranked(each, worth(each.file(), each.readings(), 2, now)))
                .filter(each -> each.worth() < worth)
                .sorted(Comparator.comparingDouble(Ranked::worth))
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

    private synchronized void drop(Kept victim) {
        if (!kept.remove(victim.file(), victim)) {
            return;
        }
        reservedBytes -= victim.file().getSize();
        watched.put(victim.file(), victim.readings());
        victim.copy().delete();
    }
}
