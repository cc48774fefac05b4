package dev.driftwood.continuation.host;

import dev.driftwood.continuation.host.FileSystem.OpenMode;
import dev.driftwood.continuation.host.GuestMemory.Struct;
import dev.driftwood.continuation.host.HostFunction.Arguments;
import dev.driftwood.continuation.host.PathResolver.Creating;
import dev.driftwood.continuation.host.PathResolver.Location;
import dev.driftwood.continuation.wire.DirectoryState;
import dev.driftwood.continuation.wire.FileState;
import java.lang.foreign.MemorySegment;
import java.nio.charset.StandardCharsets;
import java.util.Optional;

/**
 * WASI's calls on paths and folders. They decode their arguments, and leave the rest to a {@link FileSystem}.
 *
 * <pre>
 * prestat:  0 kind (1)            4 the name's length (4)
 * dirent:   0 next position (8)   8 inode (8)   16 the name's length (4)   20 type (1)   24 the name
 * </pre>
 */
final class PathCalls {
    /** There are no links, so it makes no difference. */
    static final int FOLLOW_LINKS = 1;

    private static final int OPEN_CREATE = 1;
    private static final int OPEN_DIRECTORY = 2;
    private static final int OPEN_EXCLUSIVE = 4;
    private static final int OPEN_TRUNCATE = 8;
    private static final int ALL_OPEN_FLAGS = 15;
    private static final int PRESTAT_BYTES = 8;
    private static final int DIRENT_BYTES = 24;

    private PathCalls() {}

    static long open(HostState environment, Arguments call) {
        Struct result = environment.memory.struct(call.u32(8), Integer.BYTES);
        int how = call.i32(4);
        Errno.requireOnly(call.i32(1), FOLLOW_LINKS);
        Errno.requireOnly(how, ALL_OPEN_FLAGS);
        Errno.requireOnly(call.i32(7), OpenFile.ALL_FLAGS);
        FileState access = FileState.newBuilder()
                .setReadable((call.i64(5) & DescriptorCalls.RIGHT_READ) != 0)
                .setWritable((call.i64(5) & DescriptorCalls.RIGHT_WRITE) != 0)
                .setFlags(call.i32(7))
                .build();
        boolean create = (how & OPEN_CREATE) != 0;
        boolean wantsFolder = (how & OPEN_DIRECTORY) != 0;
        var mode = new OpenMode(
                create,
                create && (how & OPEN_EXCLUSIVE) != 0,
                (how & OPEN_TRUNCATE) != 0,
                (access.getFlags() & OpenFile.FLAG_APPEND) != 0 && !access.getReadable());
        Errno.require(!(wantsFolder && create), Errno.INVALID);
        Errno.require(!environment.descriptors.isFull(), Errno.TOO_MANY_OPEN);
        Location location = locate(environment, call, 0, 2, create ? Creating.FILE : Creating.NOTHING);

        Optional<Inode> file = Optional.empty();
        if (wantsFolder || location.mustBeFolder()) {
            Errno.require(!create, Errno.IS_DIRECTORY);
            location.fileSystem().requireFolder(location.name());
        } else {
            file = location.fileSystem().open(location.name(), mode);
        }
        // Some libraries ask for every right when they open a folder, so only a plain open is refused for writing.
        Errno.require(
                file.isPresent() || !(create || mode.truncate() || (access.getWritable() && !wantsFolder)),
                Errno.IS_DIRECTORY);
        Descriptor opened = file.isPresent()
                ? new OpenFile(file.get(), access)
                : new Directory(
                        DirectoryState.newBuilder().setName(location.name()).build(), environment.reservation);
        result.put32(0, environment.descriptors.add(opened));
        return Errno.SUCCESS;
    }

    static long unlink(HostState environment, Arguments call) {
        Location location = locate(environment, call, 0, 1, Creating.NOTHING);
        if (location.mustBeFolder()) {
            requireExisting(location);
            return Errno.IS_DIRECTORY;
        }
        location.fileSystem().unlink(location.name());
        return Errno.SUCCESS;
    }

    static long makeFolder(HostState environment, Arguments call) {
        Location location = locate(environment, call, 0, 1, Creating.FOLDER);
        location.fileSystem().makeFolder(location.name());
        return Errno.SUCCESS;
    }

    static long removeFolder(HostState environment, Arguments call) {
        Location location = locate(environment, call, 0, 1, Creating.NOTHING);
        location.fileSystem().removeFolder(location.name());
        return Errno.SUCCESS;
    }

