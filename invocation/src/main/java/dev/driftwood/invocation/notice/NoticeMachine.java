package dev.driftwood.invocation.notice;

import com.google.protobuf.ByteString;
import dev.driftwood.invocation.failure.FailureIndex;
import dev.driftwood.invocation.home.LedgerTable;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.IndexedFailure;
import dev.driftwood.invocation.wire.Notice;
import dev.driftwood.invocation.wire.NoticeChanges;
import dev.driftwood.invocation.wire.NoticeLane;
import dev.driftwood.invocation.wire.Request;
import dev.driftwood.invocation.wire.SendPosition;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.ReplicatedMachine;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.replication.map.KeyHash;
import java.util.Arrays;
import java.util.Optional;

/**
 * Keeps the notices of a shard's invocations.
 *
 * <p><b>Why each is posted at least once.</b> It is queued by the command that ends its invocation, with a copy of the record, so it
 * depends on no node and outlives the record. It is removed only after its receiver has answered, or by a person. A post's result names the
 * notice as its sender saw it, so a late or repeated one does nothing. After a split both halves have it, and the one that is not its home drops it.
 */
public final class NoticeMachine implements ReplicatedMachine {
    static final MachineId ID = new MachineId(12);

    /** Paths are told apart, as one may hang while another works. But a path may hold an id, so a server has only so many lanes. */
    private static final int LANES_OF_A_SERVER = 16;

    /** Does nothing unless the invocation names a receiver. It takes the table of the machine that has just ended it. */
    public static void queue(Table callers, Entry ended) {
        Request request = ended.getRequest();
        if (!request.getNotify().isEmpty()) {
            queue(callers.of(ID), request, 0, request.getNotify(), ended);
        }
    }

    /** Likewise for what its function left to be sent after a success. */
    public static void queueRequests(Table callers, Entry ended) {
        Request request = ended.getRequest();
        Ending ending = ended.getEnding();
        for (int i = 0; i < ending.getAfterCommitCount() && !ending.hasFault(); i++) {
            Entry only = Entry.newBuilder()
                    .setEnding(Ending.newBuilder().addAfterCommit(ending.getAfterCommit(i)))
                    .build();
            queue(callers.of(ID), request, i + 1, ending.getAfterCommit(i).getUrl(), only);
        }
    }

    /** @param ordinal 0 for the invocation's record */
    private static void queue(Table table, Request request, int ordinal, String url, Entry content) {
        Notice notice = Notice.newBuilder()
                .setPosition(FailureIndex.positionOf(request).toBuilder().setSeed(request.getSeed() + ordinal))
                .setLane(laneOf(request.getAccount(), url))
                .setInvocation(request.getId())
                .setAccount(request.getAccount())
                .setUrl(url)
                .setIsOfItsFunction(ordinal > 0)
                .setDueMillis(NoticeClock.AT_ONCE)
                .build();
        table.put(NoticeTable.recordKey(notice), content.toByteString());
        add(table, notice);
    }

    static String serverOf(String url) {
        return String.join("/", Arrays.copyOf(url.split("[/?]", 4), 3));
    }

    private static long laneOf(String account, String url) {
        String[] parts = url.replaceFirst("\\?.*", "").split("/", 4);
        String server = serverOf(url);
        long path = parts.length < 4 ? 0 : Math.floorMod(KeyHash.of(parts[3]).value(), LANES_OF_A_SERVER);
        return KeyHash.of(account + " " + server + " " + path).value();
    }

    @Override
    public MachineId id() {
        return ID;
    }

    @Override
    public ByteString apply(ByteString command, Table table, ApplyContext context) {
        NoticeChanges changes = LedgerTable.parse(NoticeChanges.parser(), command);
        for (var change : changes.getChangesList()) {
            if (standsSo(table, change.getBefore())) {
                replace(
                        table,
                        change.getBefore(),
                        Optional.of(change.getAfter()).filter(_ -> change.hasAfter()));
            }
        }
        for (var order : changes.getOrdersList()) {
            listedAt(table, order.getPosition())
                    .ifPresent(notice -> replace(
                            table,
                            notice,
                            Optional.of(NoticeBackoff.afresh(notice, order.getRetryMillis()))
                                    .filter(_ -> order.hasRetryMillis())));
        }
        return ByteString.EMPTY;
    }

    private static void replace(Table table, Notice before, Optional<Notice> after) {
        remove(table, before);
        after.ifPresentOrElse(notice -> add(table, notice), () -> table.delete(NoticeTable.recordKey(before)));
    }

    private static Optional<Notice> listedAt(Table table, SendPosition position) {
        return FailureIndex.rowAt(table, position)
                .map(row -> LedgerTable.parse(IndexedFailure.parser(), row).getNotice());
    }

    @Override
    public ByteString query(ByteString query, TableView table, ApplyContext context) {
        return FailureIndex.search(table, query, context.range()).toByteString();
    }

    private static boolean standsSo(Table table, Notice notice) {
        return notice.hasDueMillis()
                ? table.get(NoticeTable.waitingKey(notice)).equals(Optional.of(notice.toByteString()))
                : listedAt(table, notice.getPosition()).equals(Optional.of(notice));
    }

    private static void add(Table table, Notice notice) {
        if (notice.getAttempts() > 0) {
            FailureIndex.put(table, indexed(notice));
        }
        if (notice.hasDueMillis()) {
            table.put(NoticeTable.waitingKey(notice), notice.toByteString());
            NoticeLane lane = new NoticeTable(table)
                    .lane(notice.getLane())
                    .orElse(NoticeLane.newBuilder()
                            .setId(notice.getLane())
                            .setFirstRank(Long.MAX_VALUE)
                            .build());
            save(
                    table,
                    lane.toBuilder()
                            .setCount(lane.getCount() + 1)
                            .setFailedMillis(Math.max(lane.getFailedMillis(), notice.getFailedMillis()))
                            .setFirstRank(Math.min(lane.getFirstRank(), NoticeTable.rankOf(notice))));
        }
    }

    private static void remove(Table table, Notice notice) {
        if (notice.getAttempts() > 0) {
            FailureIndex.remove(table, notice.getPosition());
        }
        if (notice.hasDueMillis()) {
            table.delete(NoticeTable.waitingKey(notice));
            var notices = new NoticeTable(table);
            NoticeLane lane = notices.lane(notice.getLane()).orElseThrow();
            if (lane.getCount() == 1) {
                table.delete(NoticeTable.laneKey(lane.getId()));
            } else {
                long first = lane.getFirstRank();
                if (first == NoticeTable.rankOf(notice)) {
                    first = NoticeTable.rankOf(notices.ranked(lane, first, Long.MAX_VALUE)
                            .findFirst()
                            .orElseThrow());
                }
                save(table, lane.toBuilder().setCount(lane.getCount() - 1).setFirstRank(first));
            }
        }
    }

    private static void save(Table table, NoticeLane.Builder lane) {
        table.put(NoticeTable.laneKey(lane.getId()), lane.build().toByteString());
    }

    private static IndexedFailure indexed(Notice notice) {
        return IndexedFailure.newBuilder()
                .setPosition(notice.getPosition())
                .setInvocation(notice.getInvocation())
                .setAccount(notice.getAccount())
                .setNotice(notice)
                .build();
    }
}
