package dev.driftwood.lab.scale;

import dev.driftwood.tooling.CommandException;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentSkipListMap;

/**
 * What came of the invocations that were due in one step. Times run from when each was due, so that a stalled client
 * makes the cluster look worse and never better. Any thread may add to it.
 *
 * @param endings how many ended in each way: {@link #ON_TIME}, {@link #LATE}, or a state with its error code
 * @param waits of the successes
 * @param lags how late the client itself sent
 */
public record Score(Step step, SortedMap<String, Long> endings, Waits waits, Waits lags) {
    static final String ON_TIME = "on time";
    static final String LATE = "late";

    static final String HEADING = "offered/s     s  on time/s  on time  succeeded   p50 ms   p99 ms   max ms  lag p99";

    static Score of(Step step) {
        return new Score(step, new ConcurrentSkipListMap<>(), new Waits(), new Waits());
    }

    void count(String ending) {
        endings.merge(ending, 1L, Long::sum);
    }

    Score plus(Score other) {
        if (!step.equals(other.step)) {
            throw new CommandException("the parts ran different steps: " + step + " and " + other.step);
        }
        var sum = new TreeMap<>(endings);
        other.endings.forEach((ending, count) -> sum.merge(ending, count, Long::sum));
        return new Score(step, sum, waits.plus(other.waits), lags.plus(other.lags));
    }

    public long due() {
        return endings.values().stream().mapToLong(Long::longValue).sum();
    }

    public long onTime() {
        return endings.getOrDefault(ON_TIME, 0L);
    }

    public long succeeded() {
        return onTime() + endings.getOrDefault(LATE, 0L);
    }

    /** A row under {@link #HEADING}. */
    String row() {
        var others = new TreeMap<>(endings);
        others.remove(ON_TIME);
        double percent = 100.0 / (double) Math.max(1, due());
        return "%9d %5d %10.0f %7.2f%% %9.2f%% %8.0f %8.0f %8.0f %8.0f  %s"
                .formatted(
                        step.perSecond(),
                        step.seconds(),
                        (double) onTime() / step.seconds(),
                        (double) onTime() * percent,
                        (double) succeeded() * percent,
                        waits.millisAt(50),
                        waits.millisAt(99),
                        waits.millisAt(100),
                        lags.millisAt(99),
                        others.isEmpty() ? "" : others);
    }
}
