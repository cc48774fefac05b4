package dev.driftwood.invocation.function;

import dev.driftwood.continuation.Limits;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Environment;
import dev.driftwood.invocation.wire.FunctionRecord;
import java.util.Optional;

/** A function's limits, grants and environment. A deployment starts from those of the version that it replaces. */
public record FunctionSettings(Limits limits, Grants grants, Environment environment) {
    /** Whether a run can be seen from outside before it commits. It must then begin only once it is accepted, and serve no other call. */
    public static boolean mayFetch(Code code) {
        return code.getEnvironment().getOriginsCount() > 0;
    }

    Code applyTo(Code.Builder code) {
        if (!environment.equals(Environment.getDefaultInstance())) {
            code.setEnvironment(environment);
        }
        return grants.applyTo(code.setLimits(Functions.allowance(limits)).build());
    }

    /** Those of a name that is new, or has been deleted, are the defaults. */
    static FunctionSettings of(Optional<FunctionRecord> current) {
        return current.filter(record -> record.hasCode() || record.hasAwaited())
                .map(record -> record.hasCode() ? record.getCode() : record.getAwaited())
                .map(code -> new FunctionSettings(Functions.limitsOf(code), Grants.of(code), code.getEnvironment()))
                .orElse(new FunctionSettings(Limits.DEFAULT, Grants.ALL, Environment.getDefaultInstance()));
    }
}
