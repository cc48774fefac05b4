package dev.driftwood.continuation.host;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.driftwood.continuation.Answer;
import dev.driftwood.continuation.wire.ReadState;
import dev.driftwood.continuation.wire.ReadState.Span;
import dev.driftwood.continuation.wire.TaskReads;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * What a run has read of each stored file, through any descriptor or task, so that its writes can be conditional on that.
 *
 * <p>A run meets a newer version when it opens a file again or takes a lock. It may change that version once it has
 * looked at it, and has read again the bytes that it had read before. If it has released the lock that it read them under and
 * has taken that again, any read will do, since it knows that they may have changed. SQLite, for one, reads its header without a
 * lock and again under each, and of its other pages only those that it needs.
 */
final class ReadSet {
    private static final int HEAP_BYTES_OF_A_FILE = 256;
    private static final int MAX_LOCKS_OF_A_READ = 4;
    private static final int MAX_SPANS_OF_A_TASK = 8;

    private final HostState environment;

    /** By {@link FileStatus#numberOf} their keys. Each took an effect, which bounds them. */
    private final Map<Long, ReadState.Builder> files = new TreeMap<>();

    ReadSet(HostState environment, List<ReadState> states) {
        this.environment = environment;
        states.forEach(state -> put(state.toBuilder()));
    }

    List<ReadState> toWire() {
        return files.values().stream().map(ReadState.Builder::build).toList();
    }

    /** The run has asked for these bytes, whether or not the version has them all. With none, it has seen the size. */
    void note(PinnedVersion pin, long offset, long length, boolean wasPinnedBeforeLock) {
        ReadState.Builder read = find(pin.key());
        if (read == null) {
            read = put(ReadState.newBuilder().setFile(FileStatus.numberOf(pin.key())));
        }
        meet(read, pin.version(), pin.size());
        if (environment.effects.isTask()) {
            read.setSize(pin.size());
        }
        List<Long> locks = environment.locks.latest(MAX_LOCKS_OF_A_READ);
        boolean isLocked = !locks.isEmpty();
        if (length == 0) {
            if (isLocked && wasPinnedBeforeLock) {
                read.setUnderLock(true);
            }
            return;
        }
        if (read.getRelocked()) {
            read.clearRelocked().clearFrom().clearTo().clearStaleFrom().clearStaleTo();
        }
        long end = offset + Math.min(length, Long.MAX_VALUE - offset);
        readAgain(read, offset, end);
        if (environment.effects.isTask()) {
            addSpan(read, offset, end);
        }
        read.setFrom(read.getTo() == 0 ? offset : Math.min(read.getFrom(), offset))
                .setTo(Math.max(read.getTo(), end))
                .setUnderLock(isLocked)
                .clearLocks()
                .addAllLocks(locks);
    }

    private static void meet(ReadState.Builder read, long version, long size) {
        if (read.getVersion() != version) {
            read.setVersion(version)
                    .setStaleFrom(read.getFrom())
                    .setStaleTo(Math.min(read.getTo(), size))
                    .clearSpans();
        }
    }

    private static void readAgain(ReadState.Builder read, long from, long to) {
        if (from <= read.getStaleFrom()) {
            read.setStaleFrom(Math.max(read.getStaleFrom(), Math.min(to, read.getStaleTo())));
        } else if (to >= read.getStaleTo()) {
            read.setStaleTo(Math.min(read.getStaleTo(), from));
        }
    }

    /** One that is left out only fails to count as read again. */
    private static void addSpan(ReadState.Builder read, long from, long to) {
        for (int i = 0; i < read.getSpansCount(); i++) {
            Span span = read.getSpans(i);
            if (from <= span.getTo() && to >= span.getFrom()) {
                read.setSpans(i, span(Math.min(from, span.getFrom()), Math.max(to, span.getTo())));
                return;
            }
        }
        if (read.getSpansCount() < MAX_SPANS_OF_A_TASK) {
            read.addSpans(span(from, to));
        }
    }

    private static Span span(long from, long to) {
        return Span.newBuilder().setFrom(from).setTo(to).build();
    }

    /** A task writes nothing, so it keeps only what its parent has yet to learn. */
    void becomeTask() {
        environment.reservation.giveBackOnHeap((long) HEAP_BYTES_OF_A_FILE * files.size());
        files.clear();
    }

    ByteString forTheParent() {
        return TaskReads.newBuilder().addAllReads(toWire()).build().toByteString();
    }

    /** Tasks make up for what their parent had read of an older version, but not for each other, whose reads they never see. */
    void addThoseOfTasks(List<ByteString> tasks) {
        var versions = new HashMap<Long, Long>();
        var disputed = new HashSet<Long>();
        for (ByteString task : tasks) {
            for (ReadState read : parse(task)) {
                long first = versions.computeIfAbsent(read.getFile(), _ -> read.getVersion());
                if (first != read.getVersion() || read.getStaleFrom() < read.getStaleTo()) {
                    disputed.add(read.getFile());
                }
            }
        }
        tasks.forEach(task -> parse(task).forEach(read -> add(read, disputed.contains(read.getFile()))));
    }

