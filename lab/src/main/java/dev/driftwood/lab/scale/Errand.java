package dev.driftwood.lab.scale;

import dev.driftwood.lab.chaos.history.Digest;
import dev.driftwood.lab.chaos.history.Script;
import dev.driftwood.lab.chaos.workload.PlannedInvocation;
import dev.driftwood.tooling.Json;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * An invocation that writes one new object, with all that it takes to check it.
 *
 * @param nativeCpu what the same codec, built natively, spends on it
 */
public record Errand(PlannedInvocation order, String output, Digest content, Duration nativeCpu) {
    Errand routedToItsOutput() {
        return new Errand(order.routedTo(output), output, content, nativeCpu);
    }

    /** @param result what it must print, if that is known */
    static PlannedInvocation order(String id, String function, Map<String, Object> arguments, @Nullable String result) {
        var write = new Script.Step(Script.Action.WRITE, List.of(String.valueOf(arguments.get("output"))), null);
        return new PlannedInvocation(id, function, Json.compact(arguments), new Script(id, List.of(write), 0), result);
    }
}
