package dev.driftwood.continuation.host;

import java.util.Optional;

/**
 * One of the two kinds of place that a path can lead to. Names have no slash at either end. Every method raises
 * POSIX's error, and changes nothing until it has all the answers that it needs.
 */
sealed interface FileSystem permits ScratchFileSystem, BucketFileSystem {
    /** WASI's {@code oflags}, with what else of an open decides whether it needs a look-up. */
    record OpenMode(boolean create, boolean exclusive, boolean truncate, boolean onlyAppends) {}

    Optional<FileStatus> stat(String name);

    void requireFolder(String name);

    /** Empty if it is a folder. */
    Optional<Inode> open(String name, OpenMode mode);

    void unlink(String name);

    void makeFolder(String name);

    void removeFolder(String name);

    /** The new name may be in the other file system. */
    void rename(String name, PathResolver.Location target);
}
