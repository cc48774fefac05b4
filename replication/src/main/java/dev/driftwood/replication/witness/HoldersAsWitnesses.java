package dev.driftwood.replication.witness;

import dev.driftwood.replication.wire.Progress;
import dev.driftwood.replication.wire.Recollection;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BinaryOperator;

/**
 * Lets an entry that all three holders of a shard have synced count without a round of witnesses. Thread-safe.
 *
 * <p><b>Why this is safe.</b> Any two holders include one that has the entry, unless both disks are old. So Raft alone protects it
 * from one old disk, and against two, the other holders' logs stand for two of a write quorum's records.
 *
 * <ol>
 *   <li>Each holder notes the entry here and in its {@link BootRecord} before it counts. A machine that has not rebooted
 *       therefore still knows all that it has promised.
 *   <li>Each follower needs a write quorum. Where that is two or fewer, its peers must be one. Where it is three, it also tells one
 *       witness that is no holder. The leader tells nobody, since any two holders include a follower.
 *   <li>A holder answers a rebooted peer only once it has read its logs, and says how far they may have served in this way. That
 *       peer then supports no candidate who lacks the entry.
 *   <li>Where a write quorum is three, a disk's peers need not be among its witnesses. So a disk that is seen to be a copy must hear from
 *       all of them.
 *   <li>A leader that is resumed from a snapshot of its memory finds no round that it has forgotten. But its followers
 *       have entries of its term that it lacks, or others than it now sends, and it retires when one of them says so.
 *   <li>Votes, a term's first entry, changes of members and entries that a holder is slow to sync all need rounds. The next
 *       round, within about a second, tells of every entry.
 * </ol>
 *
 * <p>So faults that lose such an entry would also have lost it after a round whose write quorum included the two peers. {@code
 * HoldersModelTest} searches every case.
 *
 * <p><b>What it costs.</b> A log does not say who else has an entry. If a holder tells a rebooted peer of one that only it has,
 * and fails before it can pass that on, the shard waits for it.
 */
final class HoldersAsWitnesses {
    static final int HOLDERS = 3;

    private final Map<Integer, LogPosition> held = new ConcurrentHashMap<>();
    private volatile boolean hasReadLogs;

    /** Which entries an earlier process counted in this way is not known, so any that it held may have been. */
    void noteStart(Collection<Progress> found, Collection<Progress> promisedSinceBoot) {
        found.stream()
                .filter(replica -> replica.getVotersCount() >= HOLDERS)
                .forEach(replica -> note(replica.getGroup(), LogPosition.endOf(replica)));
        promisedSinceBoot.forEach(this::note);
        noteLogsRead();
    }

    /** Also for a disk that has none, or cannot read them. */
    void noteLogsRead() {
        hasReadLogs = true;
    }

    boolean hasReadLogs() {
        return hasReadLogs;
    }

    void note(Progress synced) {
        note(synced.getGroup(), LogPosition.heldBy(synced));
    }

    private void note(int group, LogPosition entry) {
        held.merge(group, entry, BinaryOperator.maxBy(LogPosition.BY_AGE));
    }

    List<Progress> heldIn(Collection<Integer> groups) {
        return groups.stream()
                .filter(held::containsKey)
                .map(group -> held.getOrDefault(group, LogPosition.NONE).asHeldBy(PromiseVerifier.none(group)))
                .toList();
    }

    /** The furthest entry beyond its log that a replica may have acknowledged. A sole voter has no such entry, and a revival ends them all. */
    static Optional<Progress> mayHaveAcknowledged(Progress own, Collection<Recollection> answers) {
        return answers.stream()
                .flatMap(answer -> answer.getHeldAsWitnessList().stream())
                .filter(peer -> peer.getGroup() == own.getGroup() && own.getVotersCount() != 1)
                .map(LogPosition::heldBy)
                .filter(entry -> LogPosition.BY_AGE.compare(entry, LogPosition.endOf(own)) > 0)
                .max(LogPosition.BY_AGE)
                .map(entry -> entry.asHeldBy(PromiseVerifier.none(own.getGroup())));
    }
}
