package dev.driftwood.store;

import dev.driftwood.store.file.DiskFolders;
import java.time.Duration;
import java.util.Optional;

/**
 * @param folders where this node keeps its files
 * @param memoryBytes for uploads, reading ahead, ranges being served to other nodes, and cached look-ups
 * @param bufferPoolBytes the memory into which files are read
 * @param readCacheBytes how much of that may keep what has been read
 * @param cacheBytes disk space for copies of hot files that this node does not hold; 0 for none
 * @param keepReplaced how long a replaced or deleted version stays readable, at least
 * @param keepDeleted how long a delete can be undone while the disks have room, if that is longer
 * @param uploadLife how long an upload may take before its bytes must be sent to the holders again. No file is deleted
 *     sooner after its upload began, and a client's write is remembered this long
 * @param diskReserveBytes files are refused once the disk has less than this free, or a quarter of it if that is less
 * @param repairBytesPerSecond how fast this node fetches files that it lacks
 * @param scrubBytesPerSecond if the operator said
 * @param scrubPause the rest between two passes over a shard's files
 */
public record StoreSettings(
        DiskFolders folders,
        long memoryBytes,
        long bufferPoolBytes,
        long readCacheBytes,
        long cacheBytes,
        Duration keepReplaced,
        Duration keepDeleted,
        Duration uploadLife,
        long diskReserveBytes,
        long repairBytesPerSecond,
        Optional<Long> scrubBytesPerSecond,
        Duration scrubPause) {
    private static final long LEAST_SCRUB_BYTES_PER_SECOND = 16 << 20;
    private static final Duration LONGEST_SCRUB = Duration.ofDays(7);

    /** The bytes a second at which to scrub disks that hold so many. */
    public long scrubRateFor(long usedBytes) {
        return scrubBytesPerSecond.orElse(
                Math.max(LEAST_SCRUB_BYTES_PER_SECOND, Math.ceilDiv(usedBytes, LONGEST_SCRUB.toSeconds())));
    }
}
