package dev.driftwood.invocation.statistics;

import dev.driftwood.invocation.wire.CallCounts;
import dev.driftwood.invocation.wire.EndedInvocation;
import dev.driftwood.invocation.wire.FunctionStatistics;
import dev.driftwood.invocation.wire.StatisticsReport;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Adds up nodes' reports one at a time, so its size does not depend on how many nodes there are. Not thread-safe. */
public final class StatisticsSum {
    private final long currentMinute;
    private final Map<String, FunctionSum> functions = new HashMap<>();
    private List<EndedInvocation> recent = List.of();
    private List<EndedInvocation> failed = List.of();

    private static final class FunctionSum {
        final Map<Long, CallOutcomeCounts> minutes = new HashMap<>();
        final CallOutcomeCounts lastFiveMinutes = new CallOutcomeCounts();
        final CallOutcomeCounts lastHour = new CallOutcomeCounts();

        FunctionStatistics total() {
            FunctionStatistics.Builder total = FunctionStatistics.newBuilder();
            minutes.forEach((minute, tally) -> total.putMinutes(minute, tally.counts()));
            return total.setLastFiveMinutes(lastFiveMinutes.counts())
                    .setLastHour(lastHour.counts())
                    .build();
        }
    }

    /** @param currentMinute since 1970. Calls from a node whose clock is off are moved into the hour that ends with it */
    public StatisticsSum(long currentMinute) {
        this.currentMinute = currentMinute;
    }

    public void add(StatisticsReport report) {
        report.getFunctionsMap().forEach(this::add);
        recent = newest(recent, report.getRecentList());
        failed = newest(failed, report.getFailedList());
    }

    public StatisticsReport total() {
        StatisticsReport.Builder total = StatisticsReport.newBuilder();
        functions.forEach((name, sum) -> total.putFunctions(name, sum.total()));
        return total.addAllRecent(recent).addAllFailed(failed).build();
    }

    private void add(String name, FunctionStatistics more) {
        boolean hasRoom = functions.containsKey(name) || functions.size() < InvocationStatistics.MAX_FUNCTIONS;
        FunctionSum sum =
                functions.computeIfAbsent(hasRoom ? name : InvocationStatistics.OTHERS, _ -> new FunctionSum());
        for (Map.Entry<Long, CallCounts> minute : more.getMinutesMap().entrySet()) {
            long shown = Math.clamp(minute.getKey(), currentMinute - InvocationStatistics.MINUTES + 1, currentMinute);
            sum.minutes.computeIfAbsent(shown, _ -> new CallOutcomeCounts()).add(minute.getValue());
        }
        sum.lastFiveMinutes.add(more.getLastFiveMinutes());
        sum.lastHour.add(more.getLastHour());
    }

    private static List<EndedInvocation> newest(List<EndedInvocation> some, List<EndedInvocation> more) {
        return Stream.concat(some.stream(), more.stream())
                .sorted(Comparator.comparingLong(EndedInvocation::getEndedMillis)
                        .reversed())
                .limit(InvocationStatistics.MAX_LISTED)
                .toList();
    }
}
