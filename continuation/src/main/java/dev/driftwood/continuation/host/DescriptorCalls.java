package dev.driftwood.continuation.host;

import dev.driftwood.continuation.Limits;
import dev.driftwood.continuation.host.Descriptor.OpenObject;
import dev.driftwood.continuation.host.Descriptor.Stream;
import dev.driftwood.continuation.host.GuestMemory.Struct;
import dev.driftwood.continuation.host.HostFunction.Arguments;
import java.lang.foreign.MemorySegment;
import java.util.ArrayList;
import java.util.List;

/**
 * WASI's calls on an open descriptor, which is always their first argument.
 *
 * <pre>
 * iovec:     0 address (4)   4 length (4)
 * fdstat:    0 type (1)      2 flags (2)    8 rights (8)   16 inherited rights (8)
 * </pre>
 */
final class DescriptorCalls {
    static final long RIGHT_READ = 1 << 1;
    static final long RIGHT_WRITE = 1 << 6;

    private static final long ALL_RIGHTS = (1 << 30) - 1;
    private static final long RIGHT_READ_DIRECTORY = 1 << 14;
    private static final int FDSTAT_BYTES = 24;
    private static final int IOVEC_BYTES = 8;
    private static final int MAX_IOVECS = 1024;
    private static final int LAST_ADVICE = 5;

    private DescriptorCalls() {}

    static long read(HostState environment, Arguments call) {
        List<MemorySegment> pieces = pieces(environment, call);
        Struct count = environment.memory.struct(call.u32(3), Integer.BYTES);
        if (environment.descriptors.get(call.i32(0)) instanceof Stream stream) {
            Errno.require(stream == Stream.STDIN, Errno.BAD_DESCRIPTOR);
            count.put32(0, environment.process.readInput(pieces));
        } else {
            OpenFile file = environment.descriptors.file(call.i32(0));
            long position = file.position(environment);
            long length = file.readAt(environment, position, pieces, totalBytes(pieces));
            file.seek(position + length);
            count.put32(0, length);
        }
        return Errno.SUCCESS;
    }

    static long readAt(HostState environment, Arguments call) {
        List<MemorySegment> pieces = pieces(environment, call);
        Struct count = environment.memory.struct(call.u32(4), Integer.BYTES);
        OpenFile file = environment.descriptors.file(call.i32(0));
        count.put32(0, file.readAt(environment, nonNegative(call.i64(3)), pieces, totalBytes(pieces)));
        return Errno.SUCCESS;
    }

    static long write(HostState environment, Arguments call) {
        List<MemorySegment> pieces = pieces(environment, call);
        Struct count = environment.memory.struct(call.u32(3), Integer.BYTES);
        switch (environment.descriptors.get(call.i32(0))) {
            case Stream.STDOUT -> pieces.forEach(environment::print);
            case Stream.STDERR -> pieces.forEach(environment::log);
            case OpenFile file -> file.write(environment, pieces, totalBytes(pieces));
            default -> throw new Errno.Raised(Errno.BAD_DESCRIPTOR);
        }
        count.put32(0, totalBytes(pieces));
        return Errno.SUCCESS;
    }

    static long writeAt(HostState environment, Arguments call) {
        List<MemorySegment> pieces = pieces(environment, call);
        Struct count = environment.memory.struct(call.u32(4), Integer.BYTES);
        environment
                .descriptors
                .file(call.i32(0))
                .writeAt(environment, nonNegative(call.i64(3)), pieces, totalBytes(pieces));
        count.put32(0, totalBytes(pieces));
        return Errno.SUCCESS;
    }

    static long truncate(HostState environment, Arguments call) {
        if (!(environment.descriptors.get(call.i32(0)) instanceof OpenFile file) || !file.isWritable) {
            return Errno.INVALID;
        }
        file.inode.resize(environment, nonNegative(call.i64(1)));
        return Errno.SUCCESS;
    }

    static long allocate(HostState environment, Arguments call) {
        OpenFile file = environment.descriptors.file(call.i32(0));
        Errno.require(file.isWritable, Errno.BAD_DESCRIPTOR);
        Errno.require(call.i64(2) > 0, Errno.INVALID);
        long end = nonNegative(nonNegative(call.i64(1)) + call.i64(2));
        if (end > file.inode.size(environment)) {
            file.inode.resize(environment, end);
        }
        return Errno.SUCCESS;
    }

    /** Advice never changes what a program sees, and reading ahead already follows the pattern of its reads. */
    static long advise(HostState environment, Arguments call) {
        Errno.require(!(environment.descriptors.get(call.i32(0)) instanceof Stream), Errno.NOT_SEEKABLE);
        Errno.require(call.i64(2) >= 0 && call.u32(3) <= LAST_ADVICE, Errno.INVALID);
        return Errno.SUCCESS;
    }

