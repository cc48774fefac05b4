package dev.driftwood.continuation.host;

import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.continuation.memory.MemoryReservation;
import dev.driftwood.continuation.wire.FileTime;
import dev.driftwood.continuation.wire.InodeState;
import dev.driftwood.continuation.wire.InodeState.Change;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * A file or a scratch folder, shared by all the descriptors that are open on it. A stored file is a pinned version of an
 * object and a draft of what has not been saved. Its {@link Change} says what the draft means, and how it is saved. A
 * scratch file is nothing but its draft.
 */
final class Inode {
    /** Zero unless it is in the scratch folder. A stored file's number follows from its key. */
    long scratchNumber;

    /** {@code BUCKET/KEY}, or {@code tmp/PATH}. */
    String name;

    final boolean isFolder;

    /** False once it has been unlinked or replaced. It can then still be read and written, but is never saved. */
    boolean isLinked;

    FileTime modified;
    FileTime accessed;

    private final OutputBuffer draft;
    private Change change;

    /** Null if the object must be looked up before it is used. */
    private @Nullable PinnedVersion pin;

    /** The object's size when this file was first pinned, not counting what had been appended here by then. */
    private long firstSize;

    private boolean growsByAppends;

    /** Whether what is to be appended was written at an offset, and so may follow only the pinned version. */
    private boolean continuesPin;

    Inode(InodeState state, MemoryReservation reservation) {
        scratchNumber = state.getScratchNumber();
        name = state.getName();
        isFolder = state.getFolder();
        isLinked = !state.getUnlinked();
        modified = state.getModified();
        accessed = state.getAccessed();
        change = state.getChange();
        firstSize = state.getFirstSize();
        growsByAppends = state.getGrowsByAppends();
        continuesPin = state.getContinuesPin();
        pin = state.getPinned()
                ? new PinnedVersion(
                        name,
                        state.getVersion(),
                        state.getSize(),
                        Optional.of(state.getUncommitted()).filter(_ -> state.hasUncommitted()))
                : null;
        HostState.requireSound(
                state.getSize() >= 0
                        && firstSize >= 0
                        && change != Change.UNRECOGNIZED
                        && (isScratch() ? change == Change.REPLACED : !isFolder)
                        && (change != Change.EDITED || pin != null)
                        && (state.getDraft().isEmpty() || isWhole() || change == Change.APPENDED),
                "a file");
        draft = new OutputBuffer(reservation, state.getDraft());
    }

    InodeState toWire() {
        var state = InodeState.newBuilder()
                .setScratchNumber(scratchNumber)
                .setName(name)
                .setFolder(isFolder)
                .setUnlinked(!isLinked)
                .setModified(modified)
                .setAccessed(accessed)
                .setChange(change)
                .setFirstSize(firstSize)
                .setGrowsByAppends(growsByAppends)
                .setContinuesPin(continuesPin)
                .setDraft(draft.snapshot());
        if (pin != null) {
            state.setPinned(true).setVersion(pin.version()).setSize(pin.size());
            pin.uncommitted().ifPresent(state::setUncommitted);
        }
        return state.build();
    }

    boolean isScratch() {
        return scratchNumber != 0;
    }

    boolean hasUnsavedChanges() {
        return change != Change.NONE && isLinked && !isScratch();
    }

    /** Whether the draft is all of the file. */
    boolean isWhole() {
        return change == Change.EDITED || change == Change.REPLACED;
    }

    /** Whether saving it depends on what the store holds. */
    boolean dependsOnStoredVersion() {
        return change != Change.REPLACED;
    }

    /** Whether it reads this version, or would look up the latest when it is next used. */
    boolean canStandFor(long version) {
        return pin == null || pin.version() == version;
    }

    /** Whether it was opened for appending, and nobody has needed to know what it is appended to. */
    boolean isAppendingBlindly() {
        return pin == null && change == Change.APPENDED;
    }

    /** For a file that is saved without being asked, which would otherwise cost its whole size each time. */
    void growByAppendsFromNowOn() {
        growsByAppends = true;
    }

    /** The version that it may yet read. */
    Optional<PinnedVersion> pinned() {
        return Optional.ofNullable(pin).filter(_ -> !isWhole());
    }

    long firstSize() {
        return firstSize;
    }

    /** Where the bytes that were appended blindly begin. */
    long startOfBlindAppends(HostState environment) {
        keepCurrentVersion(environment);
        return firstSize;
    }

    /** Looks the object up, if that has been put off. It must be done before the object is replaced or deleted. */
    void keepCurrentVersion(HostState environment) {
        if (!isWhole()) {
            pin(environment);
        }
    }

    int draftBytes() {
        return draft.size();
    }

    long size(HostState environment) {
        return (isWhole() ? 0 : pin(environment).size()) + draft.size();
    }

    /** The bytes, fewer only at the end. Copy them before the next call. */
    EffectAnswer.Bytes read(HostState environment, long offset, long length) {
        long draftStart = isWhole() ? 0 : pin(environment).size();
        long from = Math.clamp(offset - draftStart, 0, draft.size());
        long storedBytes = Math.clamp(draftStart - offset, 0, length);
        EffectAnswer.Bytes drafted = draft.read(from, Math.min(length - storedBytes, draft.size() - from));
        if (storedBytes == 0) {
            return drafted;
        }
        environment.writeBehind.beforeRead();
        EffectAnswer.Bytes stored = environment.readAhead.read(pin(environment), offset, storedBytes);
        return drafted.length() == 0 ? stored : stored.followedBy(drafted);
    }

