package dev.driftwood.cli.backup;

import dev.driftwood.cli.Output;
import dev.driftwood.cli.backup.UndeleteRun.Change;
import dev.driftwood.cli.client.Connection;
import dev.driftwood.tooling.CommandException;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        name = "undelete",
        sortOptions = false,
        header = "Put the objects under a prefix back as they were.",
        description =
                "In any bucket, this puts back what was deleted since that time, within the last day. With versioning enabled it also undoes overwrites, and hides objects that were made later. It destroys nothing.",
        footer = {"", "Example:", "  ./driftwood undelete photos/2027/ --at 2027-01-31T09:30:00Z --dry-run"})
public final class UndeleteCommand implements Runnable {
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

    private record Result(long restored, long hidden, long unchanged, long unknown) {}

    @Override
    public void run() {
        String bucket = prefix.split("/", 2)[0];
        var run = new UndeleteRun(new Nodes(connection), bucket, moment().toEpochMilli(), isDryRun);
        Map<Change, Long> counts = run.putBack(prefix.substring(Math.min(prefix.length(), bucket.length() + 1)));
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
        run.doubt().ifPresent(why -> {
            throw new CommandException(why);
        });
    }

    private Instant moment() {
        try {
            return OffsetDateTime.parse(at.strip().replace(' ', 'T')).toInstant();
        } catch (DateTimeException _) {
            throw new CommandException("'" + at
                    + "' is not a time with its zone, such as 2027-01-31T09:30:00Z or 2027-01-31T10:30:00+01:00");
        }
    }
}
