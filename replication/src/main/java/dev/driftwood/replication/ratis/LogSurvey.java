package dev.driftwood.replication.ratis;

import dev.driftwood.base.FileTree;
import dev.driftwood.replication.ratis.SegmentFile.Contents;
import dev.driftwood.replication.ratis.SegmentFile.Entry;
import dev.driftwood.replication.ratis.SegmentFile.Tail;
import dev.driftwood.replication.wire.Applied;
import dev.driftwood.replication.wire.EntriesRequest;
import dev.driftwood.replication.wire.StoredEntries;
import dev.driftwood.replication.witness.LogPosition;
import java.io.IOException;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.Stream;

/**
 * What a closed log holds, and how that fits its state. Only this class removes bytes from a log that Ratis has not asked to remove.
 *
 * <p>Why this is safe. Entries up to the state's are not needed. Later ones are, and if anything shows that the log once went
 * beyond the {@link #end} of those that can be read, it has a {@link #gap}, and must not be opened. All that goes unasked is the
 * beginning of a last entry. Should that have been a saved one, the witnesses know of it, or else the {@link SoleVoterCommitMark} does.
 */
public final class LogSurvey {
    private final RaftLogFolder folder;
    private final Applied state;
    private final List<Contents> segments;
    private final OptionalLong saved;
    private final List<Entry> entries;

    /** Those that follow one another and carry on from the state. */
    private final List<Entry> usable;

    LogSurvey(RaftLogFolder folder, Applied state, List<Contents> segments, OptionalLong saved) {
        this.folder = folder;
        this.state = state;
        this.segments = segments;
        this.saved = saved;
        entries = segments.stream().flatMap(each -> each.entries().stream()).toList();
        usable = isFromAnotherHistory() ? List.of() : runThatMeetsTheState();
    }

    /** The last entry that can be reached from the state. */
    public LogPosition end() {
        return usable.isEmpty()
                ? new LogPosition(state.getTerm(), state.getIndex())
                : usable.getLast().position();
    }

    public OptionalLong firstIndex() {
        return entries.stream().mapToLong(Entry::index).findFirst();
    }

    /** What shows that entries after the {@link #end} are missing. */
    public Optional<String> gap() {
        long end = end().index();
        if (fallsShortOfItsMark()) {
            return Optional.of(
                    "it can be read up to entry %d, and entry %d was saved".formatted(end, saved.getAsLong()));
        }
        return segments.stream()
                .filter(segment -> goesBeyond(segment, end))
                .findFirst()
                .filter(_ -> !isFromAnotherHistory())
                .map(segment -> segment.tail() == Tail.UNREADABLE
                        ? "the disk cannot read " + segment.file().path()
                        : "entry %d is damaged or missing, in or before %s"
                                .formatted(end + 1, segment.file().path()));
    }

    /** Whether the disk gave an error for a segment that may have later entries. */
    public boolean isPartlyUnread() {
        return unread().anyMatch(file -> file.last() > end().index());
    }

    private Stream<SegmentFile> unread() {
        return segments.stream()
                .filter(segment -> segment.tail() == Tail.UNREADABLE)
                .map(Contents::file);
    }

    /** Whether its replica would be the only voter, and so would lead without asking anybody. */
    public boolean endsWithASoleVoter() {
        return usable.stream()
                        .filter(entry -> entry.voters() > 0 && entry.index() > state.getIndex())
                        .mapToInt(Entry::voters)
                        .reduce(state.getVotersCount(), (_, later) -> later)
                == 1;
    }

    public boolean hasMark() {
        return saved.isPresent();
    }

    /** Whether it lacks an entry that its replica has saved as a sole voter. */
    public boolean fallsShortOfItsMark() {
        return saved.orElse(-1) > end().index();
    }

    /** Whether {@link #trim} would remove more than a crash leaves. */
    public boolean hasMoreThanItCanUse() {
        return usable.size() < entries.size() || unread().findAny().isPresent() || gap().isPresent();
    }

    /** Removes all that cannot be used, so that Ratis meets no bad byte. It may be repeated after a crash. */
    public void trim() throws IOException {
        long first = usable.isEmpty() ? Long.MAX_VALUE : usable.getFirst().index();
        long last = end().index();
        for (Contents segment : segments.reversed()) {
            List<Entry> kept = segment.entries().stream()
                    .filter(entry -> entry.index() >= first && entry.index() <= last)
                    .toList();
            if (kept.isEmpty()) {
                FileTree.delete(segment.file().path());
            } else {
                segment.file().reduceTo(kept, segment);
            }
        }
    }

    /** Asks for the entries with which the gap begins. It may have begun before the state's own. */
    public EntriesRequest requestForGap() {
        long next = end().index() + 1;
        long first = segmentOf(next)
                .map(segment -> segment.entries().stream()
                        .mapToLong(entry -> entry.index() + 1)
                        .filter(index -> index <= next)
                        .reduce(segment.file().first(), Math::max))
                .orElse(next);
        long last = segments.stream()
                .map(Contents::file)
                .mapToLong(file -> file.first() > next ? file.first() - 1 : file.last())
                .filter(index -> index >= next)
                .min()
                .orElse(next);
        var request = EntriesRequest.newBuilder()
                .setGroup(folder.group().value())
                .setFirst(first)
                .setLast(last);
        entries.forEach(entry -> request.putLastOfTerm(entry.term(), entry.index()));
        return request.build();
    }

    /** Writes what a peer has answered to that request. */
    public void fill(EntriesRequest request, StoredEntries answer) throws IOException {
        long first = request.getFirst();
        SegmentFile file = segmentOf(first)
                .map(Contents::file)
                .orElseGet(() -> SegmentFile.in(folder.current(), first, first + answer.getCount() - 1));
        file.overwriteFrom(first, answer.getBytes().toByteArray());
    }

    private Optional<Contents> segmentOf(long index) {
        return segments.stream()
                .filter(segment -> segment.file().first() <= index
                        && index <= segment.file().last())
                .findFirst();
    }

    /** A closed segment was synced, so it is never torn. But a crash can come between cutting it short and renaming it. */
    private static boolean goesBeyond(Contents segment, long end) {
        SegmentFile file = segment.file();
        boolean mayBeFromACrash =
                segment.tail() == Tail.CLEAN || (segment.tail() == Tail.TORN && file.last() == SegmentFile.OPEN);
        return file.first() > end + 1
                || segment.entries().stream().anyMatch(entry -> entry.index() > end)
                || (file.last() > end && !mayBeFromACrash);
    }

    /** A state that was mended from peers may have gone past entries that were never committed. */
    private boolean isFromAnotherHistory() {
        return entries.stream().anyMatch(entry -> entry.index() == state.getIndex() && entry.term() != state.getTerm());
    }

    private List<Entry> runThatMeetsTheState() {
        int from = 0;
        for (int to = 1; to <= entries.size(); to++) {
            long last = entries.get(to - 1).index();
            if (to == entries.size() || entries.get(to).index() != last + 1) {
                if (entries.get(from).index() <= state.getIndex() + 1 && last >= state.getIndex()) {
                    return entries.subList(from, to);
                }
                from = to;
            }
        }
        return List.of();
    }
}
