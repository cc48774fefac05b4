package dev.driftwood.replication.witness;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;

/**
 * What a file system knows of a file, and no program that copies it can carry over. A copy that is a new file has another
 * inode or time of birth, and one that was written over the old file and given its time has changed since it was last
 * modified. An image of the whole file system keeps all of these, so a mark that fits proves nothing.
 */
record FileIdentity(long inode, FileTime born, FileTime modified, FileTime changed) {
    static FileIdentity of(Path file) throws IOException {
        Map<String, Object> found = Files.readAttributes(file, "unix:ino,creationTime,lastModifiedTime,ctime");
        return new FileIdentity(
                (Long) Objects.requireNonNull(found.get("ino")),
                (FileTime) Objects.requireNonNull(found.get("creationTime")),
                (FileTime) Objects.requireNonNull(found.get("lastModifiedTime")),
                (FileTime) Objects.requireNonNull(found.get("ctime")));
    }

    /** Where a file system keeps no time of birth, Java gives the last modification's. */
    long value() {
        return born.equals(modified) ? inode : inode ^ Long.reverse(born.to(TimeUnit.NANOSECONDS));
    }

    /** Whether this may be the file that had that {@link #value}, and has only been written to since. */
    boolean fits(long earlier) {
        return (earlier == inode || earlier == value()) && changed.compareTo(modified) <= 0;
    }
}
