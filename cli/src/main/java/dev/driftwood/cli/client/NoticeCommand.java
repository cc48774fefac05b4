package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.cli.Table;
import dev.driftwood.tooling.CommandException;
import java.util.Map;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
        name = "notice",
        header = "See to the notices that their receivers have not taken.",
        subcommands = {
            NoticeCommand.Secret.class,
            NoticeCommand.Show.class,
            NoticeCommand.Retry.class,
            NoticeCommand.Discard.class
        })
public final class NoticeCommand {
    /** What the subcommands that change notices share. */
    abstract static class OnAll extends ConnectedCommand {

        void changeAll(String method, String path, String verb) {
            long changed = 0;
            boolean isComplete = true;
            String from = "";
            do {
                JsonNode page = connection.ask(method, path + "?limit=1000&from=" + from);
                changed += page.path("changed").asLong();
                isComplete &= page.path("unconfirmed").asInt()
                                + page.path("unreachable_shards").asInt()
                        == 0;
                from = page.path("next").asText("");
            } while (!from.isEmpty());
            output.print(Map.of(verb, changed), changed + " " + verb);
            if (!isComplete) {
                throw new CommandException("some shards did not answer. Run this again later.");
            }
        }
    }

    @Command(name = "secret", header = "Print the secret with which a receiver checks your notices.")
    static final class Secret extends ConnectedCommand {
        @Override
        public void run() {
            JsonNode reply = connection.ask("GET", "/v1/notices/secret");
            output.print(reply, reply.path("secret").asText());
        }
    }

    @Command(name = "list", header = "List the notices whose last post failed, the newest first.")
    static final class Show extends ConnectedCommand {
        @Mixin
        PagedListing listing;

        @Override
        public void run() {
            JsonNode reply = listing.fetch(connection, "/v1/notices?", "notices");
            output.print(reply, () -> {
                var table = new Table("SENT", "INVOCATION", "URL", "ATTEMPTS", "NEXT", "ERROR");
                for (JsonNode notice : reply.path("notices")) {
                    table.add(Stream.of("sent", "invocation", "url", "attempts", "next_attempt", "error")
                            .map(field -> notice.path(field).asText("never"))
                            .toArray());
                }
                table.print();
                PagedListing.warnIfIncomplete(reply);
            });
        }
    }

    @Command(name = "retry", header = "Post the listed notices now, and for another day.")
    static final class Retry extends OnAll {
        @Override
        public void run() {
            changeAll("POST", "/v1/notices/retry", "retried");
        }
    }

    @Command(name = "discard", header = "Forget the listed notices.")
    static final class Discard extends OnAll {
        @Override
        public void run() {
            changeAll("DELETE", "/v1/notices", "discarded");
        }
    }
}
