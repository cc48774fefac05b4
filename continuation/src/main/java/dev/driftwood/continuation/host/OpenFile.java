package dev.driftwood.continuation.host;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Answer;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import dev.driftwood.continuation.memory.Reservation;
import dev.driftwood.continuation.wire.FileState;
import java.lang.foreign.MemorySegment;
import java.util.List;
import java.util.Optional;

/**
 * An object opened as a file. It reads a pinned version until it is first written, and from then on a draft, which
 * syncing or closing saves as one effect. The draft of a file opened for appending holds only what is to be added.
 */
final class OpenFile implements Descriptor {
    private final boolean readable;
    private final boolean writable;
    private final boolean appending;
    private final Buffer draft;
    private Pin pin;
    private long position;
    /** The first save must create the object. */
    private boolean exclusive;
    /** The draft is the file's contents. Never so when appending. */
    private boolean drafted;

    private boolean dirty;

    OpenFile(FileState state, Reservation reservation) {
        Environment.requireSound(
                state.getSize() >= 0 && state.getPosition() >= 0 && !(state.getAppending() && state.getDrafted()),
                "an open file");
        readable = state.getReadable();
        writable = state.getWritable();
        appending = state.getAppending();
        draft = new Buffer(reservation, state.getDraft());
        pin = new Pin(state.getKey(), state.getVersion(), state.getSize());
        position = state.getPosition();
        exclusive = state.getExclusive();
        drafted = state.getDrafted();
        dirty = state.getDirty();
    }

    static FileState.Builder pinnedTo(Pin pin) {
        return FileState.newBuilder()
                .setKey(pin.key())
                .setVersion(pin.version())
                .setSize(pin.size());
    }

    FileState toWire() {
        return pinnedTo(pin)
                .setPosition(position)
                .setReadable(readable)
                .setWritable(writable)
                .setAppending(appending)
                .setExclusive(exclusive)
                .setDrafted(drafted)
                .setDirty(dirty)
                .setDraft(draft.copy())
                .build();
    }

    Pin pin() {
        return pin;
    }

    /** The function has written this key, through this descriptor or any other way. Unsaved changes are kept. */
    void repin(Pin written) {
        pin = written;
        if (!dirty) {
            free();
        }
    }

    boolean isReadable() {
        return readable;
    }

    boolean isWritable() {
        return writable;
    }

    boolean isReadOnly() {
        return readable && !writable && !dirty && !drafted;
    }

    boolean isAppending() {
        return appending;
    }

    long position() {
        return position;
    }

    void seek(long newPosition) {
        Errno.require(newPosition >= 0, Errno.INVALID);
        position = newPosition;
    }

    long size() {
        return drafted ? draft.size() : pin.size() + draft.size();
    }

    long bufferedBytes() {
        return draft.size();
    }

    /** The bytes, fewer only at the end. Copy them before the next call. */
    Answer.Bytes read(Environment environment, long offset, long length) {
        Errno.require(readable, Errno.BAD_DESCRIPTOR);
        if (drafted) {
            long start = Math.min(offset, draft.size());
            return new Answer.Bytes(draft.contents().asSlice(start, Math.min(length, draft.size() - start)));
        }
        sync(environment);
        return environment.readAhead.read(pin, offset, length);
    }

    /** Returns the position after the last byte. */
    long write(Environment environment, long offset, List<MemorySegment> pieces) {
        long at = appending ? draft.size() : offset;
        beginChange(
                environment,
                at + pieces.stream().mapToLong(MemorySegment::byteSize).sum());
        for (MemorySegment piece : pieces) {
            draft.write(at, piece);
            at += piece.byteSize();
        }
        return appending ? size() : at;
    }

    void truncate(Environment environment, long size) {
        Errno.require(!appending, Errno.NOT_SUPPORTED);
        beginChange(environment, size);
        draft.resize(size);
    }

    void sync(Environment environment) {
        save(environment, false);
    }

    /** The function cannot learn which version this makes, unless it has the object open another time. */
    void syncBeforeClosing(Environment environment) {
        save(environment, environment.filesOn(pin.key()).size() == 1);
    }

    private void save(Environment environment, boolean isBlind) {
        if (!dirty) {
            return;
        }
        Answer answer = environment.effects.mutate(draft.size(), () -> mutation(draft.copy(), isBlind));
        dirty = false;
        if (answer instanceof Answer.Written written) {
            exclusive = false;
            environment.repin(pin.key(), written);
        } else {
            free();
            throw new Errno.Raised(Errno.EXISTS);
        }
    }

    void free() {
        draft.free();
        drafted = false;
    }

    private Effect.Mutation mutation(ByteString bytes, boolean isBlind) {
        if (exclusive) {
            return new Effect.Write(pin.key(), bytes, new Condition.IfAbsent());
        }
        return appending
                ? new Effect.Append(pin.key(), bytes)
                : new Effect.Write(pin.key(), bytes, new Condition.Always(), Optional.empty(), isBlind);
    }

    /** All drafts together count against the limit on bytes written, so that they are bounded before they are saved. */
    private void beginChange(Environment environment, long end) {
        Errno.require(writable, Errno.BAD_DESCRIPTOR);
        environment.effects.requireWritable(end);
        boolean mustLoad = !appending && !drafted && pin.size() > 0;
        long growth = Math.max(mustLoad ? pin.size() : 0, end) - draft.size();
        environment.effects.requireWritable(Math.max(0, growth) + environment.descriptors.bufferedBytes());
        if (mustLoad) {
            Answer.Bytes saved = environment.effects.read(pin.read(0, pin.size()));
            draft.resize(saved.length());
            saved.copyTo(draft.contents());
        }
        drafted = !appending;
        dirty = true;
    }
}
