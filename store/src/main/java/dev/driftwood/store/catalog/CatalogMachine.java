package dev.driftwood.store.catalog;

import com.google.protobuf.BoolValue;
import com.google.protobuf.ByteString;
import dev.driftwood.replication.ApplyContext;
import dev.driftwood.replication.MachineId;
import dev.driftwood.replication.Messages;
import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.ReplicatedMachine;
import dev.driftwood.replication.Table;
import dev.driftwood.replication.TableView;
import dev.driftwood.store.wire.CatalogInstall;
import dev.driftwood.store.wire.CatalogQuery;
import dev.driftwood.store.wire.CatalogSegment;
import dev.driftwood.store.wire.CatalogState;
import java.util.Collections;

/**
 * One group's copy of the catalog. The primary and the mirrors run the same rule: a segment is replaced only by a higher
 * revision of it. So any command may be repeated, or arrive late.
 *
 * <pre>
 * "revisions"      -> a CatalogState with every segment's revision, so that renewing a lease reads one small value
 * "segment/NUMBER" -> a CatalogSegment
 * </pre>
 */
public final class CatalogMachine implements ReplicatedMachine {
    public static final MachineId ID = new MachineId(4);

    private static final ByteString REVISIONS = ByteString.copyFromUtf8("revisions");

    @Override
    public MachineId id() {
        return ID;
    }

    @Override
    public ByteString apply(ByteString command, Table table, ApplyContext context) {
        CatalogInstall install = Messages.parse(CatalogInstall.parser(), command);
        CatalogState.Builder state = revisionsIn(table);
        boolean isExpected = install.getExpectedRevisionsMap().entrySet().stream()
                        .allMatch(expected -> state.getRevisions(expected.getKey()) == expected.getValue())
                && !isFromBeforeRevival(install, context);
        if (isExpected) {
            for (CatalogSegment segment : install.getSegmentsList()) {
                if (segment.getRevision() > state.getRevisions(segment.getNumber())) {
                    state.setRevisions(segment.getNumber(), segment.getRevision())
                            .setTags(segment.getNumber(), segment.getTag());
                    table.put(keyOf(segment.getNumber()), segment.toByteString());
                    table.put(REVISIONS, state.build().toByteString());
                }
            }
        }
        if (install.getMendedAfterRevival() > state.getMendedAfterRevival()) {
            table.put(
                    REVISIONS,
                    state.setMendedAfterRevival(install.getMendedAfterRevival())
                            .build()
                            .toByteString());
        }
        return BoolValue.of(isExpected).toByteString();
    }

    /** What such a transaction read may have been changed since, and its revisions taken, in entries that were lost. */
    private static boolean isFromBeforeRevival(CatalogInstall install, ApplyContext context) {
        long leastNewRevision = RecoveryEpoch.of(context.index()).firstIndex();
        return install.getExpectedRevisionsCount() > 0
                && install.getSegmentsList().stream().anyMatch(segment -> segment.getRevision() < leastNewRevision);
    }

    @Override
    public ByteString query(ByteString query, TableView table, ApplyContext context) {
        CatalogState.Builder state = revisionsIn(table)
                .setLeastNewRevision(RecoveryEpoch.of(context.index()).firstIndex());
        int bytes = 0;
        for (int number : Messages.parse(CatalogQuery.parser(), query).getWantedList()) {
            if (bytes < CatalogPartition.BATCH_BYTES && state.getRevisions(number) > 0) {
                ByteString segment = table.get(keyOf(number)).orElseThrow();
                state.addSegments(Messages.parse(CatalogSegment.parser(), segment));
                bytes += segment.size();
            }
        }
        return state.build().toByteString();
    }

    /** Both halves of a split start with the whole table, and only a half that has a mirror's position needs it. */
    @Override
    public void narrow(Table table, ApplyContext context) {
        if (CatalogQuorums.MIRRORS.stream().noneMatch(context.range()::contains)) {
            table.delete(REVISIONS);
            for (int number = 0; number < CatalogPartition.COUNT; number++) {
                table.delete(keyOf(number));
            }
        }
    }

    private static CatalogState.Builder revisionsIn(TableView table) {
        return table.get(REVISIONS)
                .map(saved -> Messages.parse(CatalogState.parser(), saved).toBuilder())
                .orElseGet(() -> CatalogState.newBuilder()
                        .addAllRevisions(Collections.nCopies(CatalogPartition.COUNT, 0L))
                        .addAllTags(Collections.nCopies(CatalogPartition.COUNT, 0L)));
    }

    private static ByteString keyOf(int number) {
        return ByteString.copyFromUtf8("segment/" + number);
    }
}
