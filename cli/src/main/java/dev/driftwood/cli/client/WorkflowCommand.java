package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.driftwood.cli.Table;
import dev.driftwood.client.DriftwoodClient;
import dev.driftwood.client.DriftwoodException;
import dev.driftwood.client.RefusedException;
import dev.driftwood.client.Workflow;
import dev.driftwood.client.Workflows;
import dev.driftwood.tooling.CommandException;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "workflow",
        header = "Run a function as a workflow, which may take hours and call others.",
        subcommands = {
            WorkflowCommand.Start.class,
            WorkflowCommand.Watch.class,
            WorkflowCommand.Show.class,
            WorkflowCommand.Listing.class,
            WorkflowCommand.Cancel.class,
            WorkflowCommand.Retry.class
        },
        footer = {
            "",
            "Example:",
            "  ./driftwood workflow start convert --watch \\",
            "      '{\"source\": \"clips/cat.mov\", \"output\": \"clips/cat.mp4\", \"max_side\": 1280}'"
        })
public final class WorkflowCommand {
    static String progressOf(Workflow workflow) {
        JsonNode record = workflow.json();
        String state = record.path("state").asText();
        if (!workflow.hasEnded() && record.path("cancelling").asBoolean()) {
            state = "cancelling";
        } else if (!workflow.hasEnded()
                && record.hasNonNull("wakes")
                && Instant.parse(record.path("wakes").asText()).isAfter(Instant.now())) {
            state = "sleeps until " + record.path("wakes").asText();
        }
        long failed = record.path("children_failed").asLong();
        String children = workflow.children() == 0
                ? ""
                : String.format(
                        Locale.ROOT,
                        "%s %,d of %,d children%s, ",
                        ProgressLine.bar(workflow.endedChildren() - failed, workflow.children()),
                        workflow.endedChildren() - failed,
                        workflow.children(),
                        failed == 0 ? "" : String.format(Locale.ROOT, " (%,d failed or cancelled)", failed));
        return children + workflow.steps() + (workflow.steps() == 1 ? " step, " : " steps, ") + state;
    }

    abstract static class Subcommand extends ConnectedCommand {
        private String shown = "";

        abstract void runThrough(DriftwoodClient client) throws DriftwoodException, InterruptedException;

        @Override
        public final void run() {
            try {
                runThrough(connection.library());
            } catch (RefusedException e) {
                throw new CommandException("refused: " + e.getMessage() + Replies.advice(e.status()), e);
            } catch (DriftwoodException e) {
                throw new CommandException(
                        e.getMessage() + "\nSee ./driftwood status, and ./driftwood workflow list.", e);
            } catch (InterruptedException e) {
                throw CommandException.interrupted(e);
            }
        }

        final void watch(Workflows workflows, String id) throws DriftwoodException, InterruptedException {
            Workflow ended = workflows.await(id, running -> {
                String line = progressOf(running);
                if (!line.equals(shown)) {
                    ProgressLine.show(line);
                }
                shown = line;
            });
            ProgressLine.clear();
            output.print(ended.json(), () -> System.out.print(ended.result()));
            if (ended.state() == Workflow.State.CANCELLED) {
                throw new CommandException(id + " was cancelled");
            }
            ended.failure().ifPresent(failure -> {
                throw new CommandException(id + " failed: " + failure.message() + " (" + failure.code() + ")"
                        + "\nIts record: ./driftwood workflow show " + id);
            });
        }
    }

    abstract static class OfOne extends Subcommand {
        @Parameters(index = "0", paramLabel = "ID", description = "As ./driftwood workflow list shows it.")
        String id = "";

        final Workflow find(DriftwoodClient client) throws RefusedException, InterruptedException {
            return client.workflows().find(id).orElseThrow(() -> new CommandException("no workflow has the id " + id));
        }
    }

    @Command(name = "start", header = "Start a workflow, and print its id.", sortOptions = false)
    static final class Start extends Subcommand {
        @Parameters(index = "0", paramLabel = "FUNCTION", description = "As ./driftwood functions lists it.")
        String function = "";

        @Parameters(
                index = "1",
                arity = "0..1",
                paramLabel = "ARGUMENTS",
                converter = JsonArgument.class,
                description = "A JSON object. Default: {}.")
        String arguments = "{}";

        @Option(
                names = "--key",
                paramLabel = "ID",
                description = "Names the workflow, so that a resend starts it once.")
        @Nullable
        String key;

        /** Saves a second command, so use it at a terminal. It is off because a workflow may take days (journal 4080). */
        @Option(
                names = "--watch",
                description = "Show its progress until it ends, and print its result in place of its id.")
        boolean watches;

