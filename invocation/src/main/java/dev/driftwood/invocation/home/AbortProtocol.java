package dev.driftwood.invocation.home;

import dev.driftwood.base.Deadline;
import dev.driftwood.invocation.wire.AppliedWrite;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.Verdict;
import dev.driftwood.store.ObjectCalls;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.WriteId;
import dev.driftwood.store.object.WriteResult;
import java.time.Duration;
import java.util.Optional;

/** Gives up on an invocation, in the one order that leaves no write in the air. Anyone may do it, or do it again. */
public final class AbortProtocol {
    /** For each step. One that is given up on is repeated, behind all that has queued up meanwhile. */
    static final Duration PATIENCE = Duration.ofSeconds(10);

    private final HomeClient homes;
    private final ObjectCalls store;

    public AbortProtocol(HomeClient homes, ObjectCalls store) {
        this.homes = homes;
        this.store = store;
    }

    /** Returns the ended entry, unless someone else is ending it. It has succeeded if an attempt got there first. */
    public Optional<Entry> giveUp(InvocationNumber number, Fault fault) throws HomeUnreachable {
        Verdict closed = homes.close(number, fault);
        Entry entry = closed.getEntry();
        while (entry.hasClosing()) {
            Optional<WriteResult.Written> last =
                    entry.getIntents() == 0 ? Optional.empty() : settleLastWrite(entry, closed.getMark());
            entry = homes.fail(entry, last).orElseGet(Entry::getDefaultInstance);
        }
        return Optional.of(entry).filter(Entry::hasEnding);
    }

    /** Returns nothing if it was not applied. A write of the function's is confirmed or barred, and home's own is sent. */
    private Optional<WriteResult.Written> settleLastWrite(Entry closing, long mark) {
        var name = ObjectName.parse(closing.getOpenKey());
        WriteId id = InvocationNumber.of(closing).write(closing.getIntents() - 1);
        Deadline deadline = Deadline.after(PATIENCE);
        WriteResult result = closing.getReleasesCount() == 0
                ? store.settle(name, id, mark, deadline)
                : store.write(deletionOf(closing.getReleasesList().getLast()), id, mark, deadline);
        return switch (result) {
            case WriteResult.Written written -> Optional.of(written);
            case WriteResult.ConditionFailed _, WriteResult.Rejected _, WriteResult.Barred _ -> Optional.empty();
            // The mark has passed it, so it has ended and this changes nothing, unless a revived home has lost its end.
            case WriteResult.Forgotten _ -> Optional.empty();
        };
    }

    private static Mutation deletionOf(AppliedWrite lock) {
        return new Mutation.Delete(ObjectName.parse(lock.getKey()), new Condition.VersionIs(lock.getVersion()));
    }
}
