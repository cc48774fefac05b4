package dev.driftwood.replication.ratis;

import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.base.FileTree;
import dev.driftwood.replication.state.DamagedReplicaException;
import dev.driftwood.replication.state.ParityFile;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link ParityFile} for each segment whose entries a sole voter has nowhere else, since its state has yet to be flushed.
 *
 * <p>Why this is safe: it covers only applied entries, which never change, and restoring them leaves all later bytes as they are.
 */
public record LogParity(RaftLogFolder folder) {
    private static final Logger log = LoggerFactory.getLogger(LogParity.class);

    /** Covers the entries after {@code covered} up to {@code applied}, and gives up the segments that end by {@code flushed}. */
    public void extend(long flushed, long covered, long applied) {
        try {
            var needed = new HashSet<Path>();
            for (SegmentFile segment : folder.segmentsInOrder()) {
                if (segment.last() > flushed) {
                    needed.add(of(segment).stored().path());
                }
                if (segment.last() > Math.max(flushed, covered) && segment.first() <= applied) {
                    cover(segment, Math.min(applied, segment.last()));
                }
            }
            try (var files = Files.newDirectoryStream(path(), file -> !needed.contains(file))) {
                for (Path file : files) {
                    Files.delete(file);
                }
            }
        } catch (IOException | DamagedReplicaException e) {
            log.debug("The log of {} has no parity for now: {}", folder.group(), e.toString());
        }
    }

    /** The log must be closed. Returns whether it has gained an entry. */
    public boolean restore() throws IOException {
        boolean hasGained = false;
        for (SegmentFile segment : folder.segmentsInOrder()) {
            var covered = new ByteArrayOutputStream();
            if (of(segment).restoreTo(covered) && segment.survey().tail() != SegmentFile.Tail.UNREADABLE) {
                byte[] found = segment.bytes();
                byte[] restored = SegmentFile.overlaid(found, 0, covered.toByteArray());
                if (segment.contentsOf(restored).entries().size()
                        > segment.contentsOf(found).entries().size()) {
                    ChecksummedFile.replaceWhole(segment.path(), restored);
                    log.warn("{} was damaged, and has been restored from its parity", segment.path());
                    hasGained = true;
                }
            }
        }
        return hasGained;
    }

    void delete() throws IOException {
        FileTree.delete(path());
    }

    /** A segment that has rotted keeps the parity that it has. */
    private void cover(SegmentFile segment, long last) throws IOException {
        byte[] bytes = segment.bytes();
        List<SegmentFile.Entry> whole = segment.contentsOf(bytes).runOf(segment.first(), last);
        if (whole.size() == last - segment.first() + 1) {
            of(segment).write(new ByteArrayInputStream(bytes), whole.getLast().to());
        }
    }

    private ParityFile of(SegmentFile segment) {
        return new ParityFile(segment.path(), path().resolve("from-" + segment.first() + ".xor"));
    }

    private Path path() {
        return folder.home().resolve("parity");
    }
}
