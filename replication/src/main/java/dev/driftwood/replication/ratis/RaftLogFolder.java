package dev.driftwood.replication.ratis;

import static java.nio.file.StandardOpenOption.READ;

import com.google.protobuf.ByteString;
import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.base.FileTree;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.state.DamagedReplicaException;
import dev.driftwood.replication.wire.Applied;
import dev.driftwood.replication.wire.EntriesRequest;
import dev.driftwood.replication.wire.Progress;
import dev.driftwood.replication.wire.StoredEntries;
import dev.driftwood.replication.witness.LogPosition;
import dev.driftwood.replication.witness.PromiseVerifier;
import java.io.FileNotFoundException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.protocol.TermIndex;
import org.apache.ratis.server.raftlog.segmented.SegmentAccess;
import org.apache.ratis.server.storage.RaftStorageMetadata;

/**
 * Ratis's files for one group. Change them only while no server has them open.
 *
 * <pre>
 * UUID/current/raft-meta        the term and the vote: see VoteFile
 * UUID/current/raft-meta.conf   the last configuration applied
 * UUID/current/log_*            the log's segments: see SegmentFile
 * UUID/current/saved            how far a sole voter's log must reach: see SoleVoterCommitMark
 * UUID/parity/                  what restores a sole voter's last segments: see LogParity
 * </pre>
 */
public record RaftLogFolder(GroupId group, Path root) {
    /** One that an append has cut short, and the three that its entries can begin. */
    private static final int MOST_UNSYNCED_SEGMENTS = 4;

    /** A segment is closed and may be cut short, and a listing can miss it each time. */
    private static final int MOST_RENAMINGS = 4;

    /** Deletes the log. The term and the vote stay, since a member keeps those promises for as long as it lives. */
    public void discardEntries() throws IOException {
        savedMark().delete();
        FileTree.delete(parity());
        for (Path segment : segments()) {
            FileTree.delete(segment);
        }
        if (Files.isDirectory(current())) {
            ChecksummedFile.syncFolder(current());
        }
    }

    /**
     * Passes on the entries that follow on from that one, in order, as far as they are whole.
     *
     * @throws DamagedReplicaException if the disk cannot read one of them
     */
    public void readEntriesAfter(long index, Consumer<LogEntryProto> reader) throws IOException {
        readEntries(index + 1, Long.MAX_VALUE, reader);
    }

    public void readEntries(long first, long last, Consumer<LogEntryProto> reader) throws IOException {
        long next = first;
        for (SegmentFile segment : segmentsInOrder()) {
            if (segment.first() <= next && next <= Math.min(last, segment.last())) {
                byte[] bytes = segment.bytes();
                for (SegmentFile.Entry entry : segment.contentsOf(bytes).runOf(next, last)) {
                    reader.accept(SegmentFile.parse(bytes, entry.from()));
                    next++;
                }
            }
        }
    }

    /**
     * As many of the entries as one segment has whole. Two logs that each have an entry of some term both follow the log of
     * that term's leader, and so agree up to the earlier of the two.
     */
    public StoredEntries entriesFor(EntriesRequest request) throws IOException {
        long agreed = -1;
        List<SegmentFile> later = segmentsInOrder().stream()
                .filter(segment -> segment.last() >= request.getFirst())
                .toList();
        for (SegmentFile segment : later) {
            for (SegmentFile.Entry entry : segment.survey().entries()) {
                agreed = Math.max(agreed, Math.min(entry.index(), request.getLastOfTermOrDefault(entry.term(), -1)));
            }
        }
        StoredEntries.Builder answer = StoredEntries.newBuilder();
        if (agreed >= request.getFirst()) {
            byte[] bytes = later.getFirst().bytes();
            List<SegmentFile.Entry> run =
                    later.getFirst().contentsOf(bytes).runOf(request.getFirst(), Math.min(agreed, request.getLast()));
            if (!run.isEmpty()) {
                int from = run.getFirst().from();
                answer.setCount(run.size())
                        .setBytes(ByteString.copyFrom(bytes, from, run.getLast().to() - from));
            }
        }
        return answer.build();
    }