    static long sync(HostState environment, Arguments call) {
        Descriptor descriptor = environment.descriptors.get(call.i32(0));
        if (descriptor instanceof OpenFile file) {
            environment.writeBehind.makeDue(file.inode);
        }
        return descriptor instanceof Stream ? Errno.INVALID : Errno.SUCCESS;
    }

    static long close(HostState environment, Arguments call) {
        close(environment, call.i32(0));
        return Errno.SUCCESS;
    }

    static long renumber(HostState environment, Arguments call) {
        environment.descriptors.get(call.i32(0));
        if (call.i32(0) != call.i32(1)) {
            close(environment, call.i32(1));
            environment.descriptors.move(call.i32(0), call.i32(1));
        }
        return Errno.SUCCESS;
    }

    static long seek(HostState environment, Arguments call) {
        Struct result = environment.memory.struct(call.u32(3), Long.BYTES);
        OpenFile file = environment.descriptors.file(call.i32(0));
        long origin = switch (call.i32(2)) {
            case 0 -> 0;
            case 1 -> file.position(environment);
            case 2 -> file.inode.size(environment);
            default -> throw new Errno.Raised(Errno.INVALID);
        };
        file.seek(origin + call.i64(1));
        result.put64(0, origin + call.i64(1));
        return Errno.SUCCESS;
    }

    static long tell(HostState environment, Arguments call) {
        Struct result = environment.memory.struct(call.u32(1), Long.BYTES);
        result.put64(0, environment.descriptors.file(call.i32(0)).position(environment));
        return Errno.SUCCESS;
    }

    static long describe(HostState environment, Arguments call) {
        Struct fdstat = environment.memory.struct(call.u32(1), FDSTAT_BYTES);
        Descriptor descriptor = environment.descriptors.get(call.i32(0));
        fdstat.clear();
        switch (descriptor) {
            case OpenFile file -> {
                fdstat.put8(0, FileStatus.TYPE_FILE);
                fdstat.put16(2, file.flags);
                fdstat.put64(8, rights(file.isReadable, file.isWritable));
            }
            case Directory _ -> {
                fdstat.put8(0, FileStatus.TYPE_DIRECTORY);
                fdstat.put64(8, ALL_RIGHTS & ~RIGHT_READ & ~RIGHT_WRITE);
            }
            case Stream stream -> fdstat.put64(8, rights(stream == Stream.STDIN, stream != Stream.STDIN));
            case OpenObject _ -> throw new Errno.Raised(Errno.BAD_DESCRIPTOR);
        }
        fdstat.put64(16, ALL_RIGHTS);
        return Errno.SUCCESS;
    }

    /** Streams and folders never block and have nothing to sync, so every flag already holds for them. */
    static long setFlags(HostState environment, Arguments call) {
        Descriptor descriptor = environment.descriptors.get(call.i32(0));
        Errno.requireOnly(call.i32(1), OpenFile.ALL_FLAGS);
        if (descriptor instanceof OpenFile file) {
            file.flags = call.i32(1);
        }
        return Errno.SUCCESS;
    }

    /** For a call that no descriptor here supports. A number that is not open is still reported as that. */
    static HostFunction.Body failingWith(int errno) {
        return (environment, call) -> {
            environment.descriptors.get(call.i32(0));
            return errno;
        };
    }

    /** A file is saved when a descriptor that could have written it is closed, or any other while there is none. */
    private static void close(HostState environment, int number) {
        if (environment.descriptors.get(number) instanceof OpenFile closed
                && (closed.isWritable || !environment.descriptors.mayWrite(closed.inode))) {
            environment.writeBehind.makeDue(closed.inode);
        }
        environment.descriptors.remove(number);
    }

    private static long rights(boolean read, boolean write) {
        return ALL_RIGHTS & ~RIGHT_READ_DIRECTORY & ~(read ? 0 : RIGHT_READ) & ~(write ? 0 : RIGHT_WRITE);
    }

    private static List<MemorySegment> pieces(HostState environment, Arguments call) {
        Struct iovecs = environment.memory.struct(call.u32(1), call.u32(2) * IOVEC_BYTES);
        Errno.require(call.u32(2) <= MAX_IOVECS, Errno.INVALID);
        var pieces = new ArrayList<MemorySegment>();
        for (long at = 0; at < iovecs.bytes().byteSize(); at += IOVEC_BYTES) {
            pieces.add(environment.memory.bytes(iovecs.u32(at), iovecs.u32(at + Integer.BYTES)));
        }
        Errno.require(totalBytes(pieces) <= Limits.MAX_MEMORY_BYTES, Errno.INVALID);
        return pieces;
    }

    private static long totalBytes(List<MemorySegment> pieces) {
        long total = 0;
        for (MemorySegment piece : pieces) {
            total += piece.byteSize();
        }
        return total;
    }

    private static long nonNegative(long offset) {
        Errno.require(offset >= 0, Errno.INVALID);
        return offset;
    }
}
