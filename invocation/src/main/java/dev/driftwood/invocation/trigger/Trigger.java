package dev.driftwood.invocation.trigger;

import com.fasterxml.jackson.core.io.JsonStringEncoder;
import dev.driftwood.invocation.InvocationRequest;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.invocation.wire.Origin;
import dev.driftwood.invocation.wire.TriggerDefinition;
import dev.driftwood.replication.Messages;
import dev.driftwood.store.catalog.CatalogSection.Entry;
import dev.driftwood.store.outbox.EventFilters;
import dev.driftwood.store.wire.Event;
import dev.driftwood.store.wire.EventFilter;
import dev.driftwood.store.wire.Subscription;
import java.time.Instant;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A function that is invoked for each event of a subscription. A job is one too: it asks for no changes, and has only the events
 * of its walk.
 *
 * @param definition its arguments are JSON in which braces and letters are not escaped, with placeholders in its strings
 */
public record Trigger(Subscription subscription, TriggerDefinition definition, Instant modified) {
    /** Outside a string, none of these is valid JSON. */
    private static final Pattern PLACEHOLDER = Pattern.compile("\\{(object|key|version|event)}");

    /** Each kind has names of its own. */
    public enum Kind {
        TRIGGER(""),
        JOB("jobs/");

        private final String qualifier;

        Kind(String qualifier) {
            this.qualifier = qualifier;
        }

        /** The name of its subscription. */
        public String qualify(String name) {
            return qualifier + name;
        }

        public String noun() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    static Trigger of(Entry<Subscription> entry) {
        return new Trigger(
                entry.value(),
                Messages.parse(TriggerDefinition.parser(), entry.value().getDefinition()),
                entry.modified());
    }

    public Kind kind() {
        return subscription.getName().startsWith(Kind.JOB.qualifier) ? Kind.JOB : Kind.TRIGGER;
    }

    public String name() {
        return subscription.getName().substring(kind().qualifier.length());
    }

    /** It stays when the trigger is replaced, and so does the backlog. */
    public long id() {
        return subscription.getId();
    }

    public EventFilter filter() {
        return EventFilters.of(subscription);
    }

    public String prefix() {
        return subscription.getPrefix();
    }

    public String function() {
        return definition.getFunction();
    }

    public String arguments() {
        return definition.getArguments();
    }

    /** The key that made it, unless the cluster's owner did. */
    public Optional<String> accessKey() {
        return Optional.of(definition.getAccessKey()).filter(key -> !key.isEmpty());
    }

    /** For an unmatched event. A filter only ever widens, so the present one covers all that it did when the write began. */
    boolean covers(Event event) {
        return EventFilters.passes(filter(), event.getObject(), event.getIsDelete())
                || (!event.getAfterV37()
                        && subscription.getFormerPrefixesList().stream()
                                .anyMatch(former -> event.getObject().startsWith(former.getPrefix())));
    }

    /**
     * It makes one pass, so a key that looks like a placeholder stays as it is. It stops filling in once the text is too long for
     * an invocation, since a long key in every place would take megabytes.
     */
    String argumentsFor(Event event) {
        String object = event.getObject();
        var filled = new StringBuilder();
        Matcher placeholder = PLACEHOLDER.matcher(arguments());
        while (filled.length() <= InvocationRequest.MAX_ARGUMENTS_BYTES && placeholder.find()) {
            String value = switch (placeholder.group(1)) {
                case "object" -> object;
                case "key" -> object.substring(object.indexOf('/') + 1);
                case "event" -> event.getIsDelete() ? "delete" : "write";
                default -> Long.toString(event.getVersion());
            };
            placeholder.appendReplacement(filled, "");
            JsonStringEncoder.getInstance().quoteAsString(value, filled);
        }
        return placeholder.appendTail(filled).toString();
    }

    /** Its home is the shard that has the event. It is among its key's ids, so that key can look it up. */
    String invocationIdFor(Event event) {
        String unique =
                "%s.%s.%s.%d".formatted(kind().noun(), name(), HexFormat.of().toHexDigits(id()), event.getSerial());
        return InvocationIds.routed(accessKey().map(key -> key + "/").orElse("") + unique, event.getObject());
    }

    Origin originOf(Event event) {
        Origin.Builder origin = Origin.newBuilder()
                .setSubscription(id())
                .setSerial(event.getSerial())
                .setObject(event.getObject())
                .setVersion(event.getVersion())
                .setIsDelete(event.getIsDelete())
                .setIsOfJob(kind() == Kind.JOB)
                .addAllCauses(event.getCausesList());
        return (event.getCausesList().contains(id()) ? origin : origin.addCauses(id())).build();
    }
}
