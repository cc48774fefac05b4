package dev.driftwood.invocation.attempt;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.driftwood.continuation.Answer;
import dev.driftwood.continuation.Condition;
import dev.driftwood.continuation.Effect;
import dev.driftwood.invocation.wire.RecordedAnswer;

/** Effects and answers as a history holds them. Homes keep these through upgrades, so they must not change. */
final class Recordings {
    private Recordings() {}

    /** With {@link #payload}, this tells an effect from every other. The key goes last, as it may hold anything. */
    static String describe(Effect effect) {
        return switch (effect) {
            case Effect.Open(var key) -> "open " + key;
            case Effect.Stat(var key) -> "stat " + key;
            case Effect.Read(var key, long version, long offset, int length, var _) ->
                "read " + version + " " + offset + " " + length + " " + key;
            case Effect.Refetch(var read) -> describe(read);
            case Effect.Look _ -> throw new IllegalArgumentException("a look is no part of a history");
            case Effect.Fork(int tasks) -> "fork " + tasks;
            case Effect.List(var prefix, var after, int limit, boolean asFolder) ->
                (asFolder ? "folder " : "list ") + limit + " " + prefix.length() + " " + prefix + after;
            case Effect.Write(var key, var _, var condition, var contentType, var _, var _) ->
                contentType
                                .map(type -> "as " + type.length() + " " + type + " ")
                                .orElse("") + "write " + describe(condition) + " " + key;
            case Effect.Append(var key, var _) -> "append " + key;
            case Effect.Delete(var key, var condition) -> "delete " + describe(condition) + " " + key;
        };
    }

    private static String describe(Condition condition) {
        return switch (condition) {
            case Condition.Always() -> "always";
            case Condition.IfAbsent() -> "absent";
            case Condition.IfVersion(long version) -> Long.toString(version);
        };
    }

    static ByteString payload(Effect effect) {
        return effect instanceof Effect.Mutation mutation ? mutation.bytes() : ByteString.EMPTY;
    }

    static ByteString record(Answer answer) {
        var recorded = RecordedAnswer.newBuilder();
        switch (answer) {
            case Answer.Found(long version, long size, long modifiedMillis) ->
                recorded.setFound(version("", version, size).setModifiedMillis(modifiedMillis));
            case Answer.Missing() -> recorded.setMissing(true);
            case Answer.Listing(var entries) -> {
                var listing = recorded.getListingBuilder();
                entries.forEach(entry -> listing.addVersions(version(entry.key(), entry.version(), entry.size())));
            }
            case Answer.Written(long version, long size) -> recorded.setWritten(version("", version, size));
            case Answer.ConditionFailed() -> recorded.setConditionFailed(true);
            case Answer.Rejected(var why) -> recorded.setRejected(why);
            case Answer.Bytes _, Answer.Proceed _, Answer.Task _, Answer.Joined _ ->
                throw new IllegalArgumentException("a read is recorded by its version and range");
        }
        return recorded.build().toByteString();
    }

    static Answer play(ByteString bytes) throws PermanentFailureException {
        RecordedAnswer recorded;
        try {
            recorded = RecordedAnswer.parseFrom(bytes);
        } catch (InvalidProtocolBufferException _) {
            throw PermanentFailureException.diverged();
        }
        return switch (recorded.getKindCase()) {
            case FOUND ->
                new Answer.Found(
                        recorded.getFound().getVersion(),
                        recorded.getFound().getSize(),
                        recorded.getFound().getModifiedMillis());
            case MISSING -> new Answer.Missing();
            case LISTING ->
                new Answer.Listing(recorded.getListing().getVersionsList().stream()
                        .map(entry -> new Answer.Listing.Entry(entry.getKey(), entry.getVersion(), entry.getSize()))
                        .toList());
            case WRITTEN ->
                new Answer.Written(
                        recorded.getWritten().getVersion(),
                        recorded.getWritten().getSize());
            case CONDITION_FAILED -> new Answer.ConditionFailed();
            case REJECTED -> new Answer.Rejected(recorded.getRejected());
            case KIND_NOT_SET -> throw PermanentFailureException.diverged();
        };
    }

    private static RecordedAnswer.Version.Builder version(String key, long version, long size) {
        return RecordedAnswer.Version.newBuilder()
                .setKey(key)
                .setVersion(version)
                .setSize(size);
    }
}
