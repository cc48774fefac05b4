package dev.driftwood.continuation;

import com.google.protobuf.ByteString;
import java.util.Optional;

/**
 * Something that a function asks of the world. Any effect may be answered with {@link Answer.Rejected}.
 *
 * <p>Leaving out {@link Refetch} and {@link Look}, the sequence of effects is a pure function of the module, the {@link Inputs} and
 * the answers so far, however often the continuation moves.
 */
public sealed interface Effect {
    /** The name of the object that it is about. For a listing, the prefix. */
    String key();

    /** Pins the object's current version, in order to read it. Answer: found or missing. */
    record Open(String key) implements Effect {}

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
     * Asks again for bytes that the function had already read, and that were left behind when it moved. This is no
     * part of the function's history: answer it like its read, without recording it and without moving first.
     */
    record Refetch(Read read) implements Effect {
        @Override
        public String key() {
            return read.key();
        }
    }

    /**
     * The function is about to see something new of its inputs, so this is the last state that it has in common with runs
     * that would see something else. Only a run that was {@linkplain Inputs#pausesAtLooks asked to} yields this, and it is
     * no part of the function's history. Answer: {@link Answer.Proceed}.
     */
    record Look(InputQuery look) implements Effect {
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

        public boolean takesAnyEntry() {
            return equals(anyIn(prefix));
        }

        @Override
        public String key() {
            return prefix;
        }
    }

    /**
     * Asks for so many tasks to be run, each from a copy of this continuation. Answer: {@link Answer.Task} to each copy,
     * and then {@link Answer.Joined} to the original.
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

    /** An effect that changes an object. Answer: written, or condition failed if it has a condition. */
    sealed interface Mutation extends Effect {
        /** What it writes, which for a delete is nothing. */
        ByteString bytes();
    }

    /**
     * @param contentType the media type that readers are told, or empty to have the key's extension decide
     * @param isBlind whether the function will learn nothing from the answer but that the write was saved. It has no
     *     condition, its version is not returned, and no open file is pinned to it. So any {@link Answer.Written} will do
     * @param isSqlite whether it makes the lock of a SQLite database, or saves such a database between two transactions
     */
    record Write(
            String key,
            ByteString bytes,
            Condition condition,
            Optional<String> contentType,
            boolean isBlind,
            boolean isSqlite)
            implements Mutation {
        public Write {
            assert !isBlind || condition instanceof Condition.Always : "a condition's result is always seen";
        }

        /** SQLite locks a file by making the folder whose key is the file's and this. */
        public static final String LOCK_SUFFIX = ".lock/";

        public Write(String key, ByteString bytes, Condition condition, Optional<String> contentType, boolean isBlind) {
            this(key, bytes, condition, contentType, isBlind, false);
        }

        public Write(String key, ByteString bytes, Condition condition) {
            this(key, bytes, condition, Optional.empty(), false);
        }

        public Write bySqlite(boolean isSo) {
            return new Write(key, bytes, condition, contentType, isBlind, isSo);
        }

        /** Whether it is what {@code mkdir} writes for a folder that is named as SQLite names its locks. */
        public boolean takesLock() {
            return key.endsWith(LOCK_SUFFIX) && bytes.isEmpty() && condition instanceof Condition.IfAbsent;
        }
    }

    /** Creates the object if it is missing. */
    record Append(String key, ByteString bytes) implements Mutation {}

    /** Deleting what is missing is a write like any other, as it is in S3. */
    record Delete(String key, Condition condition) implements Mutation {
        @Override
        public ByteString bytes() {
            return ByteString.EMPTY;
        }
    }
}
