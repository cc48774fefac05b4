package dev.driftwood.replication.ratis;

import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.base.FatalError;
import dev.driftwood.replication.state.OutOfSpaceException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.OptionalLong;

/**
 * The last entry that a sole voter has let count. A log cannot show whether its end was lost or never written, and a node that
 * is alone has no witness to ask. The mark is written after the entry is synced, so an honest log always reaches it. One thread writes it.
 *
 * <pre>
 * | index: 8 | its complement: 8 |
 * </pre>
 */
final class SoleVoterCommitMark {
    private static final int BYTES = 2 * Long.BYTES;

    private final Path path;
    private boolean isNameSynced;

    SoleVoterCommitMark(Path path) {
        this.path = path;
    }

    /** Empty if there is none, or it is damaged. */
    OptionalLong read() throws IOException {
        ByteBuffer mark;
        try {
            mark = ByteBuffer.wrap(RaftLogFolder.read(path));
        } catch (NoSuchFileException _) {
            return OptionalLong.empty();
        }
        return mark.limit() == BYTES && mark.getLong(0) == ~mark.getLong(Long.BYTES)
                ? OptionalLong.of(mark.getLong(0))
                : OptionalLong.empty();
    }

    /** Returns once it would survive a power cut, or false if the disk takes no writes. */
    boolean write(long index) {
        try (var file = new RandomAccessFile(path.toFile(), "rwd")) {
            file.write(ByteBuffer.allocate(BYTES).putLong(index).putLong(~index).array());
            if (!isNameSynced) {
                ChecksummedFile.syncFolder(path.resolveSibling(""));
                isNameSynced = true;
            }
            return true;
        } catch (IOException e) {
            if (OutOfSpaceException.isShownBy(e) || Thread.currentThread().isInterrupted()) {
                return false;
            }
            throw FatalError.stop("cannot sync " + path, e);
        }
    }

    void delete() throws IOException {
        Files.deleteIfExists(path);
    }
}
