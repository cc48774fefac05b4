package dev.driftwood.continuation;

import com.google.protobuf.ByteString;
import java.lang.foreign.MemorySegment;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** The result of an {@link Effect}. Each effect says which answers fit it. */
public sealed interface EffectAnswer {
    /** @param modifiedMillis when the version was written, since 1970 */
    record Found(long version, long size, long modifiedMillis) implements EffectAnswer {
        public Found(long version, long size) {
            this(version, size, 0);
        }
    }

    record Missing() implements EffectAnswer {}

    record Text(String value) implements EffectAnswer {}

    /** @param headers names and values in turn */
    record Reply(int status, List<String> headers, ByteString body) implements EffectAnswer {}

    /** Its reads have this key, which is no object's and which the function never sees, and its source's version. */
    record Rendition(String key, long version, long size) implements EffectAnswer {}

    /** There is no such rendition, or no reply. A function that cannot do without it fails in this way. */
    record Declined(String code, String message) implements EffectAnswer {
        public static Declined because(String why) {
            return new Declined(Outcome.Failed.REJECTED, why);
        }

        public static Declined forLackOf(String source) {
            return new Declined("not_found", "there is no object " + source);
        }
    }

    /**
     * They are copied straight to where the function wants them, on its thread and before any of its code runs. What
     * the source throws closes the continuation, and is thrown by {@link Continuation#resume}.
     */
    record Bytes(long length, Source source) implements EffectAnswer {
        public interface Source {
            /** Fills {@code into}, which is never empty, with the bytes from {@code offset} on. */
            void copy(long offset, MemorySegment into);
        }

        public Bytes(MemorySegment borrowed) {
            this(borrowed.byteSize(), (offset, into) -> into.copyFrom(borrowed.asSlice(offset, into.byteSize())));
        }

        public static Bytes of(ByteString bytes) {
            return new Bytes(
                    bytes.size(),
                    (offset, into) -> bytes.substring((int) offset, (int) (offset + into.byteSize()))
                            .copyTo(into.asByteBuffer()));
        }

        public Bytes followedBy(Bytes next) {
            return new Bytes(length + next.length, (offset, into) -> {
                long fromFirst = Math.clamp(length - offset, 0, into.byteSize());
                if (fromFirst > 0) {
                    source.copy(offset, into.asSlice(0, fromFirst));
                }
                if (fromFirst < into.byteSize()) {
                    next.source.copy(Math.max(0, offset - length), into.asSlice(fromFirst));
                }
            });
        }

        /** Fills the pieces in turn, as far as the bytes go. Returns how far that is. */
        public long copyTo(List<MemorySegment> pieces) {
            long at = 0;
            for (MemorySegment piece : pieces) {
                long count = Math.min(piece.byteSize(), length - at);
                if (count > 0) {
                    source.copy(at, piece.asSlice(0, count));
                }
                at += count;
            }
            return at;
        }

        public long copyTo(MemorySegment into) {
            return copyTo(List.of(into));
        }
    }

    record Listing(List<Entry> entries) implements EffectAnswer {
        /** The key includes its bucket. */
        public record Entry(String key, long version, long size) {}
    }

    /** The version that the change made, and the object's whole size after it. Both may be zero if it is blind. */
    record Written(long version, long size) implements EffectAnswer {}

    record ConditionFailed() implements EffectAnswer {}

    /** The run finds the answer to its look in its own inputs. */
    record Proceed() implements EffectAnswer {}

    /** Makes a copy of a forking function into one of its tasks, whose usage starts from nothing. */
    record Task(int index, Duration cpuLimit) implements EffectAnswer {}

    /** How the tasks ended, in order: all of them, or those up to the first that failed. The function pays for them. */
    record Joined(List<Step.Finished> tasks) implements EffectAnswer {
        public Duration cpu() {
            return tasks.stream().map(task -> task.usage().cpu()).reduce(Duration.ZERO, Duration::plus);
        }
    }

    /** The continuation has been taken, so this run ends as a success that prints nothing. */
    record Saved() implements EffectAnswer {}

    /**
     * One of a checkpoint's open versions is the run's own, and has been replaced or deleted since.
     *
     * @param bytes all of it, unless it is too large to be saved with the continuation
     */
    record Uncommitted(int index, Optional<Bytes> bytes) implements EffectAnswer {}

    /**
     * Goes on from a checkpoint, with all of its limits anew.
     *
     * @param isCancelled whether this is its last step, in which case it is told no results
     * @param results one for each child, in order
     */
    record Resumed(Instant time, RandomSeed seed, boolean isCancelled, List<Result> results) implements EffectAnswer {
        /** @param code empty if the text is a result, and not a failure's message */
        public record Result(String code, String text) {}
    }

    /**
     * The effect can never be performed, as with a bad name or a missing bucket. It ends the function, unless it answers a
     * look-up that the host call can do without.
     */
    record Rejected(String why) implements EffectAnswer {}
}
