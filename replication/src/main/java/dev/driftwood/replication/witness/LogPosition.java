package dev.driftwood.replication.witness;

import dev.driftwood.replication.RecoveryEpoch;
import dev.driftwood.replication.wire.Progress;
import java.util.Comparator;

/** An entry's place, ordered as Raft orders the ends of logs: by term, and then by index. */
public record LogPosition(long term, long index) implements Comparable<LogPosition> {
    public static final LogPosition NONE = new LogPosition(0, -1);

    /** A revival does not always raise the term above those that it has lost. */
    public static final Comparator<LogPosition> BY_AGE = Comparator.<LogPosition>comparingInt(
                    end -> RecoveryEpoch.of(end.index()).number())
            .thenComparing(Comparator.naturalOrder());

    public static LogPosition endOf(Progress replica) {
        return new LogPosition(replica.getLastTerm(), replica.getLastIndex());
    }

    /** The furthest entry that the replica has ever counted towards a majority. */
    static LogPosition heldBy(Progress replica) {
        return replica.getHeldTerm() == 0 ? NONE : new LogPosition(replica.getHeldTerm(), replica.getHeldIndex());
    }

    Progress asHeldBy(Progress replica) {
        return replica.toBuilder().setHeldTerm(term).setHeldIndex(index).build();
    }

    public LogPosition orLater(LogPosition other) {
        return isBefore(other) ? other : this;
    }

    public boolean isBefore(LogPosition other) {
        return compareTo(other) < 0;
    }

    @Override
    public int compareTo(LogPosition other) {
        return term != other.term ? Long.compare(term, other.term) : Long.compare(index, other.index);
    }
}
