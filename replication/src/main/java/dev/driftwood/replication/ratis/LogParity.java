package dev.driftwood.replication.ratis;

import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.replication.state.ParityFile;
import dev.driftwood.replication.state.RunningParity;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A {@link ParityFile} for each segment whose entries a sole voter has nowhere else, since its state has yet to be flushed.
 * It is synced before an entry is answered. Two files take turns, so that a power cut which tears one leaves the other.
 *
 * <p>Why this is safe: it covers only applied entries, which never change, and restoring them leaves all later bytes as they are. Thread-safe.
 */
public final class LogParity {
    private static final Logger log = LoggerFactory.getLogger(LogParity.class);

    private final RaftLogFolder folder;

    /** Of the segment that has the last entry covered. */
    private RunningParity parity = new RunningParity(0);

    private int turn;
    private long lastCovered = -1;
    private long lastTried = -1;
    private long lastFlushed;
    private boolean isClosed;

    /** @param flushed the last entry that the state has on the disk */
    public LogParity(RaftLogFolder folder, long flushed) {
        this.folder = folder;
        this.lastFlushed = flushed;
    }

    public synchronized void extendTo(long applied) {
        if (isClosed || applied <= lastTried) {
            return;
        }
        lastTried = applied;
        try {
            for (SegmentFile segment : folder.segmentsInOrder()) {
                if (segment.last() > Math.max(lastFlushed, lastCovered) && segment.first() <= applied) {
                    cover(segment, Math.min(applied, segment.last()));
                }
            }
        } catch (IOException | UncheckedIOException e) {
            log.debug("The log of {} has no parity for now: {}", folder.group(), e.toString());
        }
    }

    /** Deletes the parity of the segments that end by that entry. */
    public synchronized void dropUpTo(long flushed) {
        if (isClosed || flushed <= lastFlushed) {
            return;
        }
        lastFlushed = flushed;
        try (var files = Files.list(folder.parity())) {
            var unneeded = new HashSet<>(files.toList());
            folder.segmentsInOrder().stream()
                    .filter(segment -> segment.last() > flushed)
                    .flatMap(segment -> of(segment).stream())
                    .forEach(file -> unneeded.remove(file.stored().path()));
            for (Path file : unneeded) {
                Files.delete(file);
            }
        } catch (IOException | UncheckedIOException e) {
            log.debug("The log of {} keeps its old parity for now: {}", folder.group(), e.toString());
        }
    }

    /** It writes nothing more. */
    public synchronized void close() {
        isClosed = true;
    }

    /** The log must be closed. Returns whether it has gained an entry. */
    public boolean restore() throws IOException {
        boolean hasGained = false;
        for (SegmentFile segment : folder.segmentsInOrder()) {
            for (ParityFile file : of(segment)) {
                hasGained |= restore(segment, file);
            }
        }
        return hasGained;
    }

    private static boolean restore(SegmentFile segment, ParityFile file) throws IOException {
        var covered = new ByteArrayOutputStream();
        if (!file.restoreTo(covered) || segment.survey().tail() == SegmentFile.Tail.UNREADABLE) {
            return false;
        }
        byte[] found = segment.bytes();
        byte[] restored = SegmentFile.overlaid(found, 0, covered.toByteArray());
        boolean gains = segment.contentsOf(restored).entries().size()
                > segment.contentsOf(found).entries().size();
        if (gains) {
            ChecksummedFile.replaceWhole(segment.path(), restored);
            log.warn("{} was damaged, and has been restored from its parity", segment.path());
        }
        return gains;
    }

    /** A segment that has rotted keeps the parity that it has. */
    private void cover(SegmentFile segment, long last) throws IOException {
        boolean carriesOn = lastCovered >= segment.first();
        RunningParity extended = carriesOn ? parity : new RunningParity(0);
        if (!carriesOn) {
            extended.add(SegmentFile.HEADER, 0, SegmentFile.HEADER.length);
        }
        Optional<byte[]> added = segment.entriesAt(extended.length(), Math.max(lastCovered + 1, segment.first()), last);
        if (added.isPresent()) {
            extended.add(added.get(), 0, added.get().length);
            parity = extended;
            lastCovered = last;
            of(segment).get(turn).writeAndSync(parity);
            turn = 1 - turn;
        }
    }

    private List<ParityFile> of(SegmentFile segment) {
        return Stream.of("", "-b")
                .map(which -> new ParityFile(
                        segment.path(), folder.parity().resolve("from-" + segment.first() + which + ".xor")))
                .toList();
    }
}
