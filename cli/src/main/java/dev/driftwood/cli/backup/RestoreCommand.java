package dev.driftwood.cli.backup;

import dev.driftwood.cli.Output;
import dev.driftwood.cli.client.Connection;
import dev.driftwood.tooling.CommandException;
import java.io.OutputStream;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
        name = "restore",
        sortOptions = false,
        header = "Check a backup, and put it into a new cluster.",
        description = "The cluster may have any size. No trigger fires. Run it again to resume.",
        footer = {
            "",
            "Examples:",
            "  ./driftwood restore --from /mnt/backups --verify",
            "  ./driftwood restore --from /mnt/backups"
        })
public final class RestoreCommand implements Runnable {
    private static final int READS_AT_ONCE = 16;
    private static final int MOST_FAULTS_SHOWN = 100;

    @Option(names = "--from", required = true, paramLabel = "PLACE", description = "A folder, or s3://BUCKET/PREFIX.")
    String place = "";

    @Option(names = "--backup", paramLabel = "NAME", description = "Which of the backups there. Default: the newest.")
    Optional<String> chosen = Optional.empty();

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
            String backup, String began, long versions, long bytes, List<String> leftToDo, List<String> unreadable) {}

    @Override
    public void run() {
        Predicate<SavedVersion> isOwn = Part.parse(part.orElse("1/1"))::has;
        storage.use(place, backups -> {
            List<String> names = backups.names();
            String name = chosen.or(() -> names.reversed().stream().findFirst())
                    .orElseThrow(() -> new CommandException(place + " has no backup"));
            Optional<SavedFile> file = backups.manifestFileOf(name);
            if (file.isEmpty()) {
                throw new CommandException("the backup " + name
                        + (names.contains(name) ? " did not finish: it has no manifest" : " does not exist")
                        + ". Choose another with --backup. " + place + " has " + String.join(", ", names));
            }
            Backups.Manifest manifest = backups.read(file.get());
            Optional<RestoreRun> run = onlyVerifies
                    ? Optional.empty()
                    : Optional.of(new RestoreRun(new Nodes(connection), backups, name, manifest));
            verify(
                    name,
                    backups,
                    manifest,
                    run.map(RestoreRun::isLacking).map(isOwn::and).orElse(isOwn));
            run.ifPresent(restore -> restore.restoreObjects(isOwn));
            List<String> leftToDo =
                    run.filter(_ -> part.isEmpty()).map(RestoreRun::finish).orElse(List.of());
            output.print(
                    new Result(
                            name,
                            manifest.began(),
                            manifest.versions(),
                            manifest.bytes(),
                            leftToDo,
                            manifest.unreadable()),
                    () -> {
                        String verdict = name + " is "
                                + (!onlyVerifies
                                        ? "restored"
                                        : manifest.unreadable().isEmpty() ? "whole" : "undamaged");
                        System.out.println(part.map(own -> "Part " + own + " of the backup " + verdict + ".")
                                .orElse("The backup " + verdict + ", with "
                                        + Progress.amount(manifest.versions(), manifest.bytes()) + "."));
                        leftToDo.forEach(System.out::println);
                        manifest.unreadable()
                                .forEach(what ->
                                        System.out.println("It lacks " + what + ", which its cluster could not read."));
                    });
            if (!onlyVerifies && part.isEmpty() && !manifest.unreadable().isEmpty()) {
                throw new CommandException(
                        "the restore has ended, but the backup was not whole. An object that lacks its newest version is at the one before, if it has any");
            }
        });
    }

    private static void verify(String name, Backups backups, Backups.Manifest manifest, Predicate<SavedVersion> which) {
        manifest.modules()
                .values()
                .forEach(module -> module.copyTo(backups.storage(), OutputStream.nullOutputStream()));
        try (var progress = new Progress("checked", " of " + Progress.amount(manifest.versions(), manifest.bytes()))) {
            String faults = backups.versionsIn(manifest.lists())
                    .filter(which)
                    .gather(Gatherers.mapConcurrent(
                            READS_AT_ONCE, saved -> faultOf(saved, backups.storage(), progress)))
                    .flatMap(Optional::stream)
                    .limit(MOST_FAULTS_SHOWN)
                    .collect(Collectors.joining("\n  "));
            if (!faults.isEmpty()) {
                throw new CommandException("the backup " + name + " is not whole, and nothing was restored:\n  "
                        + faults + "\nIf the cluster still has these objects, delete the files and back it up again.");
            }
        }
    }

    private static Optional<String> faultOf(SavedVersion saved, Storage storage, Progress progress) {
        try {
            saved.content().forEach(file -> file.copyTo(storage, OutputStream.nullOutputStream()));
            progress.add(saved.version());
            return Optional.empty();
        } catch (CommandException fault) {
            return Optional.of(saved.object() + ": " + fault.getMessage());
        }
    }
}
