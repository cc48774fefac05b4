package dev.driftwood.lab.bench.report;

import dev.driftwood.lab.bench.LoadRun;
import java.util.List;
import java.util.function.ToLongFunction;

/** Counts over all of a benchmark's runs, the overloaded ones included. */
public record Totals(
        long outputsChecked, long wrong, long refused, long failed, long unsettled, List<String> wrongExamples) {
    private static final int EXAMPLES = 10;

    public static Totals of(List<LoadRun> runs) {
        return new Totals(
                sum(runs, run -> run.all().succeeded()),
                sum(runs, run -> run.wrong().size()),
                sum(runs, run -> run.all().refused()),
                sum(runs, run -> run.all().failed()),
                sum(runs, run -> run.all().unsettled()),
                runs.stream()
                        .flatMap(run -> run.wrong().stream())
                        .limit(EXAMPLES)
                        .toList());
    }

    private static long sum(List<LoadRun> runs, ToLongFunction<LoadRun> count) {
        return runs.stream().mapToLong(count).sum();
    }
}
