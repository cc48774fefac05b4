package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.util.RawValue;
import dev.driftwood.base.Deadline;
import dev.driftwood.cli.Table;
import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.Response;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.math.BigDecimal;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "job",
        header = "Have a function run once for each object that is under a prefix now.",
        subcommands = {
            JobCommand.Start.class,
            JobCommand.Watch.class,
            JobCommand.Show.class,
            JobCommand.Pause.class,
            JobCommand.Resume.class,
            JobCommand.Change.class,
            FailureCommands.Failures.class,
            FailureCommands.Retry.class,
            FailureCommands.Discard.class,
            JobCommand.Cancel.class
        },
        footer = {
            "",
            "Example:",
            "  ./driftwood job start large photos/ thumbnail \\",
            "      '{\"source\": \"{object}\", \"output\": \"large/{key}.jpg\", \"max_side\": 1280}'",
            "  ./driftwood job watch large"
        })
public final class JobCommand {
    @Command(name = "start", header = "Start a job. Objects that are created after it returns are left out.")
    static final class Start extends DefiningSubcommand {
        @Override
        public void run() {
            output.print(put(Map.of()), "Started " + name + ". Follow it with: ./driftwood job watch " + name);
        }
    }

    @Command(name = "watch", header = "Show a job's progress until it is done. Exits with 1 if any object failed.")
    static final class Watch extends NamedSubcommand {
        private static final Duration INTERVAL = Duration.ofSeconds(1);

        /** A job may run for days, in which nodes restart. */
        private static final Duration PATIENCE = Duration.ofMinutes(2);

        @Override
        public void run() {
            var bar = new JobProgress();
            JsonNode job = connection.ask("GET", path());
            for (; !job.path("state").asText().equals("done"); job = askAgain(job)) {
                ProgressLine.show(bar.describe(job, Duration.ofNanos(System.nanoTime())));
            }
            ProgressLine.clear();
            long failed = job.path("failed").asLong();
            output.print(job, name + " is done: " + job.path("succeeded") + " succeeded, " + failed + " failed");
            if (failed == 0 && job.path("succeeded").asLong() == 0) {
                System.err.println("No object matched. Check the job's prefix and suffixes.");
            }
            if (failed > 0) {
                throw new CommandException("some objects failed. See which with: ./driftwood job failures " + name);
            }
        }

        private JsonNode askAgain(JsonNode last) {
            // It is done only once one reply has heard from every shard.
            String target = path() + (last.path("unreachable_shards").asInt() > 0 ? "?wait=40" : "");
            for (Deadline deadline = Deadline.after(PATIENCE); deadline.pause(INTERVAL); ) {
                try {
                    Response reply = connection.awaitClient(deadline).send("GET", target);
                    if (reply.status() != 429 && reply.status() < 500) {
                        return Replies.require(reply).json();
                    }
                } catch (NoReplyException _) {
                    // The next try finds a node that answers.
                }
            }
            return connection.ask("GET", path());
        }
    }

    @Command(name = "list", header = "List the jobs and how far they are.")
    static final class Show extends ConnectedCommand {

        @Override
        public void run() {
            JsonNode reply = connection.ask("GET", "/v1/jobs");
            output.print(reply, () -> printTable(reply.path("jobs")));
        }

        private static void printTable(JsonNode jobs) {
            var table = new Table("JOB", "PREFIX", "FUNCTION", "STATE", "SUCCEEDED", "FAILED", "TOTAL", "STALLED");
            for (JsonNode job : jobs) {
                table.add(Stream.of("name", "prefix", "function", "state", "succeeded", "failed", "total", "stalled")
                        .map(field -> job.path(field).asText("-"))
                        .toArray());
            }
            table.print();
            FailureCommands.warnOfUnreachableShards(jobs.path(0));
        }
    }

    @Command(name = "pause", header = "Pause a job. Invocations that have begun still end.")
    static final class Pause extends NamedSubcommand {
        @Override
        public void run() {
            output.print(connection.ask("POST", path() + "/pause"), "Paused " + name);
        }
    }

    @Command(name = "resume", header = "Let a paused job go on.")
    static final class Resume extends NamedSubcommand {
        @Override
        public void run() {
            output.print(connection.ask("POST", path() + "/resume"), "Resumed " + name);
        }
    }

    @Command(name = "change", header = "Change a job for the objects that are left, and for failures that are retried.")
    static final class Change extends NamedSubcommand {
        @Option(names = "--rate", paramLabel = "N", description = "Invocations a second, or 0 for no limit.")
        @Nullable
        BigDecimal rate;

        @Option(names = "--function", paramLabel = "FUNCTION", description = "Another function.")
        @Nullable
        String function;

        @Option(
                names = "--arguments",
                paramLabel = "JSON",
                converter = JsonArgument.class,
                description = DefiningSubcommand.ARGUMENTS)
        @Nullable
        String arguments;

        @Option(
                names = "--notify",
                paramLabel = "URL",
                description = "Another receiver of its notices, or '' for none.")
        @Nullable
        String receiver;

        @Mixin
        AsWrittenOption asWritten;

        @Override
        public void run() {
            var fields = new LinkedHashMap<String, @Nullable Object>();
            fields.put("as_written", asWritten.isSet);
            Optional.ofNullable(rate).ifPresent(given -> fields.put("rate", given.signum() == 0 ? null : given));
            Optional.ofNullable(receiver).ifPresent(given -> fields.put("notify", given.isEmpty() ? null : given));
            Optional.ofNullable(function).ifPresent(given -> fields.put("function", given));
            Optional.ofNullable(arguments).ifPresent(given -> fields.put("arguments", new RawValue(given)));
            output.print(
                    connection.ask("PATCH", path(), BodyPublishers.ofString(Json.compact(fields))), "Changed " + name);
        }
    }

    @Command(
            name = "cancel",
            aliases = "delete",
            header = "Stop a job if it is running, and forget it and its failures.")
    static final class Cancel extends NamedSubcommand {
        @Override
        public void run() {
            output.print(connection.ask("DELETE", path()), "Deleted " + name);
        }
    }
}
