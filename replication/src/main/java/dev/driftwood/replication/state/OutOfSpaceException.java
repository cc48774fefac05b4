package dev.driftwood.replication.state;

import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/**
 * The disk has refused a write for a reason that passes, and that says nothing against what it holds. The replica is
 * closed, which leaves its files as a crash would, and is opened again once the disk takes writes.
 */
public final class OutOfSpaceException extends RuntimeException {

    /** Neither Java nor RocksDB passes on the error's number, only its text, which a node keeps untranslated. The first is for inodes too. */
    private static final List<String> REFUSALS =
            List.of("No space left on device", "Disk quota exceeded", "Read-only file system");

    OutOfSpaceException(String what, Throwable cause) {
        super(what + ": " + cause, cause);
    }

    public static boolean isShownBy(Throwable failure) {
        return Stream.iterate(failure, Objects::nonNull, Throwable::getCause)
                .anyMatch(cause -> REFUSALS.stream().anyMatch(String.valueOf(cause.getMessage())::contains));
    }
}
