package dev.driftwood.invocation.home.v37;

import dev.driftwood.invocation.delivery.TriggerDeliveries;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.wire.AppliedWrite;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.V37Close;
import dev.driftwood.invocation.wire.V37Fail;
import dev.driftwood.invocation.wire.V37FinalWrite;
import dev.driftwood.invocation.wire.V37Finish;
import dev.driftwood.invocation.wire.V37Inheritance;
import dev.driftwood.invocation.wire.V37Intend;
import dev.driftwood.invocation.wire.V37Intent;
import dev.driftwood.invocation.wire.V37Suspend;
import dev.driftwood.invocation.wire.V37Suspension;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.Table;
import dev.driftwood.store.shard.ObjectMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;

/**
 * The commands that only format V37 has. Their effect on the table must never change. Only Close and Fail are still sent, so the
 * others need no verdict.
 *
 * <pre>
 *   accept --> intent 0 --> intent 1 --> ... --> finish
 *          \___________\____________\___________ close --> fail
 * </pre>
 *
 * Each intent carries the result of the write before it, so only the last can be unsettled. Closing freezes the intents, but for
 * home's own, which delete {@link AbandonedLocks}.
 */
final class V37Ledger {
    static final Set<Command.KindCase> KINDS = Set.of(
            Command.KindCase.V37_INTEND,
            Command.KindCase.V37_FINISH,
            Command.KindCase.V37_CLOSE,
            Command.KindCase.V37_FAIL,
            Command.KindCase.V37_SUSPEND,
            Command.KindCase.V37_RESUME);

    private static final long MAX_SUSPENDED_MICROS = 2_000_000;
    private static final long REPLAY_OVERHEAD_MICROS = 80_000;
    private static final int MAX_SUCCESSORS = 12;
    private static final int WRITES_OF_A_FULL_RUN = 256;

    private final Table table;
    private final ApplyContext context;
    private final V37Table entries;
    private final TriggerDeliveries deliveries;

    V37Ledger(Table table, ApplyContext context) {
        this.table = table;
        this.context = context;
        entries = new V37Table(table);
        deliveries = new TriggerDeliveries(table, context);
    }

    Verdict apply(Command command) {
        if (entries.hasLostAddresseeOf(command, context)) {
            return Verdict.getDefaultInstance();
        }
        switch (command.getKindCase()) {
            case V37_INTEND -> intend(command.getV37Intend());
            case V37_FINISH -> finish(command.getV37Finish());
            case V37_CLOSE -> close(command.getV37Close());
            case V37_FAIL -> fail(command.getV37Fail());
            case V37_SUSPEND -> suspend(command.getV37Suspend());
            case V37_RESUME -> entries.forEachThatFits(command.getV37Resume().getSequencesList(), this::resumed);
            default -> throw new IllegalStateException("not a command of format V37: " + command);
        }
        Verdict.Builder verdict = Verdict.newBuilder();
        entries.numbered(command.getAddressee().getSequence()).ifPresent(verdict::setEntry);
        return verdict.build();
    }

    void takeFirstStep(long sequence, FirstStep first) {
        if (first.hasV37Intent()) {
            intend(V37Intend.newBuilder()
                    .setSequence(sequence)
                    .setIntent(first.getV37Intent())
                    .build());
        } else {
            var finish = V37Finish.newBuilder().setSequence(sequence).setEnding(first.getV37Ending());
            finish((first.hasV37FinalWrite() ? finish.setFinalWrite(first.getV37FinalWrite()) : finish).build());
        }
    }

    private void intend(V37Intend intend) {
        running(intend.getSequence())
                .filter(entry -> entry.getV37Intents() == intend.getStep())
                .ifPresent(entry -> entries.update(withIntent(entry, intend.getIntent())));
    }

    private Entry.Builder withIntent(Entry entry, V37Intent intent) {
        entries.putIntent(entry.getSequence(), entry.getV37Intents(), intent);
        return resumed(entry).toBuilder()
                .clearBlocked()
                .setV37Intents(entry.getV37Intents() + 1)
                .setV37OpenKey(intent.getKey());
    }

