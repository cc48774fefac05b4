package dev.driftwood.lab.bench;

import static java.util.stream.Collectors.collectingAndThen;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.driftwood.base.Deadline;
import dev.driftwood.lab.load.InvocationWorkload;
import dev.driftwood.lab.load.RateSearch;
import dev.driftwood.lab.load.Send;
import dev.driftwood.lab.load.Tally;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The kinds of run that benchmarks are made of, and the record of all that were made. */
public final class BenchmarkTrials {
    /** Enough to keep every core busy while others wait for their commits. */
    private static final int CLIENTS_FOR_A_CORE = 3;

    private static final Duration WARM_UP_ROUND = Duration.ofSeconds(15);
    /** Compiling one large method stalls the gains for a round or two. */
    private static final int ROUNDS_COMPARED = 3;

    private static final double STILL_WARMING = 1.03;

    /** Throughput is too noisy to show the last few percent. The compilers of a warm node still take about 1%. */
    private static final double STEADY_JIT_SHARE = 0.02;
    /** A closed loop fills its queues in the first of so many parts, which does not count. */
    private static final int RAMP_PARTS = 5;

    private final BenchmarkPlan plan;
    private final int cores;
    private final Supplier<Optional<KernelCounters>> usage;
    private final AtomicLong freshSeed;
    private final List<LoadRun> runs = new CopyOnWriteArrayList<>();
    private boolean steady;

    BenchmarkTrials(BenchmarkPlan plan, int cores, Supplier<Optional<KernelCounters>> usage) {
        this.plan = plan;
        this.cores = cores;
        this.usage = usage;
        this.freshSeed = new AtomicLong(plan.corpus().seed());
    }

    /** Load whose outputs have not been checked yet. Checking waits, so that it disturbs no other load. */
    public record Unchecked(
            InvocationWorkload workload,
            @Nullable Double rate,
            Duration length,
            List<Send> sends,
            Optional<KernelCounters> used) {}

    public List<LoadRun> runs() {
        return List.copyOf(runs);
    }

    public int saturatingClients() {
        return cores * CLIENTS_FOR_A_CORE;
    }

    /**
     * Compiling the codecs takes a small node minutes, so this goes on in rounds until they stop improving and the JIT
     * compilers have gone quiet. It has one client a core, to leave the compiler room.
     */
    public void warmUp(Traffic traffic) {
        warmUp(traffic, cores);
    }

    /** Short calls spend most of their time waiting, so it takes more clients to exercise their code. */
    public void warmUp(Traffic traffic, int clients) {
        plan.progress()
                .accept("warming up until steady, for at most "
                        + plan.timing().warmUp().toSeconds() + " s");
        Deadline end = Deadline.after(plan.timing().warmUp());
        var work = new ArrayList<Double>();

        steady = false;
        while (!steady && !end.hasPassed()) {
            Duration round = end.atMost(WARM_UP_ROUND).remaining();
            LoadRun run = settle("warm-up", traffic, clients, round);
            work.addFirst(run.nativeCores());
            steady = work.size() >= 2 * ROUNDS_COMPARED
                    && run.jitShare() <= STEADY_JIT_SHARE
                    && sumOfRounds(work, 0) <= STILL_WARMING * sumOfRounds(work, ROUNDS_COMPARED);
        }
    }

    /** Load that gives no figure: one client a core, with calls that no measured run will draw. */
    public LoadRun settle(String phase, Traffic traffic, Duration length) {
        return settle(phase, traffic, cores, length);
    }

    private LoadRun settle(String phase, Traffic traffic, int clients, Duration length) {
        return check(
                phase, send(traffic, freshSeed.incrementAndGet(), null, length, it -> it.closedLoop(clients, length)));
    }

    /** Throughput with every core, or else every link, busy. */
    public LoadRun saturate(String phase, Traffic traffic) {
        return check(
                phase, closedLoop(traffic, saturatingClients(), plan.timing().measure()));
    }

    /** The run at the highest rate that held, if any did. See {@link RateSearch}. */
    public Optional<LoadRun> goodput(String label, Traffic traffic, double saturated) {
        return goodput(
                label, traffic, saturated, plan.timing().probe(), plan.timing().measure());
    }

