package dev.driftwood.store.file;

import dev.driftwood.store.wire.StoredFile;
import dev.driftwood.store.wire.Ticket;
import java.io.IOException;
import java.nio.file.Files;
import java.util.List;

/** Moves files between a node's disks. A copy is deleted only once another has passed its checksums and is durable. Thread-safe. */
record FileMover(BlobStore store, DiskSet disks) {
    void rebalance(StoredFile file) throws IOException {
        Ticket ticket = file.getTicket();
        Disk from = disks.holding(ticket);
        Disk to = disks.bestFor(ticket, from);
        if (!to.equals(from)) {
            move(file, to);
        } else if (disks.copiesBehindTheFirst(ticket).findAny().isPresent()) {
            store.underSealLock(ticket, () -> deleteSpareCopies(file));
        }
    }

    private void move(StoredFile file, Disk to) throws IOException {
        try (var draft = new PartialFile(to, to.syncs.inBackground())) {
            store.openInBackground(file).copyTo(draft);
            to.calls.run(() -> WrittenFileVerifier.verify(to.writers, draft.path(), file, () -> {}));
            store.underSealLock(file.getTicket(), () -> store.place(file, to, draft.path(), draft.syncs()));
        }
    }

    private void deleteSpareCopies(StoredFile file) throws IOException {
        long changes = disks.changes();
        List<Disk> spare = disks.copiesBehindTheFirst(file.getTicket()).toList();
        // If the first copy has gone meanwhile, it is one of the others that has passed.
        if (store.confirm(file) && !spare.contains(disks.holding(file.getTicket())) && changes == disks.changes()) {
            for (Disk disk : spare) {
                disk.calls.run(() -> Files.deleteIfExists(disk.folders.pathOf(file.getTicket())));
            }
        }
    }
}
