package dev.driftwood.continuation.host;

import dev.driftwood.continuation.wire.FileTime;
import java.nio.charset.StandardCharsets;

/** What {@code stat} reports. */
record FileStatus(long inode, int type, int links, long size, FileTime accessed, FileTime modified) {
    static final int TYPE_UNKNOWN = 0;
    static final int TYPE_DIRECTORY = 3;
    static final int TYPE_FILE = 4;

    private static final FileTime NEVER = FileTime.getDefaultInstance();

    static FileStatus of(Inode inode, HostState environment) {
        long size = inode.size(environment);
        return new FileStatus(
                inode.isScratch() ? inode.scratchNumber : numberOf(inode.name),
                inode.isFolder ? TYPE_DIRECTORY : TYPE_FILE,
                inode.isLinked ? 1 : 0,
                size,
                inode.accessed,
                inode.modified);
    }

    static FileStatus ofObject(String key, long size, long modifiedMillis) {
        var modified =
                FileTime.newBuilder().setNanos(modifiedMillis * 1_000_000).build();
        return new FileStatus(numberOf(key), TYPE_FILE, 1, size, modified, modified);
    }

    /** For a stream, or a folder that is only a prefix of keys. */
    static FileStatus withoutContents(String name, int type) {
        return new FileStatus(numberOf(name), type, 1, 0, NEVER, NEVER);
    }

    boolean isFolder() {
        return type == TYPE_DIRECTORY;
    }

    /**
     * Programs compare inodes to see whether two names are one file, so this is a hash of 62 bits (FNV-1a). The bit above
     * those keeps it from being zero, or a scratch file's number.
     */
    static long numberOf(String name) {
        long hash = 0xCBF2_9CE4_8422_2325L;
        for (byte next : name.getBytes(StandardCharsets.UTF_8)) {
            hash = (hash ^ (next & 0xFF)) * 0x100_0000_01B3L;
        }
        return (hash & ((1L << 62) - 1)) | (1L << 62);
    }
}
