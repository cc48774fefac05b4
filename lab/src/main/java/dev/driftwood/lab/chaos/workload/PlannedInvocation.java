package dev.driftwood.lab.chaos.workload;

import dev.driftwood.lab.chaos.history.Request;
import dev.driftwood.lab.chaos.history.Script;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.tooling.Json;
import java.util.HexFormat;
import java.util.function.UnaryOperator;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * An invocation that a client wants, and may send many times.
 *
 * @param arguments as JSON, so that every send has the same bytes
 * @param result what it must print, if that is known beforehand
 */
public record PlannedInvocation(
        String id,
        String function,
        String arguments,
        Script script,
        @Nullable String result) {
    /** The same, with an id whose home is in this object's shard. */
    public PlannedInvocation routedTo(String object) {
        String hash = HexFormat.of().toHexDigits(KeyHash.of(object).value());
        return new PlannedInvocation(id + "@" + hash, function, arguments, script, result);
    }

    /** Routes half of all orders to the object, and puts the id on record. */
    PlannedInvocation sometimesRoutedTo(String object, UnaryOperator<String> newId, RandomGenerator random) {
        PlannedInvocation order = random.nextBoolean() ? routedTo(object) : this;
        var _ = newId.apply(order.id());
        return order;
    }

    static PlannedInvocation ofProbe(String id, Script script) {
        return new PlannedInvocation(id, Request.Invoke.PROBE, Json.compact(script), script, null);
    }
}