    private void finish(V37Finish finish) {
        running(finish.getSequence())
                .filter(entry -> entry.getV37Intents() == finish.getStep())
                .ifPresent(entry -> finalWrites(entry, finish)
                        .ifPresent(
                                last -> end(entry, finish.getPreviousWriteVersion(), last, finish.getEnding(), false)));
    }

    /** Applies the command's final write, if it has one. Returns nothing if it has one that could not be applied. */
    private Optional<List<AppliedWrite>> finalWrites(Entry entry, V37Finish finish) {
        if (!finish.hasFinalWrite()) {
            return Optional.of(List.of());
        }
        V37FinalWrite write = finish.getFinalWrite();
        OptionalLong version = InvocationIds.isAtHome(entry.getRequest().getId(), write.getKey())
                ? ObjectMachine.applyPrepared(write.getPrepared(), table, context)
                : OptionalLong.empty();
        return version.isEmpty()
                ? Optional.empty()
                : Optional.of(List.of(applied(write.getKey(), version.getAsLong())));
    }

    private void close(V37Close close) {
        running(close.getSequence())
                .ifPresent(entry -> entries.update(entry.toBuilder().setV37Closing(close.getFault())));
    }

    private void fail(V37Fail fail) {
        entries.unfinished(fail.getSequence())
                .filter(entry -> entry.hasV37Closing() && entry.getV37ReleasesCount() == fail.getReleases())
                .ifPresent(entry -> fail(entry, withInheritedWrite(entry, fail)));
    }

    private void fail(Entry closing, V37Fail settled) {
        Ending ending = closing.hasV37EndingAfterReleases()
                ? closing.getV37EndingAfterReleases()
                : Ending.newBuilder().setFault(closing.getV37Closing()).build();
        long version = settled.getPreviousWriteVersion();
        successorOf(closing, settled)
                .filter(successor -> !settled.getIsFinal()
                        && entries.named(successor.getId()).isEmpty())
                .ifPresentOrElse(
                        successor -> handOver(closing, version, ending, successor),
                        () -> end(closing, version, List.of(), ending, settled.getIsFinal()));
    }

    /** A successor that made no intent of its own has not sent its last write, if a predecessor applied that. */
    private static V37Fail withInheritedWrite(Entry closing, V37Fail fail) {
        V37Inheritance inherited = closing.getRequest().getOrigin().getV37Inheritance();
        return inherited.getIntents() == closing.getV37Intents() && inherited.getLastWriteVersion() != 0
                ? fail.toBuilder()
                        .setPreviousWriteVersion(inherited.getLastWriteVersion())
                        .setPreviousWriteSize(inherited.getLastWriteSize())
                        .build()
                : fail;
    }

    /** The request that was to carry on from a triggered invocation which the platform had held up after it had written. */
    private static Optional<Request> successorOf(Entry closing, V37Fail settled) {
        Request request = closing.getRequest();
        V37Inheritance before = request.getOrigin().getV37Inheritance();
        boolean wasHeldUp = !closing.getV37Closing().getOfFunction()
                && (closing.hasBlocked() || closing.getV37Intents() - before.getIntents() < WRITES_OF_A_FULL_RUN);
        if (!request.hasOrigin()
                || closing.getV37Intents() == 0
                || closing.getV37ReleasesCount() > 0
                || !wasHeldUp
                || before.getPredecessors() >= MAX_SUCCESSORS) {
            return Optional.empty();
        }
        int number = before.getPredecessors() + 1;
        String id = request.getId();
        int route = id.lastIndexOf('@');
        String stem = id.substring(0, number == 1 ? route : id.lastIndexOf('.', route));
        Request.Builder successor = request.toBuilder().setId(stem + "." + number + id.substring(route));
        successor
                .getOriginBuilder()
                .getV37InheritanceBuilder()
                .setPredecessors(number)
                .setIntents(closing.getV37Intents())
                .setLastWriteVersion(settled.getPreviousWriteVersion())
                .setLastWriteSize(settled.getPreviousWriteSize());
        return Optional.of(successor.build());
    }

