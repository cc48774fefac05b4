package dev.driftwood.replication.state;

import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.replication.wire.Parity;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.RandomAccessFile;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.zip.CRC32C;

/**
 * What restores the pages of one file that have rotted, are missing or cannot be read. Any one page of each stripe can be made
 * from the others. Neighbours are in different stripes, so that holds for a run of bad pages too.
 *
 * <p>Why this is safe: a page counts, whether it was read or made, only if it has the sum that it had at first.
 *
 * @param subject the file that it covers
 */
public record ParityFile(Path subject, ChecksummedFile stored) {
    static final int PAGE_BYTES = 4 << 10;
    static final int LEAST_STRIPES = 4;

    private static final int FORMAT = 1;

    public ParityFile(Path subject, Path path) {
        this(subject, new ChecksummedFile(path, FORMAT));
    }

    /** Empty if it is missing, damaged or unreadable. */
    Optional<Parity> read() {
        try {
            Optional<byte[]> bytes = stored.read();
            return bytes.isPresent() ? Optional.of(Parity.parseFrom(bytes.get())) : Optional.empty();
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    void write(InputStream contents, long length) throws IOException {
        var parity = new RunningParity(length);
        var in = new DataInputStream(contents);
        byte[] page = new byte[PAGE_BYTES];
        for (int number = 0; parity.length() < length; number++) {
            in.readFully(page, 0, lengthOf(number, length));
            parity.add(page, 0, lengthOf(number, length));
        }
        write(parity);
    }

    /** It is not synced, since it can be made again. */
    public void write(RunningParity parity) throws IOException {
        Path folder = stored.path().resolveSibling("");
        if (!Files.isDirectory(folder)) {
            Files.createDirectory(folder);
        }
        stored.overwriteWithoutSync(parity.soFar().toByteArray());
    }

    /** For bytes that may rot before it could be made again. */
    public void writeAndSync(RunningParity parity) throws IOException {
        boolean isNew = Files.notExists(stored.path());
        write(parity);
        try (var file = FileChannel.open(stored.path())) {
            file.force(false);
        }
        if (isNew) {
            Path folder = stored.path().resolveSibling("");
            ChecksummedFile.syncFolder(folder);
            ChecksummedFile.syncFolder(folder.resolveSibling(""));
        }
    }

    /** Writes out the covered bytes as they were at first. Returns false if that cannot be done. */
    public boolean restoreTo(OutputStream out) throws IOException {
        Optional<Parity> parity = read();
        for (int number = 0; parity.isPresent() && number < parity.get().getSumsCount(); number++) {
            Optional<byte[]> page = soundPage(parity.get(), number);
            if (page.isEmpty()) {
                page = makeFromOthers(parity.get(), number);
            }
            if (page.isEmpty()) {
                return false;
            }
            out.write(page.get());
        }
        return parity.isPresent();
    }

    /** Whether some page is bad, and every such one can be restored. */
    boolean canMend() throws IOException {
        return read().filter(parity -> IntStream.range(0, parity.getSumsCount())
                                .anyMatch(number -> soundPage(parity, number).isEmpty()))
                        .isPresent()
                && restoreTo(OutputStream.nullOutputStream());
    }

    private Optional<byte[]> makeFromOthers(Parity parity, int number) {
        int stripes = parity.getStripesCount();
        byte[] rest = parity.getStripes(number % stripes).toByteArray();
        for (int other = number % stripes; other < parity.getSumsCount(); other += stripes) {
            if (other != number) {
                soundPage(parity, other).ifPresent(page -> RunningParity.xor(page, 0, rest, 0, page.length));
            }
        }
        return Optional.of(Arrays.copyOf(rest, lengthOf(number, parity.getLength())))
                .filter(page -> sumOf(page) == parity.getSums(number));
    }

    private Optional<byte[]> soundPage(Parity parity, int number) {
        byte[] page = new byte[lengthOf(number, parity.getLength())];
        try (var file = new RandomAccessFile(subject.toFile(), "r")) {
            file.seek((long) number * PAGE_BYTES);
            file.readFully(page);
            return sumOf(page) == parity.getSums(number) ? Optional.of(page) : Optional.empty();
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private static int lengthOf(int page, long fileLength) {
        return (int) Math.min(PAGE_BYTES, fileLength - (long) page * PAGE_BYTES);
    }

    private static int sumOf(byte[] page) {
        var crc = new CRC32C();
        crc.update(page);
        return (int) crc.getValue();
    }
}