    /** The same, with probes and confirming runs of these lengths. */
    public Optional<LoadRun> goodput(
            String label, Traffic traffic, double saturated, Duration probe, Duration confirm) {

        var search = new RateSearch(
                plan.timing().probes(),
                rate -> keepsUp(label + "probe", traffic, rate, probe),
                rate -> keepsUp(label + "confirm", traffic, rate, confirm));
        return saturated > 0 && search.around(saturated).isPresent() ? Optional.of(runs.getLast()) : Optional.empty();
    }

    /** Each of these draws the same calls, so that two differ by what is compared and not by luck. */
    public Unchecked closedLoop(Traffic traffic, int clients, Duration length) {
        return send(traffic, plan.corpus().seed(), null, length, it -> it.closedLoop(clients, length));
    }

    /** Each of these draws the same arrivals and calls, for the same reason. */
    public Unchecked openLoop(Traffic traffic, double rate, Duration length) {
        return send(traffic, plan.corpus().seed(), rate, length, it -> it.openLoop(rate, length));
    }

    /** Load of another shape, which counts until its last reply. */
    public Unchecked custom(Traffic traffic, Function<InvocationWorkload, List<Send>> load) {
        return send(traffic, plan.corpus().seed(), null, Duration.ZERO, load);
    }

    /** Checks every output, and records the run. */
    public LoadRun check(String phase, Unchecked load) {
        return check(phase, load, List.of());
    }

    /** @param alsoWrong what the caller found by comparing the calls with something else that happened */
    public LoadRun check(String phase, Unchecked load, List<String> alsoWrong) {
        List<Send> sends = load.sends();
        List<String> wrong = Stream.concat(load.workload().findFaults(sends).stream(), alsoWrong.stream())
                .toList();
        boolean closed = load.rate() == null && load.length().isPositive();
        Duration last = sends.stream().map(Send::ended).max(Duration::compareTo).orElse(Duration.ZERO);
        // An open loop counts until its last reply, so that a backlog is never throughput. A closed loop counts while
        // all its clients are busy, since its tail is longest for the slowest cluster.
        Duration from = closed ? load.length().dividedBy(RAMP_PARTS) : Duration.ZERO;
        Duration to = closed || last.compareTo(load.length()) < 0 ? load.length() : last;
        long counted = sends.stream()
                .filter(send -> send.succeeded() && send.endedWithin(from, to))
                .count();
        double seconds = Math.max(1, to.minus(from).toNanos()) / 1e9;
        var run = new LoadRun(
                phase,
                seconds,
                load.rate(),
                Math.max(0, counted - wrong.size()) / seconds,
                wrong,
                Tally.of(sends),
                sends.stream()
                        .collect(groupingBy(
                                send -> send.call().function(), TreeMap::new, collectingAndThen(toList(), Tally::of))),
                load.used().orElse(null),
                sends);
        runs.add(run);
        plan.progress().accept(run.summary());
        return run;
    }

    boolean isSteady() {
        return steady;
    }

    /** One run at that rate, with calls that no other run draws. */
    public boolean keepsUp(String phase, Traffic traffic, double rate, Duration length) {
        Unchecked load = send(traffic, freshSeed.incrementAndGet(), rate, length, it -> it.openLoop(rate, length));
        return check(phase, load).all().keptUp();
    }

    private Unchecked send(
            Traffic traffic,
            long seed,
            @Nullable Double rate,
            Duration length,
            Function<InvocationWorkload, List<Send>> load) {
        var workload =
                new InvocationWorkload(traffic.nodes(), traffic.balancing(), traffic.mix(), new SplittableRandom(seed));
        if (plan.plainKeys()) {
            workload.usePlainKeys();
        }
        Optional<KernelCounters> before = usage.get();
        List<Send> sends = load.apply(workload);
        return new Unchecked(workload, rate, length, sends, usage.get().flatMap(after -> before.map(after::since)));
    }

    private static double sumOfRounds(List<Double> work, int first) {
        return work.subList(first, first + ROUNDS_COMPARED).stream()
                .mapToDouble(Double::doubleValue)
                .sum();
    }
}
