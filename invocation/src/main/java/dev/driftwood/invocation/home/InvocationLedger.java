package dev.driftwood.invocation.home;

import com.google.protobuf.ByteString;
import dev.driftwood.invocation.wire.AppliedWrite;
import dev.driftwood.invocation.wire.Blocked;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.Counters;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.FinalWrite;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Intent;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Stamp;
import dev.driftwood.invocation.wire.Suspension;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.map.GroupId;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Function;

/**
 * The rules of an invocation's home shard.
 *
 * <pre>
 *   accept --> intent 0 --> intent 1 --> ... --> finish      (an attempt)
 *          \___________\____________\___________ close --> fail   (giving up)
 * </pre>
 *
 * The first step may share its command with the acceptance. It is judged as if it had come right after it. And the last
 * write may share its command with the finish, if its object is in this shard. So the common call is one command.
 *
 * <h2>Why each write applies once, and the outcome tells the truth</h2>
 *
 * Any number of attempts may run at the same time, for nobody can tell a dead one from a slow one.
 *
 * <ol>
 *   <li><b>There is one history.</b> Home takes step n only when it holds exactly n steps, and a step holds every
 *       answer that could have differed. Functions are deterministic, so all attempts that are granted step n are in
 *       the same state, and about to make the same write. A rival that saw anything else stops here.
 *   <li><b>No write is sent before its step is granted,</b> and it is named (series, sequence, step). The object's shard
 *       applies a name once and remembers the result, so every attempt that sends it learns the same result.
 *   <li><b>Only the last intent can be unsettled,</b> because each step carries the result of the write before it.
 *       Finishing is such a step, so a finished invocation has no write in the air.
 *   <li><b>A final write</b> needs no intent and no name. It applies only in the command that ends the entry, and the entry
 *       ends only if it applied. That command must be the next step, so no rival has been granted a write in its place, and
 *       none will be. A repeat finds the entry ended. The function had run on as if the write were saved, but nothing that
 *       it did since can be seen until then.
 *   <li><b>Closing freezes the history.</b> The last intent is then confirmed or barred at its shard, and only that
 *       result lets the invocation fail. So a failure lists what was applied, and nothing can follow it. Before that, home
 *       may add intents of its own, which delete {@link AbandonedLocks}. Each is settled before the next, like any other.
 *   <li><b>The mark</b> is the lowest unfinished sequence number. Every write below it is settled, so shards forget
 *       those writes and refuse them. Sequence numbers are never reused, not even when an id is.
 *   <li><b>A send is accepted once,</b> even if its command outlives its id's entry. The command has a stamp, which is a
 *       period that home itself had told the gateway of. An entry that was owed to the send, or was made later, is owed in
 *       that period or a later one. Once home has dropped any such entry, it takes no new id with that stamp. A stamp that is
 *       merely old costs a second command: see {@link PendingSubmission}.
 *   <li><b>A split</b> gives each entry, with its history and its number, to the half that has its id. Each half then
 *       begins a new series, and its mark speaks for that series alone. The old one has unfinished invocations in both
 *       halves, so its mark never rises again, and shards keep its last few results for good.
 * </ol>
 *
 * No clock is part of this argument. Ages, suspensions and periods only decide when to try again, when to give up and
 * when to forget. A suspended invocation is unfinished like any other, and its attempts may still take steps.
 */
final class InvocationLedger {
    /** All that is suspended falls due together, so a home suspends no more than a node can then finish in time. */
    private static final long MAX_SUSPENDED_MICROS = 2_000_000;

    /** What the commits of a replay with several writes cost, beside the function itself, while nodes are cold. */
    private static final long REPLAY_OVERHEAD_MICROS = 80_000;

    /** An entry of this size is shown unasked. */
    static final int SMALL_ENTRY_BYTES = 8 << 10;

    private static final int MAX_EXPIRED_AT_ONCE = 1000;
    private static final Verdict DENIED = Verdict.getDefaultInstance();

