package dev.driftwood.store.file;

import dev.driftwood.base.Deadline;
import dev.driftwood.store.wire.StoredFile;
import dev.driftwood.store.wire.Ticket;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongSupplier;
import java.util.stream.Stream;

/** Opens a {@link BlobStore}'s files, so that each is read through the queue of the disk that has it. Thread-safe. */
record BlobReaders(DiskSet disks, BufferPool pool, LongAdder bytesRead) {
    /** It touches no disk. */
    ChecksumVerifyingFile open(StoredFile file, LongSupplier since) {
        Ticket ticket = file.getTicket();
        Disk first = disks.rankedFor(ticket).getFirst();
        return new ChecksumVerifyingFile(first.folders.pathOf(ticket), file, loaderOf(ticket, first), since);
    }

    UncachedFile openUncached(StoredFile file, LongSupplier since) {
        Ticket ticket = file.getTicket();
        Disk disk = disks.holding(ticket);
        return new UncachedFile(disk.folders.pathOf(ticket), file, loaderOf(ticket, disk), since);
    }

    /** For a draft or a cached copy, which can be on no other disk. */
    FrameLoader loaderOn(Disk disk) {
        return new FrameLoader(
                pool, disk.reads, bytesRead, Collections::emptyIterator, disk.calls::patience, DirectFile::new);
    }

    long backgroundSince() {
        return disks.main().reads.backgroundSince();
    }

    /** The next reader goes to the disk. */
    void forget(Ticket file) {
        disks.inService().forEach(disk -> pool.forget(disk.folders.pathOf(file)));
    }

    private FrameLoader loaderOf(Ticket file, Disk expected) {
        List<Disk> searched =
                Stream.concat(Stream.of(expected), disks.inService().stream()).toList();
        return new FrameLoader(
                pool,
                expected.reads,
                bytesRead,
                () -> disks.searchOrderFor(file).stream()
                        .map(disk -> new FrameLoader.Place(disk.reads, disk.folders.pathOf(file)))
                        .iterator(),
                () -> searched.stream()
                        .map(disk -> disk.calls.patience())
                        .min(Comparator.comparing(Deadline::remaining))
                        .orElseThrow(),
                DirectFile::new);
    }
}
