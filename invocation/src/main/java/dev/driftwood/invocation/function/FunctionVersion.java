package dev.driftwood.invocation.function;

import dev.driftwood.continuation.Limits;
import dev.driftwood.invocation.wire.Environment;
import java.time.Instant;
import java.util.Optional;

/**
 * One deployment of a function.
 *
 * @param version rises with each deployment of the name, though not always by one
 * @param sha256 of the module as it was deployed
 * @param engine the fastest engine that the module has been compiled for
 * @param compileError why the module has no native code, if the compiler rejected it
 * @param startUpError why its start-up could not be captured, so that each invocation runs it
 */
public record FunctionVersion(
        String name,
        long version,
        String sha256,
        Limits limits,
        Grants grants,
        Environment environment,
        Instant deployed,
        EngineChoice engine,
        Optional<String> compileError,
        Optional<String> startUpError) {}