    private static List<ReadState> parse(ByteString reads) {
        try {
            return TaskReads.parseFrom(reads).getReadsList();
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalArgumentException("a task's reads are damaged", e);
        }
    }

    private void add(ReadState task, boolean isDisputed) {
        ReadState.Builder read = files.get(task.getFile());
        if (read == null) {
            put(task.toBuilder().clearSize().clearSpans());
            return;
        }
        if (read.getRelocked() && task.getTo() > 0) {
            read.clear().mergeFrom(task).clearSize().clearSpans();
            return;
        }
        if (!isDisputed) {
            meet(read, task.getVersion(), task.getSize());
            task.getSpansList().forEach(span -> readAgain(read, span.getFrom(), span.getTo()));
        }
        boolean isStale = !isCurrent(read, task.getVersion()) || task.getStaleFrom() < task.getStaleTo();
        boolean hadBytes = read.getTo() > 0;
        if (task.getTo() > 0) {
            read.setFrom(hadBytes ? Math.min(read.getFrom(), task.getFrom()) : task.getFrom())
                    .setTo(Math.max(read.getTo(), task.getTo()))
                    .clearLocks()
                    .addAllLocks(task.getLocksList());
        }
        if (isDisputed && isStale && (hadBytes || task.getStaleFrom() < task.getStaleTo())) {
            read.setStaleFrom(read.getFrom()).setStaleTo(read.getTo());
        }
        read.setVersion(task.getVersion()).setUnderLock(read.getUnderLock() || task.getUnderLock());
    }

    /** Before that version is changed in place. One who is locked out of a new file may have created it, by opening it. */
    void requireCurrent(PinnedVersion base) {
        ReadState.Builder read = find(base.key());
        if (read != null && read.getVersion() == 0 && base.size() == 0 && environment.locks.holdsAny()) {
            read.setVersion(base.version());
        }
        requireCurrent(base.key(), base.version());
    }

    private void requireCurrent(String key, long version) {
        ReadState.Builder read = find(key);
        if (read != null && !isCurrent(read, version)) {
            throw WriteBehind.conflict(key, "changed");
        }
    }

    /** The only version that may be replaced, if there is one. Its size is of no use. */
    Optional<PinnedVersion> readUnderLock(String key) {
        ReadState.Builder read = find(key);
        if (read == null || !read.getUnderLock()) {
            return Optional.empty();
        }
        requireCurrent(key, read.getVersion());
        return Optional.of(new PinnedVersion(key, read.getVersion(), 0));
    }

    /** Whether all that it had read of that version has been read again in another. */
    boolean hasMovedOnFrom(String key, long version) {
        ReadState.Builder read = find(key);
        return read != null && read.getVersion() != version && isCurrent(read, read.getVersion());
    }

    /** Zero if it has read none. */
    long versionRead(String key) {
        ReadState.Builder read = find(key);
        return read == null ? 0 : read.getVersion();
    }

    /** The run has saved the whole file, so the new version has nothing in it that is another's. */
    void noteSaved(String key, Answer.Written written) {
        ReadState.Builder read = find(key);
        if (read != null) {
            read.setVersion(written.version());
        }
    }

    /** Each write of an object raises its version by one, which shows whether another came first. */
    void noteAppended(String key, long bytes, Answer.Written written) {
        ReadState.Builder read = find(key);
        if (read != null
                && (read.getVersion() == 0 ? written.size() == bytes : written.version() == read.getVersion() + 1)) {
            noteSaved(key, written);
        }
    }

    /** That version is about to be renamed, and the run has not seen it unless it has read it. */
    void noteCopied(PinnedVersion copied) {
        if (readUnderLock(copied.key()).isPresent()) {
            requireCurrent(copied.key(), copied.version());
        }
        if (find(copied.key()) != null) {
            note(copied, 0, 0, false);
        }
    }

    /** What was read under the old name now stands for the new one, whose version is known once it has been saved. */
    void rename(String key, String newKey) {
        ReadState.Builder read = find(key);
        forget(key);
        if (read != null) {
            put(read.setFile(FileStatus.numberOf(newKey)).setUnderLock(false));
        }
    }

    /** The key now names a file that owes nothing to what was read. */
    void forget(String key) {
        if (files.remove(FileStatus.numberOf(key)) != null) {
            environment.reservation.giveBackOnHeap(HEAP_BYTES_OF_A_FILE);
        }
    }

    void noteLockTaken(long lock) {
        files.values().stream()
                .filter(read -> read.getLocksList().contains(lock) && isCurrent(read, read.getVersion()))
                .forEach(read -> read.setRelocked(true));
    }

    void noteAllLocksReleased() {
        files.values().forEach(read -> read.setUnderLock(false));
    }

    private static boolean isCurrent(ReadState.Builder read, long version) {
        return read.getVersion() == version && read.getStaleFrom() >= read.getStaleTo();
    }

    private ReadState.@Nullable Builder find(String key) {
        return files.isEmpty() ? null : files.get(FileStatus.numberOf(key));
    }

    private ReadState.Builder put(ReadState.Builder read) {
        environment.reservation.takeOnHeap(HEAP_BYTES_OF_A_FILE);
        files.put(read.getFile(), read);
        return read;
    }
}
