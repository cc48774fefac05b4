package dev.driftwood.replication.ratis;

import static java.nio.file.StandardOpenOption.READ;

import com.google.protobuf.ByteString;
import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.base.FileTree;
import dev.driftwood.base.Libc;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.state.DamagedReplicaException;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.RaftServerConfigKeys.Log.CorruptionPolicy;
import org.apache.ratis.server.raftlog.segmented.LogSegment;
import org.apache.ratis.server.raftlog.segmented.LogSegmentPath;
import org.apache.ratis.util.SizeInBytes;

/**
 * Ratis's files for one group. Change them only while no server has them open.
 *
 * <pre>
 * UUID/current/raft-meta        the term and the vote: see VoteFile
 * UUID/current/raft-meta.conf   the last configuration applied
 * UUID/current/log_*            the log's segments
 * </pre>
 */
public record RaftLogFolder(GroupId group, Path root) {
    /** One that an append has cut short, and the three that its entries can begin. */
    private static final int MOST_UNSYNCED_SEGMENTS = 4;

    /** Deletes the log. The term and the vote stay, since a member keeps those promises for as long as it lives. */
    public void discardEntries() throws IOException {
        for (Path segment : segments()) {
            FileTree.delete(segment);
        }
        if (Files.isDirectory(current())) {
            ChecksummedFile.syncFolder(current());
        }
    }

    /** Passes on the entries that follow on from that one, in order, as far as they can be read. */
    public void readEntriesAfter(long index, Consumer<LogEntryProto> reader) throws IOException {
        var next = new AtomicLong(index + 1);
        for (LogSegmentPath segment : segmentsInOrder()) {
            read(segment, entry -> {
                if (next.compareAndSet(entry.getIndex(), entry.getIndex() + 1)) {
                    reader.accept(entry);
                }
            });
        }
    }

    public boolean isFormatted() {
        return !Files.notExists(voteFile());
    }

    /** Makes the files of a log that has no entry and no vote yet. */
    public void format() throws IOException {
        Files.createDirectories(current());
        VoteFile.create(voteFile());
        syncParents();
    }

    /** @param configuration the one that the state has applied, which is where a shortened log carries on from */
    void prepare(ByteString configuration) throws IOException {
        // Only the open segment can hold a write that failed, since each is synced before it is closed.
        Optional<Path> open = openSegment().filter(Files::isRegularFile);
        if (open.isPresent()) {
            Libc.dropCleanPages(open.get());
        }
        for (Path segment : segments()) {
            checkIsReadable(segment);
        }
        nameLastSegmentByItsEntries();
        // What a killed process wrote but did not sync looks synced to its successor, which will promise it.
        syncSegments();
        Path saved = current().resolve("raft-meta.conf");
        byte[] wanted = configuration.toByteArray();
        if (configuration.isEmpty()) {
            Files.deleteIfExists(saved);
        } else if (!Files.exists(saved) || !Arrays.equals(Files.readAllBytes(saved), wanted)) {
            Files.write(saved, wanted);
        }
    }

    /**
     * A closed segment holds less than its name says if it has rotted, or if a crash came between cutting and renaming it. Ratis
     * would carry on from its last entry, and then look for the file under a name that it does not have.
     */
    private void nameLastSegmentByItsEntries() throws IOException {
        for (LogSegmentPath segment : segmentsInOrder().reversed()) {
            NavigableMap<Long, Long> held;
            try {
                held = termsIn(segment);
            } catch (RuntimeException _) {
                // Ratis will find the same fault, and say what it is.
                return;
            }
            if (!held.isEmpty()) {
                Path named = current().resolve("log_" + held.firstKey() + "-" + held.lastKey());
                if (segment.getPath().getFileName().toString().startsWith("log_" + held.firstKey() + "-")
                        && Files.notExists(named)) {
                    Files.move(segment.getPath(), named);
                }
                return;
            }
        }
    }

    /** By index, as far as the entries can be read. */
    private static NavigableMap<Long, Long> termsIn(LogSegmentPath segment) throws IOException {
        var terms = new TreeMap<Long, Long>();
        read(segment, entry -> terms.put(entry.getIndex(), entry.getTerm()));
        return terms;
    }

    private List<LogSegmentPath> segmentsInOrder() throws IOException {
        return segments().stream()
                .flatMap(file -> Stream.ofNullable(LogSegmentPath.matchLogSegment(file)))
                .sorted(Comparator.comparing(LogSegmentPath::getStartEnd))
                .toList();
    }

    private static void read(LogSegmentPath segment, Consumer<LogEntryProto> reader) throws IOException {
        LogSegment.readSegmentFile(
                segment.getPath().toFile(),
                segment.getStartEnd(),
                SizeInBytes.valueOf(RatisSettings.LARGEST_ENTRY_BYTES),
                CorruptionPolicy.WARN_AND_RETURN,
                null,
                reader);
    }

    /** Ratis would take a read that fails, for whatever reason, for the end of the log, and cut the rest off. */
    private static void checkIsReadable(Path segment) throws IOException {
        try (var bytes = Files.newInputStream(segment)) {
            bytes.transferTo(OutputStream.nullOutputStream());
        } catch (IOException e) {
            if (Files.isDirectory(segment) || DamagedReplicaException.isUnreadable(e)) {
                throw new DamagedReplicaException(segment + " cannot be read: " + e);
            }
            throw e;
        }
    }

    /** Syncs those that may need it. Every other was synced before it was closed. */
    public void syncSegments() throws IOException {
        for (LogSegmentPath segment : segmentsInOrder().reversed().stream()
                .limit(MOST_UNSYNCED_SEGMENTS)
                .toList()) {
            try (var file = FileChannel.open(segment.getPath(), READ)) {
                file.force(false);
            } catch (NoSuchFileException _) {
                // Compaction has just deleted it.
            }
        }
    }

    public Optional<Path> openSegment() throws IOException {
        return segments().stream()
                .filter(file -> file.getFileName().toString().startsWith("log_inprogress_"))
                .findAny();
    }

    /** Ratis syncs its files, but not the folders that name them. */
    public void syncNames() throws IOException {
        ChecksummedFile.syncFolder(current());
    }

    void syncParents() throws IOException {
        for (Path folder : List.of(current(), home(), root, root.resolveSibling(""))) {
            ChecksummedFile.syncFolder(folder);
        }
    }

    /** Where a leader keeps the states that it is sending. */
    public Path checkpoints() {
        return root.resolve("outgoing");
    }

    Path voteFile() {
        return current().resolve("raft-meta");
    }

    public Path home() {
        return root.resolve(RatisConversions.groupId(group).getUuid().toString());
    }

    private Path current() {
        return home().resolve("current");
    }

    private List<Path> segments() throws IOException {
        if (!Files.isDirectory(current())) {
            return List.of();
        }
        try (var files = Files.list(current())) {
            return files.filter(file -> file.getFileName().toString().startsWith("log_"))
                    .toList();
        }
    }
}
