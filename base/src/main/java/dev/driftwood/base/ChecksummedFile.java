package dev.driftwood.base;

import static java.nio.file.StandardCopyOption.ATOMIC_MOVE;
import static java.nio.file.StandardOpenOption.READ;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import java.util.zip.CRC32C;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A small file that is replaced whole and read back intact or not at all.
 *
 * <pre>
 * +-----------------+----------+-------------------------------+
 * | format: 4 bytes | contents | CRC-32C of all before: 4 bytes |
 * +-----------------+----------+-------------------------------+
 * </pre>
 *
 * <p>Beside it is an unsynced copy, {@code NAME.spare}. That may be out of date, so it stands in only for a damaged file which
 * still has the same checksum, or the same contents.
 *
 * @param format the version of the contents' layout
 * @param otherFormats versions that have the same layout, and are read too. Any other is refused, not misread
 */
public record ChecksummedFile(Path path, int format, List<Integer> otherFormats) {
    private static final Logger log = LoggerFactory.getLogger(ChecksummedFile.class);

    public ChecksummedFile(Path path, int format) {
        this(path, format, List.of());
    }

    /** The contents, or empty if the file is missing or damaged. */
    public Optional<byte[]> read() throws IOException {
        return readWhole().map(ChecksummedFile::contentsOf);
    }

    /** The format that it was written with, unless it is missing or damaged. */
    public Optional<Integer> formatOnDisk() throws IOException {
        return readWhole().map(ChecksummedFile::formatOf);
    }

    private Optional<byte[]> readWhole() throws IOException {
        Optional<byte[]> found = bytesIn(path);
        if (found.isPresent() && !isWhole(found.get())) {
            byte[] damaged = found.get();
            found = bytesIn(spare().path).filter(spare -> isWhole(spare) && wasOnce(damaged, spare));
            log.warn("{} fails its checksum, and {}", path, found.isPresent() ? "its spare is used" : "is ignored");
        }
        if (found.isEmpty()) {
            return found;
        }
        ByteBuffer file = ByteBuffer.wrap(found.get());
        if (file.getInt(0) != format && !otherFormats.contains(file.getInt(0))) {
            throw new IOException(
                    ("%s has format %d, and this release reads only the formats %s. Nothing was changed. Run the release"
                                    + " that wrote this data folder, or start with an empty one")
                            .formatted(
                                    path,
                                    file.getInt(0),
                                    Stream.concat(otherFormats.stream(), Stream.of(format))
                                            .toList()));
        }
        return Optional.of(file.array());
    }

    private static Optional<byte[]> bytesIn(Path path) throws IOException {
        try {
            return Optional.of(Files.readAllBytes(path));
        } catch (NoSuchFileException _) {
            return Optional.empty();
        } catch (FileSystemException e) {
            throw e;
        } catch (IOException e) {
            throw new IOException("Cannot read " + path + ": " + e.getMessage(), e);
        }
    }

    private static boolean isWhole(byte[] file) {
        int end = file.length - Integer.BYTES;
        return end >= Integer.BYTES && ByteBuffer.wrap(file).getInt(end) == checksum(file, end);
    }

    private static boolean wasOnce(byte[] damaged, byte[] whole) {
        int end = whole.length - Integer.BYTES;
        return damaged.length == whole.length
                && (Arrays.equals(damaged, 0, end, whole, 0, end)
                        || Arrays.equals(damaged, end, whole.length, whole, end, whole.length));
    }

    /** For a reader to whom earlier contents are better than none. */
    public ChecksummedFile spare() {
        return new ChecksummedFile(path.resolveSibling(path.getFileName() + ".spare"), format, otherFormats);
    }

    /** Writes the file again if it or its spare is damaged, or the spare is missing. A disk that refuses that loses nothing. */
    public void mend() {
        try {
            Optional<byte[]> whole = readWhole();
            for (Path copy : whole.isPresent() ? List.of(path, spare().path) : List.<Path>of()) {
                if (!Arrays.equals(bytesIn(copy).orElse(null), whole.get())) {
                    replaceWhole(copy, whole.get());
                }
            }
        } catch (IOException e) {
            log.warn("Cannot keep two sound copies of {}: {}", path, e.toString());
        }
    }

    private static int formatOf(byte[] file) {
        return ByteBuffer.wrap(file).getInt();
    }

    private static byte[] contentsOf(byte[] file) {
        return Arrays.copyOfRange(file, Integer.BYTES, file.length - Integer.BYTES);
    }

    /** Returns once the new contents would survive a power cut. If it fails, the old or the new contents remain. */
    public void replace(byte[] contents) throws IOException {
        replaceWhole(path, framed(contents));
        try {
            spare().overwriteWithoutSync(contents);
        } catch (IOException e) {
            log.warn("{} has no spare: {}", path, e.toString());
        }
    }

    /** For contents that can be made again. A failure or a power cut may leave the file damaged. */
    public void overwriteWithoutSync(byte[] contents) throws IOException {
        try (var file = new RandomAccessFile(path.toFile(), "rw")) {
            file.write(framed(contents));
            file.setLength(file.getFilePointer());
        }
    }

    private byte[] framed(byte[] contents) {
        var file = ByteBuffer.allocate(contents.length + 2 * Integer.BYTES);
        file.putInt(format).put(contents).putInt(checksum(file.array(), file.position()));
        return file.array();
    }

    /** The same for a file that has a layout of its own. */
    public static void replaceWhole(Path path, byte[] bytes) throws IOException {
        Path draft = path.resolveSibling(path.getFileName() + ".draft");
        try (var out = new FileOutputStream(draft.toFile())) {
            out.write(bytes);
            out.getFD().sync();
        }
        Files.move(draft, path, ATOMIC_MOVE);
        syncFolder(path.toAbsolutePath().resolveSibling(""));
    }

    /** Makes the creation, renaming or deletion of the folder's entries survive a power cut. */
    public static void syncFolder(Path folder) throws IOException {
        try (var channel = FileChannel.open(folder, READ)) {
            channel.force(true);
        }
    }

    private static int checksum(byte[] bytes, int length) {
        var crc = new CRC32C();
        crc.update(bytes, 0, length);
        return (int) crc.getValue();
    }
}
