package dev.driftwood.replication.ratis;

import dev.driftwood.replication.ratis.patches.SelfElectionPatch;
import dev.driftwood.replication.wire.Progress;
import dev.driftwood.replication.witness.LogPosition;

/**
 * A replica of the same group that this member had earlier, and whose promises still bind it. Either the group removed
 * it, or its files were damaged and it was discarded.
 *
 * <p>Why a damaged replica can start again empty, and stay a voter. Raft needs three things of a voter's memory.
 *
 * <ol>
 *   <li>Its term and its vote. They are kept. If they are damaged too, the whole member retires.
 *   <li>That it supports no candidate, itself included, who lacks an entry that it acknowledged. For that it needs to
 *       know only where its log ended. If the log cannot say, it supports nobody until a leader of its term or a later one
 *       has said where <em>its</em> log ends: that log has every acknowledged entry that can still matter.
 *   <li>That it never leads with less. A sole voter asks nobody before it leads, so that takes an {@link SelfElectionPatch}.
 * </ol>
 *
 * <p>Why a removed replica can start again empty. It supports only a candidate who has an entry from after the removal. Such a
 * one has all that it acknowledged, and counts it as a voter only if it has been promoted again. What it has applied plays no
 * part, since a restart takes that back.
 *
 * @param end where its log ended, or a committed entry from after its removal
 */
public record PriorIncarnation(LogPosition end, boolean wasDamaged) {
    public static final PriorIncarnation NONE = new PriorIncarnation(LogPosition.NONE, false);

    /** No log reaches this far. */
    public static final LogPosition UNKNOWN_END = new LogPosition(Long.MAX_VALUE, Long.MAX_VALUE);

    public static PriorIncarnation of(Progress past) {
        return past.getCommitted() < 0
                ? new PriorIncarnation(LogPosition.endOf(past), true)
                : new PriorIncarnation(new LogPosition(past.getLastTerm(), past.getCommitted()), false);
    }

    public boolean endIsUnknown() {
        return end.equals(UNKNOWN_END);
    }

    /** Whether the replica may vote for a candidate whose log ends there. */
    boolean allows(LogPosition candidate) {
        return !endIsUnknown() && LogPosition.BY_AGE.compare(candidate, end) >= 0;
    }
}
