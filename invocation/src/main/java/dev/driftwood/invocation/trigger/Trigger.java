package dev.driftwood.invocation.trigger;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import com.google.protobuf.InvalidProtocolBufferException;
import dev.driftwood.invocation.InvocationRequest;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.wire.Origin;
import dev.driftwood.invocation.wire.TriggerDefinition;
import dev.driftwood.store.catalog.CatalogSection.Entry;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.Subscription;
import dev.driftwood.store.wire.Subscription.FormerPrefix;
import java.time.Instant;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A function that is invoked for each new version under a prefix.
 *
 * @param id of its subscription. It stays when the trigger is replaced, and so does the backlog
 * @param arguments JSON in which braces and letters are not escaped, with placeholders in its strings
 * @param accessKey the key that made it, unless the cluster's owner did
 * @param v37Prefixes those that it had before V37 replaced it
 */
public record Trigger(
        String name,
        long id,
        String prefix,
        String function,
        String arguments,
        Optional<String> accessKey,
        Instant modified,
        List<String> v37Prefixes) {
    /** Outside a string, none of these is valid JSON. */
    private static final Pattern PLACEHOLDER = Pattern.compile("\\{(object|key|version)}");

    Trigger(
            String name,
            long id,
            String prefix,
            String function,
            String arguments,
            Optional<String> accessKey,
            Instant modified) {
        this(name, id, prefix, function, arguments, accessKey, modified, List.of());
    }

    static Trigger of(Entry<Subscription> entry) {
        try {
            var definition = TriggerDefinition.parseFrom(entry.value().getDefinition());
            return new Trigger(
                    entry.value().getName(),
                    entry.value().getId(),
                    entry.value().getPrefix(),
                    definition.getFunction(),
                    definition.getArguments(),
                    Optional.of(definition.getAccessKey()).filter(key -> !key.isEmpty()),
                    entry.modified(),
                    entry.value().getFormerPrefixesList().stream()
                            .map(FormerPrefix::getPrefix)
                            .toList());
        } catch (InvalidProtocolBufferException e) {
            throw new IllegalStateException("the trigger " + entry.value().getName() + " is malformed", e);
        }
    }

    /** For an unmatched event. A prefix only ever widens, so the present one covers all that it did when the write began. */
    boolean covers(Event event) {
        return event.getObject().startsWith(prefix)
                || (!event.getAfterV37() && v37Prefixes.stream().anyMatch(event.getObject()::startsWith));
    }

    /**
     * It makes one pass, so a key that looks like a placeholder stays as it is. It stops filling in once the text is too long for
     * an invocation, since a long key in every place would take megabytes.
     */
    String argumentsFor(Event event) {
        String object = event.getObject();
        var filled = new StringBuilder();
        Matcher placeholder = PLACEHOLDER.matcher(arguments);
        while (filled.length() <= InvocationRequest.MAX_ARGUMENTS_BYTES && placeholder.find()) {
            String value = switch (placeholder.group(1)) {
                case "object" -> object;
                case "key" -> object.substring(object.indexOf('/') + 1);
                default -> Long.toString(event.getVersion());
            };
            placeholder.appendReplacement(filled, "");
            JsonStringEncoder.getInstance().quoteAsString(value, filled);
        }
        return placeholder.appendTail(filled).toString();
    }

    /** Its home is the shard that has the event. It is among its key's ids, so that key can look it up. */
    String invocationIdFor(Event event) {
        String unique = "trigger.%s.%s.%d".formatted(name, HexFormat.of().toHexDigits(id), event.getSerial());
        return InvocationIds.routed(accessKey.map(key -> key + "/").orElse("") + unique, event.getObject());
    }

    Origin originOf(Event event) {
        Origin.Builder origin = Origin.newBuilder()
                .setSubscription(id)
                .setSerial(event.getSerial())
                .setObject(event.getObject())
                .setVersion(event.getVersion())
                .addAllCauses(event.getCausesList());
        return (event.getCausesList().contains(id) ? origin : origin.addCauses(id)).build();
    }
}
