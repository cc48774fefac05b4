package dev.driftwood.invocation.host;

import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.attempt.Attempt;
import dev.driftwood.invocation.attempt.EarlyStart;
import dev.driftwood.invocation.attempt.TaskRunner;
import dev.driftwood.invocation.commit.WaitingGateways;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.home.InvocationRecovery;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Numbers;
import dev.driftwood.invocation.wire.TaskReport;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.replication.map.MapCache;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * Tells homes which attempts are alive on this node. All of a home's replicas hear it, so that a new leader knows at
 * once. Most invocations are accepted with their commits, and cost nothing. One that is not accepted speaks only to its gateway, when
 * its {@link EarlyStart} says so. A task of a fork tells its parent instead.
 */
public final class AttemptHeartbeats {
    static final Rpc<Numbers, Numbers> ALIVE =
            Rpc.of("attempt.alive", TrafficClass.CONTROL, Numbers.parser(), Numbers.parser());

    public static final Duration INTERVAL = InvocationRecovery.QUIET.dividedBy(4);

    private final Transport transport;
    private final MapCache maps;
    private final WaitingGateways gateways;
    private final TaskRunner tasks;
    private final WorkerPool workers;
    private final Set<LocalAttempt> visits = ConcurrentHashMap.newKeySet();
    private final Set<InvocationNumber> due = ConcurrentHashMap.newKeySet();
    private final ContestedFunctions contested = new ContestedFunctions();
    private final LongRunLimiter longRuns;
    private final ExcusedAttempts excused = new ExcusedAttempts();

    public AttemptHeartbeats(
            Transport transport, MapCache maps, WaitingGateways gateways, TaskRunner tasks, WorkerPool workers) {
        this.workers = workers;
        longRuns = new LongRunLimiter(workers.count());
        this.tasks = tasks;
        this.transport = transport;
        this.maps = maps;
        this.gateways = gateways;
    }

    /** An attempt that hops quickly could be missed by every round, so it is looked at when it arrives, too. */
    void add(LocalAttempt localAttempt) {
        visits.add(localAttempt);
        review(localAttempt, holdsBack(localAttempt.attempt()));
    }

    void remove(LocalAttempt localAttempt) {
        visits.remove(localAttempt);
        Attempt attempt = localAttempt.attempt();
        if (attempt.isAccepted() && (localAttempt.lodger().wasEvicted() || attempt.hasMetSilence())) {
            excused.add(attempt.number());
        }
    }

    /** Whether calls of the module with this hash fill this node or its queues for keys, so that an attempt of one may be late to report. */
    boolean isCrowdedBy(String code) {
        return contested.isContested(code)
                || longRuns.isCrowdedBy(code)
                || workers.crowding().codes().contains(code);
    }

    boolean hasRivals(String code) {
        return contested.hasRivals(code);
    }

    List<LocalAttempt> visitsOf(SendId send) {
        return visits.stream()
                .filter(visit -> visit.attempt().request().getSeed() == send.seed()
                        && visit.attempt().id().equals(send.id()))
                .toList();
    }

    public int attemptsHere() {
        return visits.size();
    }

    /** Call this a few times a second, from one thread. It never waits. */
    public void send(long nowNanos) {
        List<Attempt> here = visits.stream().map(LocalAttempt::attempt).toList();
        here.forEach(Attempt::extendTurns);
        contested.review(here, nowNanos);
        workers.excuseStalls(longRuns.review(here, transport.lag().recent()));
        WorkerPool.Crowding crowding = workers.crowding();
        for (LocalAttempt localAttempt : visits) {
            Attempt attempt = localAttempt.attempt();
            review(localAttempt, crowding.holdsBack(attempt) || holdsBack(attempt));
        }

        Map<NodeId, Numbers.Builder> reports = new HashMap<>();
        Function<NodeId, Numbers.Builder> reportTo =
                holder -> reports.computeIfAbsent(holder, _ -> Numbers.newBuilder());
        for (InvocationNumber number : due.toArray(InvocationNumber[]::new)) {
            due.remove(number);
            holdersOfHome(number).forEach(holder -> reportTo.apply(holder).addNumbers(number.toWire()));
        }
        excused.undelivered(this::holdersOfHome).stream()
                .filter(notice -> !transport.isUnresponsive(notice.holder()))
                .forEach(notice -> reportTo.apply(notice.holder())
                        .addExcused(notice.number().toWire()));

        reports.forEach((holder, report) -> Thread.startVirtualThread(() -> send(holder, report.build())));
    }

    private boolean holdsBack(Attempt attempt) {
        return contested.holdsBack(attempt)
                || contested.isTooSlowForItsRivals(
                        attempt,
                        transport.lag().recent(),
                        attempt.journey().clock().nanos())
                || longRuns.holdsBack(attempt);
    }

    private List<NodeId> holdersOfHome(InvocationNumber number) {
        ClusterMap map = maps.current();
        return map.holders(map.shardFor(number.home()));
    }

    public void cancelAll() {
        visits.forEach(LocalAttempt::cancel);
    }

    private void review(LocalAttempt localAttempt, boolean isHeldBack) {
        Attempt attempt = localAttempt.attempt();
        if (attempt.task().isPresent()) {
            if (attempt.journey().takeReport(INTERVAL)) {
                Thread.startVirtualThread(() -> {
                    if (!tasks.report(attempt, TaskReport.newBuilder())) {
                        localAttempt.cancel();
                    }
                });
            }
        } else if (!attempt.isAccepted()) {
            attempt.earlyStart()
                    .review(isHeldBack, contested.awaitsCommit(attempt))
                    .ifPresent(word -> Thread.startVirtualThread(() -> claim(localAttempt, word)));
        } else if (attempt.journey().takeReport(INTERVAL)) {
            due.add(attempt.number());
        }
    }

    /** Its acceptance stands for the first report. */
    private void claim(LocalAttempt localAttempt, FirstStep first) {
        gateways.claim(localAttempt.attempt().request(), first).ifPresent(acceptance -> {
            if (acceptance.hasNumber()) {
                localAttempt.attempt().acceptedAs(InvocationNumber.of(acceptance.getNumber()));
            } else {
                localAttempt.cancel();
            }
        });
    }

    private void send(NodeId holder, Numbers report) {
        try {
            Numbers over = transport.call(holder, ALIVE, report, Deadline.after(InvocationRecovery.QUIET));
            report.getExcusedList()
                    .forEach(number ->
                            excused.delivered(new ExcusedAttempts.Notice(holder, InvocationNumber.of(number))));
            if (over.getNumbersCount() > 0) {
                cancel(over.getNumbersList().stream().map(InvocationNumber::of).collect(Collectors.toSet()));
            }
        } catch (CallFailed _) {
            // At worst, home starts an attempt that was not needed.
        }
    }

    private void cancel(Set<InvocationNumber> over) {
        visits.stream()
                .filter(localAttempt -> localAttempt.attempt().isAccepted()
                        && over.contains(localAttempt.attempt().number()))
                .forEach(LocalAttempt::cancel);
    }
}
