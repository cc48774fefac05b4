package dev.driftwood.invocation.home;

import com.google.protobuf.ByteString;
import dev.driftwood.invocation.wire.AppliedWrite;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.PlannedKey;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.invocation.wire.WorkflowStep;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.map.ClusterMap;
import dev.driftwood.store.outbox.Outbox;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The rules by which a revived home learns again what it has lost. To it, an unknown id may have run, and an unfinished invocation may
 * have written. So it accepts no new id and ends no invocation until a {@code RevivedHomeSurvey} has asked every shard.
 *
 * <h2>Why no id writes twice</h2>
 *
 * <ol>
 *   <li>A commit in one entry whose keys all have their home's hash is lost or kept with its ending, since no split can part them. Every
 *       other write has left a receipt in its key's shard, which is kept with the write, and lasts as long as a record.
 *   <li>The survey stops all transactions from before the revival, and then finds all of their receipts from the home's mark on.
 *   <li>An invocation that has a receipt gets an ended entry, which resends are shown. Of any other no write is left, so it may run.
 *   <li>Receipts that have expired, and those that an earlier release did not make, are known to be missing. An unfinished invocation
 *       then says that it may have written.
 * </ol>
 *
 * {@code LostDeliveryGuard} has the rules for a trigger's invocations.
 */
public final class RevivalLedger {
    static final Fault FAULT = Fault.newBuilder()
            .setCode(Outbox.WRITES_LOST)
            .setMessage("It had succeeded, but a revival has lost some of its writes. Those that are listed are left.")
            .build();

    public static final Ending UNKNOWN_WRITES = Ending.newBuilder()
            .setFault(FAULT.toBuilder()
                    .setMayHaveUnlistedWrites(true)
                    .setMessage(
                            "A revival has lost its outcome, if it had one, and receipts from that time are missing."
                                    + " It may have made writes that are not listed."))
            .build();

    private final Table table;
    private final ApplyContext context;
    private final LedgerTable.Editor entries;
    private final CommitLedger commits;
    private final LedgerHooks feature;

    RevivalLedger(Table table, ApplyContext context, LedgerHooks feature) {
        this.feature = feature;
        this.table = table;
        this.context = context;
        entries = new LedgerTable.Editor(table);
        commits = new CommitLedger(table, context, feature);
    }

    static Ending withWritesLost(Ending ending) {
        return ending.getFault().getMayHaveUnlistedWrites()
                ? ending
                : ending.toBuilder().clearResult().setFault(FAULT).build();
    }

    /** Rises with every revival. */
    public static long revivalsIn(ClusterMap map) {
        return map.groups().stream()
                .mapToLong(group -> RecoveryEpoch.of(group.votersIndex()).revival())
                .sum();
    }

    /** For the receipts of the entry's transaction. It is kept for each write, so it has only what a record cannot do without. */
    static ByteString labelOf(Entry planned, int writes) {
        Request whole = planned.getRequest();
        Request.Builder request = Request.newBuilder()
                .setId(nameOfWork(whole))
                .setSeed(whole.getSeed())
                .setTimeMillis(whole.getTimeMillis())
                .setAccount(whole.getAccount());
        request.getCodeBuilder()
                .setFunction(whole.getCode().getFunction())
                .setVersion(whole.getCode().getVersion());
        return Entry.newBuilder()
                .setSeries(planned.getSeries())
                .setSequence(planned.getSequence())
                .setRounds(planned.getRounds())
                .setRequest(request)
                .setRequestDigest(planned.getRequestDigest())
                .setWritesMade(writes)
                .build()
                .toByteString();
    }

    /** What must not be begun again once the request has written. */
    private static String nameOfWork(Request request) {
        WorkflowStep step = request.getStep();
        if (request.hasOrigin() || step.hasOrigin()) {
            return InvocationIds.ofEvent(request.hasOrigin() ? request.getOrigin() : step.getOrigin());
        }
        return request.hasStep() ? InvocationIds.ofStep(step.getWorkflow(), InvocationIds.START) : request.getId();
    }

    /** Whether the command has to wait for the survey. An open transaction may be aborted, since the survey waits for its rows. */
    boolean holdsBack(Command command) {
        if (table.isCommandFromV40OrEarlier() || !entries.awaitsSurvey(context)) {
            return false;
        }
        return switch (command.getKindCase()) {
            case ACCEPT -> {
                String id = command.getAccept().getRequest().getId();
                yield !entries.isSureOf(id, context)
                        || entries.named(id).filter(Entry::hasEnding).isEmpty();
            }
            case END, PLAN, DECIDE, FINISH, RETRY -> true;
            case ABORT -> command.getAbort().getIsBarred();
            // No client can read a record that the survey has made until it ends.
            case EXPIRE -> true;
            default -> false;
        };
    }

    /** Notes writes that a shard has receipts for. It may be repeated. */
    Verdict restore(Command.Restore restore) {
        if (isSurveying(restore.getRevival())) {
            entries.keepSurveyFloor();
            Entry label = LedgerTable.parse(Entry.parser(), restore.getLabel());
            Optional<Entry> own =
                    entries.numbered(label.getSequence()).filter(entry -> entry.getSeries() == label.getSeries());
            if (own.isEmpty()) {
                restoreLost(label, restore.getWritesList());
                feature.noteLostWork(label.getRequest());
            } else if (!own.get().hasEnding()) {
                Entry.Builder noted = own.get().toBuilder()
                        .setWritesMade(label.getWritesMade())
                        .clearWrites()
                        .addAllWrites(writesOf(own.get(), restore.getWritesList()));
                entries.update(own.get().getRounds() == label.getRounds() ? noted : noted.clearRound());
            }
        }
        return Verdict.getDefaultInstance();
    }