    private final GroupId shard;
    private final RecoveryEpoch era;
    private final LedgerTable.Editor entries;

    private final Function<ByteString, OptionalLong> applyWrite;
    private final TriggerDeliveries deliveries;

    InvocationLedger(
            GroupId shard,
            RecoveryEpoch era,
            LedgerTable.Editor entries,
            Function<ByteString, OptionalLong> applyWrite,
            TriggerDeliveries deliveries) {
        this.deliveries = deliveries;
        this.applyWrite = applyWrite;
        this.era = era;
        this.shard = shard;
        this.entries = entries;
    }

    /** Any command may be repeated, however late. At worst that moves the moment at which home gives up. */
    Verdict apply(Command command) {
        if (era.number() > 0 && command.hasAddressee() && isLost(command.getAddressee())) {
            return DENIED;
        }
        return switch (command.getKindCase()) {
            case ACCEPT ->
                accept(command.getAccept()).toBuilder().setStamp(stamp()).build();
            case INTEND -> intend(command.getIntend());
            case FINISH -> finish(command.getFinish());
            case CLOSE -> close(command.getClose());
            case FAIL -> fail(command.getFail());
            case RETRY -> retry(command.getRetry());
            case AGE -> age(command.getAge());
            case BLOCK -> block(command.getBlock());
            case SUSPEND -> suspend(command.getSuspend());
            case RESUME -> resume(command.getResume());
            case EXPIRE -> expire(command.getExpire());
            case FENCE -> fence(command.getFence());
            case KIND_NOT_SET -> throw new IllegalStateException("a command from a newer version: " + command);
        };
    }

    private boolean isLost(Command.Addressee addressee) {
        return entries.numbered(addressee.getSequence())
                .filter(entry -> entry.getSeries() != addressee.getSeries())
                .isPresent();
    }

    /** Granted to the one send that made the entry. Every other send of the id is shown the entry. */
    private Verdict accept(Command.Accept accept) {
        Request request = accept.getRequest();
        Optional<Entry> known = entries.named(request.getId());
        if (known.isEmpty() && isStale(accept.getStamp())) {
            return Verdict.newBuilder().setIsStale(true).build();
        }
        if (known.isEmpty() && !deliveries.begin(request)) {
            return DENIED;
        }
        Entry entry = known.orElseGet(() -> entries.add(Entry.newBuilder()
                .setSeries(seriesOf(entries.counters()))
                .setRequest(request)
                .setRequestDigest(RequestDigests.ofRequest(request.getCode().getFunction(), request.getArguments()))
                .setAttempts(1)));
        return entry.getRequest().getSeed() == request.getSeed()
                ? takeFirstStep(entry, accept.getFirst())
                : within(SMALL_ENTRY_BYTES + request.getSerializedSize(), verdict(false, entry));
    }

    /** A small request must not bring a large reply that nobody has made room for. */
    static Verdict within(int mostBytes, Verdict verdict) {
        int bytes = verdict.getEntry().getSerializedSize();
        return bytes <= mostBytes
                ? verdict
                : verdict.toBuilder().clearEntry().setWithheldBytes(bytes).build();
    }

    private Stamp stamp() {
        Counters counters = entries.counters();
        return Stamp.newBuilder()
                .setSeries(seriesOf(counters))
                .setPeriod(counters.getPeriod())
                .setFences(counters.getFences())
                .build();
    }

    /** The periods of another series say nothing about this one's, so its stamp is as old as can be. */
    private boolean isStale(Stamp stamp) {
        Counters counters = entries.counters();
        Stamp own = stamp.getSeries() == seriesOf(counters) ? stamp : Stamp.getDefaultInstance();
        return own.getPeriod() < counters.getLeastPeriod() || own.getFences() < counters.getFences();
    }

    private Verdict fence(long name) {
        entries.setFence(name);
        return DENIED;
    }