        /** Ends it sooner on a busy cluster, so use it when somebody waits. It is off because it delays other callers (journal 4080). */
        @Option(names = "--foreground", description = "Do not give way to other calls.")
        boolean foreground;

        @Option(names = "--notify", paramLabel = "URL", description = "Have its end posted there.")
        @Nullable
        URI receiver;

        @Override
        void runThrough(DriftwoodClient client) throws DriftwoodException, InterruptedException {
            InvokeCommand.checkKey(key);
            String id = key == null ? UUID.randomUUID().toString() : key;
            Workflows workflows = (receiver == null ? client : client.notifying(receiver)).workflows();
            Workflow started;
            try {
                started = (foreground ? workflows.inForeground() : workflows).start(function, arguments, id);
            } catch (RefusedException e) {
                throw new CommandException("refused: " + e.getMessage() + InvokeCommand.advice(e.status()), e);
            } catch (DriftwoodException e) {
                throw new CommandException(
                        e.getMessage() + "\nRun this again with --key " + id + ", and it will not start twice.", e);
            }
            if (watches) {
                System.err.println("Started " + id);
                watch(workflows, id);
            } else {
                output.print(started.json(), id);
            }
        }
    }

    @Command(
            name = "watch",
            header =
                    "Show a workflow's progress until it ends, and print its result. Exits with 1 unless it succeeded.")
    static final class Watch extends OfOne {
        @Override
        void runThrough(DriftwoodClient client) throws DriftwoodException, InterruptedException {
            watch(client.workflows(), find(client).id());
        }
    }

    @Command(name = "show", header = "Show a workflow as it is now.")
    static final class Show extends OfOne {
        @Override
        void runThrough(DriftwoodClient client) throws DriftwoodException, InterruptedException {
            Workflow workflow = find(client);
            JsonNode record = workflow.json();
            output.print(record, () -> {
                System.out.println("Workflow " + id + ": " + progressOf(workflow));
                System.out.println(record.path("function").asText() + ", started at "
                        + record.path("started").asText() + " with " + record.path("arguments"));
                workflow.failure().ifPresent(failure -> System.out.println(failure.code() + ": " + failure.message()));
                Replies.printResultAndLog(record);
            });
        }
    }

    @Command(name = "list", header = "List the workflows, the newest first.")
    static final class Listing extends Subcommand {
        private static final int PAGE = 100;

        @Option(names = "--state", paramLabel = "STATE", description = "running, succeeded, failed or cancelled.")
        Optional<Workflow.State> state = Optional.empty();

        @Option(names = "--function", paramLabel = "FUNCTION", description = "Only this function's.")
        Optional<String> function = Optional.empty();

        @Option(names = "--limit", paramLabel = "N", description = "How many to list. Default: ${DEFAULT-VALUE}.")
        int limit = PAGE;

        @Override
        void runThrough(DriftwoodClient client) throws DriftwoodException, InterruptedException {
            List<Workflow> found = new ArrayList<>();
            Optional<String> next = Optional.empty();
            int unreachable = 0;
            do {
                Workflows.Page page =
                        client.workflows().list(state, function, Math.min(PAGE, limit - found.size()), next);
                found.addAll(page.workflows());
                next = page.next();
                unreachable = Math.max(unreachable, page.unreachableShards());
            } while (next.isPresent() && found.size() < limit);
            var table = new Table("STARTED", "FUNCTION", "ID", "PROGRESS", "CODE");
            for (Workflow each : found) {
                JsonNode record = each.json();
                table.add(
                        record.path("started").asText(),
                        record.path("function").asText(),
                        each.id(),
                        progressOf(each),
                        record.at("/error/code").asText(""));
            }
            ObjectNode listing = JsonNodeFactory.instance.objectNode();
            listing.putArray("workflows")
                    .addAll(found.stream().map(Workflow::json).toList());
            output.print(listing.put("next", next.orElse(null)).put("unreachable_shards", unreachable), () -> {
                table.print();
                PagedListing.warnIfIncomplete(listing);
            });
        }
    }

    @Command(name = "cancel", header = "Cancel a workflow. It keeps what it has committed.")
    static final class Cancel extends OfOne {
        @Override
        void runThrough(DriftwoodClient client) throws DriftwoodException, InterruptedException {
            Workflow now = client.workflows().cancel(id);
            output.print(now.json(), id + ": " + progressOf(now));
        }
    }

    @Command(name = "retry", header = "Resume a failed workflow from its last checkpoint.")
    static final class Retry extends OfOne {
        @Override
        void runThrough(DriftwoodClient client) throws DriftwoodException, InterruptedException {
            output.print(
                    client.workflows().retry(id).json(),
                    "Resumed " + id + ". Follow it with: ./driftwood workflow watch " + id);
        }
    }
}
