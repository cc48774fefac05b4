package dev.driftwood.cli.backup;

import dev.driftwood.cli.Output;
import dev.driftwood.cli.client.Connection;
import dev.driftwood.tooling.CommandException;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Gatherers;
import java.util.stream.Stream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        sortOptions = false,
        header = "Check a backup, and put it into a new cluster, or mend a bucket from it.",
        description =
                "The cluster may have any size. No trigger fires. What is damaged is named, and all else is restored. Run it again to resume.",
        footer = {
            "",
            "Examples:",
            "  ./driftwood restore --from /mnt/backups --verify",
            "  ./driftwood restore --from /mnt/backups",
            "  ./driftwood restore --from /mnt/backups --prefix photos/2027/"
        })
public final class RestoreCommand implements Runnable {
    private static final int READS_AT_ONCE = 16;
    private static final String NOT_IN_A_BACKUP = """
            A backup has no invocations' records, jobs, workflows, unfinished uploads or waiting events. So a call that is sent again runs \
            again, and triggers never run for writes that they had yet to handle. It has neither functions' secrets nor buckets' \
            origins, so set those again. Objects that changed together during the \
            backup may be from different moments.""";

    @Option(names = "--from", required = true, paramLabel = "PLACE", description = "A folder, or s3://BUCKET/PREFIX.")
    String place = "";

    @Option(
            names = "--backup",
            paramLabel = "NAME",
            description = "Which of the backups there. Default: the newest that finished.")
    Optional<String> chosen = Optional.empty();

    @Option(
            names = "--prefix",
            paramLabel = "BUCKET/START",
            description = "Only write the objects under it that are absent, into a bucket that may be in use.")
    Optional<String> prefix = Optional.empty();

    /** Tells whether a backup could be restored. It is off since the command is for restoring: give it to a scheduled check. See journal/1823. */
    @Option(names = "--verify", description = "Only check every byte of the backup. This needs no cluster.")
    boolean onlyVerifies;

    /** Spreads the bytes over several machines. It is off since it takes a second step: use it when one machine is the limit. See journal/2122. */
    @Option(
            names = "--part",
            paramLabel = "I/N",
            description =
                    "Check and restore only that part of the objects, while other machines do the rest. Then run the command once without this.")
    Optional<String> part = Optional.empty();

    @Mixin
    StorageOptions storage;

    @Mixin
    Output output;

    @Mixin
    Connection connection;

    private record Result(
            String backup,
            String began,
            long versions,
            long bytes,
            List<String> leftToDo,
            List<String> unreadable,
            List<String> damaged) {}

    private record PrefixResult(
            String backup, long restored, long present, List<String> unreadable, List<String> damaged) {}

    @Override
    public void run() {
        Predicate<SavedVersion> isOwn = Part.parse(part.orElse("1/1"))::has;
        String start =
                prefix.map(given -> given.contains("/") ? given : given + "/").orElse("");
        Predicate<SavedVersion> isUnderPrefix = saved -> saved.object().startsWith(start);
        storage.use(place, backups -> {
            var source = new RestoreSource(backups, place, chosen);
            if (prefix.isPresent() && source.objects(isUnderPrefix).findAny().isEmpty()) {
                throw new CommandException("the backup " + source.name() + " has no object under '" + start
                        + "'. Give --prefix as BUCKET/START, or choose another with --backup");
            }
            if (onlyVerifies) {
                verify(source, isOwn.and(isUnderPrefix));
            } else if (prefix.isPresent()) {
                restoreAbsent(source, isOwn.and(isUnderPrefix), start);
            } else {
                restoreAll(source, isOwn);
            }
        });
    }

    private void verify(RestoreSource source, Predicate<SavedVersion> which) throws IOException {
        Backups.Manifest manifest = source.manifest();
        source.checkCopies();
        manifest.catalog().forEach(source::checked);
        try (var progress = new Progress("checked", " of " + Progress.amount(manifest.versions(), manifest.bytes()))) {
            source.objects(which)
                    .flatMap(List::stream)
                    .gather(Gatherers.mapConcurrent(
                            READS_AT_ONCE, saved -> Optional.of(saved).filter(source::check)))
                    .flatMap(Optional::stream)
                    .forEach(saved -> progress.add(saved.version()));
        }
        print(
                source,
                !source.faults().isEmpty() ? "not whole" : manifest.unreadable().isEmpty() ? "whole" : "undamaged",
                List.of());
        if (!source.faults().isEmpty()) {
            throw new CommandException("a restore would lack what is named above, unless a file has a sound copy."
                    + " If the cluster still has it, run backup with --verify");
        }
    }

    private void restoreAll(RestoreSource source, Predicate<SavedVersion> which) throws IOException {
        var run = new RestoreRun(new Nodes(connection), source);
        run.restoreObjects(which);
        List<String> leftToDo = List.of();
        if (part.isEmpty() && source.hasManifest()) {
            source.requireStillThere();
            leftToDo = Stream.concat(run.finish().stream(), Stream.of(NOT_IN_A_BACKUP))
                    .toList();
        }
        print(source, source.faults().isEmpty() ? "restored" : "restored in part", leftToDo);
        if (!source.faults().isEmpty()
                || (part.isEmpty() && !source.manifest().unreadable().isEmpty())) {
            throw new CommandException(
                    "the backup was not whole. All but what is named above is restored. An object that lacks its newest version is"
                            + " at the one before, if it has any. --prefix adds absent objects from another backup");
        }
    }

    private void restoreAbsent(RestoreSource source, Predicate<SavedVersion> which, String start) {
        Map<PrefixRestore.Outcome, Long> counts =
                new PrefixRestore(new Nodes(connection), source).run(start.split("/", 2)[0], which);
        var result = new PrefixResult(
                source.name(),
                counts.getOrDefault(PrefixRestore.Outcome.RESTORED, 0L),
                counts.getOrDefault(PrefixRestore.Outcome.PRESENT, 0L),
                source.manifest().unreadableUnder(start),
                source.faults());
        output.print(result, () -> {
            System.out.println("From the backup " + source.name() + ": " + result.restored() + " restored, "
                    + result.present() + " present and left alone.");
            printUnreadable(result.unreadable());
        });
        if (counts.containsKey(PrefixRestore.Outcome.WOULD_DESTROY)) {
            throw new CommandException(
                    "a write would destroy the old versions that are named above. Enable versioning, and run this again");
        }
        if (!result.damaged().isEmpty() || !result.unreadable().isEmpty()) {
            throw new CommandException("the backup was not whole. Try another with --backup for what is named above");
        }
    }

    private void print(RestoreSource source, String verdict, List<String> leftToDo) {
        Backups.Manifest manifest = source.manifest();
        var result = new Result(
                source.name(),
                manifest.began(),
                manifest.versions(),
                manifest.bytes(),
                leftToDo,
                manifest.unreadable(),
                source.faults());
        output.print(result, () -> {
            String state = source.name() + " is " + verdict;
            System.out.println(part.map(own -> "Part " + own + " of the backup " + state + ".")
                    .or(() -> prefix.map(start -> "Under " + start + ", the backup " + state + "."))
                    .orElse("The backup " + state + ", with " + Progress.amount(manifest.versions(), manifest.bytes())
                            + "."));
            leftToDo.forEach(System.out::println);
            printUnreadable(manifest.unreadable());
        });
    }

    private static void printUnreadable(List<String> unreadable) {
        unreadable.forEach(what -> System.out.println("It lacks " + what + ", which its cluster could not read."));
    }
}