    void write(HostState environment, long offset, List<MemorySegment> pieces, long length) {
        if (growsByAppends && !isWhole() && offset == size(environment)) {
            append(environment, pieces, length);
            continuesPin = true;
            return;
        }
        long end = offset + length;
        beginEditing(environment, Long.MAX_VALUE, end < 0 ? Long.MAX_VALUE : end);
        put(environment, offset, pieces);
    }

    /** Appends are saved as appends, so those of different invocations never overwrite one another. */
    void append(HostState environment, List<MemorySegment> pieces, long length) {
        if (isWhole()) {
            write(environment, draft.size(), pieces, length);
            return;
        }
        environment.writeBehind.beforeChanging(this);
        if (!isAppendingBlindly()) {
            pin(environment);
        }
        environment.inodes.requireRoom(this, draft.size() + length);
        change = Change.APPENDED;
        put(environment, draft.size(), pieces);
    }

    void resize(HostState environment, long size) {
        beginEditing(environment, size, size);
        draft.resize(size);
        modified = environment.entropy.stamp();
    }

    /** As {@code O_TRUNC} does. */
    void replace(HostState environment) {
        if (isAppendingBlindly() && draft.size() > 0) {
            pin(environment);
        }
        draft.free();
        change = Change.REPLACED;
        modified = environment.entropy.stamp();
    }

    /** Makes the draft these bytes, which are all of the version that it reads. */
    void load(EffectAnswer.Bytes stored) {
        assert change == Change.NONE : "loading would overwrite unsaved changes";
        draft.resize(stored.length());
        draft.write(0, stored);
        change = Change.EDITED;
    }

    /** The draft must be all that it holds. */
    void moveToStore(String key) {
        scratchNumber = 0;
        name = key;
        change = Change.REPLACED;
        pin = null;
    }

    void pinTo(EffectAnswer.Found found) {
        setPin(new PinnedVersion(name, found.version(), found.size()));
        if (change == Change.NONE || change == Change.CREATED) {
            change = Change.NONE;
            modified = FileTime.newBuilder()
                    .setNanos(found.modifiedMillis() * 1_000_000)
                    .build();
            accessed = modified;
        }
    }

    /** Its key is about to be deleted, so a file that has not looked it up yet must remember what was there. */
    void unlink(EffectAnswer.@Nullable Found last) {
        if (pin == null && !isWhole()) {
            setPin(last == null ? PinnedVersion.none(name) : new PinnedVersion(name, last.version(), last.size()));
        }
        isLinked = false;
    }

    /** The function has written this key, through this file or any other way. Edits keep their condition. */
    void repin(PinnedVersion written) {
        if (change != Change.EDITED) {
            setPin(written);
            change = onlyNeedsToExist() ? Change.NONE : change;
        }
    }

    /** The effect that saves it. It shares its bytes with the draft. It is blind if nothing will be pinned to its result. */
    Effect.Mutation mutation(boolean isBlind, boolean keepsReplaced, Optional<String> movedFrom) {
        assert change != Change.NONE : name + " has nothing to save";
        Condition condition = change == Change.REPLACED || (change == Change.APPENDED && !continuesPin)
                ? new Condition.Always()
                : Objects.requireNonNullElse(pin, PinnedVersion.none(name)).isCurrent();
        if (change == Change.APPENDED) {
            return new Effect.Append(name, draft.snapshot(), isBlind, condition);
        }
        Optional<String> continues = change == Change.EDITED ? Optional.of(name) : movedFrom;
        return new Effect.Write(
                name, draft.snapshot(), condition, Optional.empty(), isBlind, keepsReplaced, continues, Map.of());
    }

    /** Whether all that it asks of the store is that the object exists, whoever made it. */
    boolean onlyNeedsToExist() {
        return change == Change.CREATED;
    }

    void saved(EffectAnswer.Written written) {
        if (isAppendingBlindly()) {
            firstSize = Math.max(0, written.size() - draft.size());
        }
        forgetChanges();
    }

    /** Drops the draft, which has been saved or is not wanted. */
    void forgetChanges() {
        draft.free();
        change = Change.NONE;
        continuesPin = false;
        pin = null;
    }

    void setPin(PinnedVersion known) {
        if (isAppendingBlindly()) {
            firstSize = known.size();
        }
        pin = known;
    }

    private PinnedVersion pin(HostState environment) {
        if (pin == null) {
            // Finding an object would leave a file that is due with nothing to save.
            environment.writeBehind.beforeRead();
            // A function that may only append cannot learn what is there, and sees just what it has added.
            EffectAnswer.Found found = environment.lookUps.open(name, this).ifPermitted();
            if (found != null) {
                pinTo(found);
            }
        }
        if (pin == null) {
            setPin(PinnedVersion.none(name));
        }
        return Objects.requireNonNull(pin);
    }

    /** Fetches as much of the stored version as is kept, and checks that the draft may then reach the given size. */
    private void beginEditing(HostState environment, long keptBytes, long leastSize) {
        environment.writeBehind.beforeChanging(this);
        if (isWhole()) {
            environment.inodes.requireRoom(this, Math.max(draft.size(), leastSize));
            return;
        }
        PinnedVersion base = pin(environment);

        long storedBytes = Math.min(base.size(), keptBytes);
        environment.inodes.requireRoom(this, Math.max(storedBytes + draft.size(), leastSize));
        if (storedBytes > 0) {
            environment.writeBehind.beforeRead();
            EffectAnswer.Bytes stored = base.fetch(environment.effects, 0, storedBytes);
            draft.write(storedBytes, draft.snapshot());
            draft.write(0, stored);
        }
        change = Change.EDITED;
    }

    private void put(HostState environment, long offset, List<MemorySegment> pieces) {
        long at = offset;
        for (MemorySegment piece : pieces) {
            draft.write(at, piece);
            at += piece.byteSize();
        }
        modified = environment.entropy.stamp();
    }
}
