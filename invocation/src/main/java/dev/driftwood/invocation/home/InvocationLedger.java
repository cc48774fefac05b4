package dev.driftwood.invocation.home;

import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.Counters;
import dev.driftwood.invocation.wire.EarlyRun;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.FirstStep;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Stamp;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.Table;
import java.util.Optional;
import java.util.function.Function;

/**
 * The rules of an invocation's home shard: whom it accepts, how it counts attempts and time, and when it forgets. How an invocation
 * ends is in {@link CommitLedger}.
 *
 * <ol>
 *   <li><b>A send is accepted once,</b> even if its command outlives its id's entry. The command has a stamp, which is a
 *       period that home itself had told the gateway of. An entry that was owed to the send, or was made later, is owed in
 *       that period or a later one. Once home has dropped any such entry, it takes no new id with that stamp. A stamp that is
 *       merely old costs a second command: see {@link PendingSubmission}.
 *   <li><b>A first step</b> that shares its command with the acceptance is judged as if it had come right after it.
 *   <li><b>A split</b> gives each entry, with its transaction and its number, to the half that has its id. Each half then
 *       begins a new series, and its mark speaks for that series alone. The old one has unfinished invocations in both
 *       halves, so its mark never rises again, and shards keep its last few results for good.
 * </ol>
 *
 * Ages and periods only decide when to try again, when to give up and when to forget.
 */
final class InvocationLedger {
    /** An entry of this size is shown unasked. */
    static final int SMALL_ENTRY_BYTES = 8 << 10;

    static final Verdict AWAITS_SURVEY =
            Verdict.newBuilder().setAwaitsSurvey(true).build();

    private static final int MAX_EXPIRED_AT_ONCE = 1000;
    private static final Verdict DENIED = Verdict.getDefaultInstance();

    private final ApplyContext context;
    private final LedgerTable.Editor entries;
    private final LedgerHooks feature;
    private final EarlyRuns earlyRuns;
    private final CommitLedger commits;
    private final RevivalLedger revivals;
    private final FailureIndexBackfill olderFailures;

    InvocationLedger(Table table, ApplyContext context, LedgerHooks.Factory features) {
        this.context = context;
        entries = new LedgerTable.Editor(table);
        feature = features.in(table, context);
        earlyRuns = new EarlyRuns(table);
        commits = new CommitLedger(table, context, feature);
        revivals = new RevivalLedger(table, context, feature);
        olderFailures = new FailureIndexBackfill(table);
    }

    /** Any command may be repeated, however late. At worst that aborts a transaction, or moves the moment at which home gives up. */
    Verdict apply(Command command) {
        if (entries.hasLostAddresseeOf(command, context)) {
            return DENIED;
        } else if (revivals.holdsBack(command)) {
            return AWAITS_SURVEY;
        }
        return switch (command.getKindCase()) {
            case ACCEPT ->
                accept(command.getAccept()).toBuilder().setStamp(stamp()).build();
            case BEGIN_EARLY_RUN -> beginEarlyRun(command.getBeginEarlyRun());
            case END_EARLY_RUN -> endEarlyRun(command.getEndEarlyRun());
            case END -> step(command, entry -> commits.end(entry, command.getEnd()));
            case PLAN -> step(command, entry -> commits.plan(entry, command.getPlan()));
            case DECIDE -> step(command, entry -> commits.decide(entry, command.getDecide()));
            case ABORT -> step(command, entry -> commits.abort(entry, command.getAbort()));
            case FINISH -> step(command, entry -> commits.finish(entry, command.getFinish()));
            case CONTESTED_KEY -> step(command, entry -> commits.noteContested(entry, command.getContestedKey()));
            case UNANSWERED_ROUND ->
                step(command, entry -> commits.noteUnanswered(entry, command.getUnansweredRound()));
            case HURRY -> DENIED;
            case LOST_WRITES -> noteLostWrites(command);
            case RESTORE -> revivals.restore(command.getRestore());
            case END_SURVEY -> revivals.endSurvey(command);
            case AUDITED_REVIVALS -> noteAudit(command.getAuditedRevivals());
            case RETRY -> retry(command.getRetry());
            case AGE -> age(command.getAge());
            case BLOCK -> block(command.getBlock());
            case EXPIRE -> expire(command.getExpire());
            case FENCE -> fence(command.getFence());
            default -> throw new IllegalStateException("a command from another version: " + command);
        };
    }

    /** A step of an invocation that has ended is denied, and shown the entry. */
    private Verdict step(Command command, Function<Entry, Verdict> rule) {
        Command.Addressee addressee = command.getAddressee();
        return entries.numbered(addressee.getSequence())
                .filter(entry -> entry.getSeries() == addressee.getSeries() && !LedgerTable.isFromV37(entry))
                .map(entry -> entry.hasEnding() ? verdict(false, entry) : rule.apply(entry))
                .orElse(DENIED);
    }

    /** The only change to an outcome. Its record then lists the writes that are left. */
    private Verdict noteLostWrites(Command command) {
        return entries.numbered(command.getAddressee().getSequence())
                .filter(entry -> entry.getSeries() == command.getAddressee().getSeries() && entry.hasEnding())
                .map(entry -> verdict(true, revivals.amend(entry, command.getLostWrites())))
                .orElse(DENIED);
    }

