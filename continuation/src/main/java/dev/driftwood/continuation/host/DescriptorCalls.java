package dev.driftwood.continuation.host;

import dev.driftwood.continuation.Limits;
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
 * filestat:  8 inode (8)    16 type (1)    24 links (8)    32 size (8)     64 bytes in all
 * </pre>
 */
final class DescriptorCalls {
    static final int TYPE_UNKNOWN = 0;
    static final int TYPE_DIRECTORY = 3;
    static final int TYPE_FILE = 4;
    static final int FLAG_APPEND = 1;
    static final long RIGHT_READ = 1 << 1;
    static final long RIGHT_WRITE = 1 << 6;
    static final int FILESTAT_BYTES = 64;

    private static final long ALL_RIGHTS = (1 << 30) - 1;
    private static final long RIGHT_READ_DIRECTORY = 1 << 14;
    private static final int FDSTAT_BYTES = 24;
    private static final int IOVEC_BYTES = 8;
    private static final int MAX_IOVECS = 1024;

    private DescriptorCalls() {}

    static long read(Environment environment, Arguments call) {
        List<MemorySegment> pieces = pieces(environment, call);
        Struct count = environment.memory.struct(call.u32(3), Integer.BYTES);
        if (environment.descriptors.get(call.i32(0)) instanceof Stream stream) {
            Errno.require(stream == Stream.STDIN, Errno.BAD_DESCRIPTOR);
            count.put32(0, 0);
        } else {
            OpenFile file = environment.descriptors.file(call.i32(0));
            long length =
                    file.read(environment, file.position(), totalBytes(pieces)).copyTo(pieces);
            file.seek(file.position() + length);
            count.put32(0, length);
        }
        return Errno.SUCCESS;
    }

    static long readAt(Environment environment, Arguments call) {
        List<MemorySegment> pieces = pieces(environment, call);
        Struct count = environment.memory.struct(call.u32(4), Integer.BYTES);
        OpenFile file = environment.descriptors.file(call.i32(0));
        count.put32(
                0,
                file.read(environment, nonNegative(call.i64(3)), totalBytes(pieces))
                        .copyTo(pieces));
        return Errno.SUCCESS;
    }

    static long write(Environment environment, Arguments call) {
        List<MemorySegment> pieces = pieces(environment, call);
        Struct count = environment.memory.struct(call.u32(3), Integer.BYTES);
        switch (environment.descriptors.get(call.i32(0))) {
            case Stream.STDOUT -> pieces.forEach(environment::print);
            case Stream.STDERR -> pieces.forEach(environment::log);
            case OpenFile file -> file.seek(file.write(environment, file.position(), pieces));
            default -> throw new Errno.Raised(Errno.BAD_DESCRIPTOR);
        }
        count.put32(0, totalBytes(pieces));
        return Errno.SUCCESS;
    }

    static long writeAt(Environment environment, Arguments call) {
        List<MemorySegment> pieces = pieces(environment, call);
        Struct count = environment.memory.struct(call.u32(4), Integer.BYTES);
        environment.descriptors.file(call.i32(0)).write(environment, nonNegative(call.i64(3)), pieces);
        count.put32(0, totalBytes(pieces));
        return Errno.SUCCESS;
    }

    static long truncate(Environment environment, Arguments call) {
        environment.descriptors.file(call.i32(0)).truncate(environment, nonNegative(call.i64(1)));
        return Errno.SUCCESS;
    }

    static long sync(Environment environment, Arguments call) {
        save(environment, call.i32(0));
        return Errno.SUCCESS;
    }

    static long close(Environment environment, Arguments call) {
        int result = Errno.SUCCESS;
        try {
            if (environment.descriptors.get(call.i32(0)) instanceof OpenFile file) {
                file.syncBeforeClosing(environment);
            }
        } catch (Errno.Raised unsaved) {
            result = unsaved.errno();
        }
        environment.descriptors.remove(call.i32(0));
        return result;
    }

