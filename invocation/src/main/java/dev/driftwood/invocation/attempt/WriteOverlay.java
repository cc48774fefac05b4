package dev.driftwood.invocation.attempt;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.Answer;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import java.lang.foreign.MemorySegment;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** The store as it would be after the writes of a {@link DryRun}. It saves nothing. */
final class WriteOverlay {
    /** The versions that it makes up are above all real ones, and still exact as floating-point numbers. */
    private static final long FIRST_VERSION = 1L << 52;

    private static final Answer.Found EMPTY = new Answer.Found(0, 0);

    /** The bytes of a stored version, followed by some that were not saved. */
    private record Content(Answer.Found stored, ByteString unsaved) {
        long size() {
            return stored.size() + unsaved.size();
        }
    }

    private final StoreEffects store;
    private final Map<String, Answer> writtenKeys = new HashMap<>();
    private final Map<Long, Content> contentsByVersion = new HashMap<>();

    WriteOverlay(StoreEffects store) {
        this.store = store;
    }

    Answer lookUp(String key) {
        Answer written = writtenKeys.get(key);
        return written != null ? written : store.lookUp(key);
    }

    /** @throws ShardUnavailable if the real write would */
    Answer apply(Effect.Mutation mutation) {
        String key = mutation.key();
        Optional<Answer> badName = StoreEffects.rejectBadName(key);
        if (badName.isPresent()) {
            return badName.get();
        }
        store.requireWritable(key);
        if (!holds(conditionOf(mutation), key)) {
            return new Answer.ConditionFailed();
        }
        Content before = mutation instanceof Effect.Append && lookUp(key) instanceof Answer.Found found
                ? contentsByVersion.getOrDefault(found.version(), new Content(found, ByteString.EMPTY))
                : new Content(EMPTY, ByteString.EMPTY);
        var after = new Content(before.stored(), before.unsaved().concat(mutation.bytes()));
        long version = FIRST_VERSION + contentsByVersion.size();
        contentsByVersion.put(version, after);
        writtenKeys.put(
                key,
                mutation instanceof Effect.Delete ? new Answer.Missing() : new Answer.Found(version, after.size()));
        return new Answer.Written(version, after.size());
    }

    Answer read(Effect.Read read, ReadBuffer scratch) throws SupersededException {
        Content content = contentsByVersion.get(read.version());
        if (content == null) {
            return store.read(read, scratch);
        }
        long storedBytes = content.stored().size();
        int fromStore = Math.clamp(storedBytes - read.offset(), 0, read.length());
        int start = (int) Math.max(0, read.offset() - storedBytes);
        var unsaved = MemorySegment.ofArray(content.unsaved()
                .substring(start, start + read.length() - fromStore)
                .toByteArray());
        if (fromStore == 0) {
            return new Answer.Bytes(unsaved);
        }
        var stored = new Effect.Read(read.key(), content.stored().version(), read.offset(), fromStore, storedBytes);
        return ((Answer.Bytes) store.read(stored, scratch)).followedBy(unsaved);
    }

    private boolean holds(Condition condition, String key) {
        return switch (condition) {
            case Condition.Always() -> true;
            case Condition.IfAbsent() -> lookUp(key) instanceof Answer.Missing;
            case Condition.IfVersion(long version) ->
                lookUp(key) instanceof Answer.Found found && found.version() == version;
        };
    }

    private static Condition conditionOf(Effect.Mutation mutation) {
        return switch (mutation) {
            case Effect.Write write -> write.condition();
            case Effect.Delete delete -> delete.condition();
            case Effect.Append _ -> new Condition.Always();
        };
    }
}
