package dev.driftwood.store.upkeep;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.OptionalLong;

/**
 * How far a pass of scrubbing has got, as 8 big-endian bytes. A pass over a full disk takes days, and a node may restart
 * hourly. Losing it only repeats work.
 *
 * @param rest the time between the end of one pass and the beginning of the next
 */
record ScrubBookmark(Path path, Duration rest) {
    static final long BETWEEN_PASSES = 0;

    /** Empty while the next pass is not due. */
    OptionalLong read(Instant now) throws IOException {
        long position = path.toFile().length() == Long.BYTES
                ? ByteBuffer.wrap(Files.readAllBytes(path)).getLong()
                : BETWEEN_PASSES;
        Duration rested = Duration.between(Instant.ofEpochMilli(path.toFile().lastModified()), now)
                .abs();
        return position == BETWEEN_PASSES && rested.compareTo(rest) < 0
                ? OptionalLong.empty()
                : OptionalLong.of(position);
    }

    void write(long position) throws IOException {
        Files.write(path, ByteBuffer.allocate(Long.BYTES).putLong(position).array());
    }
}
