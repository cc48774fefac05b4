package dev.driftwood.replication.witness;

import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.wire.Progress;
import java.util.Collection;
import java.util.Map;
import java.util.Optional;

/** Compares what a replica's files hold with what it once promised. */
public final class PromiseVerifier {
    private PromiseVerifier() {}

    /** A replica that does not exist. */
    public static Progress none(int group) {
        return Progress.newBuilder()
                .setGroup(group)
                .setAcknowledged(-1)
                .setCommitted(-1)
                .setLastIndex(-1)
                .build();
    }

    /**
     * Whether {@code found} has lost part of {@code promised}. It must never say so of an honest disk, whose log may well
     * get shorter: but only when a leader of a later term cuts it, and never below what was committed.
     */
    public static boolean isBroken(Progress promised, Progress found) {
        if (found.getTerm() < promised.getTerm() || found.getLastIndex() < promised.getCommitted()) {
            return true;
        }
        return found.getTerm() == promised.getTerm()
                && (found.getLastIndex() < promised.getAcknowledged() || (promised.getVoted() && !found.getVoted()));
    }

    private static boolean isBeyondRepair(Progress promised, Progress found) {
        boolean hasPeers = found.getVotersCount() > 1;
        return isBroken(
                hasPeers
                        ? promised.toBuilder()
                                .setAcknowledged(-1)
                                .setCommitted(-1)
                                .build()
                        : promised,
                found);
    }

    /** All that two reports of one replica promise, whichever came first. */
    static Progress strongest(Progress one, Progress other) {
        long term = Math.max(one.getTerm(), other.getTerm());
        Progress first = one.getTerm() == term ? one : other;
        Progress second = other.getTerm() == term ? other : one;
        LogPosition held = LogPosition.heldBy(one).orLater(LogPosition.heldBy(other));
        return Progress.newBuilder()
                .setGroup(one.getGroup())
                .setTerm(term)
                .setVoted(first.getVoted() || second.getVoted())
                .setAcknowledged(Math.max(first.getAcknowledged(), second.getAcknowledged()))
                .setCommitted(Math.max(one.getCommitted(), other.getCommitted()))
                .setDoubtfulTerm(Math.max(one.getDoubtfulTerm(), other.getDoubtfulTerm()))
                .setHeldTerm(held.term())
                .setHeldIndex(Math.max(0, held.index()))
                .build();
    }

    /** Whether the one promises something that the other does not. What is committed was promised before. */
    static boolean goesBeyond(Progress one, Progress other) {
        if (one.getTerm() > other.getTerm() || LogPosition.heldBy(other).isBefore(LogPosition.heldBy(one))) {
            return true;
        }
        return one.getTerm() == other.getTerm()
                && (one.getAcknowledged() > other.getAcknowledged() || (one.getVoted() && !other.getVoted()));
    }

    /**
     * Describes one of the promises that the replicas which were found have broken beyond repair. One that lacks only
     * entries can be sent them again, unless it is a sole voter and so would lead without asking anybody.
     */
    static Optional<String> firstBroken(Collection<Progress> promises, Map<Integer, Progress> found) {
        return promises.stream()
                .filter(each -> isBeyondRepair(each, found.getOrDefault(each.getGroup(), none(each.getGroup()))))
                .findFirst()
                .map(each -> "%s at term %d and entry %d"
                        .formatted(
                                GroupId.of(each.getGroup()),
                                each.getTerm(),
                                Math.max(each.getAcknowledged(), each.getCommitted())));
    }
}
