package dev.driftwood.invocation.home;

import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.wire.EarlyRun;
import dev.driftwood.invocation.wire.NoteAnswer;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.Replica;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.map.KeyHash;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;

/**
 * The notes of early runs that one holder of their homes keeps in memory. {@link EarlyRunCounter} says what they are for. A note goes
 * once the replica here has a trace of its id. One whose send has been neither accepted nor refused in time is put in the log. Thread-safe.
 */
public final class EarlyRunKeeper {
    private static final Duration SWEEP_INTERVAL = Duration.ofSeconds(1);

    /** Only a run that was lost, or whose gateway was, has a note of this age. */
    private static final Duration LOGGED_AFTER = AcceptanceTimes.LATEST_PROPOSAL.plus(SWEEP_INTERVAL);

    /** By then the other holders have logged the notes that this one may have lost in a restart, or never had. */
    public static final Duration SURE_AFTER = LOGGED_AFTER.plus(InvocationDeadline.CALL_PATIENCE);

    private static final int MOST_NOTES = 16_384;

    private static final class Note {
        final EarlyRun run;
        volatile Deadline due;
        volatile boolean isLogged;

        Note(EarlyRun run, Deadline due) {
            this.run = run;
            this.due = due;
        }
    }

    private final HomeClient homes;
    private final Function<KeyHash, Optional<Replica>> replicaOf;
    private final Executor background;
    private final Map<String, Note> notes = new ConcurrentHashMap<>();
    private final Map<GroupId, Deadline> sureAt = new ConcurrentHashMap<>();
    private final AtomicBoolean isSweeping = new AtomicBoolean();

    /** @param replicaOf gives this node's replica of the shard that has a hash */
    public EarlyRunKeeper(HomeClient homes, Function<KeyHash, Optional<Replica>> replicaOf, Executor background) {
        this.homes = homes;
        this.replicaOf = replicaOf;
        this.background = background;
    }

    /** Call it a few times a second, with all the groups that have a replica here. */
    public void hold(Collection<? extends GroupId> groups, long nowNanos) {
        sureAt.keySet().retainAll(groups);
        groups.forEach(
                group -> sureAt.putIfAbsent(group, new Deadline(homes.clock(), nowNanos + SURE_AFTER.toNanos())));
    }

    public NoteAnswer.Kind keep(EarlyRun run) {
        var note = new Note(run, Deadline.after(homes.clock(), LOGGED_AFTER));
        // The table is read second, since a note leaves memory only after it has reached that.
        if (notes.putIfAbsent(run.getId(), note) != null) {
            return NoteAnswer.Kind.TAKEN;
        }
        NoteAnswer.Kind answer = askReplica(run.getId());
        if (answer == NoteAnswer.Kind.TAKEN || notes.size() > MOST_NOTES) {
            notes.remove(run.getId(), note);
            return answer == NoteAnswer.Kind.TAKEN ? answer : NoteAnswer.Kind.UNSURE;
        }
        sweepSoon();
        return answer;
    }

    /** Removes only that send's own note. */
    public void drop(EarlyRun run) {
        notes.computeIfPresent(run.getId(), (_, note) -> note.run.getSeed() == run.getSeed() ? null : note);
    }

    private NoteAnswer.Kind askReplica(String id) {
        KeyHash home = InvocationIds.homeOf(id);
        Replica replica = replicaOf.apply(home).orElse(null);
        if (replica == null) {
            return NoteAnswer.Kind.UNSURE;
        }
        try {
            return replica.read(HomeMachine.ID, (view, context) -> {
                if (!context.range().contains(home)) {
                    return NoteAnswer.Kind.UNSURE;
                } else if (new LedgerTable(view).hasNamed(id) || EarlyRuns.isNoted(view, id)) {
                    return NoteAnswer.Kind.TAKEN;
                }
                Deadline sure = sureAt.get(replica.group());
                return sure != null && sure.hasPassed() ? NoteAnswer.Kind.KEPT : NoteAnswer.Kind.UNSURE;
            });
        } catch (NotApplied _) {
            return NoteAnswer.Kind.UNSURE;
        }
    }

    private void sweepSoon() {
        if (!notes.isEmpty() && isSweeping.compareAndSet(false, true)) {
            background.execute(() -> {
                try {
                    var _ = Deadline.after(homes.clock(), SWEEP_INTERVAL).pause(SWEEP_INTERVAL);
                    notes.values().forEach(this::review);
                } finally {
                    isSweeping.set(false);
                    sweepSoon();
                }
            });
        }
    }

    private void review(Note note) {
        String id = note.run.getId();
        if (askReplica(id) == NoteAnswer.Kind.TAKEN || (note.isLogged && note.due.hasPassed())) {
            notes.remove(id, note);
        } else if (note.due.hasPassed()) {
            note.due = Deadline.after(homes.clock(), SURE_AFTER);
            background.execute(() -> log(note));
        }
    }

    private void log(Note note) {
        try {
            // A replica that lags must not add a command for each call that has been accepted.
            if (homes.find(note.run.getId()).isEmpty()) {
                var _ = homes.beginEarlyRun(note.run, InvocationDeadline.CALL_PATIENCE);
            }
            note.isLogged = true;
        } catch (HomeUnreachable _) {
            note.due = Deadline.after(homes.clock(), SWEEP_INTERVAL);
        }
    }
}
