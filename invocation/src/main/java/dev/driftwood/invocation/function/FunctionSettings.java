package dev.driftwood.invocation.function;

import dev.driftwood.continuation.Limits;
import dev.driftwood.invocation.wire.FunctionRecord;
import java.util.Optional;

/** A function's limits and grants. A deployment starts from those of the version that it replaces. */
public record FunctionSettings(Limits limits, Grants grants) {
    /** Those of a name that is new, or has been deleted, are the defaults. */
    static FunctionSettings of(Optional<FunctionRecord> current) {
        return current.filter(record -> record.hasCode() || record.hasAwaited())
                .map(record -> record.hasCode() ? record.getCode() : record.getAwaited())
                .map(code -> new FunctionSettings(Functions.limitsOf(code), Grants.of(code)))
                .orElse(new FunctionSettings(Limits.DEFAULT, Grants.ALL));
    }
}
