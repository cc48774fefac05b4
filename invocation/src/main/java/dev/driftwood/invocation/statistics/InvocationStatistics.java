package dev.driftwood.invocation.statistics;

import dev.driftwood.invocation.wire.CallCounts;
import dev.driftwood.invocation.wire.EndedInvocation;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.FunctionStatistics;
import dev.driftwood.invocation.wire.StatisticsReport;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * The last hour of the invocations that were sent through this node. They are counted here, and not where they end, because
 * this node's clock stamped their sends, and because rival attempts all announce their ending here. Thread-safe.
 */
public final class InvocationStatistics {
    public static final int MINUTES = 60;

    /** Functions beyond the limit share this name, which none can have. */
    static final String OTHERS = "(others)";

    static final int MAX_FUNCTIONS = 64;
    static final int MAX_LISTED = 20;
    private static final int RECENT_MINUTES = 5;
    private static final int MAX_ERROR_CHARS = 200;
    private static final int SENDS_REMEMBERED = 8192;

    private final InstantSource clock;
    private final FunctionMeters meters;
    private final Map<String, NavigableMap<Long, CallOutcomeCounts>> minutesByFunction = new HashMap<>();
    private final Deque<EndedInvocation> recent = new ArrayDeque<>();
    private final Deque<EndedInvocation> failed = new ArrayDeque<>();

    /** The seeds of the sends that were counted last, since an ending may be heard of more than once. */
    private final SequencedSet<Long> counted = new LinkedHashSet<>();

    private long expiredAtMinute;

    public InvocationStatistics(InstantSource clock, MeterRegistry metrics) {
        meters = new FunctionMeters(metrics);
        this.clock = clock;
    }

    public void countEnded(Entry entry) {
        EndedInvocation ended = describe(entry);
        synchronized (this) {
            if (!counted.add(entry.getRequest().getSeed())) {
                return;
            }
            if (counted.size() > SENDS_REMEMBERED) {
                counted.removeFirst();
            }
            currentTally(ended.getFunction())
                    .countEnded(
                            ended.getHasFailed(),
                            ended.getWaitMillis(),
                            entry.getEnding().getCpuMicros());
            meters.count(entry);
            list(ended, recent);
            if (ended.getHasFailed()) {
                list(ended, failed);
            }
        }
    }

    /** @param function must exist, or callers could crowd the real ones out with names of their own */
    public synchronized void countRefused(String function) {
        currentTally(function).countRefused();
    }

    public StatisticsReport report() {
        StatisticsReport.Builder report = StatisticsReport.newBuilder();
        Map<String, NavigableMap<Long, CallOutcomeCounts>> functions;
        synchronized (this) {
            expire();
            functions = Map.copyOf(minutesByFunction);
            report.addAllRecent(recent).addAllFailed(failed);
        }
        // The lock is taken anew for each function, so that calls never wait for a whole report.
        functions.forEach((name, minutes) -> report.putFunctions(name, summarize(minutes)));
        return report.build();
    }

    private synchronized FunctionStatistics summarize(Map<Long, CallOutcomeCounts> minutes) {
        FunctionStatistics.Builder summary = FunctionStatistics.newBuilder();
        var lastFiveMinutes = new CallOutcomeCounts();
        var lastHour = new CallOutcomeCounts();
        minutes.forEach((minute, tally) -> {
            CallCounts counts = tally.counts();
            summary.putMinutes(
                    minute, counts.toBuilder().clearWaits().clearCpuMicros().build());
            lastHour.add(counts);
            if (minute > expiredAtMinute - RECENT_MINUTES) {
                lastFiveMinutes.add(counts);
            }
        });
        return summary.setLastFiveMinutes(lastFiveMinutes.counts())
                .setLastHour(lastHour.counts())
                .build();
    }

    private CallOutcomeCounts currentTally(String function) {
        expire();

        return minutesByFunction
                .computeIfAbsent(nameAmong(minutesByFunction.keySet(), function), _ -> new TreeMap<>())
                .computeIfAbsent(expiredAtMinute, _ -> new CallOutcomeCounts());
    }

    static String nameAmong(Set<String> counted, String function) {
        return counted.contains(function) || counted.size() < MAX_FUNCTIONS ? function : OTHERS;
    }

    /** Minutes that lie ahead go too, so the bound holds even if the clock is set back. */
    private void expire() {
        long now = TimeUnit.MILLISECONDS.toMinutes(clock.millis());
        if (now != expiredAtMinute) {
            expiredAtMinute = now;
            minutesByFunction.values().removeIf(minutes -> {
                minutes.keySet().removeIf(minute -> minute <= now - MINUTES || minute > now);
                return minutes.isEmpty();
            });
        }
    }

    private EndedInvocation describe(Entry entry) {
        long now = clock.millis();
        Fault fault = entry.getEnding().getFault();
        return EndedInvocation.newBuilder()
                .setId(entry.getRequest().getId())
                .setFunction(entry.getRequest().getCode().getFunction())
                .setEndedMillis(now)
                .setWaitMillis(Math.max(0, now - entry.getRequest().getTimeMillis()))
                .setHasFailed(entry.getEnding().hasFault())
                .setErrorCode(shortened(fault.getCode()))
                .setErrorMessage(shortened(fault.getMessage()))
                .build();
    }

    private static String shortened(String text) {
        if (text.length() <= MAX_ERROR_CHARS) {
            return text;
        }
        boolean wouldSplitPair = Character.isLowSurrogate(text.charAt(MAX_ERROR_CHARS));
        return text.substring(0, MAX_ERROR_CHARS - (wouldSplitPair ? 1 : 0)) + "…";
    }

    private static void list(EndedInvocation ended, Deque<EndedInvocation> newestFirst) {
        newestFirst.addFirst(ended);
        if (newestFirst.size() > MAX_LISTED) {
            newestFirst.removeLast();
        }
    }
}