    static long renumber(Environment environment, Arguments call) {
        int from = call.i32(0);
        int to = call.i32(1);
        if (!environment.descriptors.get(from).equals(environment.descriptors.get(to))) {
            save(environment, to);
            environment.descriptors.remove(to);
            environment.descriptors.move(from, to);
        }
        return Errno.SUCCESS;
    }

    static long seek(Environment environment, Arguments call) {
        Struct result = environment.memory.struct(call.u32(3), Long.BYTES);
        OpenFile file = environment.descriptors.file(call.i32(0));
        long origin = switch (call.i32(2)) {
            case 0 -> 0;
            case 1 -> file.position();
            case 2 -> file.size();
            default -> throw new Errno.Raised(Errno.INVALID);
        };
        file.seek(origin + call.i64(1));
        result.put64(0, file.position());
        return Errno.SUCCESS;
    }

    static long tell(Environment environment, Arguments call) {
        environment
                .memory
                .struct(call.u32(1), Long.BYTES)
                .put64(0, environment.descriptors.file(call.i32(0)).position());
        return Errno.SUCCESS;
    }

    static long describe(Environment environment, Arguments call) {
        Struct fdstat = environment.memory.struct(call.u32(1), FDSTAT_BYTES);
        Descriptor descriptor = environment.descriptors.get(call.i32(0));
        long rights = switch (descriptor) {
            case Directory _ -> ALL_RIGHTS & ~RIGHT_READ & ~RIGHT_WRITE;
            case OpenFile file -> rights(file.isReadable(), file.isWritable());
            case Stream stream -> rights(stream == Stream.STDIN, stream != Stream.STDIN);
        };
        fdstat.clear();
        fdstat.put8(0, typeOf(descriptor));
        fdstat.put16(2, flagsOf(descriptor));
        fdstat.put64(8, rights);
        fdstat.put64(16, ALL_RIGHTS);
        return Errno.SUCCESS;
    }

    /** Nothing blocks and everything is synchronous, so only a change to appending would mean anything. */
    static long setFlags(Environment environment, Arguments call) {
        int flags = flagsOf(environment.descriptors.get(call.i32(0)));
        return (call.i32(1) & FLAG_APPEND) == flags ? Errno.SUCCESS : Errno.NOT_SUPPORTED;
    }

    static long stat(Environment environment, Arguments call) {
        Struct filestat = environment.memory.struct(call.u32(1), FILESTAT_BYTES);
        return switch (environment.descriptors.get(call.i32(0))) {
            case OpenFile file -> putFilestat(filestat, file.pin().key(), TYPE_FILE, file.size());
            case Directory directory -> putFilestat(filestat, directory.prefix(), TYPE_DIRECTORY, 0);
            case Stream stream -> putFilestat(filestat, stream.name(), TYPE_UNKNOWN, 0);
        };
    }

    static long putFilestat(Struct filestat, String key, int type, long size) {
        filestat.clear();
        filestat.put64(8, inodeOf(key));
        filestat.put8(16, type);
        filestat.put64(24, 1);
        filestat.put64(32, size);
        return Errno.SUCCESS;
    }

    /** Programs compare inodes to see whether two names are one file, and skip entries whose inode is zero. */
    static long inodeOf(String key) {
        return 1L << Integer.SIZE | Integer.toUnsignedLong(key.hashCode());
    }

    private static void save(Environment environment, int number) {
        if (environment.descriptors.get(number) instanceof OpenFile file) {
            file.sync(environment);
        }
    }

    private static int typeOf(Descriptor descriptor) {
        return switch (descriptor) {
            case OpenFile _ -> TYPE_FILE;
            case Directory _ -> TYPE_DIRECTORY;
            case Stream _ -> TYPE_UNKNOWN;
        };
    }

    private static int flagsOf(Descriptor descriptor) {
        return descriptor instanceof OpenFile file && file.isAppending() ? FLAG_APPEND : 0;
    }

    private static long rights(boolean read, boolean write) {
        return ALL_RIGHTS & ~RIGHT_READ_DIRECTORY & ~(read ? 0 : RIGHT_READ) & ~(write ? 0 : RIGHT_WRITE);
    }

    private static List<MemorySegment> pieces(Environment environment, Arguments call) {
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