    private Verdict takeFirstStep(Entry entry, FirstStep first) {
        Verdict step = switch (first.getKindCase()) {
            case INTENT ->
                intend(Command.Intend.newBuilder()
                        .setSequence(entry.getSequence())
                        .setIntent(first.getIntent())
                        .build());
            case ENDING -> {
                var finish = Command.Finish.newBuilder()
                        .setSequence(entry.getSequence())
                        .setEnding(first.getEnding());
                yield finish((first.hasFinalWrite() ? finish.setFinalWrite(first.getFinalWrite()) : finish).build());
            }
            case BLOCKED, HELD_BACK, KIND_NOT_SET -> DENIED;
        };
        return verdict(true, step.hasEntry() ? step.getEntry() : entry).toBuilder()
                .setTookStep(step.getGranted())
                .build();
    }

    private Verdict intend(Command.Intend intend) {
        Optional<Entry> running = running(intend.getSequence());
        if (running.isEmpty()) {
            return DENIED;
        }
        Entry entry = running.get();
        if (intend.getStep() == entry.getIntents()) {
            entries.putIntent(entry.getSequence(), intend.getStep(), intend.getIntent());
            entries.update(resumed(entry).toBuilder()
                    .clearBlocked()
                    .setIntents(entry.getIntents() + 1)
                    .setOpenKey(intend.getIntent().getKey()));
        }
        boolean isHistory = entries.intent(entry.getSequence(), intend.getStep())
                .filter(intend.getIntent()::equals)
                .isPresent();
        return Verdict.newBuilder()
                .setGranted(isHistory)
                .setMark(markFor(entry))
                .build();
    }

    private Verdict finish(Command.Finish finish) {
        return running(finish.getSequence())
                .filter(entry -> entry.getIntents() == finish.getStep())
                .flatMap(entry -> finalWrites(entry, finish)
                        .map(last -> end(entry, finish.getPreviousWriteVersion(), last, finish.getEnding())))
                .orElseGet(() -> show(finish.getSequence()));
    }

    /** Applies the command's final write, if it has one. Returns nothing if it has one that could not be applied. */
    private Optional<List<AppliedWrite>> finalWrites(Entry entry, Command.Finish finish) {
        if (!finish.hasFinalWrite()) {
            return Optional.of(List.of());
        }
        FinalWrite write = finish.getFinalWrite();
        OptionalLong version = InvocationIds.isAtHome(entry.getRequest().getId(), write.getKey())
                ? applyWrite.apply(write.getPrepared())
                : OptionalLong.empty();
        return version.isEmpty()
                ? Optional.empty()
                : Optional.of(List.of(AppliedWrite.newBuilder()
                        .setKey(write.getKey())
                        .setVersion(version.getAsLong())
                        .build()));
    }

    private Verdict close(Command.Close close) {
        running(close.getSequence())
                .ifPresent(entry -> entries.update(entry.toBuilder().setClosing(close.getFault())));
        return show(close.getSequence());
    }

    private Verdict fail(Command.Fail fail) {
        return entries.unfinished(fail.getSequence())
                .filter(entry -> entry.hasClosing() && entry.getReleasesCount() == fail.getReleases())
                .map(entry -> fail(entry, TriggerDeliveries.withInheritedWrite(entry, fail)))
                .orElseGet(() -> show(fail.getSequence()));
    }

    private Verdict fail(Entry closing, Command.Fail settled) {
        Ending ending = closing.hasEndingAfterReleases()
                ? closing.getEndingAfterReleases()
                : Ending.newBuilder().setFault(closing.getClosing()).build();
        long version = settled.getPreviousWriteVersion();
        return TriggerDeliveries.successorOf(closing, settled)
                .filter(successor -> entries.named(successor.getId()).isEmpty())
                .map(successor -> handOver(closing, version, ending, successor))
                .orElseGet(() -> end(closing, version, List.of(), ending));
    }