    /** The successor takes over the event and the locks with the intents, so neither is let go. */
    private void handOver(Entry closing, long lastWriteVersion, Ending ending, Request request) {
        Entry successor = entries.add(Entry.newBuilder()
                .setSeries(entries.seriesIn(context))
                .setRequest(request)
                .setRequestDigest(closing.getRequestDigest())
                .setAttempts(1)
                .setV37Intents(closing.getV37Intents())
                .setV37OpenKey(closing.getV37OpenKey()));
        List<V37Intent> intents = entries.intents(closing);
        for (int step = 0; step < intents.size(); step++) {
            entries.putIntent(successor.getSequence(), step, intents.get(step));
        }
        long awaited = closing.hasBlocked()
                ? closing.getBlocked().getKeyHash()
                : InvocationIds.homeOf(closing.getRequest().getId()).value();
        entries.suspend(
                successor,
                V37Suspension.newBuilder().setKeyHash(awaited).setCostMicros(1).setPrecedesStart(true));
        deliveries.park(successor);
        var _ = entries.end(closing, ending, writesOf(closing, lastWriteVersion, new AbandonedLocks()));
    }

    private void suspend(V37Suspend suspend) {
        entries.unfinished(suspend.getSequence())
                .filter(entry -> !entry.hasV37Suspension()
                        && entry.getAttempts() == suspend.getAttempts()
                        && entry.getV37Intents() == suspend.getIntents())
                .filter(_ -> !suspend.getCouldFailInstead()
                        || entries.counters().getV37SuspendedMicros() < MAX_SUSPENDED_MICROS)
                .ifPresent(entry -> {
                    entries.suspend(
                            entry.toBuilder()
                                    .setAgeMillis(suspend.getAgeMillis())
                                    .build(),
                            V37Suspension.newBuilder()
                                    .setKeyHash(suspend.getKeyHash())
                                    .setCostMicros(suspend.getCpuMicros() + REPLAY_OVERHEAD_MICROS));
                    deliveries.park(entry);
                });
    }

    private Entry resumed(Entry entry) {
        return entry.hasV37Suspension() ? entries.resume(entry.toBuilder().setExcused(entry.getAttempts())) : entry;
    }

    /** A failure that would leave a lock behind does not end yet. Deleting the lock becomes its next intent. */
    private void end(
            Entry entry, long lastWriteVersion, List<AppliedWrite> finalWrites, Ending ending, boolean isFinal) {
        var locks = new AbandonedLocks();
        List<AppliedWrite> writes = writesOf(entry, lastWriteVersion, locks);
        Optional<AppliedWrite> lock =
                ending.hasFault() && finalWrites.isEmpty() ? locks.next(entry.getV37ReleasesList()) : Optional.empty();
        if (lock.isPresent()) {
            var release = V37Intent.newBuilder()
                    .setKey(lock.get().getKey())
                    .setDeletes(true)
                    .setPreviousWriteVersion(lastWriteVersion);
            entries.update(withIntent(entry, release.build())
                    .addV37Releases(lock.get())
                    .setV37Closing(ending.getFault())
                    .setV37EndingAfterReleases(ending));
            return;
        }
        writes.addAll(finalWrites);
        Entry ended = entries.end(entry, ending, writes);
        if (isFinal && entry.getV37Intents() > 0) {
            deliveries.fail(ended);
        } else {
            deliveries.end(entry, ended);
        }
    }

    /** Each write that this lists is also noted in {@code locks}. */
    private List<AppliedWrite> writesOf(Entry entry, long lastWriteVersion, AbandonedLocks locks) {
        List<AppliedWrite> writes = new ArrayList<>();
        List<V37Intent> intents = entries.intents(entry);
        for (int step = 0; step < intents.size(); step++) {
            long version =
                    step + 1 < intents.size() ? intents.get(step + 1).getPreviousWriteVersion() : lastWriteVersion;
            if (version != 0) {
                writes.add(applied(intents.get(step).getKey(), version));
                locks.note(writes.getLast(), intents.get(step));
            }
        }
        return writes;
    }

    private static AppliedWrite applied(String key, long version) {
        return AppliedWrite.newBuilder().setKey(key).setVersion(version).build();
    }

    private Optional<Entry> running(long sequence) {
        return entries.unfinished(sequence).filter(entry -> !entry.hasV37Closing());
    }
}
