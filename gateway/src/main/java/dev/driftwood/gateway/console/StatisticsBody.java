package dev.driftwood.gateway.console;

import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.invocation.statistics.CallOutcomeCounts;
import dev.driftwood.invocation.statistics.InvocationStatistics;
import dev.driftwood.invocation.wire.CallCounts;
import dev.driftwood.invocation.wire.EndedInvocation;
import dev.driftwood.invocation.wire.FunctionStatistics;
import dev.driftwood.invocation.wire.StatisticsReport;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.ToLongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The last hour's invocations, as one caller may see them. An id is its sender's own text, and an error's message may quote an
 * object, so both are shown only to a caller who could fetch that invocation's record.
 *
 * @param lastMinute the start of the minute with which each series ends, and which is not over yet
 * @param silentNodes the calls that were sent through these are missing
 */
record StatisticsBody(
        String lastMinute,
        List<Function> functions,
        List<Invocation> recent,
        List<Invocation> failed,
        List<String> silentNodes) {

    record Function(String name, Totals lastFiveMinutes, Totals lastHour, Series minutes) {}

    record Totals(
            long succeeded,
            long failed,
            long refused,
            long medianWaitMs,
            long tailWaitMs,
            long longestWaitMs,
            long cpuMs) {}

    /** Each has one number for each minute, the oldest first. */
    record Series(List<Long> succeeded, List<Long> failed, List<Long> refused, List<Long> meanWaitMs) {}

    record Invocation(
            @Nullable String id,
            String function,
            String ended,
            long waitMs,
            @Nullable Failure error) {}

    record Failure(String code, @Nullable String message) {}

    static StatisticsBody of(StatisticsReport report, long currentMinute, List<String> silentNodes, Caller caller) {
        return new StatisticsBody(
                Instant.ofEpochSecond(TimeUnit.MINUTES.toSeconds(currentMinute)).toString(),
                report.getFunctionsMap().entrySet().stream()
                        .map(entry -> describe(entry.getKey(), entry.getValue(), currentMinute))
                        .sorted(Comparator.comparing(Function::name))
                        .toList(),
                report.getRecentList().stream()
                        .map(ended -> describe(ended, caller))
                        .toList(),
                report.getFailedList().stream()
                        .map(ended -> describe(ended, caller))
                        .toList(),
                silentNodes);
    }

    private static Function describe(String name, FunctionStatistics statistics, long currentMinute) {
        List<CallCounts> minutes = LongStream.rangeClosed(
                        currentMinute - InvocationStatistics.MINUTES + 1, currentMinute)
                .mapToObj(minute -> statistics.getMinutesOrDefault(minute, CallCounts.getDefaultInstance()))
                .toList();
        var series = new Series(
                each(minutes, CallCounts::getSucceeded),
                each(minutes, CallCounts::getFailed),
                each(minutes, CallCounts::getRefused),
                each(
                        minutes,
                        calls -> calls.getTotalWaitMillis() / Math.max(1, calls.getSucceeded() + calls.getFailed())));
        return new Function(name, totals(statistics.getLastFiveMinutes()), totals(statistics.getLastHour()), series);
    }

    private static List<Long> each(List<CallCounts> minutes, ToLongFunction<CallCounts> figure) {
        return minutes.stream().map(figure::applyAsLong).toList();
    }

    private static Totals totals(CallCounts calls) {
        return new Totals(
                calls.getSucceeded(),
                calls.getFailed(),
                calls.getRefused(),
                CallOutcomeCounts.percentileMillis(calls, 0.5),
                CallOutcomeCounts.percentileMillis(calls, 0.99),
                calls.getLongestWaitMillis(),
                Math.ceilDiv(calls.getCpuMicros(), 1000));
    }

    private static Invocation describe(EndedInvocation ended, Caller caller) {
        boolean isCallers = ended.getId().startsWith(caller.invocationPrefix());
        return new Invocation(
                isCallers ? ended.getId().substring(caller.invocationPrefix().length()) : null,
                ended.getFunction(),
                Instant.ofEpochMilli(ended.getEndedMillis()).toString(),
                ended.getWaitMillis(),
                ended.getHasFailed()
                        ? new Failure(ended.getErrorCode(), isCallers ? ended.getErrorMessage() : null)
                        : null);
    }
}