    private void restoreLost(Entry label, List<AppliedWrite> found) {
        Optional<Entry> known = entries.named(label.getRequest().getId());
        if (known.filter(
                        entry -> entry.getWritesMade() > 0 && entry.getRequest().equals(label.getRequest()))
                .isPresent()) {
            List<AppliedWrite> writes = writesOf(known.orElseThrow(), found);
            entries.amend(known.orElseThrow(), endingOf(label, writes), writes);
        } else if (known.stream().allMatch(entry -> entry.getWritesMade() == 0 || isSentBefore(entry, label))) {
            // The lost log may have let an earlier invocation of this id expire.
            entries.end(
                    entries.add(label.toBuilder().setSeries(entries.seriesIn(context))), endingOf(label, found), found);
        }
    }

    private static boolean isSentBefore(Entry one, Entry other) {
        return one.getRequest().getTimeMillis() < other.getRequest().getTimeMillis();
    }

    /** Ends the invocations that were unfinished at the revival. Granted if some may be left, since they did not fit. */
    Verdict endSurvey(Command end) {
        int revival = end.getEndSurvey();
        if (isSurveying(revival)) {
            end.getMissingReceipts().getSubscriptionsList().forEach(feature::noteMissingReceipts);
            entries.keepSurveyFloor();
            long firstSeries = InvocationNumber.firstSeriesSince(RecoveryEpoch.of(context.index()));
            List<Long> doubtful = entries.unfinished()
                    .filter(entry -> entry.getSeries() < firstSeries && !LedgerTable.isFromV37(entry))
                    .map(Entry::getSequence)
                    .toList();
            if (entries.forEachThatFits(doubtful, entry -> endAsFound(entry, mayLackReceipts(entry, end))) > 0) {
                return Verdict.newBuilder().setGranted(true).build();
            }
            entries.save(
                    entries.counters().toBuilder().setSurveyedRevival(revival).clearSurveyFloor());
        }
        return Verdict.getDefaultInstance();
    }

    private boolean mayLackReceipts(Entry unfinished, Command end) {
        Request request = unfinished.getRequest();
        if (!unfinished.getAfterV40()) {
            return true;
        }
        return request.hasOrigin()
                ? end.getMissingReceipts()
                        .getSubscriptionsList()
                        .contains(request.getOrigin().getSubscription())
                : end.hasMissingReceipts();
    }

    private void endAsFound(Entry entry, boolean mayLackReceipts) {
        if (mayLackReceipts && !hasAllItsWrites(entry)) {
            var _ = commits.conclude(entry, UNKNOWN_WRITES, entry.getWritesList());
        } else if (CommitLedger.isBound(entry) && entry.getWritesCount() > 0) {
            Map<String, AppliedWrite> found =
                    entry.getWritesList().stream().collect(Collectors.toMap(AppliedWrite::getKey, write -> write));
            var finish = Command.Finish.newBuilder().setRound(entry.getRounds() - 1);
            for (PlannedKey key : entry.getRound().getKeysList()) {
                AppliedWrite write = found.getOrDefault(key.getName(), AppliedWrite.getDefaultInstance());
                finish.addVersions(write.getVersion()).addSizes(write.getSize());
            }
            var _ = commits.finish(entry, finish.build());
        } else {
            var _ = commits.conclude(entry, endingOf(entry, entry.getWritesList()), entry.getWritesList());
        }
    }

    /** For an ended invocation whose writes were in other shards that have been revived. */
    Entry amend(Entry ended, Command.LostWrites loss) {
        var left = new LinkedHashMap<String, AppliedWrite>();
        ended.getWritesList().forEach(write -> left.put(write.getKey(), write));
        loss.getKeysList().forEach(left::remove);
        loss.getMadeAgainList().forEach(write -> left.replace(write.getKey(), write));
        Ending ending = loss.getKeysCount() == 0 ? ended.getEnding() : withWritesLost(ended.getEnding());
        Entry amended = entries.amend(ended, ending, List.copyOf(left.values()));
        feature.amend(ended, amended);
        return amended;
    }

    /** Whether only its result has been lost. */
    public static boolean hasAllItsWrites(Entry ended) {
        return ended.getWritesMade() > 0 && ended.getWritesMade() == ended.getWritesCount();
    }

    private boolean isSurveying(int revival) {
        return entries.awaitsSurvey(context)
                && revival == RecoveryEpoch.of(context.index()).revival();
    }

    private static List<AppliedWrite> writesOf(Entry entry, List<AppliedWrite> found) {
        return Stream.concat(entry.getWritesList().stream(), found.stream())
                .collect(Collectors.toMap(AppliedWrite::getKey, write -> write, (_, later) -> later, TreeMap::new))
                .values()
                .stream()
                .toList();
    }

    private static Ending endingOf(Entry entry, List<AppliedWrite> left) {
        String message = left.isEmpty()
                ? "A revival has lost its outcome, if it had one. No shard has a receipt for any write of it."
                : "It had succeeded, but a revival has lost its result. Of its " + entry.getWritesMade()
                        + " writes, the " + left.size() + " that are listed are known to be left.";
        return Ending.newBuilder()
                .setFault(FAULT.toBuilder().setMessage(message))
                .build();
    }
}
