package dev.driftwood.store.index;

import static dev.driftwood.store.shard.ShardView.ORDER;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.store.shard.CommonPrefixRollUp;
import dev.driftwood.store.wire.IndexCommand;
import dev.driftwood.store.wire.IndexEntries;
import dev.driftwood.store.wire.IndexEntry;
import dev.driftwood.store.wire.IndexQuery;
import dev.driftwood.store.wire.RangeAddress;
import dev.driftwood.store.wire.RangeHeader;
import dev.driftwood.store.wire.RangeLink;
import dev.driftwood.store.wire.RangeReply;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.IntFunction;

/**
 * One sorted set of names, as a B-link tree whose nodes are ranges on any shards. The ranges of a level form a linked list, which alone
 * says where a name belongs. The level above is a directory of that list, and only saves walking along it. Thread-safe.
 *
 * <pre>
 * level 2   [ t ]
 * level 1   [ f  m  t ] ---------------------------> [ w ]
 * level 0   [ a .. f ] -> [ .. m ] -> [ .. t ] -> [ .. w ] -> [ .. ]
 * </pre>
 *
 * <p><b>Why a name has one place.</b> A range that outgrows its size stops changing, and names the range that is to take its upper half.
 * That is created with a copy of the half, and nothing leads to it until the old range gives the half up and links to it, in one command.
 * A range that becomes empty stops changing for good, and answers for no name. Only then does the range before it take over its span.
 * Its header stays, so that a late command cannot create it again.
 *
 * <p><b>Why a crash leaves nothing stuck.</b> Each step can be repeated, and whoever finds a range in the way takes the remaining ones.
 */
final class RangeList {
    /** With a thousand names in a range, the top level is a single range up to a billion names. */
    private static final int TOP_LEVEL = 2;

    private static final int MAX_COMMAND_BYTES = IndexMachine.MAX_RANGE_BYTES / 2;

    /** How long a split is left to the writer that caused it. If all joined in at once, each would copy the half. */
    private static final Duration TIME_TO_SPLIT = Duration.ofMillis(20);

    private final RangeCalls calls;
    private final RangeCache cache;
    private final IntFunction<RangeAddress> firstRangeOfLevel;
    private final int level;
    private final RangeAddress first;

    private record Visit(RangeAddress range, RangeReply reply) {
        RangeHeader header() {
            return reply.getHeader();
        }
    }

    RangeList(RangeCalls calls, RangeCache cache, IntFunction<RangeAddress> firstRangeOfLevel, int level) {
        this.calls = calls;
        this.cache = cache;
        this.firstRangeOfLevel = firstRangeOfLevel;
        this.level = level;
        this.first = firstRangeOfLevel.apply(level);
    }

    /** @param entries in the order of their names */
    void add(List<IndexEntry> entries, Deadline deadline) {
        change(entries, IndexCommand.Builder::setAdd, deadline);
    }

    /** Leaves the names that have higher values than these. */
    void remove(List<IndexEntry> entries, Deadline deadline) {
        change(entries, IndexCommand.Builder::setRemove, deadline);
    }

    /** Returns fewer names than the limit only if there are no more. Of those with one common prefix, it returns the first. */
    List<ByteString> read(CommonPrefixRollUp rollUp, ByteString start, int limit, Deadline deadline) {
        List<ByteString> names = new ArrayList<>();
        for (ByteString from = start; names.size() < limit && ORDER.compare(from, rollUp.end()) < 0; ) {
            var query = IndexQuery.newBuilder()
                    .setRead(IndexQuery.Read.newBuilder()
                            .setFrom(from)
                            .setPrefix(rollUp.prefix())
                            .setDelimiter(rollUp.delimiter())
                            .setLimit(limit - names.size()));
            Visit visit = visit(from, range -> calls.query(range, query, deadline), deadline);
            visit.reply().getEntriesList().forEach(entry -> names.add(entry.getName()));
            if (!visit.header().hasNext()) {
                break;
            }
            from = CommonPrefixRollUp.successorOf(visit.header().getNext().getLow());
            if (!names.isEmpty()) {
                from = Collections.max(List.of(from, rollUp.firstAfter(names.getLast())), ORDER);
            }
        }
        return names;
    }

    private void change(
            List<IndexEntry> entries,
            BiFunction<IndexCommand.Builder, IndexEntries, IndexCommand.Builder> kind,
            Deadline deadline) {
        boolean hasWaited = false;
        for (int done = 0; done < entries.size(); ) {
            IndexCommand.Builder command =
                    kind.apply(IndexCommand.newBuilder(), batchOf(entries.subList(done, entries.size())));
            Visit visit =
                    visit(entries.get(done).getName(), range -> calls.propose(range, command, deadline), deadline);
            done += visit.reply().getTaken();
            hasWaited = visit.reply().getTaken() == 0 && !hasWaited && deadline.pause(TIME_TO_SPLIT);
            if (visit.header().hasSplittingTo() && !hasWaited) {
                finishSplit(visit, deadline);
            }
        }
    }

