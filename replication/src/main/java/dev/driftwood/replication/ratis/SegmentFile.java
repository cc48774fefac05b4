package dev.driftwood.replication.ratis;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.WRITE;

import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.base.Libc;
import dev.driftwood.replication.state.DamagedReplicaException;
import dev.driftwood.replication.witness.LogPosition;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.zip.CRC32C;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.thirdparty.com.google.protobuf.CodedInputStream;

/**
 * One file of a log. Ratis's own reader stops at the first bad byte, and cannot say what follows it, or whether the read failed.
 *
 * <pre>
 * "RaftLog1", and for each entry:  | length: varint | LogEntryProto | CRC-32C of both: 4 |  and then zeros
 * </pre>
 *
 * @param last what its name says, or {@link #OPEN}
 */
record SegmentFile(Path path, long first, long last) {
    static final long OPEN = Long.MAX_VALUE;

    private static final Pattern NAME = Pattern.compile("log_(?:inprogress_([0-9]+)|([0-9]+)-([0-9]+))");
    static final byte[] HEADER = "RaftLog1".getBytes(US_ASCII);

    private static final int LONGEST_LENGTH_BYTES = 5;

    /** Every entry begins with its term. */
    private static final byte TAG_OF_TERM = 8;

    /**
     * An entry that has its checksum, and the bytes that it takes.
     *
     * @param voters how many it appoints, or 0 if it is no configuration
     */
    record Entry(long term, long index, int voters, int from, int to) {
        LogPosition position() {
            return new LogPosition(term, index);
        }
    }

    /** What follows the last whole entry. */
    enum Tail {
        CLEAN,
        /** The beginning of an entry, as a crash leaves it. */
        TORN,
        /** An entry that was written to its end, and fails its checksum. */
        ROTTEN,
        /** The disk gave an error, so nothing is known of the file. */
        UNREADABLE
    }

    /** @param entries the whole ones, in order, including those that follow damage */
    record Contents(SegmentFile file, boolean hasHeader, List<Entry> entries, Tail tail) {
        boolean isWholeAndClosed() {
            return hasHeader && entries.size() - 1 == file.last - file.first;
        }

        /** From the first of these, as far as none is missing. */
        List<Entry> runOf(long first, long last) {
            var run = new ArrayList<Entry>();
            for (Entry entry : entries) {
                if (entry.index == first + run.size() && entry.index <= last) {
                    run.add(entry);
                }
            }
            return run;
        }
    }

    static Optional<SegmentFile> at(Path path) {
        Matcher name = NAME.matcher(path.getFileName().toString());
        if (!name.matches()) {
            return Optional.empty();
        }
        return Optional.of(
                name.group(1) == null
                        ? new SegmentFile(path, Long.parseLong(name.group(2)), Long.parseLong(name.group(3)))
                        : new SegmentFile(path, Long.parseLong(name.group(1)), OPEN));
    }

    static SegmentFile in(Path folder, long first, long last) {
        return new SegmentFile(
                folder.resolve(last == OPEN ? "log_inprogress_" + first : "log_" + first + "-" + last), first, last);
    }

    Contents survey() throws IOException {
        try {
            return contentsOf(bytes());
        } catch (DamagedReplicaException | NoSuchFileException _) {
            return new Contents(this, false, List.of(), Tail.UNREADABLE);
        }
    }

    /** Past the page cache. */
    Contents surveyDisk() throws IOException {
        try {
            Libc.dropCleanPages(path);
        } catch (IOException _) {
            return new Contents(this, false, List.of(), Tail.UNREADABLE);
        }
        return survey();
    }

    /** @throws DamagedReplicaException if the disk cannot read them */
    byte[] bytes() throws IOException {
        return RaftLogFolder.read(path);
    }

    /** The whole entries that begin at that offset with that index, up to {@code lastWanted}. Empty unless it has them all. */
    Optional<byte[]> entriesAt(long offset, long index, long lastWanted) throws IOException {
        byte[] rest;
        try (var in = new FileInputStream(path.toFile())) {
            in.skipNBytes(offset);
            rest = in.readAllBytes();
        }
        int end = 0;
        for (long next = index; next <= lastWanted; next++) {
            Optional<Entry> entry = entryAt(rest, end, next, next);
            if (entry.isEmpty()) {
                return Optional.empty();
            }
            end = entry.get().to;
        }
        return Optional.of(Arrays.copyOf(rest, end));
    }

    /** @throws IOException unless that entry is whole, and begins at that offset */
    LogEntryProto entryAt(long offset, LogPosition wanted) throws IOException {
        try (var file = new RandomAccessFile(path.toFile(), "r")) {
            var start = new byte[LONGEST_LENGTH_BYTES];
            file.seek(offset);
            file.readFully(start);
            int size = endOfEntryAt(start, 0);
            if (size > start.length && size <= file.length() - offset) {
                byte[] bytes = Arrays.copyOf(start, size);
                file.readFully(bytes, start.length, size - start.length);
                LogEntryProto entry = hasChecksum(bytes, 0, size - Integer.BYTES) ? parse(bytes, 0) : null;
                if (entry != null && wanted.equals(new LogPosition(entry.getTerm(), entry.getIndex()))) {
                    return entry;
                }
            }
        }
        throw new IOException(path + " does not have " + wanted + " at " + offset);
    }

