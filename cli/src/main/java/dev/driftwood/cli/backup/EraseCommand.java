package dev.driftwood.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.driftwood.base.Deadline;
import dev.driftwood.cli.Output;
import dev.driftwood.cli.client.Connection;
import dev.driftwood.cli.client.Replies;
import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.io.IOException;
import java.net.URLDecoder;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Scanner;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.regex.Pattern;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "erase",
        sortOptions = false,
        header = "Delete for good what is under a prefix, and what the cluster made from it.",
        description = "Nothing can undo it. It prints a receipt, which says what is left outside the cluster.",
        footer = {"", "Example:", "  ./driftwood erase photos/users/17/ --wait --backups /mnt/backups"})
public final class EraseCommand implements Runnable {
    private static final Duration TIME_TO_DELETE = Duration.ofDays(1);
    private static final Duration INTERVAL = Duration.ofSeconds(3);

    /** A node that misses one question may only be busy. */
    private static final int LOOKS_AT_ABSENT_NODES = 3;

    private static final int NAMES_SHOWN = 10;
    private static final Pattern LISTED = Pattern.compile("<(?:Key|CommonPrefixes><Prefix)>([^<]*)<");

    @Parameters(paramLabel = "BUCKET/PREFIX")
    String prefix = "";

    /** Ends with proof that the files are gone. It is off since that takes a quarter of an hour, and they go anyway. See journal/4320. */
    @Option(names = "--wait", description = "Until no running node has the bytes in any file.")
    boolean waits;

    /** For scripts. It is off since nothing can undo an erasure. See journal/4320. */
    @Option(names = "--yes", description = "Do not ask first.")
    boolean isConfirmed;

    /** For one object, or a whole bucket. It is off since users/1 would also take users/10/. See journal/4320. */
    @Option(names = "--as-written", description = "Accept a whole bucket, or a prefix that does not end with a slash.")
    boolean isAsWritten;

    @Option(names = "--backups", paramLabel = "PLACE", description = "Name the backups there that have the objects.")
    Optional<String> place = Optional.empty();

    @Mixin
    StorageOptions storage;

    @Mixin
    Output output;

    @Mixin
    Connection connection;

    @Override
    public void run() {
        NodeClient node = connection.client();
        String whole = order(node, true).path("prefix").asText();
        var holding = new ArrayList<String>();
        place.ifPresent(named -> storage.use(named, backups -> holding.addAll(thoseWith(whole, backups))));
        if (!isConfirmed) {
            confirm(node, whole);
        }
        var receipt = (ObjectNode) order(node.withTimeout(TIME_TO_DELETE), false);
        if (place.isPresent()) {
            ArrayNode names = receipt.putArray("backups");
            holding.forEach(names::add);
        }
        if (!output.isJson()) {
            System.out.println(inWords(receipt));
        }
        if (waits) {
            JsonNode status = awaitFiles(receipt);
            receipt.setAll((ObjectNode) status);
            output.print(receipt, progressInWords(status));
            if (status.path("state").asText().equals("purging")) {
                throw new CommandException("the files are overdue. The nodes keep trying: see GET /v1/erasures/"
                        + receipt.path("id").asText());
            }
        } else {
            output.print(receipt, () -> {});
        }
    }

    private JsonNode order(NodeClient node, boolean isDryRun) {
        String body = Json.compact(Map.of("prefix", prefix, "as_written", isAsWritten, "dry_run", isDryRun));
        return Replies.require(node.send("POST", "/v1/erasures", BodyPublishers.ofString(body)))
                .json();
    }

    /** One with a damaged list may have them. */
    private static List<String> thoseWith(String prefix, Backups backups) throws IOException {
        if (backups.names().isEmpty()) {
            throw new CommandException("that place has no backups");
        }
        var holding = new ArrayList<String>();
        for (String backup : backups.names()) {
            var isDamaged = new AtomicBoolean();
            if (backups.readableVersionsIn(backups.listsOf(backup), _ -> isDamaged.set(true))
                            .anyMatch(saved -> saved.object().startsWith(prefix))
                    || isDamaged.get()) {
                holding.add(backup);
            }
        }
        return holding;
    }

