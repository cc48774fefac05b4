package dev.driftwood.continuation;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;

/**
 * Something that a function asks of the world. Any effect may be answered with {@link EffectAnswer.Rejected}.
 *
 * <p>Leaving out {@link Refetch} and {@link Look}, the sequence of effects is a pure function of the module, the {@link RunInputs} and
 * the answers so far, however often the continuation moves.
 */
public sealed interface Effect {
    /** The name of the object that it is about. For a listing, the prefix. */
    String key();

    /** The effect that decides where this one is best performed. */
    default Effect placedAs() {
        return this;
    }

    /** Pins the object's current version, in order to read it. Answer: found or missing. */
    record Open(String key) implements Effect {}

    /**
     * Pins what a function makes of the object's current version, in order to read that. Answer: {@link EffectAnswer.Rendition} or
     * {@link EffectAnswer.Declined}.
     *
     * @param function empty for the one that asks
     */
    record OpenRendition(String key, String function, RenditionArguments arguments) implements Effect {
        private static final int MAX_DEPTH = 3;

        /** @param depth how many functions wait, each for the next, for the one that asks */
        public Optional<EffectAnswer> obstacle(int depth, boolean hasWrittenSource) {
            if (depth == MAX_DEPTH) {
                return Optional.of(
                        EffectAnswer.Declined.because("renditions may open others only " + MAX_DEPTH + " deep"));
            }
            return hasWrittenSource
                    ? Optional.of(EffectAnswer.Declined.because(
                            "it has written " + key + ", which no other function can see yet"))
                    : Optional.empty();
        }
    }

    /** Looks the object up, with no sign that it will be read. Answer: found or missing. */
    record Stat(String key) implements Effect {}

    /**
     * Reads a range of a pinned version. The range is never empty, and lies within the object. Answer: exactly
     * {@code length} bytes.
     *
     * @param objectBytes the size of the whole version, as a hint of how much more may be read
     */
    record Read(String key, long version, long offset, int length, long objectBytes) implements Effect {}

    /**
     * Asks again for bytes that the function had already read, and that were left behind when it moved. Answer it
     * like its read, without moving first.
     */
    record Refetch(Read read) implements Effect {
        @Override
        public String key() {
            return read.key();
        }
    }

    /**
     * The function is about to see something new of its inputs, so this is the last state that it has in common with runs
     * that would see something else. Only a run that was {@linkplain RunInputs#pausesAtLooks asked to} yields this.
     * Answer: {@link EffectAnswer.Proceed}.
     */
    record Look(OwnInputQuery look) implements Effect {
        @Override
        public String key() {
            return "";
        }
    }

    /**
     * Lists the objects whose keys start with {@code prefix} and sort after {@code after}, in order. Both include the
     * bucket, and {@code after} may be empty. Answer: a listing, shorter than {@code limit} only if no more follow.
     *
     * @param asFolder whether the prefix is a folder: empty for the root, and otherwise ending with a slash. The listing
     *     then shows what the function may see there, and is never rejected. A bucket, or a folder that the function's
     *     grants name, appears as an entry of version zero whose key ends with a slash, also in its own listing
     */
    record List(String prefix, String after, int limit, boolean asFolder) implements Effect {
        public List(String prefix, String after, int limit) {
            this(prefix, after, limit, false);
        }

        /** Asks only whether a folder exists. Any one of its entries may be the answer, and not only the first. */
        public static List anyIn(String folder) {
            return new List(folder, "", 1, true);
        }

        /** Asks for a folder's marker, and whether it has anything else. */
        public static List startOf(String folder) {
            return new List(folder, "", 2, true);
        }

        /** Whether the function is shown no name from it. */
        public boolean isProbe() {
            return takesAnyEntry() || equals(startOf(prefix));
        }

        public boolean asksOnlyForItsBucket() {
            return takesAnyEntry() && prefix.indexOf('/') == prefix.length() - 1;
        }

        public boolean takesAnyEntry() {
            return equals(anyIn(prefix));
        }

        @Override
        public String key() {
            return prefix;
        }
    }

    /**
     * Asks for so many tasks to be run, each from a copy of this continuation. Answer: {@link EffectAnswer.Task} to each copy,
     * and then {@link EffectAnswer.Joined} to the original.
     */
    record Fork(int tasks) implements Effect {
        public static final int MAX_TASKS = 256;
        public static final int MAX_RESULT_BYTES = 4 << 20;
        public static final int MAX_BYTES_OF_ALL_RESULTS = 64 << 20;

        @Override
        public String key() {
            return "";
        }
    }

