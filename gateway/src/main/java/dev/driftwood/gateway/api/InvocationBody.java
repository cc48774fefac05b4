package dev.driftwood.gateway.api;

import com.fasterxml.jackson.annotation.JsonInclude;
import com.fasterxml.jackson.annotation.JsonRawValue;
import dev.driftwood.gateway.api.Json.Problem;
import dev.driftwood.invocation.InvocationRecord;
import dev.driftwood.invocation.InvocationRecord.Hop;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Every reply about an invocation has this one shape. What only an accepted invocation has is null in the others. */
record InvocationBody(
        @Nullable String id,
        State state,
        @Nullable String result,
        List<Write> writes,
        @Nullable Problem error,
        List<Hop> trace,
        @Nullable String function,
        @Nullable Long functionVersion,
        @Nullable String log,
        int attempts,
        boolean reused,
        long cpuMicros,
        @JsonRawValue @Nullable String arguments,
        @Nullable String sent,
        @Nullable String accessKey) {

    enum State {
        SUCCEEDED,
        FAILED,
        PENDING,
        REFUSED,
        UNKNOWN
    }

    @JsonInclude(JsonInclude.Include.NON_NULL)
    record Write(String key, long version, @Nullable Long size) {}

    /** @param id as the caller knows it, without the prefix of its key */
    static InvocationBody of(String id, InvocationRecord record) {
        State state = switch (record.state()) {
            case SUCCEEDED -> State.SUCCEEDED;
            case FAILED -> State.FAILED;
            case PENDING -> State.PENDING;
        };
        InvocationRecord.Failure failure = record.failure();
        return new InvocationBody(
                id,
                state,
                record.result(),
                record.writes().stream()
                        .map(write -> new Write(write.key(), write.version(), write.size()))
                        .toList(),
                failure == null ? null : new Problem(failure.code(), failure.message()),
                record.trace(),
                record.function(),
                record.functionVersion(),
                record.log(),
                record.attempts(),
                record.reused(),
                record.cpuMicros(),
                record.call().arguments(),
                record.call().sent().toString(),
                record.call().accessKey());
    }

    static InvocationBody withoutRecord(@Nullable String id, State state, Problem error) {
        return new InvocationBody(
                id, state, null, List.of(), error, List.of(), null, null, null, 0, false, 0, null, null, null);
    }
}