    private static void confirm(NodeClient node, String prefix) {
        String[] parts = prefix.split("/", 2);
        System.err.println(
                parts[1].isEmpty()
                        ? "This erases EVERY object of the bucket " + parts[0]
                                + ", with all versions. Nothing can undo it."
                        : "This erases every object whose name begins with " + Json.compact(prefix)
                                + ", with all versions. Nothing can undo it.");
        Response listing = node.send(
                "GET",
                "/" + parts[0] + "?list-type=2&delimiter=/&encoding-type=url&max-keys=" + NAMES_SHOWN + "&prefix="
                        + NodeClient.escape(parts[1]));
        LISTED.matcher(listing.ok() ? listing.text() : "")
                .results()
                .forEach(name -> System.err.println(
                        "  " + Json.compact(parts[0] + "/" + URLDecoder.decode(name.group(1), UTF_8))));
        System.err.print((listing.text().contains("<IsTruncated>true") ? "  and more\n" : "") + "Type yes to go on: ");
        var answer = new Scanner(System.in, UTF_8);
        if (!answer.hasNextLine() || !answer.nextLine().strip().equals("yes")) {
            throw new CommandException("nothing was erased. A script passes --yes");
        }
    }

    private JsonNode awaitFiles(JsonNode receipt) {
        Deadline due = Deadline.after(Duration.between(
                Instant.parse(receipt.path("erased").asText()),
                Instant.parse(receipt.path("files_gone_by").asText())));
        JsonNode status = Json.parse("{\"state\": \"purging\"}");
        for (int looks = 0; looks < LOOKS_AT_ABSENT_NODES && due.pause(INTERVAL); ) {
            Optional<JsonNode> now =
                    askAgain("/v1/erasures/" + receipt.path("id").asText());
            String state = now.map(reply -> reply.path("state").asText()).orElse("");
            if (state.equals("done")) {
                return now.orElseThrow();
            }
            status = now.orElse(status);
            looks = state.equals("nodes_away") ? looks + 1 : 0;
        }
        return status;
    }

    /** The wait outlasts the failures of nodes. */
    private Optional<JsonNode> askAgain(String path) {
        try {
            return Optional.of(connection.client().send("GET", path))
                    .filter(Response::ok)
                    .map(Response::json);
        } catch (NoReplyException | CommandException _) {
            return Optional.empty();
        }
    }

    private static String inWords(JsonNode receipt) {
        var lines = new ArrayList<String>();
        lines.add("Erasure " + receipt.path("id").asText() + " of " + receipt.path("prefix") + " at "
                + receipt.path("erased").asText() + ": "
                + receipt.path("objects") + " objects, " + receipt.path("other_versions")
                + " other versions and kept deletes, "
                + receipt.path("uploads") + " unfinished uploads.");
        lines.add("Running nodes' files lose the bytes by "
                + receipt.path("files_gone_by").asText() + ".");
        lines.add("Records of invocations that may quote them expire by "
                + receipt.path("records_expire_by").asText() + ", and workflows' saved states by "
                + receipt.path("workflows_expire_by").asText() + ".");
        lines.add(
                receipt.has("backups")
                        ? "These backups still have them, and so may one that was running: " + receipt.path("backups")
                        : "Any backup that began before then may still have them. --backups PLACE names those that do.");
        if (receipt.path("origin_has_copies").asBoolean()) {
            lines.add("The bucket's origin is only read. Delete them there too.");
        }
        lines.add("What functions wrote under other prefixes stays. Purge the URLs that begin so from your CDN:");
        receipt.path("purge_urls").forEach(url -> lines.add("  " + url.asText()));
        return String.join("\n", lines);
    }

    private static String progressInWords(JsonNode status) {
        return switch (status.path("state").asText()) {
            case "done" -> "No node has the bytes in any file.";
            case "nodes_away" ->
                "No node that answers has the bytes in any file. These forget them when they return: "
                        + status.path("away");
            default -> "These may still have some: " + status.path("leftovers");
        };
    }
}
