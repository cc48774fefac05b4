package dev.driftwood.lab.chaos.check;

import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;

import dev.driftwood.lab.chaos.check.CampaignCounts.Share;
import dev.driftwood.lab.chaos.history.Event.Call;
import dev.driftwood.lab.chaos.history.Event.Saturation;
import dev.driftwood.lab.chaos.history.Fault;
import dev.driftwood.lab.chaos.history.History;
import dev.driftwood.lab.chaos.history.Reply;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Span;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * Whether a fault stayed where it happened, and ended when it was undone: from 10 s into any fault, and between faults,
 * calls whose shards all have a majority are 99% on time.
 *
 * <p>The calls that are judged are gets, puts, deletes and the first send of each invocation, where the node that was
 * asked is not itself impaired. A refusal is not on time. Both sides of a cut into halves are judged.
 *
 * <p>The promise holds only while the surviving nodes have the CPU for their load. On one host they may not, while a node
 * that has just been started compiles its code. So calls are then left out while a survivor's cores are saturated. No
 * other time gets that excuse, and nor does a sustained outage, because a cluster can saturate itself with retries.
 *
 * <p>Calls that are left out for that, for a {@link WitnessWait} or for {@link CommitsInFlight} are counted under its name.
 */
final class IsolationCheck {
    static final Duration ON_TIME = Duration.ofSeconds(1);

    private static final long GRACE_MICROS = 10_000_000;
    private static final double LEAST_ON_TIME = 0.99;

    /** A few late calls prove nothing about a percentile, unless they are a large part of those that were judged. */
    private static final int TOLERATED_LATE_CALLS = 5;

    private static final int ALWAYS_TOLERATED_LATE_CALLS = 2;
    private static final double TOLERATED_LATE_SHARE = 0.25;

    /** A queue that built up while the cores were saturated takes a moment to drain. */
    private static final long DRAINING_MICROS = 2_000_000;

    /** For so long after its start, a node spends much of its CPU on compiling. */
    private static final long COMPILING_MICROS = 60_000_000;

    private static final String COMPILING = "saturated cores after a node's start";

    private final FaultConditions conditions;
    private final FaultConditions acrossTheCuts;
    private final CommitsInFlight inFlight;
    private final List<Saturation> saturations;
    private final Duration onTime;
    private final long loadBegan;
    private final List<Call> duringFaults = new ArrayList<>();
    private final List<Call> betweenFaults = new ArrayList<>();
    private final Map<String, List<Call>> excused = new TreeMap<>();

    /** How the calls fared that a fault should not have touched. */
    public record Bystanders(String during, Share onTime, Share succeeded) {}

    /** @param load in the order in which it was sent */
    IsolationCheck(History history, List<Call> load, List<Invocation> invocations, Duration onTime) {
        this.conditions = FaultConditions.sparingIslands(history);
        this.acrossTheCuts = FaultConditions.acrossTheCutsOf(history);
        this.saturations = history.all(Saturation.class);
        this.inFlight = new CommitsInFlight(invocations, conditions);
        this.onTime = onTime;
        this.loadBegan =
                invocations.isEmpty() ? 0 : invocations.getFirst().life().start();
        // A write waits for a closing bucket, and a program for its lock, by design.
        Set<String> closing = BucketCheck.deletedAmong(load);
        load.stream()
                .filter(ReplyCheck::isSmallObjectRequest)
                .filter(call ->
                        !closing.contains(BucketCheck.bucketOf(call.request().subject())))
                .forEach(call -> classify(call, Set.of(call.request().subject())));
        invocations.stream()
                .filter(invocation -> !invocation.takesALock())
                .forEach(invocation ->
                        invocation.sends().findFirst().ifPresent(send -> classify(send, invocation.keys())));
    }

    /** Each fault is judged alone, and then all together, since a short one has few calls. */
    List<Violation> violations() {
        List<Violation> ofEach = conditions.faults().stream()
                .flatMap(fault -> judge(fault.name(), during(fault)))
                .toList();
        return Stream.concat(
                        ofEach.isEmpty() ? judge("all faults", duringFaults) : ofEach.stream(),
                        judge("no fault", betweenFaults))
                .toList();
    }

    List<Bystanders> figures() {
        var figures = new ArrayList<Bystanders>();
        figures.add(figuresOf("no fault", betweenFaults));
        figures.add(figuresOf("all faults", duringFaults));
        conditions.faults().stream()
                .filter(Fault::sustained)
                .forEach(fault -> figures.add(figuresOf(fault.name(), during(fault))));
        excused.forEach((excuse, calls) -> figures.add(figuresOf(excuse + ", which is excused", calls)));
        return figures;
    }

