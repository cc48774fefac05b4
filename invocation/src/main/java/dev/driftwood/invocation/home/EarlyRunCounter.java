package dev.driftwood.invocation.home;

import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.wire.EarlyRun;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.NoteAnswer;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.replication.map.KeyHash;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Lets an id run only once before it is accepted. A run that kills its node leaves no other trace, and could do so for each resend.
 *
 * <p><b>Why the note of that run is not lost with its victim.</b> A majority of home's holders, and at least two, keep it in memory
 * ({@link EarlyRunKeeper}). The run kills one node, and the keeper that is left puts the note in the log ({@link EarlyRuns}). Until then
 * the victim's next process does not count in a majority, so a later send meets the other. Where no such majority answers, the note is
 * logged before the run. So it is before the run gets a copy that could kill a second node: a hedge, a task, or a continuation in doubt.
 */
public record EarlyRunCounter(HomeClient homes, Holders holders) {
    /** Then the other holders are asked too. */
    private static final Duration PATIENCE_WITH_THE_FIRST = Duration.ofMillis(50);

    public static final Duration PATIENCE = Duration.ofSeconds(1);

    /** The way to each node's {@link EarlyRunKeeper}. */
    public interface Holders {
        /** With these, every note is logged. */
        Holders NONE = _ -> List.of();

        /** Those that are likeliest to answer come first. */
        List<Holder> of(KeyHash home);
    }

    /** Neither call blocks. */
    public interface Holder {
        /** One that cannot be reached within {@link #PATIENCE} is unsure. */
        CompletableFuture<NoteAnswer.Kind> keep(EarlyRun run);

        /** It may be lost. At worst, the id's next send is accepted before it runs. */
        void drop(EarlyRun run);
    }

    enum Count {
        /** The id has had its early run, or has been accepted. */
        NONE,
        IN_MEMORY,
        IN_THE_LOG
    }

    Count count(Request request, Deadline deadline) throws HomeUnreachable {
        EarlyRun run = homes.earlyRunOf(request);
        NoteAnswer.Kind answer = askHolders(run, deadline.atMost(PATIENCE));
        if (answer == NoteAnswer.Kind.KEPT) {
            return Count.IN_MEMORY;
        } else if (answer == NoteAnswer.Kind.UNSURE && log(run, deadline)) {
            return Count.IN_THE_LOG;
        }
        drop(run);
        return Count.NONE;
    }

    /** For a send that is refused, and whose attempt is known to be alive. Returns the id's entry, as a look-up does. */
    public Optional<Entry> takeBack(String id, long seed, boolean mayBeOnItsWayToTheLog) throws HomeUnreachable {
        EarlyRun run = EarlyRun.newBuilder().setId(id).setSeed(seed).build();
        drop(run);
        return homes.endEarlyRun(run, mayBeOnItsWayToTheLog);
    }

    private boolean log(EarlyRun run, Deadline deadline) throws HomeUnreachable {
        try {
            return homes.beginEarlyRun(run, deadline.remaining());
        } catch (HomeUnreachable e) {
            if (e.isForLackOfRoom()) {
                // The send can still join an earlier one.
                return false;
            }
            drop(run);
            throw e;
        }
    }

    private void drop(EarlyRun run) {
        holders.of(InvocationIds.homeOf(run.getId())).forEach(holder -> holder.drop(run));
    }

    private NoteAnswer.Kind askHolders(EarlyRun run, Deadline deadline) {
        List<Holder> all = holders.of(InvocationIds.homeOf(run.getId()));
        int needed = Math.max(2, all.size() / 2 + 1);
        if (all.size() < needed) {
            return NoteAnswer.Kind.UNSURE;
        }
        var poll = new Poll(needed, all.size());
        all.subList(0, needed).forEach(holder -> poll.add(holder.keep(run)));
        var _ = deadline.atMost(PATIENCE_WITH_THE_FIRST).awaitDone(poll.firstNews);
        if (!poll.outcome.isDone()) {
            all.subList(needed, all.size()).forEach(holder -> poll.add(holder.keep(run)));
        }
        return deadline.awaitDone(poll.outcome) ? poll.outcome.join() : NoteAnswer.Kind.UNSURE;
    }

    private static final class Poll {
        final CompletableFuture<NoteAnswer.Kind> outcome = new CompletableFuture<>();

        /** Done with the outcome, or once the first holders cannot give one. */
        final CompletableFuture<Boolean> firstNews = new CompletableFuture<>();

        private final int needed;
        private int kept;
        private int unheard;

        Poll(int needed, int holders) {
            this.needed = needed;
            unheard = holders;
        }

        void add(CompletableFuture<NoteAnswer.Kind> answer) {
            var _ = answer.thenAccept(this::hear);
        }

        private synchronized void hear(NoteAnswer.Kind answer) {
            unheard--;
            if (answer == NoteAnswer.Kind.TAKEN || (answer == NoteAnswer.Kind.KEPT && ++kept == needed)) {
                outcome.complete(answer);
            } else if (unheard == 0) {
                outcome.complete(NoteAnswer.Kind.UNSURE);
            }
            if (outcome.isDone() || answer == NoteAnswer.Kind.UNSURE) {
                firstNews.complete(true);
            }
        }
    }
}