    /**
     * One synced entry. The log may be in use, and its thread renames a segment some
     * time after that was closed or cut short.
     */
    LogEntryProto entryAt(SegmentAccess holder, long offset, TermIndex entry) throws IOException {
        var wanted = new LogPosition(entry.getTerm(), entry.getIndex());
        SegmentFile segment =
                SegmentFile.in(current(), holder.first(), holder.isOpen() ? SegmentFile.OPEN : holder.last());
        for (int renamings = 0; ; renamings++) {
            try {
                return segment.entryAt(offset, wanted);
            } catch (FileNotFoundException e) {
                if (renamings == MOST_RENAMINGS) {
                    throw e;
                }
                segment = segmentsInOrder().stream()
                        .filter(found -> found.first() == holder.first())
                        .findAny()
                        .orElse(segment);
            }
        }
    }

    /** Without those of its last segment. */
    long countEntries() throws IOException {
        List<SegmentFile> segments = segmentsInOrder();
        return segments.isEmpty()
                ? 0
                : segments.getLast().first() - segments.getFirst().first();
    }

    /** Reads the whole log, and changes nothing. */
    public LogSurvey survey(Applied state) throws IOException {
        var found = new ArrayList<SegmentFile.Contents>();
        for (SegmentFile segment : segmentsInOrder()) {
            // Only the open segment can hold a write that failed, since each is synced before it is closed.
            found.add(segment.last() == SegmentFile.OPEN ? segment.surveyDisk() : segment.survey());
        }
        return new LogSurvey(this, state, found, savedMark().read());
    }

    /** One of the closed segments that the disk does not give back whole. The log may be in use. */
    public Optional<Path> findBadSegment() throws IOException {
        for (SegmentFile segment : segmentsInOrder()) {
            if (segment.last() != SegmentFile.OPEN
                    && !segment.surveyDisk().isWholeAndClosed()
                    && Files.exists(segment.path())) {
                return Optional.of(segment.path());
            }
        }
        return Optional.empty();
    }

    /** The term and the vote, with a log that nobody can find too short. */
    public Progress progressWithoutLog() throws IOException {
        RaftStorageMetadata vote = new VoteFile(voteFile(), () -> {}).getMetadata();
        return PromiseVerifier.none(group.value()).toBuilder()
                .setTerm(vote.getTerm())
                .setVoted(!vote.getVotedFor().toString().isEmpty())
                .setLastIndex(PriorIncarnation.UNKNOWN_END.index())
                .build();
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
        for (Path file : segments()) {
            // A draft that a crash has left, which Ratis would take for a segment.
            if (SegmentFile.at(file).isEmpty()) {
                Files.delete(file);
            }
        }
        // What a killed process wrote but did not sync looks synced to its successor, which will promise it.
        syncSegments();
        Path saved = current().resolve("raft-meta.conf");
        byte[] wanted = configuration.toByteArray();
        if (configuration.isEmpty()) {
            Files.deleteIfExists(saved);
        } else if (!Files.exists(saved) || !Arrays.equals(read(saved), wanted)) {
            Files.write(saved, wanted);
        }
    }

    List<SegmentFile> segmentsInOrder() throws IOException {
        return segments().stream()
                .flatMap(file -> SegmentFile.at(file).stream())
                .sorted(Comparator.comparingLong(SegmentFile::first))
                .toList();
    }

    /** Syncs those that may need it. Every other was synced before it was closed. */
    public void syncSegments() throws IOException {
        for (SegmentFile segment : segmentsInOrder().reversed().stream()
                .limit(MOST_UNSYNCED_SEGMENTS)
                .toList()) {
            try (var file = FileChannel.open(segment.path(), READ)) {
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

    Path parity() {
        return home().resolve("parity");
    }

    Path voteFile() {
        return current().resolve("raft-meta");
    }

    public Path home() {
        return root.resolve(RatisConversions.groupId(group).getUuid().toString());
    }

    SoleVoterCommitMark savedMark() {
        return new SoleVoterCommitMark(current().resolve("saved"));
    }

    /** @throws DamagedReplicaException if the disk cannot read it */
    static byte[] read(Path file) throws IOException {
        try {
            return Files.readAllBytes(file);
        } catch (IOException e) {
            throw DamagedReplicaException.ofFailedRead(file, e);
        }
    }

    Path current() {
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
