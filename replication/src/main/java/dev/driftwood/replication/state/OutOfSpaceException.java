package dev.driftwood.replication.state;

import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The disk has refused a write for a reason that passes, and that says nothing against what it holds. The replica is
 * closed, which leaves its files as a crash would, and is opened again once the disk takes writes.
 */
public final class OutOfSpaceException extends RuntimeException {

    /** Neither Java nor RocksDB passes on the error's number, only its text, which a node keeps untranslated. The first is for inodes too. */
    private static final List<String> REFUSALS =
            List.of("No space left on device", "Disk quota exceeded", "Read-only file system");

    private static final Pattern SYNC_IN_ROCKSDB = Pattern.compile("While (fsync|fdatasync|sync_file_range)");

    OutOfSpaceException(String what) {
        super(what);
    }

    OutOfSpaceException(String what, Throwable cause) {
        super(what + ": " + cause, cause);
    }

    /** A sync that fails is no refusal, whatever its reason: the kernel may have dropped pages that it had accepted. */
    public static boolean isShownBy(Throwable failure) {
        List<Throwable> causes =
                Stream.iterate(failure, Objects::nonNull, Throwable::getCause).toList();
        return causes.stream()
                        .anyMatch(cause -> cause instanceof OutOfSpaceException
                                || REFUSALS.stream().anyMatch(String.valueOf(cause.getMessage())::contains))
                && causes.stream().noneMatch(OutOfSpaceException::isFromASync);
    }

    private static boolean isFromASync(Throwable failure) {
        return SYNC_IN_ROCKSDB.matcher(String.valueOf(failure.getMessage())).find()
                || Arrays.stream(failure.getStackTrace())
                        .anyMatch(frame -> frame.getMethodName().equals("force"));
    }
}