    static long rename(HostState environment, Arguments call) {
        Location source = locate(environment, call, 0, 1, Creating.NOTHING);
        Inode moved = environment.inodes.inScratch(source.name());
        Location target =
                locate(environment, call, 3, 4, moved != null && moved.isFolder ? Creating.FOLDER : Creating.FILE);
        if (source.mustBeFolder()) {
            requireExisting(source);
        }
        source.fileSystem().rename(source.name(), target);
        return Errno.SUCCESS;
    }

    /** Nothing is a link. Programs rely on this error to resolve paths. */
    static long readLink(HostState environment, Arguments call) {
        requireExisting(locate(environment, call, 0, 1, Creating.NOTHING));
        return Errno.INVALID;
    }

    /** A buffer that is not filled to its end means that the folder has ended, so the last entry may be cut. */
    static long readDirectory(HostState environment, Arguments call) {
        MemorySegment buffer = environment.memory.bytes(call.u32(1), call.u32(2));
        Struct used = environment.memory.struct(call.u32(4), Integer.BYTES);
        Directory directory = environment.descriptors.directory(call.i32(0));
        int position = call.i64(3) < 0 ? Integer.MAX_VALUE : Math.clamp(call.i64(3), 0, Integer.MAX_VALUE);
        long at = 0;
        for (String name : directory.names(environment, position, (int) (buffer.byteSize() / DIRENT_BYTES) + 1)) {
            MemorySegment entry = dirent(environment, directory, name, ++position);
            long length = Math.min(entry.byteSize(), buffer.byteSize() - at);
            MemorySegment.copy(entry, 0, buffer, at, length);
            at += length;
        }
        used.put32(0, at);
        return Errno.SUCCESS;
    }

    static long describeRoot(HostState environment, Arguments call) {
        requirePreopened(environment, call);
        Struct prestat = environment.memory.struct(call.u32(1), PRESTAT_BYTES);
        prestat.clear();
        prestat.put32(4, "/".length());
        return Errno.SUCCESS;
    }

    static long nameRoot(HostState environment, Arguments call) {
        requirePreopened(environment, call);
        Errno.require(call.u32(2) > 0, Errno.NAME_TOO_LONG);
        environment.memory.struct(call.u32(1), call.u32(2)).put8(0, '/');
        return Errno.SUCCESS;
    }

    /** Resolves the path at one argument against the folder at another. */
    static Location locate(HostState environment, Arguments call, int folderIndex, int pathIndex, Creating creating) {
        Optional<String> path =
                environment.memory.exactText(call.u32(pathIndex), call.u32(pathIndex + 1), SdkCalls.MAX_KEY_BYTES);
        Directory folder = environment.descriptors.directory(call.i32(folderIndex));
        Errno.require(call.u32(pathIndex + 1) <= SdkCalls.MAX_KEY_BYTES, Errno.NAME_TOO_LONG);
        Errno.require(path.isPresent(), Errno.ILLEGAL_BYTES);
        Errno.require(path.get().indexOf('\0') < 0, Errno.INVALID);
        return environment.namespace.resolve(folder.name, path.get(), creating);
    }

    static FileStatus requireExisting(Location location) {
        FileStatus status =
                location.fileSystem().stat(location.name()).orElseThrow(() -> new Errno.Raised(Errno.NO_ENTRY));
        Errno.require(status.isFolder() || !location.mustBeFolder(), Errno.NOT_DIRECTORY);
        return status;
    }

    private static void requirePreopened(HostState environment, Arguments call) {
        Errno.require(
                environment.descriptors.get(call.i32(0)) instanceof Directory directory && directory.isPreopened,
                Errno.BAD_DESCRIPTOR);
    }

    private static MemorySegment dirent(HostState environment, Directory directory, String entry, int next) {
        boolean isFolder = entry.endsWith("/");
        String name = entry.substring(0, entry.length() - (isFolder ? 1 : 0));
        String path = switch (name) {
            case "." -> directory.name;
            case ".." -> directory.name.substring(0, Math.max(0, directory.name.lastIndexOf('/')));
            default -> directory.name.isEmpty() ? name : directory.name + "/" + name;
        };
        Inode scratch = environment.inodes.inScratch(path);
        byte[] bytes = name.getBytes(StandardCharsets.UTF_8);
        var dirent = new Struct(MemorySegment.ofArray(new byte[DIRENT_BYTES + bytes.length]));
        dirent.put64(0, next);
        dirent.put64(8, scratch != null ? scratch.scratchNumber : FileStatus.numberOf(path));
        dirent.put32(16, bytes.length);
        dirent.put8(20, isFolder ? FileStatus.TYPE_DIRECTORY : FileStatus.TYPE_FILE);
        dirent.put(DIRENT_BYTES, bytes);
        return dirent.bytes();
    }
}
