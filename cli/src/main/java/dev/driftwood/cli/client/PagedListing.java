package dev.driftwood.cli.client;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import dev.driftwood.client.NodeClient;
import java.time.Duration;
import java.time.Instant;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import picocli.CommandLine.Option;

/** The options of a listing whose newest entries come first, and the requests that follow its pages. */
final class PagedListing {
    private static final Pattern AGE = Pattern.compile("(\\d{1,6})([smhd])");
    private static final int LARGEST_PAGE = 1000;

    @Option(
            names = "--since",
            paramLabel = "AGE",
            description = "Such as 30m, 2h or 1d, or a time such as 2027-01-05T06:30:00Z.")
    String since = Instant.EPOCH.toString();

    @Option(names = "--limit", paramLabel = "N", description = "How many to list. Default: ${DEFAULT-VALUE}.")
    int limit = 100;

    @Option(
            names = "--wait",
            paramLabel = "SECONDS",
            description = "How long to wait for each shard, up to 40. Default: ${DEFAULT-VALUE}.")
    int seconds = 4;

    /** The last page's reply, with the entries of all pages under {@code field}. The target ends in {@code ?} or {@code &}. */
    JsonNode fetch(Connection connection, String target, String field) {
        ArrayNode entries = JsonNodeFactory.instance.arrayNode();
        String first = target + "wait=" + seconds + "&since=" + NodeClient.escape(start());
        ObjectNode page = JsonNodeFactory.instance.objectNode();
        int unreachable = 0;
        do {
            page = (ObjectNode) connection.ask(
                    "GET",
                    first + "&limit=" + Math.min(limit - entries.size(), LARGEST_PAGE) + "&from="
                            + page.path("next").asText(""));
            page.path(field).forEach(entries::add);
            unreachable = Math.max(unreachable, page.path("unreachable_shards").asInt());
        } while (page.hasNonNull("next") && entries.size() < limit);
        return page.put("unreachable_shards", unreachable).set(field, entries);
    }

    static void warnIfIncomplete(JsonNode listing) {
        if (listing.hasNonNull("next")) {
            System.err.println("There may be more. Raise --limit to see them.");
        }
        FailureCommands.warnOfUnreachableShards(listing);
    }

    private String start() {
        Matcher age = AGE.matcher(since);
        return age.matches()
                ? Instant.now()
                        .minus(Duration.parse((age.group(2).equals("d") ? "P" : "PT") + since))
                        .toString()
                : since;
    }
}
