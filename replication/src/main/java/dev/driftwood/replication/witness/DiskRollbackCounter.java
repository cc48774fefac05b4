package dev.driftwood.replication.witness;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.DSYNC;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.driftwood.base.PeriodicTask;
import dev.driftwood.net.identity.NodeId;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The ledger's counter, repeated in a file outside the data folder. An image of the data's file system keeps every inode and
 * time, but it falls behind this. Thread-safe.
 *
 * <p>A counter is noted only once the ledger has it, so an honest disk is never behind. No round waits for the note, since the
 * other disk must not stop this one.
 */
final class DiskRollbackCounter implements AutoCloseable {
    private static final Logger log = LoggerFactory.getLogger(DiskRollbackCounter.class);
    private static final Duration RETRY_INTERVAL = Duration.ofMinutes(1);

    private final Path path;
    private final NodeId member;
    private final long found;

    /** The lines of the members that this node has been, whose disks may yet be put back. */
    private final String otherMembers;

    private final PeriodicTask writer = new PeriodicTask("outside-counter", RETRY_INTERVAL, this::write);
    private volatile long latest;

    /** Only the writer uses this. */
    private boolean hasWarned;

    DiskRollbackCounter(Path path, NodeId member) {
        this.path = path;
        this.member = member;
        Matcher line = Pattern.compile(Pattern.quote(member.toString()) + " ([0-9]{18})\n")
                .matcher(read(path));
        this.found = line.find() ? Long.parseLong(line.group(1)) : 0;
        this.otherMembers = line.replaceFirst("");
        writer.start();
    }

    /** One that cannot be read says no more than one that is missing. */
    private static String read(Path path) {
        try {
            return Files.exists(path) ? Files.readString(path, ISO_8859_1) : "";
        } catch (IOException e) {
            warn("read", path, e);
            return "";
        }
    }

    private static void warn(String verb, Path path, IOException failure) {
        log.warn(
                "Cannot {} {}, which shows when the data's disk is put back from an image: {}",
                verb,
                path,
                failure.toString());
    }

    /** What an earlier process noted for this member, or 0. */
    long found() {
        return found;
    }

    /** Never blocks. */
    void note(long syncedCounter) {
        latest = syncedCounter;
        writer.wake();
    }

    @Override
    public void close() {
        writer.close();
    }

    /** It is written in place, so that no power cut leaves it empty. */
    private void write() {
        try {
            if (latest > 0) {
                Files.writeString(
                        path,
                        String.format(Locale.ROOT, "%s%s %018d\n", otherMembers, member, latest),
                        ISO_8859_1,
                        CREATE,
                        WRITE,
                        DSYNC);
            }
        } catch (IOException e) {
            if (!hasWarned && !Thread.currentThread().isInterrupted()) {
                hasWarned = true;
                warn("write", path, e);
            }
        }
    }
}
