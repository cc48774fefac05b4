package dev.driftwood.continuation.host;

import dev.driftwood.continuation.host.Descriptor.OpenObject;
import dev.driftwood.continuation.host.Descriptor.Stream;
import dev.driftwood.continuation.host.GuestMemory.Struct;
import dev.driftwood.continuation.host.HostFunction.Arguments;
import dev.driftwood.continuation.host.PathResolver.Creating;
import dev.driftwood.continuation.host.PathResolver.Location;
import dev.driftwood.continuation.wire.FileTime;

/**
 * WASI's calls that read or set a file's attributes.
 *
 * <pre>
 * filestat:  0 device   8 inode   16 type (1)   24 links   32 size   40 accessed   48 modified   56 changed
 * </pre>
 */
final class FileStatCalls {
    private static final int FILESTAT_BYTES = 64;

    /** For each of the two times, one flag says to set it to the argument and the next to set it to the clock. */
    private static final int SET_GIVEN = 1;

    private static final int SET_NOW = 2;
    private static final int BITS_PER_TIME = 2;
    private static final int ALL_TIME_FLAGS = 15;

    private FileStatCalls() {}

    static long ofDescriptor(HostState environment, Arguments call) {
        Struct filestat = environment.memory.struct(call.u32(1), FILESTAT_BYTES);
        FileStatus status = switch (environment.descriptors.get(call.i32(0))) {
            case OpenFile file -> FileStatus.of(file.inode, environment);
            case Directory directory -> ofFolder(environment, directory.name);
            case Stream stream -> FileStatus.withoutContents("/" + stream.name(), FileStatus.TYPE_UNKNOWN);
            case OpenObject _ -> throw new Errno.Raised(Errno.BAD_DESCRIPTOR);
        };
        return put(environment, filestat, status);
    }

    static long ofPath(HostState environment, Arguments call) {
        Struct filestat = environment.memory.struct(call.u32(4), FILESTAT_BYTES);
        Errno.requireOnly(call.i32(1), PathCalls.FOLLOW_LINKS);
        return put(
                environment,
                filestat,
                PathCalls.requireExisting(PathCalls.locate(environment, call, 0, 2, Creating.NOTHING)));
    }

    static long setTimesOfDescriptor(HostState environment, Arguments call) {
        Inode inode = switch (environment.descriptors.get(call.i32(0))) {
            case OpenFile file -> file.inode;
            case Directory directory -> environment.inodes.inScratch(directory.name);
            default -> null;
        };
        return inode == null || !inode.isScratch() ? Errno.NOT_SUPPORTED : setTimes(environment, inode, call, 1);
    }

    /** An object's time is that of its last write, and cannot be set. */
    static long setTimesOfPath(HostState environment, Arguments call) {
        Errno.requireOnly(call.i32(1), PathCalls.FOLLOW_LINKS);
        Location location = PathCalls.locate(environment, call, 0, 2, Creating.NOTHING);
        PathCalls.requireExisting(location);
        Inode inode = environment.inodes.inScratch(location.name());
        return inode == null ? Errno.NOT_SUPPORTED : setTimes(environment, inode, call, 4);
    }

    private static FileStatus ofFolder(HostState environment, String name) {
        Inode inode = environment.inodes.inScratch(name);
        return inode == null
                ? FileStatus.withoutContents(name, FileStatus.TYPE_DIRECTORY)
                : FileStatus.of(inode, environment);
    }

    /** The two times and then the flags are the arguments from this index on. */
    private static long setTimes(HostState environment, Inode inode, Arguments call, int index) {
        int flags = call.i32(index + 2);
        Errno.requireOnly(flags, ALL_TIME_FLAGS);
        FileTime accessed = newTime(environment, inode.accessed, call.i64(index), flags);
        inode.modified = newTime(environment, inode.modified, call.i64(index + 1), flags >> BITS_PER_TIME);
        inode.accessed = accessed;
        return Errno.SUCCESS;
    }

    private static FileTime newTime(HostState environment, FileTime old, long givenNanos, int flags) {
        return switch (flags & (SET_GIVEN | SET_NOW)) {
            case 0 -> old;
            case SET_GIVEN -> FileTime.newBuilder().setNanos(givenNanos).build();
            case SET_NOW -> environment.entropy.stamp();
            default -> throw new Errno.Raised(Errno.INVALID);
        };
    }

    private static long put(HostState environment, Struct filestat, FileStatus status) {
        long modified = environment.entropy.nanosOf(status.modified());
        filestat.clear();
        filestat.put64(8, status.inode());
        filestat.put8(16, status.type());
        filestat.put64(24, status.links());
        filestat.put64(32, status.size());
        filestat.put64(40, environment.entropy.nanosOf(status.accessed()));
        filestat.put64(48, modified);
        filestat.put64(56, modified);
        return Errno.SUCCESS;
    }
}
