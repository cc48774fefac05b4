package dev.driftwood.invocation.home;

import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.map.ShardId;
import dev.driftwood.invocation.wire.AppliedWrite;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.store.ObjectCalls;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Gives up on an invocation, in the one order that leaves no write in the air. Anyone may do it, or do it again. */
public final class Closing {
    private static final Duration SETTLE_PATIENCE = Duration.ofSeconds(6);
    private static final Logger log = LoggerFactory.getLogger(Closing.class);

    private final Homes homes;
    private final ObjectCalls store;

    public Closing(Homes homes, ObjectCalls store) {
        this.homes = homes;
        this.store = store;
    }

    /** Returns the ended entry, unless someone else is ending it. It has succeeded if an attempt got there first. */
    public Optional<Entry> giveUp(InvocationNumber number, Fault fault) throws HomeUnreachable {
        Verdict closed = homes.close(number, fault);
        Entry entry = closed.getEntry();
        if (!entry.hasClosing()) {
            return Optional.of(entry).filter(Entry::hasEnding);
        }
        if (entry.getIntents() == 0) {
            return homes.fail(number, 0);
        }
        WriteResult lastWrite = store.settle(
                ObjectName.parse(entry.getOpenKey()),
                number.write(entry.getIntents() - 1),
                closed.getMark(),
                Deadline.after(SETTLE_PATIENCE));
        return switch (lastWrite) {
            case WriteResult.Written written -> homes.fail(number, written.version());
            case WriteResult.ConditionFailed _, WriteResult.Rejected _, WriteResult.Barred _ -> homes.fail(number, 0);
            // The mark has passed it, so it has ended and this changes nothing, unless a revived home has lost its end.
            case WriteResult.Forgotten _ -> homes.fail(number, 0);
        };
    }

    /** Deletes these {@link AbandonedLocks}. Home keeps those whose shards do not answer, to be tried again. */
    void release(ShardId home, List<AppliedWrite> locks) throws HomeUnreachable {
        var released = new ArrayList<AppliedWrite>();
        for (AppliedWrite lock : locks) {
            try {
                store.deleteIfVersion(
                        ObjectName.parse(lock.getKey()), lock.getVersion(), Deadline.after(SETTLE_PATIENCE));
                released.add(lock);
            } catch (StoreException e) {
                log.debug("The lock {} cannot be released yet: {}", lock.getKey(), e.getMessage());
            }
        }
        if (!released.isEmpty()) {
            homes.released(home, released);
        }
    }
}
