package dev.driftwood.invocation.trigger;

import dev.driftwood.invocation.trigger.TriggerCatalog.Draft;
import dev.driftwood.invocation.wire.TriggerDefinition;
import dev.driftwood.store.wire.EventFilter;
import dev.driftwood.store.wire.Subscription;
import java.time.Instant;
import java.util.OptionalLong;

/** Triggers of the function {@code f}, for tests. */
final class Triggers {
    private Triggers() {}

    static Trigger onBox(String name, long id, String arguments) {
        return new Trigger(
                Subscription.newBuilder()
                        .setName(name)
                        .setId(id)
                        .setPrefix("box/")
                        .build(),
                definition(arguments, ""),
                Instant.EPOCH);
    }

    static Draft draft(String prefix, String arguments, String key) {
        return new Draft(
                EventFilter.newBuilder().setPrefix(prefix).build(), definition(arguments, key), OptionalLong.empty());
    }

    private static TriggerDefinition definition(String arguments, String key) {
        return TriggerDefinition.newBuilder()
                .setFunction("f")
                .setArguments(arguments)
                .setAccessKey(key)
                .build();
    }
}
