package dev.driftwood.store.upkeep;

import static dev.driftwood.store.file.FileFormat.BLOCK_BYTES;

import dev.driftwood.cluster.Deadline;
import dev.driftwood.cluster.identity.NodeId;
import dev.driftwood.store.file.BlockSums;
import dev.driftwood.store.file.CheckedFile;
import dev.driftwood.store.file.Draft;
import dev.driftwood.store.file.Shelf;
import dev.driftwood.store.meter.Count;
import dev.driftwood.store.peer.FileService;
import dev.driftwood.store.peer.Puller;
import dev.driftwood.store.peer.Shards;
import dev.driftwood.store.wire.StoredFile;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Rebuilds one file on this node. Each chunk comes from the local copy if it is sound there, so a flipped bit costs one
 * chunk of traffic. A chunk that nobody has whole is put together block by block, so copies that are all damaged in
 * different blocks still make a whole. Thread-safe.
 */
final class Fetcher {
    private static final Duration CHUNK_PATIENCE = Duration.ofSeconds(30);

    private final Shards shards;
    private final Shelf shelf;
    private final Puller puller;
    private final UnheardVoters unheard;
    private final Throttle throttle;
    private final Counter files;
    private final Counter bytes;

    Fetcher(Upkeep.Node node, Puller puller, UnheardVoters unheard, MeterRegistry meters) {
        this.shards = node.shards();
        this.shelf = node.shelf();
        this.puller = puller;
        this.unheard = unheard;
        this.throttle = new Throttle(node.settings().repairBytesPerSecond());
        this.files = Count.REPAIRED_FILES.in(meters);
        this.bytes = Count.REPAIRED_BYTES.in(meters);
    }

    /**
     * @return false if the file or a block of it is lost: none of the {@code voters} has it, though a majority once had. The
     *     rest of the file is then here
     * @throws IOException if it is still missing or damaged, but may yet be had
     */
    boolean fetch(StoredFile file, Set<NodeId> voters) throws IOException, InterruptedException {
        List<NodeId> returned =
                unheard.of(file).stream().filter(puller::isPresent).toList();
        var asked = new HashSet<>(puller.notGivenUp(voters));
        asked.addAll(returned);
        if (fetchFrom(asked, returned, file)) {
            forget(file);
            return true;
        }
        for (NodeId voter : voters) {
            if (!asked.contains(voter)) {
                unheard.add(voter, file);
            }
        }
        for (NodeId voter : returned) {
            unheard.remove(voter, file);
        }
        return false;
    }

    /** The files that were done without, and that a voter who has since returned may have. */
    List<StoredFile> worthAnotherTry() throws IOException {
        var found = new ArrayList<StoredFile>();
        for (NodeId voter : unheard.all()) {
            if (puller.isPresent(voter)) {
                found.addAll(unheard.filesOf(voter));
            }
        }
        return found;
    }

    /** Says that nobody need be asked for the file any more. */
    void forget(StoredFile file) throws IOException {
        for (NodeId voter : unheard.of(file)) {
            unheard.remove(voter, file);
        }
    }

    private boolean fetchFrom(Set<NodeId> asked, List<NodeId> returned, StoredFile file)
            throws IOException, InterruptedException {
        try {
            return shelf.confirm(file) || rebuild(file, asked, returned);
        } catch (IOException failure) {
            if (puller.isAbsentFrom(asked, file)) {
                return false;
            }
            throw failure;
        }
    }

    private boolean rebuild(StoredFile file, Set<NodeId> asked, List<NodeId> returned)
            throws IOException, InterruptedException {
        shelf.space().demand(file.getSize());
        ByteBuffer part = ByteBuffer.allocate(FileService.CHUNK_BYTES);
        BlockSums sums = new BlockSums(file.getTicket());
        boolean isWhole = true;
        long blockByBlockUntil = 0;
        try (Draft draft = shelf.draft()) {
            for (long at = 0; at < file.getSize(); at = sums.size()) {
                int most = at < blockByBlockUntil ? BLOCK_BYTES : FileService.CHUNK_BYTES;
                int length = (int) Math.min(most, file.getSize() - at);
                if (salvage(file, at, part.clear().limit(length)) || pull(file, at, part, returned)) {
                    sums.add(part.flip());
                } else if (length > BLOCK_BYTES) {
                    blockByBlockUntil = at + length;
                    continue;
                } else if (puller.isLostOn(asked, file, at, length) && !puller.isAbsentFrom(asked, file)) {
                    isWhole = false;
                    sums.addLostBlock(part.put(new byte[length]).flip());
                } else {
                    throw new IOException("no other holder gave a sound copy of the bytes at " + at);
                }
                draft.append(part);
                draft.syncIfDue(at, length);
                shards.noteHeadway(0);
            }
            draft.append(sums.trailer());
            shards.noteHeadway(file.getSize());
            if (isWhole) {
                shelf.seal(file, draft);
                files.increment();
            } else {
                shelf.keepRemains(file, draft);
            }
        }
        return isWhole;
    }

    private boolean salvage(StoredFile file, long offset, ByteBuffer into) {
        if (!shelf.has(file)) {
            return false;
        }
        try (CheckedFile damaged = shelf.openInBackground(file)) {
            damaged.read(offset, into);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private boolean pull(StoredFile file, long offset, ByteBuffer into, List<NodeId> returned)
            throws InterruptedException {
        int length = into.remaining();
        throttle.take(length);
        Optional<ByteBuffer> pulled =
                puller.pullInBackground(file, offset, length, returned, Deadline.after(CHUNK_PATIENCE));
        pulled.ifPresent(into::put);
        bytes.increment(pulled.isPresent() ? length : 0);
        return pulled.isPresent();
    }
}