    /** The successor takes over the event and the locks with the history, so neither is let go. */
    private Verdict handOver(Entry closing, long lastWriteVersion, Ending ending, Request request) {
        Entry successor = entries.add(Entry.newBuilder()
                .setSeries(seriesOf(entries.counters()))
                .setRequest(request)
                .setRequestDigest(closing.getRequestDigest())
                .setAttempts(1)
                .setIntents(closing.getIntents())
                .setOpenKey(closing.getOpenKey()));
        List<Intent> intents = entries.intents(closing);
        for (int step = 0; step < intents.size(); step++) {
            entries.putIntent(successor.getSequence(), step, intents.get(step));
        }
        entries.suspend(successor, TriggerDeliveries.waitAfter(closing));
        deliveries.park(successor);
        return verdict(
                true,
                entries.end(
                        closing,
                        ended(closing, lastWriteVersion, ending, new AbandonedLocks())
                                .build()));
    }

    /** Counts an attempt before it starts, so that a function that kills its node cannot do so for ever. */
    private Verdict retry(Command.Retry retry) {
        return running(retry.getSequence())
                .filter(entry -> entry.getAttempts() <= retry.getAttempt())
                .map(entry -> entries.update(entry.toBuilder()
                        .clearBlocked()
                        .setAttempts(retry.getAttempt())
                        .setLastBootMillis(Math.max(entry.getLastBootMillis(), retry.getBootMillis()))
                        .setExcused(Math.max(entry.getExcused(), retry.getExcused()))))
                .map(entry -> verdict(true, entry).toBuilder()
                        .addAllIntents(entries.intents(entry))
                        .build())
                .orElse(DENIED);
    }

    private Verdict age(Command.Age age) {
        return forEachThatFits(age.getMillisBySequenceMap().keySet(), entry -> {
            long millis = age.getMillisBySequenceOrThrow(entry.getSequence());
            if (!entry.hasSuspension() && (age.getIsReset() || entry.getAgeMillis() < millis)) {
                entries.update(entry.toBuilder().setAgeMillis(millis));
            }
        });
    }

    /** Goes through the unfinished entries of these numbers, from the lowest on. Each may have large arguments. */
    private Verdict forEachThatFits(Collection<Long> sequences, Consumer<Entry> change) {
        int left = sequences.size();
        for (long sequence : sequences.stream().sorted().toList()) {
            entries.unfinished(sequence).ifPresent(change);
            left--;
            if (entries.isLogEntryFull()) {
                break;
            }
        }
        return Verdict.newBuilder().setLeft(left).build();
    }

    private Verdict block(Command.Block block) {
        running(block.getSequence())
                .map(entry ->
                        entries.update(entry.toBuilder().setBlocked(latestOf(entry.getBlocked(), block.getBlocked()))))
                .ifPresent(deliveries::park);
        return DENIED;
    }

    /** A rival that stopped sooner does not undo what another attempt has learnt of the intents. */
    private static Blocked latestOf(Blocked old, Blocked reported) {
        return reported.toBuilder()
                .setFailedConditions(Math.max(old.getFailedConditions(), reported.getFailedConditions()))
                .build();
    }

    static boolean maySuspendMore(Counters counters) {
        return counters.getSuspendedMicros() < MAX_SUSPENDED_MICROS;
    }

    private Verdict suspend(Command.Suspend suspend) {
        Optional<Entry> stalled = entries.unfinished(suspend.getSequence())
                .filter(entry -> !entry.hasSuspension()
                        && entry.getAttempts() == suspend.getAttempts()
                        && entry.getIntents() == suspend.getIntents())
                .filter(_ -> !suspend.getCouldFailInstead() || maySuspendMore(entries.counters()));
        stalled.ifPresent(entry -> entries.suspend(
                entry.toBuilder().setAgeMillis(suspend.getAgeMillis()).build(),
                Suspension.newBuilder()
                        .setKeyHash(suspend.getKeyHash())
                        .setCostMicros(suspend.getCpuMicros() + REPLAY_OVERHEAD_MICROS)
                        .build()));
        stalled.ifPresent(deliveries::park);
        return Verdict.newBuilder().setGranted(stalled.isPresent()).build();
    }

    private Verdict resume(Command.Resume resume) {
        return forEachThatFits(resume.getSequencesList(), this::resumed);
    }

