package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.driftwood.tooling.Json;
import java.math.BigDecimal;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** A subcommand that makes a trigger or a job. */
abstract class DefiningSubcommand extends NamedSubcommand {
    /** Each step of a start waits for the shards that are down just then. */
    private static final Duration PATIENCE = Duration.ofMinutes(3);

    static final String ARGUMENTS =
            "A JSON object. In its strings, {object}, {key}, {version} and {event} are filled in.";

    @Parameters(index = "1", paramLabel = "PREFIX", description = "BUCKET/START, or a bucket.")
    String prefix = "";

    @Parameters(index = "2", paramLabel = "FUNCTION", description = "As ./driftwood functions lists it.")
    String function = "";

    @Parameters(
            index = "3",
            arity = "0..1",
            paramLabel = "ARGUMENTS",
            converter = JsonArgument.class,
            description = ARGUMENTS)
    String arguments = "{}";

    @Option(
            names = "--suffix",
            paramLabel = "SUFFIX",
            split = "(?<=.),",
            splitSynopsisLabel = ",",
            description = "Only keys that end so, in upper or lower case.")
    List<String> suffixes = new ArrayList<>();

    @Option(names = "--rate", paramLabel = "N", description = "Begin at most so many invocations a second.")
    @Nullable
    BigDecimal rate;

    @Option(names = "--notify", paramLabel = "URL", description = "Post the record of each invocation there.")
    @Nullable
    String receiver;

    /** Lifts the limits of one invocation, so use it for long work. It is off because each step costs a commit (journal 4080). */
    @Option(names = "--workflow", description = "Start a workflow for each object.")
    boolean isWorkflow;

    @Mixin
    AsWrittenOption asWritten;

    JsonNode put(Map<String, ?> more) {
        var fields = new LinkedHashMap<String, @Nullable Object>(more);
        fields.put("prefix", prefix);
        fields.put("function", function);
        fields.put("suffixes", suffixes);
        fields.put("rate", rate);
        fields.put("notify", receiver);
        fields.put("as_written", asWritten.isSet);
        fields.put("workflow", isWorkflow);
        // They go as they were typed, so that no number is rounded. The cluster checks them.
        fields.put("arguments", new RawValue(arguments));
        return Replies.require(connection
                        .client()
                        .withTimeout(PATIENCE)
                        .send("PUT", path(), BodyPublishers.ofString(Json.compact(fields))))
                .json();
    }
}
