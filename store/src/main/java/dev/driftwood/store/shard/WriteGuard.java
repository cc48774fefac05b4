package dev.driftwood.store.shard;

import dev.driftwood.replication.CommittedMembers;
import dev.driftwood.replication.Table;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Content;
import dev.driftwood.store.wire.Refusal;
import dev.driftwood.store.wire.SegmentRevision;
import dev.driftwood.store.wire.ShardState;
import dev.driftwood.store.wire.Ticket;
import dev.driftwood.store.wire.Write;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;

/** All that can hold a write back without ending it. Its sender removes the obstacle, and sends it again. */
final class WriteGuard {
    private WriteGuard() {}

    static Optional<Applied.Builder> obstacleTo(KeyChange change, ShardUpdate shard) {
        Write write = change.write();
        if (write.hasAdmittedBy() && lostFences(shard).isPresent()) {
            return lostFences(shard);
        }
        Optional<Refusal> refusal = refusal(write, shard);
        if (refusal.isPresent()) {
            return Optional.of(Applied.newBuilder().setRefusal(refusal.get()));
        }
        // No row can save such a write, so it need not wait to fail.
        if (write.getNoSuchBucket() || !change.isAsExpected()) {
            return Optional.empty();
        }
        return StagedRowConflicts.inTheWayOf(
                        write,
                        shard.rows().on(write.getNameBytes()),
                        shard.table().isCommandFromV40OrEarlier())
                .map(rows -> Applied.newBuilder().setBlockedBy(rows))
                .or(change::newerOutput);
    }

    /** For a command other than a write that was decided from this state of the catalog. */
    static Optional<Applied.Builder> fenceAgainst(SegmentRevision seen, ShardUpdate shard) {
        return lostFences(shard)
                .or(() -> Optional.of(Applied.newBuilder().setRefusal(Refusal.FENCED))
                        .filter(_ -> isFencedOff(seen, shard.table())));
    }

    private static Optional<Applied.Builder> lostFences(ShardUpdate shard) {
        return shard.state().getFencedEra() < shard.era().number()
                ? Optional.of(Applied.newBuilder().setUnfencedEra(shard.era().number()))
                : Optional.empty();
    }

    static void raiseFence(SegmentRevision least, Table table) {
        if (least.getRevision() > RowDecoder.number(table, RowKeys.fence(least.getSegment()), -1)) {
            table.put(RowKeys.fence(least.getSegment()), RowKeys.number(least.getRevision()));
        }
    }

    private static boolean isFencedOff(SegmentRevision seen, Table table) {
        return seen.getRevision() < RowDecoder.number(table, RowKeys.fence(seen.getSegment()), 0);
    }

    private static Optional<Refusal> refusal(Write write, ShardUpdate shard) {
        if (write.hasTicket() && isRetired(write.getTicket(), shard)) {
            return Optional.of(Refusal.TICKET_RETIRED);
        }
        if (write.hasAdmittedBy() && isFencedOff(write.getAdmittedBy(), shard.table())) {
            return Optional.of(Refusal.FENCED);
        }
        if (!LinkedParts.areKept(shard.table(), write)) {
            return Optional.of(Refusal.PART_GONE);
        }
        var files = new HashSet<Ticket>();
        for (Content piece : ContentReferences.piecesOf(write)) {
            Optional<Refusal> refusal =
                    piece.hasFile() ? refusalOfFile(piece, files, shard) : refusalOfBytes(piece, shard);
            if (refusal.isPresent()) {
                return refusal;
            }
        }
        return Optional.empty();
    }

    /** A write names only a new file. Otherwise dropping the row of an aborted transaction would take it from the transaction that followed. */
    private static Optional<Refusal> refusalOfFile(Content content, Set<Ticket> earlier, ShardUpdate shard) {
        Ticket file = content.getFile().getTicket();
        if (isRetired(file, shard)
                || !earlier.add(file)
                || shard.table().get(RowKeys.file(file)).isPresent()) {
            return Optional.of(Refusal.UPLOAD_RETIRED);
        }
        return content.getSyncedTo() == shard.context().roster().index()
                ? Optional.empty()
                : Optional.of(Refusal.ROSTER_RETIRED);
    }

    private static Optional<Refusal> refusalOfBytes(Content content, ShardUpdate shard) {
        boolean carriesBytes = !content.getInline().isEmpty()
                || !content.getShared().getBytes().isEmpty();
        if (content.hasShared() && !carriesBytes && !DeduplicatedContent.areKept(shard.table(), content.getShared())) {
            return Optional.of(Refusal.BYTES_UNKNOWN);
        }
        if (carriesBytes && shard.state().getCrampedCount() > 0) {
            return Optional.of(Refusal.NO_ROOM_INLINE);
        }
        // Empty or shared content needs no file, so nothing else would keep its rows from filling the reserve.
        return isMajorityCramped(shard.state(), shard.context().roster())
                ? Optional.of(Refusal.NO_ROOM)
                : Optional.empty();
    }

    private static boolean isRetired(Ticket ticket, ShardUpdate shard) {
        return ticket.getIssuedAt() < shard.state().getTicketsRetiredBefore();
    }

    private static boolean isMajorityCramped(ShardState.Builder state, CommittedMembers roster) {
        return state.getCrampedCount() >= roster.majority()
                && roster.voters().stream()
                                .filter(voter -> state.containsCramped(voter.name()))
                                .count()
                        >= roster.majority();
    }
}
