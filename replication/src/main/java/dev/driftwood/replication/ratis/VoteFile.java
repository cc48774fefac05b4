package dev.driftwood.replication.ratis;

import static java.nio.charset.StandardCharsets.US_ASCII;

import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.base.FatalError;
import dev.driftwood.replication.state.LostVoteException;
import dev.driftwood.replication.state.OutOfSpaceException;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;

/**
 * A replica's term and vote, which are saved whole or not at all, and in no new space. Ratis 3.3.0 would write a new file,
 * and put it in the old one's place even if that write had failed. Thread-safe.
 *
 * <pre>
 * twice, 4 KiB each:  term=7 \n votedFor=s1-00c0ffee12345678 \n crc=CRC-32C of the lines before \n \n \n ...
 * </pre>
 *
 * <p>Why this is safe. The second copy is overwritten only once the first is synced, so at any moment one of them is
 * whole, and holds every vote that was given. They are made alike before a promise counts, so damage to one loses nothing.
 * That second sync is left to {@link #finishSaving}, so that it can run beside the round of witnesses. Ratis, which reads
 * the file as properties when it starts, is shown it only then. Ratis keeps a term that it could not save, so after a
 * {@linkplain #hasFailed failure} the replica must say nothing more until it has been opened again.
 */
final class VoteFile implements RaftStorageMetadataFile {

    private static final int COPY_BYTES = 4096;
    private static final Pattern COPY = Pattern.compile("term=([0-9]{1,18})\nvotedFor=(.*)\n");

    private final Path path;
    private final Runnable onSaved;
    private volatile RaftStorageMetadata saved;
    private volatile boolean failed;
    private volatile boolean isSecondCopyBehind;

    /** @throws LostVoteException if neither copy is whole */
    VoteFile(Path path, Runnable onSaved) throws IOException {
        this.path = path;
        this.onSaved = onSaved;
        byte[] found = RaftLogFolder.read(path);
        Optional<RaftStorageMetadata> first = decode(found, 0);
        Optional<RaftStorageMetadata> second = decode(found, 1);
        saved = first.or(() -> second)
                .orElseThrow(() -> new LostVoteException(path + " has lost its term and its vote"));
        if (!first.equals(second)) {
            // The whole copy may be one that a killed process did not sync.
            write(first.isPresent() ? 1 : 0, saved);
            write(first.isPresent() ? 0 : 1, saved);
        }
    }

    /** Makes the file of a replica that has promised nothing. */
    static void create(Path path) throws IOException {
        byte[] copy = encode(RaftStorageMetadata.getDefault());
        byte[] both = Arrays.copyOf(copy, 2 * COPY_BYTES);
        System.arraycopy(copy, 0, both, COPY_BYTES, COPY_BYTES);
        ChecksummedFile.replaceWhole(path, both);
    }

    Path path() {
        return path;
    }

    boolean hasFailed() {
        return failed;
    }

    /** What would survive a power cut. */
    @Override
    public RaftStorageMetadata getMetadata() {
        return saved;
    }

    @Override
    public synchronized void persist(RaftStorageMetadata next) throws IOException {
        if (failed) {
            throw new IOException(path + " could not be written");
        }
        if (next.equals(saved)) {
            return;
        }
        finishSaving();
        writeOrFail(0, next);
        isSecondCopyBehind = true;
        saved = next;
        onSaved.run();
    }

    /** Returns once both copies hold what was last saved. After that this object writes nothing until the next save. */
    void finishSaving() throws IOException {
        if (isSecondCopyBehind) {
            synchronized (this) {
                if (isSecondCopyBehind && !failed) {
                    writeOrFail(1, saved);
                    isSecondCopyBehind = false;
                }
            }
        }
        if (failed) {
            throw new IOException(path + " could not be written");
        }
    }

    private void writeOrFail(int copy, RaftStorageMetadata vote) throws IOException {
        try {
            write(copy, vote);
        } catch (IOException e) {
            failed = true;
            if (OutOfSpaceException.isShownBy(e)) {
                throw e;
            }
            throw FatalError.stop("cannot sync " + path, e);
        }
    }

    /** Not through a channel, which an interrupt would close. */
    private void write(int copy, RaftStorageMetadata vote) throws IOException {
        try (var file = new RandomAccessFile(path.toFile(), "rwd")) {
            file.seek((long) copy * COPY_BYTES);
            file.write(encode(vote));
        }
    }

    private static byte[] encode(RaftStorageMetadata vote) {
        String lines = "term=" + vote.getTerm() + "\nvotedFor=" + vote.getVotedFor() + "\n";
        var crc = new CRC32C();
        crc.update(lines.getBytes(US_ASCII));
        String sealed = lines + "crc=" + Long.toHexString(crc.getValue());
        return (sealed + "\n".repeat(COPY_BYTES - sealed.length())).getBytes(US_ASCII);
    }

    private static Optional<RaftStorageMetadata> decode(byte[] file, int copy) {
        if (file.length < (copy + 1) * COPY_BYTES) {
            return Optional.empty();
        }
        byte[] bytes = Arrays.copyOfRange(file, copy * COPY_BYTES, (copy + 1) * COPY_BYTES);
        return Optional.of(COPY.matcher(new String(bytes, 0, COPY_BYTES / 2, US_ASCII)))
                .filter(Matcher::lookingAt)
                .map(lines ->
                        RaftStorageMetadata.valueOf(Long.parseLong(lines.group(1)), RaftPeerId.valueOf(lines.group(2))))
                .filter(vote -> Arrays.equals(encode(vote), bytes));
    }
}
