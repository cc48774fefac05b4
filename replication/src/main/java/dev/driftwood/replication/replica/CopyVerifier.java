package dev.driftwood.replication.replica;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.driftwood.base.Libc;
import dev.driftwood.replication.state.DamagedReplicaException;
import dev.driftwood.replication.state.StateParity;
import dev.driftwood.replication.state.TableScrub;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Duration;
import java.util.List;
import org.rocksdb.RocksDBException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the files of a copy's state against their checksums, for a revival. What its parity can restore counts as sound. Thread-safe. */
final class CopyVerifier {
    private static final Logger log = LoggerFactory.getLogger(CopyVerifier.class);

    /** A revival of large shards may run out of time, and its repeat carries on where it was. */
    private static final Duration VERDICT_LIFE = Duration.ofMinutes(30);

    /** A file keeps these when a fence gives it another name. */
    private record Identity(Object inode, FileTime modified) {}

    private final Cache<Identity, Boolean> sound = Caffeine.newBuilder()
            .expireAfterWrite(VERDICT_LIFE)
            .executor(Runnable::run)
            .build();

    /** @param isRunning a compaction may have replaced some of the files meanwhile */
    boolean areSound(List<Path> files, boolean isRunning) {
        for (Path file : files) {
            try {
                BasicFileAttributes found = Files.readAttributes(file, BasicFileAttributes.class);
                var identity = new Identity(found.fileKey(), found.lastModifiedTime());
                if (sound.getIfPresent(identity) == null) {
                    Libc.dropCleanPages(file);
                    TableScrub.verify(file);
                    sound.put(identity, true);
                }
            } catch (RocksDBException | IOException | DamagedReplicaException failure) {
                if ((!isRunning || Files.exists(file)) && !StateParity.canMend(file)) {
                    log.warn("{} fails its check: {}", file, failure.toString());
                    return false;
                }
            }
        }
        return true;
    }
}
