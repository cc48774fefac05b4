package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.base.Deadline;
import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "origin",
        header = "Move a bucket in from another S3 store, while it is in use.",
        subcommands = {OriginCommand.Follow.class, OriginCommand.Status.class, OriginCommand.Remove.class},
        footer = {"", "Example:", "  ./driftwood origin follow photos --endpoint https://s3.example.com --copy-rest"})
public final class OriginCommand {

    private static final double MIB = 1 << 20;

    /** What the subcommands share. */
    abstract static class OfABucket extends ConnectedCommand {

        @Parameters(index = "0", paramLabel = "BUCKET", description = "The bucket in this cluster.")
        String bucket = "";

        String path() {
            return "/v1/origins/" + NodeClient.escape(bucket);
        }
    }

    @Command(
            name = "follow",
            header = "Serve the origin's objects from this bucket, or change how.",
            description = "The origin's keys are read from $AWS_ACCESS_KEY_ID and $AWS_SECRET_ACCESS_KEY.")
    static final class Follow extends OfABucket {

        @Option(names = "--endpoint", required = true, paramLabel = "URL", description = "Of the other store.")
        String endpoint = "";

        @Option(names = "--from", paramLabel = "BUCKET", description = "The bucket there. Default: the same name.")
        @Nullable
        String from;

        @Option(names = "--region", paramLabel = "NAME", description = "Of the other store. Default: us-east-1.")
        @Nullable
        String region;

        @Option(names = "--copy-rest", description = "Also copy what nobody asks for, and then stop following.")
        boolean copiesRest;

        @Option(names = "--rate", paramLabel = "MIB", description = "How many MiB a second --copy-rest may copy.")
        @Nullable
        Double mibPerSecond;

        @Option(names = "--fire-triggers", description = "Let each copy fire triggers, as an upload does.")
        boolean firesTriggers;

        @Override
        public void run() {
            if (mibPerSecond != null && !(mibPerSecond * MIB >= 1)) {
                throw new CommandException("--rate is a number above 0");
            }
            var body = new HashMap<String, @Nullable Object>();
            body.put("endpoint", endpoint);
            body.put("bucket", from == null ? bucket : from);
            body.put("region", region);
            body.put("access_key", key("AWS_ACCESS_KEY_ID"));
            body.put("secret_key", key("AWS_SECRET_ACCESS_KEY"));
            body.put("copy_rest", copiesRest);
            body.put("bytes_per_second", mibPerSecond == null ? null : Long.valueOf(Math.round(mibPerSecond * MIB)));
            body.put("fire_triggers", firesTriggers);
            JsonNode status = connection.ask("PUT", path(), BodyPublishers.ofString(Json.compact(body)));
            output.print(status, () -> System.out.println(inWords(status)));
        }

        private static String key(String variable) {
            return Optional.ofNullable(System.getenv(variable))
                    .orElseThrow(
                            () -> new CommandException("the origin's keys are needed: export " + variable + "=..."));
        }
    }

    @Command(name = "status", header = "Show how far the copy has got, and what has failed.")
    static final class Status extends OfABucket {

        private static final Duration INTERVAL = Duration.ofSeconds(1);

        @Option(names = "--wait", description = "Until the copy is done. It shows each change on the way.")
        boolean waits;

        @Override
        public void run() {
            JsonNode status = connection.ask("GET", path());
            for (String shown = ""; waits && status.path("state").asText().equals("copying"); ) {
                if (!shown.equals(inWords(status))) {
                    shown = inWords(status);
                    System.err.println(shown);
                }
                var _ = Deadline.after(INTERVAL).pause(INTERVAL);
                status = askAgain().orElse(status);
            }
            JsonNode last = status;
            output.print(last, () -> System.out.println(inWords(last)));
            if (waits && !last.path("state").asText().equals("done")) {
                throw new CommandException("it will never be done without --copy-rest");
            }
        }

        /** A copy outlasts the failures of nodes, and so does the wait for it. */
        private Optional<JsonNode> askAgain() {
            try {
                Response reply = connection.client().send("GET", path());
                return reply.worthRetrying()
                        ? Optional.empty()
                        : Optional.of(Replies.require(reply).json());
            } catch (NoReplyException _) {
                return Optional.empty();
            }
        }
    }

    @Command(
            name = "remove",
            header = "Stop following. Objects that have not been copied can then no longer be read here.")
    static final class Remove extends OfABucket {
        @Option(
                names = "--forget-deletes",
                description = "Stop remembering which keys were deleted here. Following again brings them back.")
        boolean forgetsDeletes;

        @Override
        public void run() {
            Replies.require(
                    connection.client().send("DELETE", path() + (forgetsDeletes ? "?forget_deletes=true" : "")));
            output.print(Json.parse("{}"), () -> System.out.println(bucket + " has no origin"));
        }
    }

    private static String inWords(JsonNode status) {
        String source =
                status.path("endpoint").asText() + "/" + status.path("bucket").asText();
        String state = status.path("state").asText();
        var words = new StringBuilder(
                switch (state) {
                    case "following" -> "Following " + source;
                    case "done" -> "Done with " + source + ", which is no longer needed";
                    default ->
                        String.format(
                                Locale.ROOT,
                                "Copying from %s: %,d objects listed in pass %d",
                                source,
                                status.path("listed_in_this_pass").asLong(),
                                status.path("passes").asInt() + 1);
                });
        if (status.path("objects").asLong() > 0) {
            words.append(String.format(
                    Locale.ROOT,
                    ". Of %,d objects, %,d are copied (%,.1f MiB), %,d were changed here, and %,d failed",
                    status.path("objects").asLong(),
                    status.path("copied").asLong(),
                    status.path("copied_bytes").asLong() / MIB,
                    status.path("changed_here").asLong(),
                    status.path("failed").asLong()));
        }
        status.path("failures")
                .forEach(failure -> words.append("\n  " + failure.path("key") + ": "
                        + failure.path("reason").asText()));
        if (status.hasNonNull("stalled")) {
            words.append("\n").append(status.path("stalled").asText());
        }
        return words.toString();
    }
}
