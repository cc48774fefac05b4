package dev.driftwood.lab.load;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.driftwood.client.InvocationReply;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * What came of some sends.
 *
 * @param reused successes that took over the computing of an identical call
 * @param unsettled those that were answered {@code pending} or {@code unknown}, or not at all
 * @param errors how often each error code came
 * @param waitMs of the successes
 * @param lagMs how late the generator itself sent
 * @param nativeCpuMs the mean for a call
 * @param guestCpuMs the mean for a success
 */
public record Tally(
        int sent,
        long onTime,
        long succeeded,
        long reused,
        long refused,
        long failed,
        long unsettled,
        SortedMap<String, Long> errors,
        Spread waitMs,
        Spread lagMs,
        double nativeCpuMs,
        double guestCpuMs) {
    private static final int PERCENT_ON_TIME = 99;

    public record Spread(double p50, double p90, double p99, double max) {
        public static Spread of(Stream<Duration> times) {
            double[] sorted = times.mapToDouble(Tally::millis).sorted().toArray();
            return new Spread(at(sorted, 0.5), at(sorted, 0.9), at(sorted, 0.99), at(sorted, 1));
        }

        private static double at(double[] sorted, double share) {
            return sorted.length == 0 ? 0 : sorted[(int) Math.ceil(share * sorted.length) - 1];
        }
    }

    public static Tally of(List<Send> sends) {
        long succeeded = count(sends, "succeeded");
        long refused = count(sends, "refused");
        long failed = count(sends, "failed");
        return new Tally(
                sends.size(),
                sends.stream().filter(Send::onTime).count(),
                succeeded,
                sends.stream()
                        .map(Send::reply)
                        .filter(reply ->
                                reply != null && reply.json().path("reused").asBoolean())
                        .count(),
                refused,
                failed,
                sends.size() - succeeded - refused - failed,
                sends.stream()
                        .map(Send::reply)
                        .filter(Objects::nonNull)
                        .map(InvocationReply::errorCode)
                        .filter(code -> !code.isEmpty())
                        .collect(groupingBy(code -> code, TreeMap::new, counting())),
                Spread.of(sends.stream().filter(Send::succeeded).map(Send::took)),
                Spread.of(sends.stream().map(Send::lag)),
                sends.stream()
                        .mapToDouble(send -> millis(send.call().nativeCpu()))
                        .average()
                        .orElse(0),
                sends.stream()
                        .filter(Send::succeeded)
                        .mapToDouble(send -> millis(send.guestCpu()))
                        .average()
                        .orElse(0));
    }

    /** Whether 99% of all that were due were on time. A refusal is not on time. */
    public boolean keptUp() {
        return sent > 0 && onTime * 100 >= (long) sent * PERCENT_ON_TIME;
    }

    private static long count(List<Send> sends, String state) {
        return sends.stream().filter(send -> send.state().equals(state)).count();
    }

    private static double millis(Duration time) {
        return Math.round(time.toNanos() / 1e4) / 100.0;
    }
}
