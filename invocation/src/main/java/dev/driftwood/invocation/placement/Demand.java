package dev.driftwood.invocation.placement;

import java.time.Duration;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;

/**
 * Who has lately asked this node for how much, and what queues they met. Thread-safe.
 *
 * <p>Work is counted by <em>flow</em>. A hot object is a flow of its own, whichever function reads it. All other work
 * belongs to the flow of its function. An object is hot if this node reads it often, or its holders say that the
 * cluster does.
 */
public final class Demand {
    private static final double HALF_LIFE_NANOS = Duration.ofSeconds(2).toNanos();

    /** About three reads a second through this one node. */
    private static final double HOT_READS = 8;

    /** Long enough for a gateway among hundreds to meet the object again. */
    private static final Duration HEARSAY_LIFE = Duration.ofSeconds(20);

    private static final Duration QUOTE_LIFE = Duration.ofSeconds(1);

    /** A flow that is refused gets no new quote, so one wild quote from a cold node must not be believed for long. */
    private static final long LONGEST_QUEUE_NANOS = Duration.ofSeconds(5).toNanos();

    private static final int MAX_TRACKED = 4096;

    private final LongSupplier nanoTime;
    private final Map<String, Double> reads = new HashMap<>();
    private final Map<String, Flow> hotObjects = new HashMap<>();
    private final Map<String, Flow> functions = new HashMap<>();
    private long fadedAt;

    private static final class Flow {
        final String name;
        double cpuNanos;
        double legs;

        long queuedUntil;
        long quotedNanos;
        long quotedAt;
        long popularUntil;
        boolean isHotHere;

        Flow(String name, long now) {
            this.name = name;
            queuedUntil = now;
            popularUntil = now;
            quotedAt = now - QUOTE_LIFE.toNanos();
        }

        void fade(double kept) {
            cpuNanos *= kept;
            legs *= kept;
        }
    }

    /**
     * @param queueing what the flow's last leg was quoted, less the time since
     * @param quoted the same with no time taken off, if that is recent
     * @param weight its recent work, as a share of the heaviest flow's
     */
    public record Standing(String name, Duration queueing, Optional<Duration> quoted, Duration legCpu, double weight) {}

    public Demand(LongSupplier nanoTime) {
        this.nanoTime = nanoTime;
        this.fadedAt = nanoTime.getAsLong();
    }

    /** Notes what an object's holders say of it. */
    public synchronized void heard(String key, int opensASecond) {
        if (opensASecond > 0 && (hotObjects.size() < MAX_TRACKED || hotObjects.containsKey(key))) {
            long now = nanoTime.getAsLong();
            hotObjects.computeIfAbsent(key, _ -> new Flow(key, now)).popularUntil = now + HEARSAY_LIFE.toNanos();
        }
    }

    /** Notes a leg's reading, and the queue at the place that was chosen for it. */
    public synchronized void placed(String code, String key, Forecast leg, long queueingNanos) {
        long now = nanoTime.getAsLong();
        boolean isTracked = reads.size() < MAX_TRACKED || reads.containsKey(key);
        boolean isHot = isTracked && reads.merge(key, 1.0, Double::sum) >= HOT_READS;
        Flow flow = isHot || hotObjects.containsKey(key)
                ? hotObjects.computeIfAbsent(key, _ -> new Flow(key, now))
                : functions.computeIfAbsent(code, _ -> new Flow(code, now));
        flow.cpuNanos += (double) leg.cpuNanos();
        flow.legs++;
        flow.isHotHere |= isHot;

        // A short leg jumps the queue, so it says nothing about the queue that the flow's long legs have met.
        long until = now + Math.min(queueingNanos, LONGEST_QUEUE_NANOS);
        flow.queuedUntil = leg.isShort() ? Math.max(flow.queuedUntil, until) : until;
        if (!leg.isShort()) {
            flow.quotedNanos = queueingNanos;
            flow.quotedAt = now;
        }
    }

    /** How many runs a copy of the object would be expected to serve here: as many as have just asked, if it is hot here. */
    synchronized double sharersOf(String key) {
        Flow flow = hotObjects.get(key);
        return flow != null && flow.isHotHere ? Math.max(1, reads.getOrDefault(key, 0.0)) : 1;
    }

    synchronized double readsASecond(String key) {
        return reads.getOrDefault(key, 0.0) * Math.log(2) / (HALF_LIFE_NANOS / 1e9);
    }

    /** Of an invocation that has not run yet. It is taken to be for a hot object if its arguments name one. */
    public synchronized Standing standingOf(String code, String arguments) {
        long now = nanoTime.getAsLong();
        Flow flow = hotObjects.entrySet().stream()
                .filter(hot -> arguments.contains('"' + hot.getKey() + '"'))
                .map(Map.Entry::getValue)
                .max(Comparator.comparingDouble(each -> each.cpuNanos))
                .orElseGet(() -> functions.getOrDefault(code, new Flow(code, now)));
        double heaviest = Math.max(heaviestOf(hotObjects), heaviestOf(functions));
        return new Standing(
                flow.name,
                Duration.ofNanos(Math.max(0, flow.queuedUntil - now)),
                Optional.of(Duration.ofNanos(flow.quotedNanos)).filter(_ -> now - flow.quotedAt < QUOTE_LIFE.toNanos()),
                Duration.ofNanos(flow.legs > 0 ? (long) (flow.cpuNanos / flow.legs) : 0),
                flow.cpuNanos / heaviest);
    }

    /** Call this a few times a second. */
    public synchronized void fade() {
        long now = nanoTime.getAsLong();
        double kept = Math.pow(0.5, (double) (now - fadedAt) / HALF_LIFE_NANOS);
        fadedAt = now;
        reads.replaceAll((_, count) -> count * kept);
        reads.values().removeIf(count -> count < 0.5);
        hotObjects.values().forEach(flow -> flow.isHotHere &= reads.getOrDefault(flow.name, 0.0) >= HOT_READS / 2);
        hotObjects.values().removeIf(flow -> !flow.isHotHere && now - flow.popularUntil >= 0);
        hotObjects.values().forEach(flow -> flow.fade(kept));
        functions.values().forEach(flow -> flow.fade(kept));
        functions.values().removeIf(flow -> flow.cpuNanos < 1);
    }

    /** Reads a second through this node, for each object that is hot. */
    public synchronized Map<String, Double> hotObjects() {

        Map<String, Double> rates = new HashMap<>();
        hotObjects.keySet().forEach(key -> rates.put(key, readsASecond(key)));
        return rates;
    }

    private static double heaviestOf(Map<String, Flow> flows) {
        return flows.values().stream().mapToDouble(flow -> flow.cpuNanos).reduce(1, Math::max);
    }
}
