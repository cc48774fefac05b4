package dev.driftwood.store.file;

import dev.driftwood.base.FatalError;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.load.DiskLoad;
import dev.driftwood.store.wire.RefusedUpload;
import dev.driftwood.store.wire.Ticket;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BiFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A node's disks, and which of them has a file. Nothing records that: each file ranks the disks by a hash, is written to the first
 * that has room, and is looked for in the same order. So disks may come, go and fill up at any time. Thread-safe.
 */
public final class DiskSet {
    /** A disk that takes longer than this joins when it is ready, and the node starts without it. */
    private static final Duration PATIENCE_AT_START = Duration.ofSeconds(10);

    private final Disk main;
    private final List<ExtraDisk> extra = new ArrayList<>();
    private final AtomicLong changes = new AtomicLong();
    private final AtomicReference<RefusedUpload> refused = new AtomicReference<>(RefusedUpload.getDefaultInstance());
    private volatile List<Disk> inService;

    DiskSet(DiskFolders folders, long reserveBytes, MonotonicClock clock) throws IOException {
        long id = folders.extra().isEmpty() ? 0 : folders.mainLabel().id();
        // The logs are on the same disk, so the node cannot go on without it.
        main = new Disk(
                folders.main(),
                id,
                reserveBytes,
                new FileSyncs(failure -> {
                    throw FatalError.stop(String.valueOf(failure.getMessage()), failure.getCause());
                }),
                DiskCalls.toMainDisk(),
                clock);
        inService = List.of(main);
        for (Path folder : folders.extra()) {
            extra.add(new ExtraDisk(folders.rootIn(folder), reserveBytes, this::noteChange, clock));
        }
        check().completeOnTimeout(null, PATIENCE_AT_START.toSeconds(), TimeUnit.SECONDS)
                .join();
    }

    /** Probes the extra disks in the background, takes those that fail out of service, and puts those that pass into it. */
    public CompletableFuture<@Nullable Void> check() {
        return CompletableFuture.allOf(extra.stream().map(ExtraDisk::check).toArray(CompletableFuture<?>[]::new));
    }

    /** One disk under two names counts once, or each of its files would be taken for a spare copy of itself. */
    private synchronized void noteChange() {
        Map<Long, Disk> byId = new LinkedHashMap<>(Map.of(main.id(), main));
        extra.forEach(each -> each.inService().ifPresent(disk -> byId.putIfAbsent(disk.id(), disk)));
        inService = List.copyOf(byId.values());
        changes.incrementAndGet();
    }

    /** Grows whenever a disk has come or gone. Files that were here before may then be missing. */
    public long changes() {
        return changes.get();
    }

    /** The same for as long as the same disks are in service, even after a restart. */
    public long fingerprint() {
        return inService.stream().mapToLong(Disk::id).sum();
    }

    public int outOfService() {
        return 1 + extra.size() - inService.size();
    }

    /** Of the disk that has the logs. */
    public DiskSpace mainSpace() {
        return main.space;
    }

    /** What must be freed so that files, which can go to any disk, and the shards' rows, which cannot, have room for a while. */
    public long lackingBytes(long comingFileBytes, long wastedTableBytes) {
        var lacking = inService.stream()
                .mapToLong(disk -> disk.lackingBytes(comingFileBytes, disk.equals(main) ? wastedTableBytes : 0))
                .summaryStatistics();
        if (lacking.getMin() > 0) {
            return lacking.getSum();
        }
        return main.spareBytes() < 0 ? main.lackingBytes(0, wastedTableBytes) : 0;
    }

    public void noteRefused(RefusedUpload upload) {
        refused.set(upload);
    }

    /** The last one since this was last called, or one of no bytes. */
    public RefusedUpload takeRefused() {
        return refused.getAndSet(RefusedUpload.getDefaultInstance());
    }

    /** Whether any disk can spare room for what is only nice to have. */
    public boolean hasMargin() {
        return inService.stream().anyMatch(disk -> disk.hasMargins(1));
    }

    /** What the disks in service hold, with their reserves and any other program's files. */
    public long usedBytes() {
        return inService.stream().mapToLong(Disk::usedBytes).sum();
    }

    /** What a read of any one file can expect. */
    public DiskLoad load() {
        List<Disk> disks = inService;
        long backlogNanos = 0;
        double nanosPerByte = 0;
        for (Disk disk : disks) {
            DiskLoad load = disk.reads.load();
            backlogNanos += load.backlog().toNanos();
            nanosPerByte += load.nanosPerByte();
        }
        return new DiskLoad(Duration.ofNanos(backlogNanos / disks.size()), nanosPerByte / disks.size());
    }

    /** See {@link DiskScheduler#hasFallenBehind}. */
    public boolean hasAnyFallenBehind() {
        return inService.stream().anyMatch(disk -> disk.reads.hasFallenBehind());
    }

    Disk main() {
        return main;
    }

    List<Disk> inService() {
        return inService;
    }

    /** It touches no disk. */
    List<Disk> rankedFor(Ticket file) {
        List<Disk> disks = inService;
        return disks.size() == 1
                ? disks
                : disks.stream()
                        .sorted(Comparator.comparingDouble(disk -> disk.drawFor(file)))
                        .toList();
    }

    /** Goes round twice, since a file may move to a disk that has just been looked at. It is there before it leaves the other. */
    List<Disk> searchOrderFor(Ticket file) {
        List<Disk> ranked = rankedFor(file);
        return ranked.size() == 1
                ? ranked
                : Collections.nCopies(2, ranked).stream().flatMap(List::stream).toList();
    }

    /** The disk that has the sealed file, or else the first in its ranking. */
    Disk holding(Ticket file) {
        return find(file, BlobFolders::pathOf).orElseGet(() -> rankedFor(file).getFirst());
    }

    /** The disk that has chunks of the file, or else the one that should get them. */
    Disk receiving(Ticket file) {
        return find(file, BlobFolders::chunksOf).orElseGet(() -> forNew(file));
    }

    /** A disk that comes back, or a move that was cut short, leaves a file on several disks. Only the first is ever read. */
    Stream<Disk> copiesBehindTheFirst(Ticket file) {
        return rankedFor(file).stream()
                .filter(disk -> disk.has(disk.folders.pathOf(file)))
                .skip(1);
    }

    private Optional<Disk> find(Ticket file, BiFunction<BlobFolders, Ticket, Path> path) {
        List<Disk> order = searchOrderFor(file);
        return order.stream()
                .filter(disk -> order.size() == 1 || disk.has(path.apply(disk.folders, file)))
                .findFirst();
    }

    Disk forNew(Ticket file) {
        List<Disk> ranked = rankedFor(file);
        return ranked.stream()
                .filter(disk -> ranked.size() == 1 || disk.hasMargins(1))
                .findFirst()
                .orElseGet(() -> Collections.max(ranked, Comparator.comparingLong(Disk::spareBytes)));
    }

    /** Where a file that is on {@code current} should be. Another disk needs more room to get it, so that none goes to and fro. */
    Disk bestFor(Ticket file, Disk current) {
        return rankedFor(file).stream()
                .filter(disk -> disk.hasMargins(disk.equals(current) ? 1 : 2))
                .findFirst()
                .orElse(current);
    }
}
