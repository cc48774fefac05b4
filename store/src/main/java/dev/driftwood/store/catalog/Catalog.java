package dev.driftwood.store.catalog;

import com.google.protobuf.MessageLite;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.replication.GroupCalls;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.OutcomeUnknown;
import dev.driftwood.store.catalog.CatalogSection.Entry;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.wire.CatalogState;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The metadata that every request needs. Each node keeps all of it in memory, and reads that copy under a lease.
 * Thread-safe. Calls that cannot finish throw a {@link StoreException}.
 *
 * <p>The map's group is the <b>primary</b>, which orders the changes. Two dozen shards keep <b>mirrors</b>. A change is
 * committed at the primary, and is <b>published</b> once more than two thirds of the mirrors have it too. A node renews
 * its lease from the primary alone, or else from any third of the mirrors. So no single group is needed for reading.
 *
 * <h2>Why no node uses an old entry after {@link #change} and {@link #awaitOldLeases} have returned</h2>
 *
 * <ol>
 *   <li>Each group's copy only moves forwards, and is read linearizably. Restarts, old disks, moves and splits of the
 *       groups are dealt with by consensus, as they are for objects.
 *   <li>Every read quorum has a group that every published change has reached. So a renewal that begins after a change
 *       was published brings that change, or a later one, into the node's copy.
 *   <li>A lease is counted from when its renewal began. So one that lacks the change began before the change was
 *       published, and has run out by the time that the writer has waited for a lease's length. No message has to reach
 *       the node that holds it, which may be paused or cut off. This needs clocks that run at about the same rate.
 *   <li>The copy is not kept on disk, so a node that restarts has no lease and nothing old to believe.
 *   <li>A primary that an operator has revived may have gone backwards. No node takes its word until {@link CatalogRecovery}
 *       has decided what is left. A revived mirror is in no read quorum until it has been brought up to the primary.
 * </ol>
 *
 * A new name needs no such wait, because a node renews its lease before it says that a name is absent.
 */
public final class Catalog {
    /** Other nodes' clocks may run slower than this one's, though never by a tenth. */
    private static final Duration OLD_LEASES_END = ReadLease.LENGTH.plus(ReadLease.LENGTH.dividedBy(10));

    private static final Duration PATIENCE_BEFORE_LAST_KNOWN = Duration.ofSeconds(1);
    private static final int LONGEST_PAUSE_AFTER_CONFLICT_MILLIS = 20;

    private final CatalogReplication replication;
    private final ReadLease lease;
    private final MonotonicClock clock;
    private final InstantSource wallClock;

    /** Changes that have lost a conflict go on one at a time. Together they would slow each winner down until it is in doubt. */
    private final Semaphore turn = new Semaphore(1, true);

    public Catalog(GroupCalls groups, MeterRegistry meters) {
        this(groups, MonotonicClock.SYSTEM, InstantSource.system());
        Gauge.builder("driftwood.catalog.size", () -> lastKnown().bytes())
                .description("This node's copy of the catalog, which holds at most 8 MiB")
                .baseUnit("bytes")
                .register(meters);
        Gauge.builder("driftwood.catalog.unreachable", () -> lease.isFailing() ? 1 : 0)
                .description("1 while this node cannot confirm its copy of the catalog, and so refuses keys and calls")
                .register(meters);
    }

    Catalog(GroupCalls groups, MonotonicClock clock, InstantSource wallClock) {
        this.replication = new CatalogReplication(groups);
        this.lease = new ReadLease(replication, clock);
        this.clock = clock;
        this.wallClock = wallClock;
    }

    /** The entry as it was at most a lease ago. While the lease is held, an entry that exists costs no message. */
    public <T extends MessageLite> Optional<Entry<T>> get(CatalogSection<T> section, String name, Deadline deadline) {
        Optional<Entry<T>> leased = lease.isHeld() ? lastKnown().get(section, name) : Optional.empty();
        return leased.or(() -> latest(deadline).get(section, name));
    }

    /** Like {@link #get}, but rather than fail, it returns an entry that this node has seen and cannot confirm. */
    public <T extends MessageLite> Optional<Entry<T>> getOrLastKnown(
            CatalogSection<T> section, String name, Deadline deadline) {
        if (lastKnown().get(section, name).isEmpty()) {
            return latest(deadline).get(section, name);
        }
        renewIfQuick(deadline);
        return lastKnown().get(section, name);
    }

    /** Waits briefly for a lease, unless this node holds one or has just failed to get one. */
    public void renewIfQuick(Deadline deadline) {
        if (lease.isFailing()) {
            lease.renewInBackground();
        } else if (!lease.isHeld()) {
            var _ = lease.extend(deadline.atMost(PATIENCE_BEFORE_LAST_KNOWN));
        }
    }

    /** The catalog as it was at most a lease ago, if this node holds one. It never blocks. */
    public Optional<CatalogSnapshot> leased() {
        return lease.isHeld() ? Optional.of(lastKnown()) : Optional.empty();
    }

    /** A copy with every change that was published before this call. */
    public CatalogSnapshot latest(Deadline deadline) {
        return copyIf(lease.renew(deadline));
    }

    /** The catalog as it was at most a lease ago. In a large cluster it costs the catalog's groups far less than {@link #latest}. */
    public CatalogSnapshot recent(Deadline deadline) {
        return copyIf(lease.extend(deadline));
    }

    ReadLease lease() {
        return lease;
    }

    private CatalogSnapshot copyIf(boolean isConfirmed) {
        if (!isConfirmed) {
            throw new StoreException.Unavailable(
                    "the catalog cannot be read: neither the map's group nor a third of the shards answered", null);
        }
        return lastKnown();
    }

    /** This node's copy, which may be of any age. It never blocks. */
    public CatalogSnapshot lastKnown() {
        return replication.copy();
    }

    /**
     * Runs the body as a transaction, and returns its result once everything that it read or wrote is published. From
     * then on every node finds the names that it added, but may use what it replaced or removed for one more lease.
     *
     * <p>The body is run again after a conflict, and also after a commit whose outcome is in doubt. So it must do nothing
     * outside the transaction, and must be harmless if it meets its own earlier writes.
     *
     * @throws StoreException.OutcomeUnknown if the change may have been committed, but is not known to be published
     */
    public <R> R change(Deadline deadline, Function<CatalogTransaction, R> body) {
        return change(deadline, body, _ -> false);
    }

    /** @param isRefusal whether a result says that nothing was done, which is not known once a commit has been in doubt */
    public <R> R change(Deadline deadline, Function<CatalogTransaction, R> body, Predicate<R> isRefusal) {
        boolean mayHaveCommitted = false;
        // A try that won at the last moment could not be published, and would leave in doubt what can still be refused.
        Deadline lastTry = Deadline.after(deadline.remaining().multipliedBy(2).dividedBy(3));
        boolean hasTurn = false;
        try {
            do {
                CatalogTransaction transaction = begin(deadline);
                CatalogGuard.check(transaction);
                R result = body.apply(transaction);
                if (mayHaveCommitted && isRefusal.test(result)) {
                    throw new StoreException.OutcomeUnknown(
                            "it may have taken effect before another change overtook it", null);
                }
                List<CatalogPartition> changed = transaction.changedSegments();
                try {
                    if (changed.isEmpty()
                            || replication.install(CatalogQuorums.PRIMARY, transaction.commandFor(changed), deadline)) {
                        mayHaveCommitted |= !changed.isEmpty();
                        replication.adopt(changed);
                        publish(deadline);
                        return result;
                    }
                } catch (OutcomeUnknown _) {
                    mayHaveCommitted = true;
                }
                hasTurn = hasTurn || (!mayHaveCommitted && CatalogReplication.awaitTurn(turn, lastTry));
            } while ((mayHaveCommitted ? deadline : lastTry).pause(pauseAfterConflict()));
            throw new NotApplied("other changes kept getting in first");
        } catch (NotApplied e) {
            throw failure(e, mayHaveCommitted);
        } finally {
            if (hasTurn) {
                turn.release();
            }
        }
    }

    /**
     * Returns once no node would find the entry, and says whether it existed. It waits either way, because this may be
     * the repeat of a call that removed the entry a moment ago and was cut off.
     */
    public <T extends MessageLite> boolean remove(CatalogSection<T> section, String name, Deadline deadline) {
        var existed = new AtomicBoolean();
        change(deadline, transaction -> existed.compareAndSet(false, transaction.remove(section, name)));
        awaitOldLeases();
        return existed.get();
    }

    /** For after a revival. Gives the mirrors what the primary has, and returns whether all of them have it now. */
    public boolean mendMirrors(Deadline deadline) {
        try {
            var _ = begin(deadline);
        } catch (NotApplied e) {
            throw failure(e, false);
        }
        return pushToMirrors(CatalogQuorums.MIRRORS.size(), deadline) == CatalogQuorums.MIRRORS.size();
    }

    /** Call it after {@link #change}. It returns once no node would use what that change replaced or removed. */
    public void awaitOldLeases() {
        try {
            clock.sleep(OLD_LEASES_END);
        } catch (InterruptedException e) {
            Thread.currentThread().interrupt();
            throw new StoreException.OutcomeUnknown("the change is saved, but other nodes may not know of it yet", e);
        }
    }

    private CatalogTransaction begin(Deadline deadline) throws NotApplied {
        CatalogState primary =
                replication.pullFromPrimary(replication.revisionsAt(CatalogQuorums.PRIMARY, deadline), deadline);
        return new CatalogTransaction(lastKnown(), primary.getLeastNewRevision(), wallClock.instant());
    }

    /** It sends each mirror all that it lacks, so every change also mends the mirrors that missed earlier ones. */
    private void publish(Deadline deadline) throws NotApplied {
        int reached = pushToMirrors(CatalogQuorums.MIRRORS_TO_WRITE, deadline);
        if (reached < CatalogQuorums.MIRRORS_TO_WRITE) {
            throw new NotApplied("only %d of the catalog's %d mirrors answered, and a change needs %d"
                    .formatted(reached, CatalogQuorums.MIRRORS.size(), CatalogQuorums.MIRRORS_TO_WRITE));
        }
    }

    /** Returns how many have this node's copy, as soon as that is enough. */
    private int pushToMirrors(int enough, Deadline deadline) {
        return CatalogReplication.poll(CatalogQuorums.MIRRORS, mirror -> {
                    replication.pushToMirror(mirror, deadline);
                    return true;
                })
                .await(answers -> answers.size() >= enough, deadline)
                .size();
    }

    private static Duration pauseAfterConflict() {
        return Duration.ofMillis(ThreadLocalRandom.current().nextInt(LONGEST_PAUSE_AFTER_CONFLICT_MILLIS));
    }

    private static StoreException failure(NotApplied cause, boolean mayHaveCommitted) {
        String why = "the catalog cannot be changed: " + cause.getMessage();
        if (mayHaveCommitted) {
            return new StoreException.OutcomeUnknown(why, cause);
        }
        return cause instanceof NotApplied.NoRoom
                ? new StoreException.DiskFull(why)
                : new StoreException.Unavailable(why, cause);
    }
}
