package dev.driftwood.replication.state;

import com.google.protobuf.InvalidProtocolBufferException;
import dev.driftwood.base.FatalError;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.rocksdb.RocksDBException;
import org.rocksdb.Status;

/**
 * A replica's files do not give back what was written to them, so nothing may be answered from them. That may pass, as after an
 * error of I/O, so it is never a reason to give them up.
 */
public class DamagedReplicaException extends RuntimeException {

    private static final String BAD_SECTOR = "(Input/output error|Structure needs cleaning|Bad message)";

    /** How RocksDB says that a file is gone, or that the disk cannot read it. A write that fails proves neither. */
    private static final Pattern GONE_OR_UNREADABLE =
            Pattern.compile("No such file or directory|wal_dir not found|[Ww]hile [a-z ]*read.*: " + BAD_SECTOR);

    public DamagedReplicaException(String what) {
        this(what, null);
    }

    private DamagedReplicaException(String what, @Nullable Throwable cause) {
        super(what, cause);
    }

    /**
     * Only wrong bytes and failed reads count as damage. No other copy mends any other cause, such as a wrong limit. So the node
     * stops instead, unless room is all it lacks.
     *
     * @throws OutOfSpaceException if the disk has refused a write
     */
    public static DamagedReplicaException shownBy(Throwable failure, String what) {
        if (isProvedBy(failure)) {
            return new DamagedReplicaException(what + ": " + failure, failure);
        }
        if (OutOfSpaceException.isShownBy(failure)) {
            throw new OutOfSpaceException(what, failure);
        }
        throw FatalError.stop(
                what + ". Check the disk, and this process's limits and rights, and start it again", failure);
    }

    /**
     * Returns the failure, unless the file is to blame.
     *
     * @throws DamagedReplicaException if it is
     */
    public static IOException ofFailedRead(Path file, IOException failure) {
        if (isUnreadable(failure) || String.valueOf(failure.getMessage()).endsWith("Is a directory")) {
            throw new DamagedReplicaException("the disk cannot read " + file + ": " + failure.getMessage(), failure);
        }
        return failure;
    }

    /** Whether a read failed because the disk does not give the bytes. */
    public static boolean isUnreadable(Throwable failedRead) {
        return Stream.iterate(failedRead, Objects::nonNull, Throwable::getCause)
                .anyMatch(cause -> String.valueOf(cause.getMessage()).matches(".*" + BAD_SECTOR + "\\)?"));
    }

    static boolean isProvedBy(Throwable failure) {
        // RocksDB calls it corruption if it cannot open a file that its manifest names, whatever the reason.
        return !OutOfSpaceException.isShownBy(failure)
                && switch (failure) {
                    case DamagedReplicaException _, InvalidProtocolBufferException _ -> true;
                    case RocksDBException rocks -> isProvedBy(rocks.getStatus(), String.valueOf(rocks.getMessage()));
                    // Ratis asserts that its segments fit together.
                    case IllegalStateException broken when broken.getCause() == null -> true;
                    default -> failure.getCause() != null && isProvedBy(failure.getCause());
                };
    }

    private static boolean isProvedBy(@Nullable Status status, String message) {
        return GONE_OR_UNREADABLE.matcher(message).find()
                || (status != null && status.getCode() == Status.Code.Corruption && !message.contains("IO error"));
    }
}
