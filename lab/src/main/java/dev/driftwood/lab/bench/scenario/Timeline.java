package dev.driftwood.lab.bench.scenario;

import dev.driftwood.lab.bench.LoadRun;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.bench.report.Plot;
import dev.driftwood.lab.load.Send;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/** A run second by second, for benchmarks in which something happens part of the way through. */
record Timeline(LoadRun run) {
    private static final Duration LONGEST_WAIT = Duration.ofSeconds(30);

    /** A call that nobody waits for is looked up just before the 30 s within which it must end. */
    static final Duration LOOK_AFTER = Duration.ofMillis(29_500);

    static List<String> labels(int seconds) {
        return IntStream.range(0, seconds).mapToObj(Integer::toString).toList();
    }

    /** Replies a second of this kind, between two seconds of the run. */
    double rate(Predicate<Send> kind, int from, int to) {
        long count = run.sends().stream()
                .filter(send -> send.endedWithin(Duration.ofSeconds(from), Duration.ofSeconds(to)))
                .filter(kind)
                .count();
        return (double) count / (to - from);
    }

    /** Of the calls that were due from this second on, the percentage that was on time. */
    double percentOnTimeFrom(int second) {
        return percentOnTime(second, Integer.MAX_VALUE);
    }

    double percentOnTime(int from, int to) {
        return percent(Send::onTime, from, to);
    }

    private double percent(Predicate<Send> kind, int from, int to) {
        List<Send> due = run.sends().stream()
                .filter(send -> send.due().toSeconds() >= from && send.due().toSeconds() < to)
                .toList();
        return 100.0 * due.stream().filter(kind).count() / due.size();
    }

    /** Of the calls that were due in a window of so many seconds, the lowest percentage of this kind. */
    double worstPercent(Predicate<Send> kind, int window, int from, int to) {
        return IntStream.rangeClosed(from, to - window)
                .mapToDouble(second -> percent(kind, second, second + window))
                .min()
                .orElseThrow();
    }

    /** Counts the calls that were not refused, and yet did not succeed within the 30 s that an outcome may take. */
    Finding failedOrLate(String row) {
        long count = run.sends().stream()
                .filter(send -> !send.state().equals("refused"))
                .filter(send -> !send.succeeded() || send.took().compareTo(LONGEST_WAIT) > 0)
                .count();
        return Finding.atMost(row, "calls failed, or had no outcome within 30 s", (double) count, 0);
    }

    Plot.Series series(String name, Predicate<Send> kind, int seconds) {
        return new Plot.Series(
                name,
                IntStream.range(0, seconds).mapToObj(s -> rate(kind, s, s + 1)).toList());
    }
}
