package dev.driftwood.invocation.home.v37;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.invocation.home.HomeClient;
import dev.driftwood.invocation.home.HomeUnreachable;
import dev.driftwood.invocation.home.InvocationDeadline;
import dev.driftwood.invocation.home.InvocationNumber;
import dev.driftwood.invocation.home.InvocationRecovery;
import dev.driftwood.invocation.wire.Command;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Fault;
import dev.driftwood.invocation.wire.V37Close;
import dev.driftwood.invocation.wire.V37Fail;
import dev.driftwood.store.commit.Change;
import dev.driftwood.store.commit.ChangeSet;
import dev.driftwood.store.commit.Commits;
import dev.driftwood.store.commit.KeyEdit;
import dev.driftwood.store.commit.KeyStamp;
import dev.driftwood.store.commit.Transaction;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.WriteResult;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * Fails an invocation that had begun to write under format V37. It cannot be run again, since a fresh run would repeat its writes.
 * So its last write is confirmed or barred, its safe locks are released, and the failure lists all that it wrote. Anyone may do
 * this, or do it again.
 */
public record V37Closing(HomeClient homes, Commits commits, MonotonicClock clock)
        implements InvocationRecovery.FormerInvocations {
    private static final Fault INTERRUPTED = Fault.newBuilder()
            .setCode("timed_out")
            .setMessage("it had begun to write when the cluster was stopped for an upgrade, so it cannot be run again")
            .build();

    @Override
    public Optional<Entry> fail(InvocationNumber number) throws HomeUnreachable {
        var close = V37Close.newBuilder().setSequence(number.sequence()).setFault(INTERRUPTED);
        Entry entry =
                homes.propose(number, Command.newBuilder().setV37Close(close)).getEntry();
        while (entry.hasV37Closing()) {
            var fail = V37Fail.newBuilder()
                    .setSequence(number.sequence())
                    .setReleases(entry.getV37ReleasesCount())
                    .setIsFinal(true);
            if (entry.getV37Intents() > 0) {
                settleLastWrite(number, entry).ifPresent(written -> fail.setPreviousWriteVersion(written.version()));
            }
            entry = homes.propose(number, Command.newBuilder().setV37Fail(fail)).getEntry();
        }
        return Optional.of(entry).filter(Entry::hasEnding);
    }

    /** Returns nothing if it was not applied. A write of the function's is confirmed or barred, and home's own is sent first. */
    private Optional<WriteResult.Written> settleLastWrite(InvocationNumber number, Entry closing) {
        var name = ObjectName.parse(closing.getV37OpenKey());
        Transaction write = number.transaction(closing.getV37Intents() - 1, closing.getRequest());
        Deadline deadline = Deadline.after(clock, InvocationDeadline.CALL_PATIENCE);
        if (closing.getV37ReleasesCount() > 0) {
            long version = closing.getV37ReleasesList().getLast().getVersion();
            var held = new KeyStamp(version, true, version + 1);
            var release = new Change(name, Optional.of(held), new KeyEdit.Delete(), 0);
            var _ = commits.prepare(new ChangeSet(List.of(release), Map.of(), List.of(), 0), deadline)
                    .commitOne(write, 0, () -> deadline);
        }
        return commits.settle(write, name, 0, deadline);
    }
}
