package dev.driftwood.store.shard;

import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.object.WriteResult.Reason;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Result;
import dev.driftwood.store.wire.Result.Kind;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/** {@link WriteResult} as it is remembered and sent. */
public final class WriteResultCodec {
    private WriteResultCodec() {}

    static Result encode(WriteResult result) {
        Result.Builder wire = Result.newBuilder();
        return (switch (result) {
                    case WriteResult.Written(long version, long size, String etag, long id, boolean isMarker) ->
                        wire.setKind(Kind.WRITTEN)
                                .setVersion(version)
                                .setSize(size)
                                .setEtag(etag)
                                .setVersionId(id)
                                .setIsDeleteMarker(isMarker);
                    case WriteResult.ConditionFailed(boolean keyExists) ->
                        wire.setKind(Kind.CONDITION_FAILED).setKeyExists(keyExists);
                    case WriteResult.Rejected(Reason reason) ->
                        wire.setKind(
                                switch (reason) {
                                    case NO_SUCH_BUCKET -> Kind.NO_SUCH_BUCKET;
                                    case TOO_LARGE -> Kind.TOO_LARGE;
                                    case OBJECT_DELETED -> Kind.OBJECT_DELETED;
                                    case OVERTAKEN -> throw new IllegalArgumentException("no shard gives this reason");
                                });
                    case WriteResult.Barred _ -> wire.setKind(Kind.BARRED);
                    case WriteResult.Forgotten _ -> wire.setKind(Kind.FORGOTTEN);
                })
                .build();
    }

    public static WriteResult decode(Result wire) {
        return switch (wire.getKind()) {
            case WRITTEN ->
                new WriteResult.Written(
                        wire.getVersion(),
                        wire.getSize(),
                        wire.getEtag(),
                        wire.getVersionId(),
                        wire.getIsDeleteMarker());
            case CONDITION_FAILED -> new WriteResult.ConditionFailed(wire.getKeyExists());
            case NO_SUCH_BUCKET -> new WriteResult.Rejected(Reason.NO_SUCH_BUCKET);
            case TOO_LARGE -> new WriteResult.Rejected(Reason.TOO_LARGE);
            case OBJECT_DELETED -> new WriteResult.Rejected(Reason.OBJECT_DELETED);
            case BARRED -> new WriteResult.Barred();
            case FORGOTTEN -> new WriteResult.Forgotten();
            case KIND_UNSPECIFIED, UNRECOGNIZED -> throw new IllegalStateException("unknown result: " + wire);
        };
    }

    public static Applied.Builder answer(WriteResult result) {
        return Applied.newBuilder().setResult(encode(result));
    }

    public static boolean hasSucceeded(Applied answer) {
        return answer.getIsDone() || answer.getResult().getKind() == Kind.WRITTEN;
    }

    /** The version that the answer tells of. A check makes none. */
    public static Optional<WriteResult.Written> written(Applied answer) {
        return answer.hasResult()
                        && decode(answer.getResult()) instanceof WriteResult.Written written
                        && written.version() != 0
                ? Optional.of(written)
                : Optional.empty();
    }

    /** @param answers to a command for these keys */
    public static Map<ObjectName, WriteResult.Written> writesAmong(List<ObjectName> names, Applied answers) {
        var writes = new LinkedHashMap<ObjectName, WriteResult.Written>();
        for (int i = 0; i < answers.getEachCount(); i++) {
            ObjectName name = names.get(i);
            written(answers.getEach(i)).ifPresent(written -> writes.put(name, written));
        }
        return writes;
    }
}
