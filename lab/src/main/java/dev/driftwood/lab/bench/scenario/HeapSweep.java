package dev.driftwood.lab.bench.scenario;

import static dev.driftwood.lab.bench.scenario.Policies.PULL;
import static dev.driftwood.lab.bench.scenario.Policies.SHIP;

import dev.driftwood.lab.bench.BenchmarkCluster;
import dev.driftwood.lab.bench.LoadRun;
import dev.driftwood.lab.bench.Traffic;
import dev.driftwood.lab.bench.report.Finding;
import dev.driftwood.lab.bench.report.Plot;
import dev.driftwood.lab.bench.report.ScenarioReport;
import dev.driftwood.lab.host.ByteSize;
import dev.driftwood.lab.load.Send;
import dev.driftwood.lab.media.Job;
import dev.driftwood.lab.media.MediaObject;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.ToDoubleFunction;
import java.util.stream.Stream;

/** Thumbnails of median photos, one at a time, by functions that hold more and more. Somewhere shipping stops paying. */
record HeapSweep(BenchmarkCluster rig, List<String> rules, ScenarioReport.Builder report) {
    private static final List<ByteSize> HEAPS = Stream.of("16k", "256k", "2m", "8m", "32m", "200m")
            .map(ByteSize::parse)
            .toList();
    /** The corpus's most popular photos all have the median size. */
    private static final int PHOTOS = 7;

    void run() {
        var waits = new LinkedHashMap<String, List<Double>>();
        Stream.concat(rules.stream(), Stream.of(SHIP, PULL)).forEach(policy -> waits.put(policy, new ArrayList<>()));
        for (ByteSize heap : HEAPS) {
            waits.forEach((policy, medians) -> {
                LoadRun run = measure(policy, heap);
                medians.add(run.all().succeeded() == PHOTOS ? run.all().waitMs().p50() : Double.POSITIVE_INFINITY);
                if (heap.equals(HEAPS.getLast()) && rules.contains(policy)) {
                    report.add(Finding.atMost(
                            "heap", policy + ": times that " + heap + " was shipped", shipments(run, heap), 0));
                }
            });
        }
        for (String rule : rules) {
            ToDoubleFunction<ByteSize> overBetter =
                    heap -> waitOf(waits, rule, heap) / Math.min(waitOf(waits, SHIP, heap), waitOf(waits, PULL, heap));
            ByteSize worst = Collections.max(HEAPS, Comparator.comparingDouble(overBetter));
            String what =
                    "%s with %s, its worst size: median wait over the better of ship and pull".formatted(rule, worst);
            report.add(Finding.atMost("heap", what, overBetter.applyAsDouble(worst), 1.15));
        }
        report.add(new Plot(
                "placement-heap",
                "Median wait for a thumbnail, ms",
                "the function's live state",
                HEAPS.stream().map(ByteSize::toString).toList(),
                true,
                waits.entrySet().stream()
                        .map(line -> new Plot.Series(line.getKey(), line.getValue()))
                        .toList()));
    }

    private LoadRun measure(String policy, ByteSize heap) {
        List<String> photos = rig.corpus().of(MediaObject.Kind.PHOTO).stream()
                .limit(PHOTOS)
                .map(MediaObject::name)
                .toList();
        List<Job> jobs = photos.stream()
                .map(photo -> new Job("thumbnail", photo, "jpg", Map.of("max_side", 320)))
                .toList();
        // New versions, or a policy would find what the one before it pulled.
        rig.store(photos);
        Policies.use(rig, policy);
        var turn = new AtomicInteger();
        var traffic = new Traffic(
                Policies.awayFromTheData(rig),
                _ -> rig.call(jobs.get(turn.getAndIncrement()), (int) (heap.bytes() / 1024)));
        return rig.trials()
                .check(policy + " with " + heap, rig.trials().custom(traffic, load -> load.oneByOne(PHOTOS)));
    }

    private static int shipments(LoadRun run, ByteSize heap) {
        return (int) run.sends().stream()
                .map(Send::reply)
                .filter(Objects::nonNull)
                .flatMap(reply -> reply.trace().stream())
                .filter(hop -> hop.placement().equals("ship") && hop.continuationBytes() >= heap.bytes())
                .count();
    }

    private static double waitOf(Map<String, List<Double>> waits, String policy, ByteSize heap) {
        return Objects.requireNonNull(waits.get(policy)).get(HEAPS.indexOf(heap));
    }
}
