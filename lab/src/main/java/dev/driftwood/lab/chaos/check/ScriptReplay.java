package dev.driftwood.lab.chaos.check;

import dev.driftwood.lab.Json;
import dev.driftwood.lab.LabException;
import dev.driftwood.lab.chaos.check.KeyAccess.Actor;
import dev.driftwood.lab.chaos.check.KeyAccess.Change;
import dev.driftwood.lab.chaos.check.KeyAccess.Glimpse;
import dev.driftwood.lab.chaos.check.KeyAccess.Sign;
import dev.driftwood.lab.chaos.history.Digest;
import dev.driftwood.lab.chaos.history.Reply.Standing;
import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Request.Invoke;
import dev.driftwood.lab.chaos.history.Script.Action;
import dev.driftwood.lab.chaos.history.Script.Report;
import dev.driftwood.lab.chaos.history.Script.Sight;
import dev.driftwood.lab.chaos.history.Script.Step;
import dev.driftwood.lab.chaos.history.Value;
import dev.driftwood.lab.client.InvocationReply.Write;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;

/**
 * Walks an ended invocation's script beside its outcome. That shows whether the two agree, and turns the outcome into
 * accesses that are judged with everyone else's.
 */
final class ScriptReplay {
    private static final Set<String> SCRIPTED_FAILURES = Set.of("scripted", "trap");

    final List<KeyAccess> accesses = new ArrayList<>();
    final List<Violation> violations = new ArrayList<>();

    private final Invocation invocation;
    private final Actor by;
    private final Actor writer;
    private final Deque<Write> listed;
    private final Map<String, Long> ownVersions = new HashMap<>();

    /** Where rivals shared the key and no reply says which won, the one that fits the outcome best did. */
    static Optional<ScriptReplay> of(Invocation invocation) {
        return invocation
                .outcome()
                .filter(_ -> !invocation.takesALock())
                .flatMap(outcome -> invocation.winners().stream()
                        .map(request -> new ScriptReplay(invocation, request, outcome))
                        .min(Comparator.comparingInt(replay -> replay.violations.size())));
    }

    private ScriptReplay(Invocation invocation, Invoke request, Standing outcome) {
        this.invocation = invocation;
        this.by = new Actor(invocation.id(), invocation.life(), Promise.FRESH);
        this.writer = new Actor(invocation.id(), invocation.timeToWrite(), Promise.FRESH);
        this.listed = new ArrayDeque<>(outcome.writes());
        if (outcome.succeeded() && request.script().meantToFail()) {
            broke(Promise.RIGHT_RESULT, "it succeeded, although its script fails");
        }
        if (outcome.succeeded() && request.result() != null && !request.result().equals(outcome.result())) {
            broke(Promise.RIGHT_RESULT, "it printed " + outcome.result() + " instead of " + request.result());
        }
        if (outcome.succeeded() && request.function().equals(Invoke.PROBE)) {
            reportOf(request, outcome)
                    .ifPresent(report -> follow(request.script().steps(), report.sights()));
        } else {
            boolean failedAsScripted =
                    request.script().meantToFail() && SCRIPTED_FAILURES.contains(outcome.errorCode());
            followBlind(request.script().steps(), outcome.succeeded() || failedAsScripted);
        }
        if (!listed.isEmpty()) {
            broke(Promise.ONCE, "it lists writes that its script does not make: " + listed);
        }
    }

    private Optional<Report> reportOf(Invoke request, Standing outcome) {
        try {
            Report report = Json.parse(outcome.result(), Report.class);
            if (request.script().author().equals(report.author())
                    && report.sights().size() == request.script().steps().size()) {
                return Optional.of(report);
            }
            broke(Promise.RIGHT_RESULT, "its result is another request's: " + outcome.result());
        } catch (LabException _) {
            broke(Promise.RIGHT_RESULT, "its result is garbled: " + outcome.result());
        }
        return Optional.empty();
    }

    private void follow(List<Step> steps, List<Sight> sights) {
        long versionRead = 0;
        for (int i = 0; i < steps.size(); i++) {
            Step step = steps.get(i);
            Sight sight = sights.get(i);
            if (step.action().reads()) {
                read(step.keyAfterReading(versionRead), sight);
                versionRead = sight.version();
            } else if (step.action().writes()) {
                write(step, versionRead, sight);
            }
        }
    }

    private void read(String key, Sight sight) {
        long own = ownVersions.getOrDefault(key, 0L);
        // Whether a missing object was rightly missing is judged with the key's deletes.
        if (sight.version() != 0 && sight.version() < own) {
            broke(
                    Promise.FRESH,
                    "it wrote version %d of %s, then read version %d".formatted(own, key, sight.version()));
        }
        accesses.add(
                sight.version() == 0
                        ? new Glimpse(key, by, new Sign.Missing(own))
                        : new KeyAccess.Read(key, by, sight.version(), new Digest(sight.size(), sight.crc())));
    }

    private void write(Step step, long versionRead, Sight sight) {
        String key = step.keyAfterReading(versionRead);
        long condition = step.action() == Action.SWAP ? versionRead : Request.ALWAYS;
        if (step.action() == Action.DELETE || step.action() == Action.PUT) {
            if (!takeListed(step, condition)) {
                broke(Promise.ONCE, "it succeeded without listing its " + step.action() + " of " + key);
            }
        } else if (step.action() == Action.SWAP && sight.version() == 0) {
            accesses.add(new Glimpse(key, by, new Sign.Failed(condition)));
        } else if (new Write(key, sight.version()).equals(listed.peek())) {
            takeListed(step, condition);
        } else {
            broke(
                    Promise.ONCE,
                    "it was told that it wrote version %d of %s, but the next write that it lists is %s"
                            .formatted(sight.version(), key, listed.peek()));
        }
    }

    /** Without a report, the listed writes must still be the script's first ones, or all of them if it ran to its end. */
    private void followBlind(List<Step> steps, boolean ranToItsEnd) {
        for (Step step : steps) {
            if (step.action().fails()) {
                return;
            }
            if (step.action().writes() && !takeListed(step, Request.ALWAYS) && step.action() != Action.SWAP) {
                if (ranToItsEnd) {
                    broke(Promise.ONCE, "it ran to its end without listing its write to " + step.keys());
                }
                return;
            }
        }
    }

    private boolean takeListed(Step step, long condition) {
        Write write = listed.peek();
        if (write == null || !step.keys().contains(write.key())) {
            return false;
        }
        listed.remove();
        Long earlier = ownVersions.put(write.key(), write.version());
        if (earlier != null && earlier >= write.version()) {
            broke(Promise.LINEARIZABLE, "its writes to " + write.key() + " took effect out of order");
        }
        accesses.add(new KeyAccess.Write(write.key(), writer, write.version(), changeOf(step), condition));
        return true;
    }

    private static Change changeOf(Step step) {
        if (step.action() == Action.DELETE) {
            return new Change.Remove();
        }
        if (step.label() == null) {
            return new Change.Replace(null);
        }
        var value = new Value(step.label());
        return step.action() == Action.APPEND ? new Change.Append(value) : new Change.Replace(Digest.of(value.bytes()));
    }

    private void broke(Promise promise, String what) {
        violations.add(invocation.breaks(promise, what));
    }
}