    /**
     * Asks for the writes so far to be committed together with this continuation. Answer: {@link EffectAnswer.Saved} to the run that
     * asked, and {@link EffectAnswer.Resumed} to the continuation, once the time has passed and all the children have ended.
     *
     * @param function that of the children, or empty for the one that asks
     * @param arguments a JSON text for each child
     * @param open the whole of each version that it can still read. While one of those will not be committed, the answer is
     *     {@link EffectAnswer.Uncommitted}, and it asks again
     */
    record Checkpoint(Duration sleep, String function, java.util.List<String> arguments, java.util.List<Read> open)
            implements Effect {
        /** Such versions fill at most half of what a checkpoint can save. */
        private static final int MOST_BYTES_WITH_UNCOMMITTED = 16 << 20;

        public static final int MAX_CHILDREN = 1000;
        public static final int MAX_BYTES_OF_A_CHILD = 64 << 10;
        public static final int MAX_BYTES_OF_ALL_CHILDREN = 256 << 10;
        public static final EffectAnswer OUTSIDE_A_WORKFLOW = new EffectAnswer.Rejected(
                "only a workflow can checkpoint, call or sleep; start it with POST /v1/functions/NAME/workflows");

        public Checkpoint(Duration sleep, String function, java.util.List<String> arguments) {
            this(sleep, function, arguments, java.util.List.of());
        }

        public Checkpoint withOpen(java.util.List<Read> versions) {
            return new Checkpoint(sleep, function, arguments, versions);
        }

        public boolean hasRoomFor(int index, Continuation rest) {
            return rest.estimatedBytes() + open.get(index).objectBytes() <= MOST_BYTES_WITH_UNCOMMITTED;
        }

        @Override
        public String key() {
            return "";
        }
    }

    /** Asks for what the function's deployment set under this name. Answer: text or missing. */
    record Setting(String key) implements Effect {}

    /**
     * Asks another service. Answer: {@link EffectAnswer.Reply}, or {@link EffectAnswer.Declined} if none came.
     *
     * @param object the whole of a version, which is sent in place of the body
     */
    record Fetch(
            String method,
            String url,
            java.util.List<HeaderPart> headers,
            ByteString body,
            Optional<Read> object,
            boolean isAfterCommit)
            implements Effect {
        /** Traces show it, so it leaves out the query. */
        @Override
        public String key() {
            return url.split("\\?", 2)[0];
        }

        @Override
        public Effect placedAs() {
            return object.isPresent() ? object.get() : this;
        }
    }

    /** An effect that changes an object. Answer: written, or condition failed if it has a condition. */
    sealed interface Mutation extends Effect {
        /** What it writes, which for a delete is nothing. */
        default ByteString bytes() {
            return ByteString.EMPTY;
        }

        default Condition condition() {
            return new Condition.Always();
        }

        /**
         * Whether the function will learn no number from the answer: none is returned to it, and no open file is pinned to the
         * new version. So any {@link EffectAnswer.Written} will do.
         */
        default boolean isBlind() {
            return true;
        }

        /** Whether the function may yet read what this replaces, as through a file that was unlinked while it was open. */
        default boolean keepsReplaced() {
            return false;
        }
    }

    /**
     * @param contentType the media type that readers are told, or empty to have the key's extension decide
     * @param continues the object whose metadata it keeps: its own key after an edit, or the old one after a rename
     * @param attributes its further headers and its tags, as the SDK names them
     */
    record Write(
            String key,
            ByteString bytes,
            Condition condition,
            Optional<String> contentType,
            boolean isBlind,
            boolean keepsReplaced,
            Optional<String> continues,
            Map<String, String> attributes)
            implements Mutation {
        public Write(
                String key,
                ByteString bytes,
                Condition condition,
                Optional<String> contentType,
                boolean isBlind,
                boolean keepsReplaced) {
            this(key, bytes, condition, contentType, isBlind, keepsReplaced, Optional.empty(), Map.of());
        }

        public Write(String key, ByteString bytes, Condition condition) {
            this(key, bytes, condition, Optional.empty(), false, false);
        }
    }

    /** Creates the object if it is missing. */
    record Append(String key, ByteString bytes, boolean isBlind, Condition condition) implements Mutation {
        public Append(String key, ByteString bytes, boolean isBlind) {
            this(key, bytes, isBlind, new Condition.Always());
        }
    }

    /**
     * Deleting what is missing succeeds, as it does in S3.
     *
     * @param isOfUnsavedFile whether the function had made a file of that name, which it has not saved
     */
    record Delete(String key, Condition condition, boolean keepsReplaced, boolean isOfUnsavedFile) implements Mutation {
        public Delete(String key, Condition condition, boolean keepsReplaced) {
            this(key, condition, keepsReplaced, false);
        }
    }
}