    private static IndexEntries batchOf(List<IndexEntry> entries) {
        IndexEntries.Builder batch = IndexEntries.newBuilder();
        for (int i = 0, bytes = 0; i < entries.size() && bytes < MAX_COMMAND_BYTES; i++) {
            batch.addEntries(entries.get(i));
            bytes += RangeChange.bytesOf(entries.get(i));
        }
        return batch.build();
    }

    /** Makes the call until it reaches the range that has the name's place. */
    private Visit visit(ByteString name, Function<RangeAddress, RangeReply> call, Deadline deadline) {
        Optional<Long> cached = cache.rangeOf(first.getId(), name);
        long id = cached.orElseGet(() -> lookUp(name, deadline));
        for (boolean isFromCache = cached.isPresent(); ; isFromCache = false) {
            var visit = new Visit(addressOf(id), call.apply(addressOf(id)));
            RangeHeader header = visit.header();
            cache.note(first.getId(), id, header);
            if (header.getIsRetired()) {
                unlink(visit, deadline);
                id = lookUp(name, deadline);
            } else if (RangeView.covers(header, name)) {
                return visit;
            } else if (isFromCache) {
                id = lookUp(name, deadline);
            } else {
                enterInDirectory(header.getNext(), deadline);
                id = header.getNext().getId();
            }
        }
    }

    /** A range that begins below the name: the last one, if the directory is up to date. */
    private long lookUp(ByteString name, Deadline deadline) {
        return directory()
                .flatMap(directory -> directory.lastBelow(name, deadline))
                .map(IndexEntry::getValue)
                .orElse(first.getId());
    }

    private Optional<IndexEntry> lastBelow(ByteString name, Deadline deadline) {
        var query = IndexQuery.newBuilder().setLastBelow(name);
        for (ByteString place = name; !place.isEmpty(); ) {
            Visit visit = visit(place, range -> calls.query(range, query, deadline), deadline);
            if (visit.reply().getEntriesCount() > 0) {
                return Optional.of(visit.reply().getEntries(0));
            }
            place = visit.header().getLow();
        }
        return Optional.empty();
    }

    private void finishSplit(Visit parent, Deadline deadline) {
        RangeLink child = parent.header().getSplittingTo();
        RangeReply half = calls.query(
                parent.range(), IndexQuery.newBuilder().setRead(RangeChange.allAbove(child.getLow())), deadline);
        if (!half.getHeader().getSplittingTo().equals(child)) {
            return;
        }
        var create = IndexCommand.Create.newBuilder()
                .setHeader(half.getHeader().toBuilder()
                        .setLow(child.getLow())
                        .clearSplittingTo()
                        .clearBytes()
                        .clearSplits())
                .addAllEntries(half.getEntriesList());
        RangeReply upper = calls.propose(
                addressOf(child.getId()), IndexCommand.newBuilder().setCreate(create), deadline);
        RangeReply lower =
                calls.propose(parent.range(), IndexCommand.newBuilder().setFinishSplit(child.getId()), deadline);
        cache.note(first.getId(), parent.range().getId(), lower.getHeader());
        cache.note(first.getId(), child.getId(), upper.getHeader());
        enterInDirectory(child, deadline);
    }

    private void unlink(Visit retired, Deadline deadline) {
        ByteString low = retired.header().getLow();
        var command = IndexCommand.newBuilder();
        command.getUnlinkBuilder().setRetired(retired.range().getId());
        if (retired.header().hasNext()) {
            command.getUnlinkBuilder().setItsNext(retired.header().getNext());
        }
        Visit before = visit(low, range -> calls.propose(range, command, deadline), deadline);
        if (before.header().hasSplittingTo()) {
            finishSplit(before, deadline);
        }
        directory()
                .ifPresent(directory ->
                        directory.remove(entryFor(low, retired.range().getId()), deadline));
    }

    private void enterInDirectory(RangeLink range, Deadline deadline) {
        directory().ifPresent(directory -> directory.add(entryFor(range.getLow(), range.getId()), deadline));
    }

    private static List<IndexEntry> entryFor(ByteString low, long id) {
        return List.of(IndexEntry.newBuilder().setName(low).setValue(id).build());
    }

    private Optional<RangeList> directory() {
        return level == TOP_LEVEL
                ? Optional.empty()
                : Optional.of(new RangeList(calls, cache, firstRangeOfLevel, level + 1));
    }

    private RangeAddress addressOf(long id) {
        return first.toBuilder().setId(id).build();
    }
}
