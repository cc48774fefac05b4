package dev.driftwood.invocation.function;

import dev.driftwood.continuation.LoadedFunction;
import java.util.Optional;

/**
 * A module that is ready to run on this node.
 *
 * @param fallbackReason why it is on the JVM engine, if this node would rather run native code
 */
public record LoadedModule(LoadedFunction function, Optional<String> fallbackReason) {}
