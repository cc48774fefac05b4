package dev.driftwood.lab.chaos.check;

import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.toList;

import dev.driftwood.client.InvocationReply.Write;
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
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Optional;

/**
 * Walks an ended invocation's script beside its outcome. That shows whether the two agree, and turns the outcome into
 * accesses that are judged with everyone else's.
 */
final class ScriptReplay {
    /** One step of a run that succeeded. */
    record Performed(Step step, String key, Sight sight) {
        Action action() {
            return step.action();
        }

        /** A swap whose condition failed did not. */
        boolean wrote() {
            return action().writes() && !(action() == Action.SWAP && sight.version() == 0);
        }
    }

    private static final Sight UNTOLD = new Sight(0, 0, 0);

    final Invocation invocation;
    final List<Performed> performed = new ArrayList<>();
    final List<KeyAccess> accesses = new ArrayList<>();
    final List<Violation> violations = new ArrayList<>();

    private final Actor by;
    private final Actor writer;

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
        if (!outcome.succeeded()) {
            if (!outcome.writes().isEmpty()) {
                broke(Promise.ATOMIC, "it failed, and lists the writes " + outcome.writes());
            }
            return;
        }
        if (request.script().meantToFail()) {
            broke(Promise.RIGHT_RESULT, "it succeeded, although its script fails");
        }
        if (request.result() != null && !request.result().equals(outcome.result())) {
            broke(Promise.RIGHT_RESULT, "it printed " + outcome.result() + " instead of " + request.result());
        }
        List<Step> steps = request.script().steps();
        if (request.function().equals(Invoke.PROBE)) {
            reportOf(request, outcome).ifPresent(report -> follow(steps, report.sights()));
        } else {
            steps.stream()
                    .filter(step -> step.action().writes())
                    .forEach(step ->
                            performed.add(new Performed(step, step.keys().getFirst(), UNTOLD)));
        }
        judge(outcome.writes());
    }

    private Optional<Report> reportOf(Invoke request, Standing outcome) {
        try {
            Report report = Json.parse(outcome.result(), Report.class);
            if (request.script().author().equals(report.author())
                    && report.sights().size() == request.script().steps().size()) {
                return Optional.of(report);
            }
            broke(Promise.RIGHT_RESULT, "its result is another request's: " + outcome.result());
        } catch (CommandException _) {
            broke(Promise.RIGHT_RESULT, "its result is garbled: " + outcome.result());
        }
        return Optional.empty();
    }

    private void follow(List<Step> steps, List<Sight> sights) {
        long versionRead = 0;
        for (int i = 0; i < steps.size(); i++) {
            Step step = steps.get(i);
            if (!step.keys().isEmpty()) {
                performed.add(new Performed(step, step.keyAfterReading(versionRead), sights.get(i)));
            }
            versionRead = step.action().reads() ? sights.get(i).version() : versionRead;
        }
    }

    /** An outcome lists each key once, with its last version, in the order of the first writes. */
    private void judge(List<Write> listed) {
        List<String> written = performed.stream()
                .filter(Performed::wrote)
                .map(Performed::key)
                .distinct()
                .toList();
        if (!listed.stream().map(Write::key).toList().equals(written)) {
            broke(Promise.ONCE, "its script writes " + written + ", but it lists " + listed);
        }
        performed.stream()
                .collect(groupingBy(Performed::key, LinkedHashMap::new, toList()))
                .forEach((key, steps) -> judgeKey(
                        key,
                        steps,
                        listed.stream()
                                .filter(write -> write.key().equals(key))
                                .mapToLong(Write::version)
                                .findFirst()
                                .orElse(0)));
    }

    /** A key that it has read and then writes must still be as it first found it, or an update is lost. */
    private void judgeKey(String key, List<Performed> steps, long listedVersion) {
        long writesLeft = steps.stream().filter(Performed::wrote).count();
        long condition = Request.ALWAYS;
        long versionRead = 0;
        Optional<Performed> lastWrite = Optional.empty();
        long ownVersion = 0;
        for (Performed step : steps) {
            long told = step.sight().version();
            if (step.action().reads()) {
                condition = lastWrite.isEmpty() && condition == Request.ALWAYS ? told : condition;
                versionRead = told;
                read(step, lastWrite, ownVersion);
            } else if (step.wrote()) {
                lastWrite = Optional.of(step);
                ownVersion = --writesLeft == 0 ? listedVersion : told;
                if (told != 0 && (writesLeft == 0 ? told != listedVersion : told >= listedVersion)) {
                    broke(
                            Promise.ONCE,
                            "it was told that it wrote version %d of %s, but lists version %d"
                                    .formatted(told, key, listedVersion));
                }
                if (ownVersion != 0) {
                    write(step, ownVersion, condition, writesLeft > 0);
                    condition = Request.ALWAYS;
                } else if (listedVersion != 0 && steps.getFirst().action().reads()) {
                    // Once a run has read a key, each of its writes takes a number, even a blind one.
                    accesses.add(new KeyAccess.Draft(key, writer, listedVersion - writesLeft));
                }
            } else if (step.action() == Action.SWAP) {
                accesses.add(new Glimpse(key, by, new Sign.Failed(versionRead)));
            }
        }
    }

    /** @param ownVersion that of the last write, or zero if that was blind and it wrote the key again later */
    private void read(Performed read, Optional<Performed> lastWrite, long ownVersion) {
        Sight sight = read.sight();
        long due = lastWrite.filter(write -> write.action() != Action.DELETE).isPresent() ? ownVersion : 0;
        if (lastWrite.isPresent() && ownVersion != 0 && sight.version() != due) {
            broke(
                    Promise.FRESH,
                    "it wrote version %d of %s, then read version %d"
                            .formatted(ownVersion, read.key(), sight.version()));
        } else if (sight.version() == 0 && lastWrite.isEmpty()) {
            accesses.add(new Glimpse(read.key(), by, new Sign.Missing()));
        } else if (sight.version() != 0 && (lastWrite.isEmpty() || ownVersion != 0)) {
            accesses.add(new KeyAccess.Read(read.key(), by, sight.version(), new Digest(sight.size(), sight.crc())));
        }
    }

    private void write(Performed write, long version, long condition, boolean isDraft) {
        accesses.add(
                new KeyAccess.Write(write.key(), writer, version, changeOf(write.step(), write.sight()), condition));
        if (isDraft) {
            accesses.add(new KeyAccess.Draft(write.key(), writer, version));
        }
    }

    private static Change changeOf(Step step, Sight sight) {
        if (step.action() == Action.ADD) {
            return new Change.Replace(new Digest(sight.size(), sight.crc()));
        }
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