    Contents contentsOf(byte[] bytes) {
        int written = bytes.length;
        while (written > 0 && bytes[written - 1] == 0) {
            written--;
        }
        var entries = new ArrayList<Entry>();
        int offset = HEADER.length;
        for (var next = nextEntry(bytes, offset, first);
                next.isPresent();
                next = nextEntry(bytes, offset, entries.getLast().index + 1)) {
            entries.add(next.get());
            offset = next.get().to;
        }
        Tail tail = Tail.CLEAN;
        if (offset < written) {
            tail = endOfEntryAt(bytes, offset) - Integer.BYTES < written ? Tail.ROTTEN : Tail.TORN;
        }
        return new Contents(this, Arrays.equals(Arrays.copyOf(bytes, HEADER.length), HEADER), entries, tail);
    }

    static LogEntryProto parse(byte[] bytes, int offset) throws IOException {
        var in = CodedInputStream.newInstance(bytes, offset, bytes.length - offset);
        var _ = in.pushLimit(in.readRawVarint32());
        return LogEntryProto.parseFrom(in);
    }

    /** Leaves the file with just these of its entries, which follow one another, and under the name that fits them. */
    void reduceTo(List<Entry> kept, Contents found) throws IOException {
        int from = kept.getFirst().from;
        int to = kept.getLast().to;
        if (!found.hasHeader || from != HEADER.length || !kept.equals(found.entries) || found.tail == Tail.ROTTEN) {
            // In a new file, since a copy that was set aside shares the old one.
            ChecksummedFile.replaceWhole(path, overlaid(HEADER, HEADER.length, Arrays.copyOfRange(bytes(), from, to)));
        } else if (found.tail == Tail.TORN) {
            try (var file = FileChannel.open(path, WRITE)) {
                file.truncate(to);
            }
        }
        SegmentFile named =
                in(path.resolveSibling(""), kept.getFirst().index, last == OPEN ? OPEN : kept.getLast().index);
        if (!named.equals(this)) {
            Files.move(path, named.path);
        }
    }

    /** Puts entries, as another log's file has them, after the last whole entry before that index. */
    void overwriteFrom(long index, byte[] entries) throws IOException {
        byte[] bytes = Files.notExists(path) ? HEADER : bytes();
        int offset = contentsOf(bytes).entries.stream()
                .filter(entry -> entry.index < index)
                .mapToInt(Entry::to)
                .reduce(HEADER.length, Math::max);
        ChecksummedFile.replaceWhole(path, overlaid(bytes, offset, entries));
    }

    static byte[] overlaid(byte[] bytes, int offset, byte[] part) {
        byte[] result = Arrays.copyOf(bytes, Math.max(bytes.length, offset + part.length));
        System.arraycopy(part, 0, result, offset, part.length);
        return result;
    }

    /** A stored value may look like an entry, so a bad entry is searched only if its length does not lead to the next. */
    private Optional<Entry> nextEntry(byte[] bytes, int offset, long index) {
        Optional<Entry> found = entryAt(bytes, offset, index, last)
                .or(() -> entryAt(bytes, endOfEntryAt(bytes, offset), index + 1, index + 1));
        for (int later = offset + 1; found.isEmpty() && later < bytes.length; later++) {
            found = entryAt(bytes, later, index + 1, Math.min(last, index + later - offset));
        }
        return found;
    }

    private static Optional<Entry> entryAt(byte[] bytes, int offset, long leastIndex, long greatestIndex) {
        int end = endOfEntryAt(bytes, offset);
        if (end > bytes.length) {
            return Optional.empty();
        }
        int body = offset + 1;
        while (bytes[body - 1] < 0) {
            body++;
        }
        if (bytes[body] != TAG_OF_TERM || !hasChecksum(bytes, offset, end - Integer.BYTES)) {
            return Optional.empty();
        }
        try {
            LogEntryProto entry = parse(bytes, offset);
            int voters = entry.getConfigurationEntry().getPeersCount();
            return Optional.of(new Entry(entry.getTerm(), entry.getIndex(), voters, offset, end))
                    .filter(found -> found.index >= leastIndex && found.index <= greatestIndex);
        } catch (IOException _) {
            return Optional.empty();
        }
    }

    private static boolean hasChecksum(byte[] bytes, int from, int to) {
        var crc = new CRC32C();
        crc.update(bytes, from, to - from);
        return (int) crc.getValue() == ByteBuffer.wrap(bytes).getInt(to);
    }

    /** By the length that stands there. It is beyond every file if that is no length. */
    private static int endOfEntryAt(byte[] bytes, int offset) {
        if (offset >= bytes.length || bytes[offset] == 0) {
            return Integer.MAX_VALUE;
        }
        try {
            var in = CodedInputStream.newInstance(bytes, offset, bytes.length - offset);
            long length = Integer.toUnsignedLong(in.readRawVarint32());
            return Math.clamp(length + offset + in.getTotalBytesRead() + Integer.BYTES, 0, Integer.MAX_VALUE);
        } catch (IOException _) {
            return Integer.MAX_VALUE;
        }
    }
}
