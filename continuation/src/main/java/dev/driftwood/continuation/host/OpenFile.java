package dev.driftwood.continuation.host;

import dev.driftwood.continuation.wire.FileState;
import java.lang.foreign.MemorySegment;
import java.util.List;

/** A descriptor of a file: a position in an {@link Inode}, and what may be done there. */
final class OpenFile implements Descriptor {
    static final int FLAG_APPEND = 1;

    /** {@code O_DSYNC} and {@code O_SYNC}. The other two flags, for reads and against blocking, hold anyway. */
    private static final int FLAGS_THAT_SYNC = 2 | 16;

    static final int ALL_FLAGS = 31;

    Inode inode;
    final boolean isReadable;
    final boolean isWritable;

    int flags;

    /** Negative after blind appends, for so many bytes beyond their start. That is looked up only if someone asks. */
    private long position;

    OpenFile(Inode inode, FileState state) {
        HostState.requireSound(state.getPosition() >= -Integer.MAX_VALUE && !inode.isFolder, "an open file");
        this.inode = inode;
        isReadable = state.getReadable();
        isWritable = state.getWritable();
        flags = state.getFlags();
        position = state.getPosition();
    }

    FileState.Builder toWire() {
        return FileState.newBuilder()
                .setPosition(position)
                .setReadable(isReadable)
                .setWritable(isWritable)
                .setFlags(flags);
    }

    long position(HostState environment) {
        if (position < 0) {
            position = inode.startOfBlindAppends(environment) - position;
        }
        return position;
    }

    /** Its file has been renamed, and the other inode stands for it now. Its own has no unsaved changes. */
    void moveTo(Inode renamed) {
        if (position < 0 && !inode.isAppendingBlindly()) {
            position = inode.firstSize() - position;
        }
        inode = renamed;
    }

    void seek(long newPosition) {
        Errno.require(newPosition >= 0, Errno.INVALID);
        position = newPosition;
    }

    /** Returns how many bytes it read. */
    long readAt(HostState environment, long offset, List<MemorySegment> pieces, long length) {
        Errno.require(isReadable, Errno.BAD_DESCRIPTOR);
        return inode.read(environment, offset, length).copyTo(pieces);
    }

    void write(HostState environment, List<MemorySegment> pieces, long length) {
        long offset = appends() ? 0 : position(environment);
        writeAt(environment, offset, pieces, length);
        if (length > 0 && !appends()) {
            position = offset + length;
        } else if (length > 0) {
            position = inode.isAppendingBlindly() ? -inode.draftBytes() : inode.size(environment);
        }
    }

    /** As on Linux, a file that is open for appending ignores the offset. */
    void writeAt(HostState environment, long offset, List<MemorySegment> pieces, long length) {
        Errno.require(isWritable, Errno.BAD_DESCRIPTOR);
        if (length == 0) {
            return;
        }
        boolean syncs = (flags & FLAGS_THAT_SYNC) != 0;
        if (syncs) {
            // Making it due must not suspend the call, once the bytes have been written.
            environment.writeBehind.beforeRead();
        }
        if (appends()) {
            inode.append(environment, pieces, length);
        } else {
            inode.write(environment, offset, pieces, length);
        }
        if (syncs) {
            environment.writeBehind.makeDue(inode);
        }
    }

    boolean appends() {
        return (flags & FLAG_APPEND) != 0;
    }
}
