package dev.driftwood.continuation.host;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Answer;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.Outcome.Failed;
import dev.driftwood.continuation.host.HostCallInterruption.Failure;
import dev.driftwood.continuation.wire.WriteBehindState;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Decides when files are saved. Closing or syncing a file makes it <em>due</em>, and it is saved just before the
 * function's next effect, or before its outcome. So a file that is renamed straight away is written only once, under its
 * final name.
 *
 * <p>Nobody can observe the delay. A function reaches the world only through its effects and its outcome, and the save
 * comes before the next of those. At most one file is due, and it cannot change while it is, so saves keep their order.
 *
 * <p>Creating a file with {@code O_EXCL} is delayed in the same way. Programs use that as a lock, so the object is
 * created before any later look-up or write, and is empty unless the file has been closed or synced. Only reads of versions that are
 * already pinned may pass it, and {@link Locks} says why those lose nothing. If another invocation has created the object meanwhile, this one fails, and has then done
 * nothing under a lock that it never held.
 *
 * <p>A flush suspends the host call that needed it before that call has changed anything. When the call is repeated, the
 * flush is {@linkplain #continueFlush continued} first, and the call then starts afresh.
 */
final class WriteBehind {
    private final HostState environment;

    private @Nullable Inode due;

    /** The object that the due file was renamed from. It is deleted once the file has been saved. */
    private @Nullable PinnedVersion renamedFrom;

    private boolean flushing;

    WriteBehind(HostState environment, WriteBehindState state) {
        this.environment = environment;
        due = state.hasDue() ? environment.inodes.atIndex(state.getDue()) : null;
        renamedFrom =
                state.hasRenamedFrom() ? new PinnedVersion(state.getRenamedFrom(), state.getRenamedVersion(), 0) : null;
        flushing = state.getFlushing();
        HostState.requireSound(due == null || due.hasUnsavedChanges(), "the file that is due");
    }

    WriteBehindState toWire() {
        var state = WriteBehindState.newBuilder().setFlushing(flushing);
        if (due != null) {
            state.setDue(environment.inodes.indexOf(due));
        }
        if (renamedFrom != null) {
            state.setRenamedFrom(renamedFrom.key()).setRenamedVersion(renamedFrom.version());
        }
        return state.build();
    }

    boolean isDue(Inode inode) {
        return inode.equals(due);
    }

    void makeDue(Inode inode) {
        if (inode.hasUnsavedChanges() && !isDue(inode)) {
            requireMayWrite();
            beforeRead();
            due = inode;
        }
    }

    /** The caller has flushed everything else. The old key is deleted only if it still has that version. */
    void makeDueAfterRename(Inode inode, @Nullable PinnedVersion oldObject) {
        assert (due == null || isDue(inode)) && renamedFrom == null : "a rename overtook another file's save";
        requireMayWrite();
        due = inode;
        renamedFrom = oldObject;
    }

    /** Always suspends the call, like any flush. */
    void saveNow(Inode inode) {
        makeDue(inode);
        flush();
    }

    void cancel(Inode inode) {
        due = isDue(inode) ? null : due;
    }

    void beforeChanging(Inode inode) {
        if (!inode.isScratch()) {
            requireMayWrite();
        }
        if (isDue(inode)) {
            flush();
        }
    }

    /** Before reading a version that is already pinned. */
    void beforeRead() {
        if (due != null || renamedFrom != null) {
            flush();
        }
    }

    /** Before any other effect. One that concerns a file need not wait for that file itself. */
    void beforeEffect(@Nullable Inode concerned) {
        if (renamedFrom != null || pending().stream().anyMatch(inode -> !inode.equals(concerned))) {
            flush();
        }
    }

    /** Every host call begins with this. */
    void continueFlush() {
        if (!flushing) {
            return;
        }
        try {
            for (Inode inode : pending()) {
                if (isDue(inode)) {
                    save(inode, !environment.descriptors.hasOpen(inode));
                } else {
                    createEmpty(inode);
                }
            }
            deleteRenamed();
        } catch (Failure failure) {
            due = null;
            renamedFrom = null;
            flushing = false;
            throw failure;
        }
        flushing = false;
    }

    /** Saves the files that were left open, as the end of a process would. */
    void saveEverything() {
        beforeRead();
        pending().forEach(exclusive -> save(exclusive, true));
        environment.inodes.stored().stream().filter(Inode::hasUnsavedChanges).forEach(inode -> save(inode, true));
    }

    /** In the order of saving: locks come before the data that they protect. */
    private List<Inode> pending() {
        List<Inode> stored = environment.inodes.stored();
        return stored.isEmpty()
                ? stored
                : Stream.concat(
                                stored.stream().filter(inode -> inode.isExclusive && !isDue(inode)),
                                Stream.ofNullable(due))
                        .toList();
    }

    /** A task of a fork never saves anything, so it must fail at once and not go on as if it had. */
    void requireMayWrite() {
        environment.effects.requireWritable(0);
    }

    private void flush() {
        environment.lookUps.forget();
        flushing = true;
        continueFlush();
    }

    private void createEmpty(Inode lock) {
        var write = new Effect.Write(lock.name, ByteString.EMPTY, new Condition.IfAbsent());
        if (!(environment.claims.create(lock.name, 0, () -> write) instanceof Answer.Written written)) {
            throw conflict(lock.name, "created");
        }
        environment.reads.noteSaved(lock.name, written);
        lock.createdEmpty(written, environment.descriptors.onlyAppendTo(lock));
        environment.repin(lock.name, written);
    }

    private void save(Inode inode, boolean isItsLastUse) {
        if (inode.wasCreatedMeanwhile) {
            requireStillEmpty(inode);
        }
        boolean isUnseen = isItsLastUse
                && environment.inodes.storedAt(inode.name).size() == 1
                && !environment.descriptors.hasObjectOpen(inode.name);
        boolean mayOnlyCreate = environment.staleReads.mayOnlyCreate(inode);
        Supplier<Effect.Mutation> mutation = () -> inode.mutation(isUnseen, mayOnlyCreate);
        Answer answer = inode.isExclusive
                ? environment.claims.create(inode.name, inode.draftBytes(), mutation)
                : environment.effects.mutate(inode.draftBytes(), mutation);
        if (answer instanceof Answer.ConditionFailed && !inode.onlyNeedsToExist()) {
            if (!mayOnlyCreate && inode.isEditOfNothing() && environment.locks.holdsAny()) {
                inode.wasCreatedMeanwhile = true;
                save(inode, isItsLastUse);
                return;
            }
            throw mayOnlyCreate
                    ? environment.staleReads.conflict()
                    : conflict(inode.name, inode.isExclusive ? "created" : "changed");
        }
        cancel(inode);
        if (inode.isExclusive) {
            environment.staleReads.noteLockCreated();
        }
        if (answer instanceof Answer.Written written) {
            if (inode.isAppending()) {
                environment.reads.noteAppended(inode.name, inode.draftBytes(), written);
            } else if (isUnseen && !inode.dependsOnStoredVersion()) {
                environment.reads.forget(inode.name);
            } else {
                environment.reads.noteSaved(inode.name, written);
            }
            inode.saved(written);
            environment.repin(inode.name, written);
        } else {
            inode.forgetChanges();
        }
        environment.inodes.dropIfUnused(inode);
    }

    /** Those who are locked out of a new file may still create it, by opening it. That changes nothing that the lock's holder has read. */
    private void requireStillEmpty(Inode inode) {
        Answer latest = environment.effects.attempt(new Effect.Stat(inode.name));
        inode.wasCreatedMeanwhile = false;
        if (!(latest instanceof Answer.Found found) || found.size() > 0) {
            throw conflict(inode.name, "changed");
        }
        inode.editEmpty(found.version());
    }

    private void deleteRenamed() {
        PinnedVersion old = renamedFrom;
        if (old != null) {
            if (environment.effects.perform(new Effect.Delete(old.key(), old.isCurrent()))
                    instanceof Answer.ConditionFailed) {
                throw conflict(old.key(), "changed");
            }
            renamedFrom = null;
        }
    }

    static Failure conflict(String key, String verb) {
        return new Failure(Failed.CONFLICT, key + " was " + verb + " by someone else meanwhile");
    }
}
