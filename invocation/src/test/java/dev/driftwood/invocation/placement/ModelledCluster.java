package dev.driftwood.invocation.placement;

import dev.driftwood.base.MonotonicClock;
import dev.driftwood.continuation.Effect;
import dev.driftwood.invocation.Heap;
import dev.driftwood.invocation.placement.ModelledMix.Stored;
import dev.driftwood.invocation.wire.Progress;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.PriorityQueue;
import java.util.Random;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/**
 * The mix of phones on hundreds of unequal nodes, in virtual time, placed and hedged by the real rules. Times are milliseconds.
 * It has no admission, forks or disks, and a commit is only a delay. Run {@link #main} for a table.
 */
final class ModelledCluster {
    private static final double WARM_UP = 6_000;
    private static final double MEASURED = 12_000;
    private static final Heap HEAP = new Heap(300 << 10, Duration.ZERO);
    private static final double CPU_FOR_A_PULLED_BYTE = 3e-6;
    private static final double TIME_FOR_A_PULLED_BYTE = 10e-6;

    private record Event(double at, long order, Runnable action) {}

    /** The means are for each call, and the others are shares of calls or of cores. */
    record Result(
            double busy,
            double late,
            double median,
            double p99,
            double meanQueue,
            double worstNodesQueue,
            double questions,
            double pulled,
            double hedged,
            double heavyOnSlowNodes) {}

    final class Call {
        final Stored object = mix.next();
        final double cpu = object.drawCpu(random);
        final ModelledNode gateway = anyNode();
        final double sentAt = now;
        final List<Run> runs = new ArrayList<>();
        boolean isCommitting;
        double took = Double.POSITIVE_INFINITY;
    }

    static final class Run {
        final Call call;
        ModelledNode node;
        double expectedCpu;
        double cpuLeft;
        double arrivedAt;
        double queued;
        boolean pulls;
        boolean isPlaced;

        Run(Call call) {
            this.call = call;
            node = call.gateway;
            cpuLeft = call.cpu;
        }
    }

