package dev.driftwood.cli.backup;

import dev.driftwood.cli.Output;
import dev.driftwood.cli.client.Connection;
import dev.driftwood.cli.client.Replies;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.tooling.CommandException;
import dev.driftwood.tooling.Json;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "undelete",
        sortOptions = false,
        header = "Put the objects under a prefix back as they were.",
        description =
                "The bucket must have versioning enabled. This only adds versions and delete markers, so it can be undone in the same way. Objects that were made later are hidden.",
        footer = {"", "Example:", "  ./driftwood undelete photos/2027/ --at 2027-01-31T09:30:00Z --dry-run"})
public final class UndeleteCommand implements Runnable {
    private static final String IF_VERSION = "X-Driftwood-If-Version";
    private static final int NOT_FOUND = 404;
    private static final int PRECONDITION_FAILED = 412;
    private static final Duration USUAL_SKEW = Duration.ofSeconds(5);

    @Parameters(paramLabel = "BUCKET/PREFIX")
    String prefix = "";

    @Option(
            names = "--at",
            required = true,
            paramLabel = "TIME",
            description = "With its zone, as in 2027-01-31T09:30:00Z.")
    String at = "";

    /** Shows how much would change. It is off since the command is for changing it: use it first on a large prefix. See journal/1822. */
    @Option(names = "--dry-run", description = "Only count what would change.")
    boolean isDryRun;

    @Mixin
    Output output;

    @Mixin
    Connection connection;

    private enum Change {
        RESTORED,
        HIDDEN,
        NONE,
        /** The version of that time is not kept, or the dates do not show which it is, so the object is left alone. */
        UNKNOWN
    }

    private record Result(long restored, long hidden, long unchanged, long unknown) {}

    @Override
    public void run() {
        long millis = moment().toEpochMilli();
        String bucket = prefix.split("/", 2)[0];
        var nodes = new Nodes(connection);
        if (!Replies.require(nodes.send(node -> node.send("GET", NodeClient.path(bucket) + "?versioning")))
                .text()
                .contains("<Status>Enabled<")) {
            throw new CommandException(
                    "the bucket " + bucket + " does not have versioning enabled. See docs/backups.md");
        }
        Map<Change, Long> counts;
        try (var progress = new Progress("went through", " so far")) {
            counts = nodes.versions(bucket, prefix.substring(Math.min(prefix.length(), bucket.length() + 1)))
                    .peek(progress::add)
                    .gather(Version.byObject(Version::key))
                    .gather(nodes.concurrently(versions -> putBack(nodes, bucket, versions, millis)))
                    .collect(Collectors.groupingBy(change -> change, Collectors.counting()));
        }
        var result = new Result(
                counts.getOrDefault(Change.RESTORED, 0L),
                counts.getOrDefault(Change.HIDDEN, 0L),
                counts.getOrDefault(Change.NONE, 0L),
                counts.getOrDefault(Change.UNKNOWN, 0L));
        output.print(
                result,
                (isDryRun ? "Nothing was changed. A real run would give: " : "") + result.restored() + " restored, "
                        + result.hidden() + " hidden, " + result.unchanged() + " unchanged");
        if (result.unknown() > 0) {
            throw new CommandException("the version of that time is not kept, or the next is dated in the future, for "
                    + result.unknown() + " of the objects, which were left alone");
        }
    }

    private Instant moment() {
        try {
            return OffsetDateTime.parse(at.strip().replace(' ', 'T')).toInstant();
        } catch (DateTimeException _) {
            throw new CommandException("'" + at
                    + "' is not a time with its zone, such as 2027-01-31T09:30:00Z or 2027-01-31T10:30:00+01:00");
        }
    }

    private Change putBack(Nodes nodes, String bucket, List<Version> newestFirst, long millis) {
        Version now = newestFirst.getFirst();
        Optional<Version> last = newestFirst.stream()
                .filter(version -> version.modifiedMillis() <= millis)
                .findFirst();
        Version oldest = newestFirst.getLast();
        // A date that has yet to come is a wrong clock's, and does not show that its version came after that time.
        long present = Instant.now().plus(USUAL_SKEW).toEpochMilli();
        boolean isNextMisdated = newestFirst.reversed().stream()
                .filter(version -> version.modifiedMillis() > millis)
                .limit(1)
                .anyMatch(next -> next.modifiedMillis() > present);
        // A version without an id has destroyed whatever it replaced.
        if (isNextMisdated
                || last.map(version -> version.mayHaveGivenWayAt(millis))
                        .orElse(oldest.versionId() == 0 || oldest.hadPredecessor())) {
            System.err.println(
                    "driftwood: cannot tell what " + Json.compact(bucket + "/" + now.key()) + " was at that time");
            return Change.UNKNOWN;
        }
        Optional<Version> then = last.filter(version -> !version.isDeleteMarker());
        if (then.map(now::looksLike).orElse(now.isDeleteMarker())) {
            return Change.NONE;
        }
        if (!isDryRun) {
            Response reply = nodes.send(node -> replace(node, bucket, now, then));
            // An earlier send may have applied, or another client may have written.
            // A condition on a key that is now hidden gives 404, as does a source that is gone.
            List<Version> since = reply.status() == PRECONDITION_FAILED || reply.status() == NOT_FOUND
                    ? nodes.versionsOf(bucket, now.key())
                    : newestFirst;
            if (reply.status() != PRECONDITION_FAILED && since.equals(newestFirst)) {
                Replies.require(reply);
            } else if (!since.isEmpty() && putBack(nodes, bucket, since, millis) == Change.UNKNOWN) {
                return Change.UNKNOWN;
            }
        }
        return then.isPresent() ? Change.RESTORED : Change.HIDDEN;
    }

    /** A send that got no reply may apply long after this command has ended, so it names the only version that it may replace. */
    private static Response replace(NodeClient node, String bucket, Version now, Optional<Version> then) {
        String path = NodeClient.path(bucket + "/" + now.key());
        String number = Long.toString(now.number());
        if (then.isEmpty()) {
            return node.send("DELETE", path, IF_VERSION, number);
        }
        long id = then.get().versionId();
        return Nodes.forBytes(node, then.get().size())
                .send(
                        "PUT",
                        path,
                        IF_VERSION,
                        number,
                        "x-amz-copy-source",
                        path + "?versionId=" + (id == 0 ? "null" : id));
    }
}