    private void classify(Call call, Set<String> keys) {
        long sent = call.span().start();
        long due = sent + onTime.toNanos() / 1000;
        var recently = new Span(sent - GRACE_MICROS, due);
        FaultConditions seen =
                conditions.faultsOn(call.node(), recently).anyMatch(Fault::cutsInTwo) ? acrossTheCuts : conditions;
        boolean reads = call.request() instanceof Request.Get;
        if (hungUpEarly(call)
                || recently.start() < loadBegan
                || seen.faultsIn(recently).anyMatch(fault -> fault.span().start() > recently.start())
                || !seen.faultsOn(call.node(), recently)
                        .allMatch(fault -> fault.slowsADisk() || (reads && fault.fillsADisk()))) {
            return;
        }
        MajorityTimeline majority = reads ? seen.readable() : seen.healthy();
        List<Fault> inForce = seen.faultsIn(new Span(sent, sent)).toList();
        if (!majority.heldThroughout(recently, keys)) {
            majority.waitThatAloneStopped(recently, keys).ifPresent(wait -> excuse(call, wait.name()));
        } else if (!isOnTime(call) && inFlight.mayBlock(keys, new Span(sent, due), seen.reachable())) {
            excuse(call, CommitsInFlight.EXCUSE);
        } else if (inForce.stream().noneMatch(Fault::sustained)
                && survivorsLackedCpu(new Span(sent - DRAINING_MICROS, due))) {
            excuse(call, COMPILING);
        } else {
            (inForce.isEmpty() ? betweenFaults : duringFaults).add(call);
        }
    }

    private void excuse(Call call, String why) {
        excused.computeIfAbsent(why, _ -> new ArrayList<>()).add(call);
    }

    private boolean hungUpEarly(Call call) {
        return call.reply() instanceof Reply.Silence silence && silence.isTheClientsChoice() && isPrompt(call);
    }

    private boolean survivorsLackedCpu(Span span) {
        var lately = new Span(span.start() - COMPILING_MICROS, span.end());
        boolean someNodeIsNew =
                lately.start() < loadBegan || conditions.faultsIn(lately).anyMatch(Fault::restarts);
        return someNodeIsNew
                && saturations.stream()
                        .filter(saturation -> saturation.span().overlaps(span))
                        .flatMap(saturation -> saturation.nodes().stream())
                        .anyMatch(node -> conditions.wasFit(node, span));
    }

    private List<Call> during(Fault fault) {
        return duringFaults.stream()
                .filter(call -> fault.span().includes(call.span().start()))
                .toList();
    }

    private Stream<Violation> judge(String during, List<Call> calls) {
        Share share = Share.of(calls, this::isOnTime);
        double tolerated = Math.clamp(
                TOLERATED_LATE_SHARE * (double) share.all(), ALWAYS_TOLERATED_LATE_CALLS, TOLERATED_LATE_CALLS);
        if (share.reaches(LEAST_ON_TIME) || share.all() - share.good() <= tolerated) {
            return Stream.empty();
        }
        List<Call> missed = calls.stream()
                .filter(call -> !isOnTime(call))
                .sorted(Comparator.comparingLong(call -> call.span().start()))
                .toList();
        Map<String, Long> reasons = missed.stream()
                .collect(groupingBy(call -> succeeded(call) ? "late" : Timeline.gist(call), TreeMap::new, counting()));
        Call example = missed.get(missed.size() / 2);
        String what = "during %s, only %s calls to shards with a majority were on time. This is one of the rest: %s"
                .formatted(during, share, reasons);
        return Stream.of(new Violation(Promise.ISOLATED, example.request().subject(), example.span(), what));
    }

    private Bystanders figuresOf(String during, List<Call> calls) {
        return new Bystanders(during, Share.of(calls, this::isOnTime), Share.of(calls, IsolationCheck::succeeded));
    }

    private boolean isOnTime(Call call) {
        return succeeded(call) && isPrompt(call);
    }

    private boolean isPrompt(Call call) {
        return call.span().length().compareTo(onTime) <= 0;
    }

    /** It got the answer that it would get without a fault. That may be its function's own failure, or a conflict. */
    private static boolean succeeded(Call call) {
        return switch (call.reply()) {
            case Reply.Standing standing ->
                standing.succeeded()
                        || standing.status() == 422
                        || standing.status() == 409
                        || (standing.status() == 202 && call.request() instanceof Request.Invoke send && send.async());
            case Reply.Problem problem -> problem.status() == 404 || problem.status() == 412;
            case Reply.Silence _, Reply.NeverSent _ -> false;
            default -> true;
        };
    }
}
