package dev.driftwood.cli.backup;

import dev.driftwood.cli.Output;
import dev.driftwood.cli.client.Connection;
import dev.driftwood.tooling.CommandException;
import java.util.Optional;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "backup",
        sortOptions = false,
        header = "Copy a serving cluster to a folder, or to another S3 store.",
        description =
                "It has objects with their versions, functions, keys, presets, triggers and buckets' settings. It copies only what the place lacks, so run it again to resume or to bring it up to date.",
        footer = {
            "",
            "Examples:",
            "  ./driftwood backup --to /mnt/backups --keep 7",
            "  ./driftwood backup --to s3://backups/site --endpoint https://store.example"
        })
public final class BackupCommand implements Runnable {
    @Option(names = "--to", required = true, paramLabel = "PLACE", description = "A folder, or s3://BUCKET/PREFIX.")
    String place = "";

    @Option(
            names = "--keep",
            paramLabel = "N",
            description = "Afterwards, remove all but the newest N backups. Default: keep all.")
    int keep = Integer.MAX_VALUE;

    /** Replaces every bad file at once. It is off since it reads the whole place: use it when `restore --verify` has found one. See journal/3201. */
    @Option(
            names = "--verify",
            description = "Read all the old files again, and not only a share, to replace the bad ones.")
    boolean readsAll;

    /** Spreads the bytes over several machines. It is off since it takes a second step: use it when one machine is the limit. See journal/2122. */
    @Option(
            names = "--part",
            paramLabel = "I/N",
            description =
                    "Copy only that part of the objects, while other machines do the rest. Then run the command once without this.")
    Optional<String> part = Optional.empty();

    @Mixin
    StorageOptions storage;

    @Mixin
    Output output;

    @Mixin
    Connection connection;

    @Override
    public void run() {
        if (keep < 1) {
            throw new CommandException("--keep must be at least 1");
        }
        if (part.isPresent() && keep < Integer.MAX_VALUE) {
            throw new CommandException("give --keep to the run that completes the backup, and not to a part");
        }
        Optional<Part> own = part.map(Part::parse);
        storage.use(place, backups -> {
            BackupRun.Result result = new BackupRun(
                            new Nodes(connection), backups, own, readsAll ? Long.MAX_VALUE : Scrub.USUAL_BYTES)
                    .run();
            result.functionsWithoutModule()
                    .forEach(function -> System.err.println("driftwood: the backup lacks the code of " + function
                            + ", which an earlier release deployed. Deploy it once more"));
            output.print(
                    result,
                    (own.isPresent() ? "This part, which is no backup yet," : "The backup " + result.backup()) + " has "
                            + Progress.amount(result.versions(), result.bytes()) + ". It copied "
                            + Progress.amount(result.copiedVersions(), result.copiedBytes()) + ".");
            if (!result.unreadable().isEmpty()) {
                throw new CommandException(
                        "the cluster cannot read the following. The backup has all else, and no older one was removed:\n  "
                                + String.join("\n  ", result.unreadable())
                                + "\nIf they are lost, delete those versions and deploy those functions again.");
            }
            if (keep < Integer.MAX_VALUE) {
                new Pruning(backups)
                        .keep(keep, result.backup())
                        .ifPresent(reason -> System.err.println("driftwood: no backup was removed, since " + reason));
            }
        });
    }
}
