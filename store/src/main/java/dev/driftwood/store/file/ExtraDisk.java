package dev.driftwood.store.file;

import dev.driftwood.base.ChecksummedFile;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A disk that holds only files, and that the node can therefore do without. It is in service while it passes its probes. Thread-safe. */
final class ExtraDisk {
    private static final Logger log = LoggerFactory.getLogger(ExtraDisk.class);

    /** Giving a disk up sets off the repair of all that it holds, so one that is merely busy must not be. */
    private static final Duration LONGEST_PROBE = Duration.ofSeconds(30);

    /** A disk may pass its probes and still fail its syncs. Each return starts repair over, so each rest is twice the last. */
    private static final Duration FIRST_REST = Duration.ofSeconds(10);

    /** The file by which an operator says that a folder is on a new disk, and is no mount point that lacks its disk. Nothing else can tell. */
    private static final String NEW_DISK = "new-disk";

    private final Path root;
    private final long reserveBytes;
    private final Runnable onChange;
    private final MonotonicClock clock;

    private volatile @Nullable Disk disk;
    private Duration nextRest = FIRST_REST;
    private Deadline rest;
    private boolean isReported;
    private CompletableFuture<?> probe = CompletableFuture.completedFuture(true);
    private Deadline probeDue;

    ExtraDisk(Path root, long reserveBytes, Runnable onChange, MonotonicClock clock) {
        this.clock = clock;
        this.probeDue = Deadline.after(clock, LONGEST_PROBE);
        this.rest = Deadline.after(clock, Duration.ZERO);
        this.root = root;
        this.reserveBytes = reserveBytes;
        this.onChange = onChange;
    }

    Optional<Disk> inService() {
        return Optional.ofNullable(disk);
    }

    /** Starts a probe unless one is under way, and returns its end. It has its own thread, since a dead disk may never answer. */
    synchronized CompletableFuture<?> check() {
        if (!probe.isDone() && probeDue.hasPassed()) {
            giveUp(new IOException("it has not answered for " + LONGEST_PROBE.toSeconds() + " s"));
        } else if (probe.isDone() && rest.hasPassed()) {
            probeDue = Deadline.after(clock, LONGEST_PROBE);
            probe = CompletableFuture.runAsync(
                    this::probe, Thread.ofPlatform().name("disk-probe").daemon()::start);
        }
        return probe;
    }

    private void probe() {
        try {
            Disk known = disk;
            if (known == null) {
                putInService(open());
            } else {
                new DiskLabel(root, known.id()).probe();
            }
        } catch (IOException | DirectoryIteratorException failure) {
            giveUp(failure);
        }
    }

    private Disk open() throws IOException {
        Path consent = root.resolveSibling(NEW_DISK);
        if (DiskLabel.in(root).isEmpty() && !Files.exists(consent)) {
            throw new IOException(
                    "it has no label of this node. Mount its disk, or if the disk is new or was replaced, create the file "
                            + consent);
        }
        if (!Files.isDirectory(root)) {
            Files.createDirectory(root);
        }
        DiskLabel label = DiskLabel.of(root);
        Files.deleteIfExists(consent);
        ChecksummedFile.syncFolder(root.toAbsolutePath().resolveSibling(""));
        label.probe();
        return new Disk(
                root, label.id(), reserveBytes, new FileSyncs(this::noteFailedSync), DiskCalls.toExtraDisk(), clock);
    }

    private synchronized void putInService(Disk opened) {
        if (rest.hasPassed()) {
            log.info("The disk of {} is in service", root);
            disk = opened;
            isReported = false;
            onChange.run();
        }
    }

    /** After a rest the disk is opened anew, which forgets what was not synced, as a restart would. */
    private synchronized void noteFailedSync(IOException failure) {
        if (rest.hasPassed()) {
            rest = Deadline.after(clock, nextRest);
            nextRest = nextRest.multipliedBy(2);
        }
        giveUp(failure);
    }

    private synchronized void giveUp(Exception why) {
        if (!isReported) {
            log.error(
                    "The disk of {} is out of service, and other holders will supply its files: {}",
                    root,
                    why.toString());
            Optional<Disk> lost = inService();
            disk = null;
            isReported = true;
            onChange.run();
            lost.ifPresent(gone -> gone.calls.giveUp());
        }
    }
}
