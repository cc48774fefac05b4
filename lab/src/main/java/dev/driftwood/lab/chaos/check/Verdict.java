package dev.driftwood.lab.chaos.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toCollection;
import static java.util.stream.Collectors.toList;

import dev.driftwood.lab.chaos.check.IsolationCheck.Bystanders;
import dev.driftwood.lab.chaos.history.Event;
import dev.driftwood.lab.chaos.history.Event.Call;
import dev.driftwood.lab.chaos.history.History;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Span;
import dev.driftwood.tooling.CommandException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;

/** What the checks make of a history. The violations are in order of gravity, then of time. */
public record Verdict(
        List<Violation> violations, CampaignCounts figures, List<Bystanders> bystanders, List<WitnessWait> excuses) {
    /** Of valid accepted invocations, while a majority is reachable. Failing everything is no way to pass. */
    private static final double LEAST_SUCCESS_WITH_MAJORITY = 0.999;

    /** Of all that was sent, outages included. Nor is refusing everything. */
    private static final double LEAST_SUCCESS = 0.5;

    public static Verdict on(History history) {
        return on(history, IsolationCheck.ON_TIME);
    }

    /** @param onTime how soon a call that a fault should not touch must be answered */
    static Verdict on(History history, Duration onTime) {
        Span audited = history.all(Event.Audited.class).stream()
                .map(Event.Audited::span)
                .findFirst()
                .orElseThrow(() -> new CommandException("the history has no audit: its recording did not finish"));
        List<Call> calls = history.calls();
        List<Invocation> invocations = Invocation.among(calls);
        var conditions = FaultConditions.of(history);
        var audit = new AuditCheck(audited, calls, conditions.topology());
        var deployments = new DeploymentCheck(calls);
        var violations = new ArrayList<Violation>();
        var accesses = new ArrayList<KeyAccess>();
        var commits = new ArrayList<ScriptReplay>();

        for (Invocation invocation : invocations) {
            violations.addAll(OutcomeCheck.of(invocation, conditions));
            violations.addAll(audit.of(invocation));
            deployments.of(invocation).ifPresent(violations::add);
            ScriptReplay.of(invocation).ifPresent(replay -> {
                violations.addAll(replay.violations);
                accesses.addAll(replay.accesses);
                commits.add(replay);
            });
        }
        var multipart = new MultipartCheck(calls);
        violations.addAll(multipart.violations);
        accesses.addAll(multipart.accesses);
        NavigableSet<String> keys = writtenKeys(calls, accesses);
        for (Call call : calls) {
            ReplyCheck.of(call, conditions).ifPresent(violations::add);
            ClientAccesses.of(call, keys, audit.covers(call) ? Promise.SAVED : Promise.LINEARIZABLE)
                    .forEach(accesses::add);
        }
        Map<String, List<KeyAccess>> byKey =
                accesses.stream().collect(groupingBy(KeyAccess::key, TreeMap::new, toList()));
        var atomicity = new AtomicityCheck(commits, byKey);
        byKey.forEach((key, ofKey) -> {
            violations.addAll(audit.of(key, ofKey));
            List<Violation> alone = KeyCheck.of(key, ofKey);
            violations.addAll(alone.isEmpty() ? atomicity.of(key) : alone);
        });
        violations.addAll(AtomicityCheck.orderOf(commits));
        violations.addAll(BalanceCheck.of(commits));
        violations.addAll(deployments.conflictsWithoutARival());
        List<Event.Saturation> saturations = history.all(Event.Saturation.class);
        violations.addAll(TriggerCheck.of(
                calls,
                accesses,
                span -> conditions.faultsIn(span).findAny().isEmpty()
                        && saturations.stream().noneMatch(busy -> busy.span().overlaps(span))));
        violations.addAll(TriggerCheck.lateAmong(calls, conditions, saturations));
        violations.addAll(JobCheck.of(calls, history.all(Event.Notice.class)));
        history.all(Event.Workflow.class).forEach(run -> WorkflowCheck.of(run).ifPresent(violations::add));
        violations.addAll(BucketCheck.of(calls, accesses));
        violations.addAll(LockCheck.of(invocations));
        violations.addAll(ReplicaCheck.of(history.all(Event.Replica.class), audited));
        for (Event.Incident incident : history.all(Event.Incident.class)) {
            var moment = new Span(incident.time(), incident.time());
            violations.add(new Violation(Promise.BOUNDED, incident.node(), moment, incident.what()));
        }

        List<Call> load = calls.stream().filter(call -> !audit.covers(call)).toList();
        CampaignCounts figures = CampaignCounts.of(load, history.faults().size(), invocations, conditions);
        if (!figures.withMajority().reaches(LEAST_SUCCESS_WITH_MAJORITY)) {
            violations.addAll(
                    failuresAmong(CampaignCounts.acceptedWithMajority(invocations, conditions), figures, audited));
        }
        violations.addAll(checkProgress(figures, audited));
        var isolation = new IsolationCheck(history, load, invocations, onTime);
        violations.addAll(isolation.violations());
        MemoryCheck.among(history).forEach(check -> check.violation().ifPresent(violations::add));
        violations.sort(Comparator.comparing(Violation::promise)
                .thenComparingLong(violation -> violation.span().end()));
        return new Verdict(List.copyOf(violations), figures, isolation.figures(), conditions.waits());
    }

    public boolean passed() {
        return violations.isEmpty();
    }

    private static NavigableSet<String> writtenKeys(List<Call> calls, List<KeyAccess> byFunctions) {
        Stream<String> byClients = calls.stream()
                .map(Call::request)
                .filter(Request.Put.class::isInstance)
                .map(Request::subject);
        return Stream.concat(byClients, byFunctions.stream().map(KeyAccess::key))
                .collect(toCollection(TreeSet::new));
    }

    /** Never empty, since a campaign in which nothing was accepted has made no progress either. */
    private static List<Violation> failuresAmong(List<Invocation> withMajority, CampaignCounts figures, Span audit) {
        String shortfall = "with a majority, only " + figures.withMajority() + " accepted invocations succeeded";
        if (withMajority.isEmpty()) {
            return List.of(new Violation(Promise.PROGRESS, "the campaign", audit, shortfall));
        }
        return withMajority.stream()
                .filter(invocation -> !CampaignCounts.succeeded(invocation))
                .map(invocation -> invocation.breaks(
                        Promise.PROGRESS,
                        shortfall + ". This one "
                                + invocation
                                        .outcome()
                                        .map(outcome -> "failed as " + outcome.error())
                                        .orElse("never ended")))
                .toList();
    }

    private static List<Violation> checkProgress(CampaignCounts figures, Span audit) {
        var shortfalls = new ArrayList<String>();
        if (!figures.offered().reaches(LEAST_SUCCESS)) {
            shortfalls.add("only " + figures.offered() + " valid invocations succeeded");
        }
        if (!figures.objectRequests().reaches(LEAST_SUCCESS)) {
            shortfalls.add("only " + figures.objectRequests() + " object requests got a definite answer");
        }
        return shortfalls.stream()
                .map(what -> new Violation(Promise.PROGRESS, "the campaign", audit, what))
                .toList();
    }
}