    final Random random;
    final List<ModelledNode> nodes;
    final MonotonicClock clock = new MonotonicClock() {
        @Override
        public long nanos() {
            return (long) (now * 1e6);
        }

        @Override
        public void sleep(Duration time) {
            throw new AssertionError("no decision may wait");
        }
    };
    final ModelledMix mix;
    double now;
    long questions;

    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingDouble(Event::at).thenComparingLong(Event::order));
    private final FunctionProfiles profiles = new FunctionProfiles();
    private final List<Call> calls = new ArrayList<>();
    private final double callsInAMillisecond;
    private long order;

    /** @param load the guests' part of all that the hosts and the platform leave of the cores */
    ModelledCluster(int size, double load, long seed) {
        random = new Random(seed);
        nodes = IntStream.range(0, size)
                .mapToObj(i -> new ModelledNode(this, i))
                .toList();
        mix = new ModelledMix(nodes, random);
        callsInAMillisecond =
                load * nodes.stream().mapToDouble(ModelledNode::capacity).sum() / mix.meanCpu();
        mix.setRate(1000 * callsInAMillisecond);
    }

    static void main() {
        for (int size : List.of(24, 240, 600)) {
            for (double load : List.of(0.5, 0.8, 0.9)) {
                for (int seed = 1; seed <= 3; seed++) {
                    String result = new ModelledCluster(size, load, seed).run().toString();
                    System.out.printf(
                            Locale.ROOT, "%d %.2f %s%n", size, load, result.replaceAll("(\\.\\d{4})\\d+", "$1"));
                }
            }
        }
    }

    Result run() {
        arrive();
        stallANode();
        while (now < WARM_UP + MEASURED + 3_000) {
            Event next = events.remove();
            now = next.at();
            next.action().run();
        }
        List<Call> measured = calls.stream()
                .filter(call -> call.sentAt >= WARM_UP && call.sentAt < WARM_UP + MEASURED)
                .toList();
        double[] times =
                measured.stream().mapToDouble(call -> call.took).sorted().toArray();
        List<Call> heavy = measured.stream().filter(call -> call.cpu > 150).toList();
        return new Result(
                nodes.stream().mapToDouble(node -> node.busyTime).sum() / now / nodes.size() / ModelledNode.CORES,
                mean(measured, call -> call.took > Math.max(1000, 3 * call.cpu) ? 1 : 0),
                times[times.length / 2],
                times[times.length * 99 / 100],
                mean(measured, call -> call.runs.getFirst().queued),
                nodes.stream().mapToDouble(ModelledNode::meanQueue).max().orElseThrow(),
                (double) questions / calls.size(),
                mean(measured, call -> call.runs.getFirst().pulls ? 1 : 0),
                mean(measured, call -> call.runs.size() - 1),
                mean(heavy, call -> call.runs.getFirst().node.isSlow ? 1 : 0));
    }

    private static double mean(List<Call> calls, ToDoubleFunction<Call> figure) {
        return calls.stream().mapToDouble(figure).average().orElseThrow();
    }

    void after(double delay, Runnable action) {
        events.add(new Event(now + delay, order++, action));
    }

    ModelledNode anyNode() {
        return nodes.get(random.nextInt(nodes.size()));
    }

    /** At any moment, one node in a hundred has all but stopped for a second and a half. */
    private void stallANode() {
        anyNode().stall(1500);
        after(1500 * 100.0 / nodes.size(), this::stallANode);
    }

    private void arrive() {
        var call = new Call();
        calls.add(call);
        start(call);
        after((double) HedgeRule.FIRST_LOOK.toMillis(), () -> look(call));
        after(random.nextExponential() / callsInAMillisecond, this::arrive);
    }

    private void start(Call call) {
        var run = new Run(call);
        ModelledNode gateway = call.gateway;
        AttemptTrace trace =
                AttemptTrace.begin(new AttemptTrace.Stop("", profiles, _ -> {}, clock), call.object.code());
        call.runs.forEach(rival -> trace.avoid(rival.node.id));
        call.runs.add(run);
        var open = new Effect.Open(call.object.key());
        trace.reached(HEAP.at(open));
        var _ = gateway.placement.choose(open, HEAP, trace);
        ModelledNode leader = call.object.holders().getFirst();
        double confirming = Math.min(
                call.object.holders().get(1).delay(),
                call.object.holders().get(2).delay());
        after(leader.delay() + confirming + leader.delay(), () -> {
            Duration backlog = leader.backlog();
            after(gateway.delay(), () -> {
                gateway.view.quotes.noteWait(leader.id, backlog, clock.nanos());
                place(run, trace);
            });
        });
    }

    private void place(Run run, AttemptTrace trace) {
        Stored object = run.call.object;
        ModelledNode gateway = run.call.gateway;
        var read = new Effect.Read(object.key(), 1, 0, 64 << 10, object.bytes());
        trace.reached(HEAP.at(read));
        run.expectedCpu = (double) trace.forecast().cpuNanos() / 1e6;
        PlacementDecision decision = gateway.placement.choose(read, HEAP, trace);
        profiles.learn(object.code(), trace.leg(), new LegForecast(object.readBytes(), (long) (run.call.cpu * 1e6)));
        if (!(decision instanceof PlacementDecision.At(var id))) {
            resume(run);
            return;
        }
        ModelledNode there = nodes.get(Integer.parseInt(id.name()));
        run.node = there;
        after(4 + there.delay(), () -> {
            var receipt = there.quote().build();
            Duration added = Duration.ofNanos((long) (run.expectedCpu * 1e6 / ModelledNode.CORES));
            after(gateway.delay(), () -> gateway.view.quotes.note(id, receipt, added));
            resume(run);
        });
    }

    private void resume(Run run) {
        Stored object = run.call.object;
        run.isPlaced = true;
        run.arrivedAt = now;
        run.pulls = !run.node.hasBytes(object);
        double stall = 0;
        if (run.pulls) {
            double cpu = CPU_FOR_A_PULLED_BYTE * (double) object.readBytes();
            run.node.spend(cpu);
            object.holders().get(random.nextInt(3)).spend(cpu);
            run.node.keepIfHot(object);
            stall = 20 + Math.max(0, TIME_FOR_A_PULLED_BYTE * (double) object.readBytes() - run.call.cpu);
        }
        after(stall, () -> run.node.enqueue(run));
    }

    void commit(Run run) {
        Call call = run.call;
        call.isCommitting = true;
        double commit = 30 + 40 * random.nextExponential() + run.node.delay() + call.gateway.delay();
        after(commit, () -> {
            call.took = Math.min(call.took, now - call.sentAt);
            call.runs.forEach(loser -> loser.node.cancel(loser));
        });
    }

    private void look(Call call) {
        if (call.isCommitting) {
            return;
        }
        Run first = call.runs.getFirst();
        RecentQuotes quotes = call.gateway.view.quotes;
        double roundTrip = first.node.delay() + call.gateway.delay();
        Progress progress = roundTrip > 150 ? Progress.getDefaultInstance() : first.node.progressOf(first);
        after(Math.min(roundTrip, 150), () -> {
            Duration age = Duration.ofMillis((long) (now - call.sentAt));
            if (!call.isCommitting
                    && new HedgeRule(quotes.usualWait(), call.gateway.view.usualCpuShare())
                            .isWorthHedging(progress, age, Duration.ZERO)) {
                start(call);
            } else {
                after((double) age.toMillis() / 4, () -> look(call));
            }
        });
    }
}
