package dev.driftwood.cluster.admission;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;

/** The {@link Turnstile}'s rules, with time passed in. Not thread-safe. */
final class Lines {
    static final Duration PATIENCE = Duration.ofMillis(1250);

    /** While it sheds, an impatient flow's line is this long, so that what is accepted is also on time. */
    private static final Duration SHORT_LINE = Duration.ofMillis(200);

    private static final Duration SHEDDING = Duration.ofSeconds(1);

    /** In fares. However slow the pace is at this moment, it may be only a pause. */
    private static final int LONG_LINE_FOR_EACH_CORE = 512;

    private record Waiting(long since, CompletableFuture<Boolean> verdict) {}

    private static final class Line {
        final Flow flow;
        final Queue<Waiting> waiting = new ArrayDeque<>();
        double paid;

        Line(Flow flow, double paid) {
            this.flow = flow;
            this.paid = paid;
        }
    }

    private final int cores;
    private final Pace pace;
    private final Map<Flow, Line> lines = new HashMap<>();
    private double paidByLastServed;
    private long now;
    private long sheddingUntil;

    Lines(int cores, long now) {
        this.cores = cores;
        this.now = now;
        pace = new Pace(cores, now);
        sheddingUntil = now;
    }

    /** Lets in those whose turn has come, and turns away those who have waited too long. */
    void advance(Duration lag, long time) {
        now = time;
        pace.fill(lag, now);
        lines.values().removeIf(this::expire);
        while (!lines.isEmpty()) {
            Line next = lines.values().stream()
                    .min(Comparator.comparingDouble(line -> line.paid))
                    .orElseThrow();
            if (!pace.tryTake(next.flow.fare())) {
                return;
            }
            paidByLastServed = next.paid;
            next.paid += next.flow.fare() / next.flow.shares();
            next.waiting.remove().verdict().complete(true);
            if (next.waiting.isEmpty()) {
                lines.remove(next.flow);
            }
        }
    }

    /** The verdict comes now, or from a later {@link #advance}. */
    CompletableFuture<Boolean> join(Flow flow) {
        if (lines.isEmpty() && pace.tryTake(flow.fare())) {
            return CompletableFuture.completedFuture(true);
        }
        Line line = lines.computeIfAbsent(flow, _ -> new Line(flow, paidByLastServed + flow.fare() / flow.shares()));
        if (line.waiting.size() * flow.fare() > longestFor(flow)) {
            shed();
            return CompletableFuture.completedFuture(false);
        }
        var waiting = new Waiting(now, new CompletableFuture<>());
        line.waiting.add(waiting);
        return waiting.verdict();
    }

    boolean tryJump(Flow flow) {
        return pace.tryBorrow(flow.fare());
    }

    boolean isEmpty() {
        return lines.isEmpty();
    }

    private double longestFor(Flow flow) {
        if (flow.isPatient()) {
            // Each has a connection of its own, and those are limited.
            return Double.POSITIVE_INFINITY;
        }
        return now - sheddingUntil < 0
                ? pace.faresIn(SHORT_LINE) / lines.size()
                : Math.max(LONG_LINE_FOR_EACH_CORE * cores, pace.faresIn(PATIENCE));
    }

    /** Returns whether nobody is left. */
    private boolean expire(Line line) {
        while (!line.waiting.isEmpty() && now - line.waiting.element().since() >= PATIENCE.toNanos()) {
            line.waiting.remove().verdict().complete(false);
            shed();
        }
        return line.waiting.isEmpty();
    }

    private void shed() {
        sheddingUntil = now + SHEDDING.toNanos();
    }
}