    private Verdict noteAudit(long revivals) {
        entries.save(entries.counters().toBuilder().setAuditedRevivals(revivals));
        return DENIED;
    }

    private Verdict beginEarlyRun(EarlyRun run) {
        return Verdict.newBuilder()
                .setGranted(entries.named(run.getId()).isEmpty() && earlyRuns.begin(run))
                .build();
    }

    /** It answers as a look-up of the id would. */
    private Verdict endEarlyRun(EarlyRun run) {
        earlyRuns.end(run);
        return entries.isSureOf(run.getId(), context)
                ? entries.named(run.getId())
                        .map(entry -> within(SMALL_ENTRY_BYTES, verdict(false, entry)))
                        .orElse(DENIED)
                : AWAITS_SURVEY;
    }

    /** Granted to the one send that made the entry. Every other send of the id is shown the entry. */
    private Verdict accept(Command.Accept accept) {
        Request request = accept.getRequest();
        Optional<Entry> known = entries.named(request.getId());
        if (known.isEmpty() && isStale(accept.getStamp())) {
            return Verdict.newBuilder().setIsStale(true).build();
        }
        if (known.isEmpty() && !feature.begin(request)) {
            return DENIED;
        }
        earlyRuns.forget(request.getId());
        Entry entry = known.orElseGet(() -> feature.accepted(entries.add(Entry.newBuilder()
                .setSeries(entries.seriesIn(context))
                .setRequest(request)
                .setRequestDigest(RequestDigests.ofRequest(request.getCode().getFunction(), request.getArguments()))
                .setAttempts(1))));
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
                .setSeries(entries.seriesIn(context))
                .setPeriod(counters.getPeriod())
                .setFences(counters.getFences())
                .build();
    }

    /** The periods of another series say nothing about this one's, so its stamp is as old as can be. */
    private boolean isStale(Stamp stamp) {
        Counters counters = entries.counters();
        Stamp own = stamp.getSeries() == entries.seriesIn(context) ? stamp : Stamp.getDefaultInstance();
        return own.getPeriod() < counters.getLeastPeriod() || own.getFences() < counters.getFences();
    }

    private Verdict fence(long name) {
        entries.setFence(name);
        return DENIED;
    }

    private Verdict takeFirstStep(Entry entry, FirstStep first) {
        Verdict.Builder accepted = verdict(true, entry).toBuilder();
        if (!first.hasEnd() && !first.hasPlan()) {
            return accepted.build();
        }
        Verdict step = entry.hasEnding()
                ? DENIED
                : first.hasEnd() ? commits.end(entry, first.getEnd()) : commits.plan(entry, first.getPlan());
        return accepted.setEntry(step.hasEntry() ? step.getEntry() : entry)
                .setFirstStep(step.toBuilder().clearEntry())
                .build();
    }

    /** Counts an attempt before it starts, so that a function that kills its node cannot do so for ever. */
    private Verdict retry(Command.Retry retry) {
        return running(retry.getSequence())
                .filter(entry -> entry.getAttempts() <= retry.getAttempt() && !CommitLedger.isBound(entry))
                .map(entry -> entries.update(entry.toBuilder()
                        .clearBlocked()
                        .clearRound()
                        .setAttempts(retry.getAttempt())
                        .setLastBootMillis(Math.max(entry.getLastBootMillis(), retry.getBootMillis()))
                        .setExcused(Math.max(entry.getExcused(), retry.getExcused()))
                        .clearContestedKey()))
                .map(entry -> verdict(true, entry))
                .orElse(DENIED);
    }

    private Verdict age(Command.Age age) {
        int left = entries.forEachThatFits(age.getMillisBySequenceMap().keySet(), entry -> {
            long millis = age.getMillisBySequenceOrThrow(entry.getSequence());
            if (!entry.hasV37Suspension() && (age.getIsReset() || entry.getAgeMillis() < millis)) {
                entries.update(entry.toBuilder().setAgeMillis(millis));
            }
        });
        return Verdict.newBuilder().setLeft(left).build();
    }

    private Verdict block(Command.Block block) {
        running(block.getSequence()).ifPresent(entry -> {
            int failedConditions = Math.max(
                    entry.getBlocked().getV37FailedConditions(),
                    block.getBlocked().getV37FailedConditions());
            entries.update(entry.toBuilder()
                    .setBlocked(block.getBlocked().toBuilder().setV37FailedConditions(failedConditions)));
            feature.park(entry);
        });
        return DENIED;
    }

    private Verdict expire(Command.Expire expire) {
        entries.enterPeriod(expire.getPeriod());
        long lastToDrop = entries.counters().getPeriod() - expire.getPeriodsKept();
        boolean isMoreDue = entries.dropOldest(
                entry -> entry.getEndedInPeriod() <= lastToDrop, MAX_EXPIRED_AT_ONCE, feature::expired);
        return Verdict.newBuilder()
                .setGranted(isMoreDue || olderFailures.indexSome())
                .build();
    }

    private Optional<Entry> running(long sequence) {
        return entries.unfinished(sequence).filter(entry -> !entry.hasV37Closing());
    }

    private static Verdict verdict(boolean granted, Entry entry) {
        return Verdict.newBuilder().setGranted(granted).setEntry(entry).build();
    }
}
