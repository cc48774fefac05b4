package dev.driftwood.store.heat;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.base.DecayingCount;
import dev.driftwood.replication.map.KeyHash;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.function.IntSupplier;
import java.util.function.LongSupplier;

/**
 * The one measure of an object's heat: how often it is opened in a second. Thread-safe.
 *
 * <p>A node counts its own opens. Among hundreds of nodes none sees much of even a viral object's traffic, but every open
 * begins with a look-up at a holder. So holders count those, and report the rate in their replies. A count rises by one
 * with each open and then decays, so a surge is hot after its first {@value #HOT_OPENS_PER_SECOND} opens, however quickly
 * they come. Heat is only advice: it decides where work goes and which is shed, and never an answer.
 */
public final class ObjectHeat {
    public static final int HOT_OPENS_PER_SECOND = 20;

    /** With this mean life, a count is also a rate per second. */
    private static final Duration MEAN_LIFE = Duration.ofSeconds(1);

    /** Long enough for a node among hundreds to meet the object again. */
    private static final Duration REPORT_LIFE = Duration.ofSeconds(10);

    /** Names are counted over this part of a second, so a surge is told from other calls after its first five. */
    private static final int NAMING_SPANS_IN_A_SECOND = 4;

    private static final int MAX_OBJECTS = 4096;

    private final LongSupplier nanoTime;
    private final IntSupplier members;
    private final long cacheBytes;
    private final Cache<KeyHash, Counts> objects = Caffeine.newBuilder()
            .maximumSize(MAX_OBJECTS)
            .executor(Runnable::run)
            .build();

    private record Counts(
            String name, DecayingCount named, DecayingCount opened, DecayingCount served, Report report) {}

    private record Report(double perSecond, long objectBytes, long atNanos) {}

    /** For a node that is alone. */
    public ObjectHeat(LongSupplier nanoTime) {
        this(nanoTime, () -> 1, 0);
    }

    /** @param cacheBytes the size of the largest object of which a node keeps a copy */
    public ObjectHeat(LongSupplier nanoTime, IntSupplier members, long cacheBytes) {
        this.cacheBytes = cacheBytes;
        this.members = members;
        this.nanoTime = nanoTime;
    }

    /** Notes that a function or a client opens the object through this node. */
    public void noteOpened(String name) {
        countsOf(name).opened().add(1, nanoTime.getAsLong());
    }

    /**
     * Notes that a call which has yet to be admitted names the object, if that has been opened. Returns the opens a second that
     * there would be if none were refused, so that shedding an object's calls does not make it look cold.
     */
    public double noteNamed(String name) {
        Counts counts = objects.getIfPresent(KeyHash.of(name));
        long now = nanoTime.getAsLong();
        return counts == null ? 0 : Math.max(counts.named().add(NAMING_SPANS_IN_A_SECOND, now), inCluster(counts, now));
    }

    /** Notes, at a holder, a look-up that stands for so many opens. Returns the rate to report. */
    public int noteServed(String name, int opens) {
        return (int) countsOf(name).served().add(opens, nanoTime.getAsLong());
    }

    /** Notes the rate that a holder has reported. */
    public void noteReported(String name, int perSecond, long objectBytes) {
        var report = new Report(perSecond, objectBytes, nanoTime.getAsLong());
        objects.asMap()
                .computeIfPresent(
                        KeyHash.of(name),
                        (_, old) -> new Counts(name, old.named(), old.opened(), old.served(), report));
    }

    public double opensPerSecondHere(KeyHash key) {
        Counts counts = objects.getIfPresent(key);
        return counts == null ? 0 : counts.opened().at(nanoTime.getAsLong());
    }

    /** In the whole cluster, as far as this node knows. */
    public double opensPerSecond(KeyHash key) {
        Counts counts = objects.getIfPresent(key);
        return counts == null ? 0 : inCluster(counts, nanoTime.getAsLong());
    }

    /** How many nodes like this one depend on the object's holders alone. It is 1 for an object that other nodes can copy. */
    public double gatewaysOf(KeyHash key) {
        Counts counts = objects.getIfPresent(key);
        return counts == null || counts.report().objectBytes() <= cacheBytes
                ? 1
                : Math.min(members.getAsInt(), opensPerSecond(key) / Math.max(1, opensPerSecondHere(key)));
    }

    public boolean isHot(KeyHash key) {
        return opensPerSecond(key) >= HOT_OPENS_PER_SECOND;
    }

    /** The opens a second through this node, for each object that is hot. */
    public Map<String, Double> hotObjects() {
        long now = nanoTime.getAsLong();
        Map<String, Double> rates = new HashMap<>();
        objects.asMap().values().stream()
                .filter(counts -> inCluster(counts, now) >= HOT_OPENS_PER_SECOND)
                .forEach(counts -> rates.put(counts.name(), counts.opened().at(now)));
        return rates;
    }

    private static double inCluster(Counts counts, long now) {
        boolean isRecent = now - counts.report().atNanos() < REPORT_LIFE.toNanos();
        return Math.max(counts.opened().at(now), isRecent ? counts.report().perSecond() : 0);
    }

    private Counts countsOf(String name) {
        long now = nanoTime.getAsLong();
        return objects.get(
                KeyHash.of(name),
                _ -> new Counts(
                        name,
                        new DecayingCount(MEAN_LIFE.dividedBy(NAMING_SPANS_IN_A_SECOND), now),
                        new DecayingCount(MEAN_LIFE, now),
                        new DecayingCount(MEAN_LIFE, now),
                        new Report(0, 0, now)));
    }
}
