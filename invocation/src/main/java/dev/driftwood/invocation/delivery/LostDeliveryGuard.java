package dev.driftwood.invocation.delivery;

import dev.driftwood.invocation.home.CommitLedger;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.home.LedgerHooks;
import dev.driftwood.invocation.home.LedgerTable;
import dev.driftwood.invocation.home.RevivalLedger;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Origin;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.Table;
import dev.driftwood.store.outbox.Outbox;
import dev.driftwood.store.wire.Event;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Keeps a trigger from acting again on an event whose delivery its revived home has lost.
 *
 * <ol>
 *   <li>A trigger's ids are given out again, and an event may come to have another. So a lost delivery is entered under a name that
 *       stands for its event, and the next delivery of that event takes its writes over and does not run.
 *   <li>That entry does not expire until its subscription has nothing left in this shard.
 *   <li>If the receipts that would show a lost delivery are missing, an event from before the revival fails without running. Only a
 *       person can have it delivered then. A job acts once on an object, so all of its events count, whichever version they have.
 * </ol>
 */
final class LostDeliveryGuard {
    private static final Pattern NAME =
            Pattern.compile(Pattern.quote(InvocationIds.EVENT_STEM) + "(\\p{XDigit}{16})\\.");
    private static final char MISSING_RECEIPTS = 'd';

    private final Table table;
    private final ApplyContext context;
    private final LedgerTable.Editor entries;
    private final CommitLedger commits;

    LostDeliveryGuard(Table table, ApplyContext context, LedgerHooks feature) {
        commits = new CommitLedger(table, context, feature);
        this.table = table;
        this.context = context;
        entries = new LedgerTable.Editor(table);
    }

    void noteMissingReceipts(long subscription) {
        table.put(LedgerTable.key(MISSING_RECEIPTS, subscription), LedgerTable.number(epoch().number()));
    }

    /** Ends a delivery that has just been accepted, if a lost one has written for its event or may have. Returns its entry. */
    Entry endIfActedOn(Entry accepted) {
        if (!accepted.getRequest().hasOrigin() || epoch().revival() == 0) {
            return accepted;
        }
        Origin origin = accepted.getRequest().getOrigin();
        Optional<Entry> lost =
                entries.named(InvocationIds.ofEvent(origin)).filter(LostDeliveryGuard::hasWritesFromReceipts);
        if (lost.isPresent()) {
            entries.forget(lost.get());
            Entry heir = accepted.toBuilder()
                    .setWritesMade(lost.get().getWritesMade())
                    .build();
            return commits.conclude(heir, lost.get().getEnding(), lost.get().getWritesList())
                    .getEntry();
        }
        return !table.isCommandFromV40OrEarlier() && mayLackReceipts(origin)
                ? commits.conclude(accepted, RevivalLedger.UNKNOWN_WRITES, List.of())
                        .getEntry()
                : accepted;
    }

    private boolean mayLackReceipts(Origin origin) {
        Event event = Outbox.beside(table)
                .begun(origin.getSubscription(), origin.getSerial())
                .orElseThrow();
        Optional<RecoveryEpoch> missingBefore = event.getAfterV40() || event.getIsWalked()
                ? table.get(LedgerTable.key(MISSING_RECEIPTS, origin.getSubscription()))
                        .map(number -> new RecoveryEpoch(
                                (int) number.asReadOnlyByteBuffer().getLong()))
                : Optional.of(epoch());
        return missingBefore
                .filter(since ->
                        origin.getIsOfJob() || event.getVersion() <= RecoveryEpoch.versionAt(since.firstIndex()))
                .filter(since -> event.getConfirmedAfterRevival() < since.revival())
                .isPresent();
    }

    /** Enters an entry that has just expired again, if it is a lost delivery's whose event may still come. */
    void renewIfAwaited(Entry expired) {
        if (!hasWritesFromReceipts(expired)) {
            return;
        }
        String id = expired.getRequest().getId();
        Matcher name = NAME.matcher(id);
        Outbox outbox = Outbox.beside(table);
        if (name.lookingAt()
                && context.range().contains(InvocationIds.homeOf(id))
                && entries.named(id).isEmpty()
                && (outbox.hasQueue(HexFormat.fromHexDigitsToLong(name.group(1)))
                        || outbox.hasQueue(Outbox.UNMATCHED))) {
            Entry again = entries.add(expired.toBuilder().setSeries(entries.seriesIn(context)));
            entries.end(again, expired.getEnding(), expired.getWritesList());
        }
    }

    private static boolean hasWritesFromReceipts(Entry ended) {
        return ended.getWritesMade() > 0 && ended.getWritesCount() > 0;
    }

    private RecoveryEpoch epoch() {
        return RecoveryEpoch.of(context.index());
    }
}
