package dev.driftwood.continuation.host;

import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.Outcome.Failed;
import dev.driftwood.continuation.host.HostCallInterruption.Failure;
import dev.driftwood.continuation.wire.WriteBehindState;
import dev.driftwood.continuation.wire.WriteBehindState.OldName;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when files are saved. Closing or syncing a file makes it <em>due</em>, and it is saved just before the
 * function's next effect, or before its outcome. So a file that is renamed straight away is written only once, under its
 * final name.
 *
 * <p>The function cannot observe the delay, since the save comes before its next effect. At most one file is due, and it cannot
 * change while it is, so saves keep their order.
 *
 * <p>The SDK knows only the overlay. So each of its calls first {@linkplain #beforeSdkCall saves} the open files that it could see or
 * overtake, and a key's writes reach the overlay in the order in which the function made them, whichever way it made them.
 *
 * <p>A flush suspends the host call that needed it before that call has changed anything. When the call is repeated, the
 * flush is {@linkplain #continueFlush continued} first, and the call then starts afresh.
 */
final class WriteBehind {
    private final HostState environment;

    private @Nullable Inode due;

    /** The object that the due file was renamed from. It is deleted once the file has been saved. */
    private @Nullable String renamedFrom;

    private OldName oldName;
    private boolean flushing;

    WriteBehind(HostState environment, WriteBehindState state) {
        this.environment = environment;
        due = state.hasDue() ? environment.inodes.atIndex(state.getDue()) : null;
        renamedFrom = state.hasRenamedFrom() ? state.getRenamedFrom() : null;
        oldName = state.getOldName();
        flushing = state.getFlushing();
        HostState.requireSound(oldName != OldName.UNRECOGNIZED, "the old name of a renamed file");
        HostState.requireSound(due == null || due.hasUnsavedChanges(), "the file that is due");
    }

    WriteBehindState toWire() {
        var state = WriteBehindState.newBuilder().setFlushing(flushing).setOldName(oldName);
        if (due != null) {
            state.setDue(environment.inodes.indexOf(due));
        }
        if (renamedFrom != null) {
            state.setRenamedFrom(renamedFrom);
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

    /** The caller has flushed everything else. */
    void makeDueAfterRename(Inode inode, @Nullable String oldKey, OldName stoodFor) {
        assert (due == null || isDue(inode)) && renamedFrom == null : "a rename overtook another file's save";
        requireMayWrite();
        due = inode;
        renamedFrom = oldKey;
        oldName = stoodFor;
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
        if (renamedFrom != null || (due != null && !due.equals(concerned))) {
            flush();
        }
    }

    /** A task saves its parent's files too, but only to its own copy of the overlay. */
    void beforeSdkCall(Predicate<String> concerns) {
        beforeRead();
        for (Inode inode : environment.inodes.stored()) {
            if (inode.hasUnsavedChanges() && concerns.test(inode.name)) {
                inode.growByAppendsFromNowOn();
                due = inode;
                flush();
            }
        }
    }

    /** Every host call begins with this. */
    void continueFlush() {
        if (!flushing) {
            return;
        }
        if (due != null) {
            save(due, !environment.descriptors.hasOpen(due));
        }
        deleteRenamed();
        flushing = false;
    }

    /** Saves the files that were left open, as the end of a process would. */
    void saveEverything() {
        beforeRead();
        environment.inodes.stored().stream().filter(Inode::hasUnsavedChanges).forEach(inode -> save(inode, true));
    }

    /** Nothing that a task of a fork saves is committed, so it must fail at once and not go on as if it had. */
    void requireMayWrite() {
        environment.effects.requireWritable(0);
    }

    private void flush() {
        environment.lookUps.forget();
        flushing = true;
        continueFlush();
    }

    private void save(Inode inode, boolean isItsLastUse) {
        boolean isBlind = isItsLastUse
                && environment.inodes.storedAt(inode.name).size() == 1
                && !environment.descriptors.hasObjectOpen(inode.name);
        Optional<String> movedFrom = Optional.ofNullable(renamedFrom).filter(_ -> oldName == OldName.STORED);
        EffectAnswer answer = environment.effects.save(
                inode.draftBytes(), () -> inode.mutation(isBlind, environment.keepsVersionOf(inode.name), movedFrom));
        if (answer instanceof EffectAnswer.ConditionFailed && !inode.onlyNeedsToExist()) {
            throw new Failure(
                    Failed.CONFLICT, inode.name + " was written in another way while the function was editing it");
        }
        cancel(inode);
        if (answer instanceof EffectAnswer.Written written) {
            inode.saved(written);
            environment.repin(inode.name, written);
        } else {
            inode.forgetChanges();
        }
        environment.inodes.dropIfUnused(inode);
    }

    private void deleteRenamed() {
        if (renamedFrom != null && oldName == OldName.UNSAVED) {
            deleteUnsaved(renamedFrom);
        } else if (renamedFrom != null) {
            environment.effects.perform(environment.deletion(renamedFrom, new Condition.Always()));
        }
        renamedFrom = null;
    }

    /** The overlay must know that the name is gone, in case another writer makes it. Such a name needs no grant to write. */
    void deleteUnsaved(String key) {
        var _ = environment.effects.attempt(new Effect.Delete(key, new Condition.Always(), false, true));
    }
}