    private Entry resumed(Entry entry) {
        return entry.hasSuspension() ? entries.resume(entry.toBuilder().setExcused(entry.getAttempts())) : entry;
    }

    private Verdict expire(Command.Expire expire) {
        entries.enterPeriod(expire.getPeriod());
        long lastToDrop = entries.counters().getPeriod() - expire.getPeriodsKept();
        boolean isMoreDue = entries.dropOldest(entry -> entry.getEndedInPeriod() <= lastToDrop, MAX_EXPIRED_AT_ONCE);
        return Verdict.newBuilder().setGranted(isMoreDue).build();
    }

    /** A failure that would leave a lock behind does not end yet. Deleting the lock becomes its next intent. */
    private Verdict end(Entry entry, long lastWriteVersion, List<AppliedWrite> finalWrites, Ending ending) {
        var locks = new AbandonedLocks();
        Entry.Builder ended = ended(entry, lastWriteVersion, ending, locks);
        Optional<AppliedWrite> lock =
                ending.hasFault() && finalWrites.isEmpty() ? locks.next(entry.getReleasesList()) : Optional.empty();
        if (lock.isPresent()) {
            return verdict(false, intendRelease(entry, lastWriteVersion, lock.get(), ending));
        }
        deliveries.end(entry, ended.addAllWrites(finalWrites));
        return verdict(true, entries.end(entry, ended.build()));
    }

    /** Its ended form. Each write that this lists is also noted in {@code locks}. */
    private Entry.Builder ended(Entry entry, long lastWriteVersion, Ending ending, AbandonedLocks locks) {
        Entry.Builder ended = Entry.newBuilder()
                .setSeries(entry.getSeries())
                .setSequence(entry.getSequence())
                .setRequest(entry.getRequest().toBuilder().clearArguments())
                .setRequestDigest(entry.getRequestDigest())
                .setAttempts(entry.getAttempts())
                .setEnding(ending)
                .setEndedInPeriod(entries.counters().getPeriod());
        List<Intent> intents = entries.intents(entry);
        for (int step = 0; step < intents.size(); step++) {
            long version =
                    step + 1 < intents.size() ? intents.get(step + 1).getPreviousWriteVersion() : lastWriteVersion;
            if (version != 0) {
                AppliedWrite write = AppliedWrite.newBuilder()
                        .setKey(intents.get(step).getKey())
                        .setVersion(version)
                        .build();
                ended.addWrites(write);
                locks.note(write, intents.get(step));
            }
        }
        return ended;
    }

    private Entry intendRelease(Entry entry, long lastWriteVersion, AppliedWrite lock, Ending ending) {
        var release =
                Intent.newBuilder().setKey(lock.getKey()).setDeletes(true).setPreviousWriteVersion(lastWriteVersion);
        entries.putIntent(entry.getSequence(), entry.getIntents(), release.build());
        return entries.update(resumed(entry).toBuilder()
                .clearBlocked()
                .setIntents(entry.getIntents() + 1)
                .setOpenKey(lock.getKey())
                .addReleases(lock)
                .setClosing(ending.getFault())
                .setEndingAfterReleases(ending));
    }

    /** The entry, if attempts may still add to its history. */
    private Optional<Entry> running(long sequence) {
        return entries.unfinished(sequence).filter(entry -> !entry.hasClosing());
    }

    private Verdict show(long sequence) {
        return entries.numbered(sequence).map(entry -> verdict(false, entry)).orElse(DENIED);
    }

    private Verdict verdict(boolean granted, Entry entry) {
        return Verdict.newBuilder()
                .setGranted(granted)
                .setEntry(entry)
                .setMark(markFor(entry))
                .build();
    }

    private long markFor(Entry entry) {
        Counters counters = entries.counters();
        return entry.getSeries() == seriesOf(counters) ? counters.getMark() : 0;
    }

    private long seriesOf(Counters counters) {
        return InvocationNumber.seriesOf(shard, era, counters.getSplits());
    }
}
