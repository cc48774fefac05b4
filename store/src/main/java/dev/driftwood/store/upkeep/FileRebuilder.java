package dev.driftwood.store.upkeep;

import static dev.driftwood.store.file.ChecksummedBlobFormat.BLOCK_BYTES;

import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.replication.map.Member;
import dev.driftwood.store.file.BlobStore;
import dev.driftwood.store.file.BlockChecksums;
import dev.driftwood.store.file.PartialFile;
import dev.driftwood.store.meter.StoreCounter;
import dev.driftwood.store.peer.ChunkFetcher;
import dev.driftwood.store.peer.FileService;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.wire.StoredFile;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;

/**
 * Rebuilds one file on this node. Each chunk comes from the local copy if it is sound there, so a flipped bit costs one
 * chunk of traffic. A chunk that nobody has whole is put together block by block, so copies that are all damaged in
 * different blocks still make a whole. A file that can gain no block is left as it is. Thread-safe.
 */
final class FileRebuilder {
    private static final Duration CHUNK_PATIENCE = Duration.ofSeconds(30);

    private final ShardClient shards;
    private final BlobStore shelf;
    private final ChunkFetcher puller;
    private final ByteRateLimiter throttle;
    private final RepairFetchLimiter window = new RepairFetchLimiter(MonotonicClock.SYSTEM::nanos);
    private final Counter files;
    private final Counter bytes;

    FileRebuilder(StoreMaintenance.Node node, ChunkFetcher puller, MeterRegistry meters) {
        this.shards = node.shards();
        this.shelf = node.shelf();
        this.puller = puller;
        this.throttle = new ByteRateLimiter(node.settings()::repairBytesPerSecond);
        this.files = StoreCounter.REPAIRED_FILES.in(meters);
        this.bytes = StoreCounter.REPAIRED_BYTES.in(meters);
    }

    /** Unless the file is whole, all of it that could be had is here. */
    enum Outcome {
        WHOLE,
        /** No voter has the rest, but another node may, or a disk that is out of service. */
        UNDECIDED,
        LOST
    }

    /** A file is {@link Outcome#LOST} only as far as these know. */
    Set<NodeId> searchedNodes() {
        return puller.searched().stream().map(Member::id).collect(Collectors.toSet());
    }

    /** For a file that no voter has whole. A node that has left the shard may, or one that a revival has passed over. */
    Outcome fetchFromAnyNode(StoredFile file, Set<NodeId> voters) throws InterruptedException {
        ChunkFetcher.Search search = puller.searchBeyond(voters, file);
        try {
            if (!search.holders().isEmpty() && fetch(file, voters, search.holders())) {
                return Outcome.WHOLE;
            }
        } catch (IOException _) {
            return Outcome.UNDECIDED;
        }
        return search.isComplete()
                        && shelf.disks().outOfService() == 0
                        && search.holders().stream().allMatch(puller::isPresent)
                ? Outcome.LOST
                : Outcome.UNDECIDED;
    }

    /**
     * @param offeredBy nodes that have left the shard, and still have a copy
     * @return false if none of these nodes has the file or some block of it, though a majority once had. The
     *     rest of the file is then here
     * @throws IOException if it is still missing or damaged, but may yet be had
     */
    boolean fetch(StoredFile file, Set<NodeId> voters, Set<NodeId> offeredBy) throws IOException, InterruptedException {
        List<NodeId> formerHolders =
                offeredBy.stream().filter(puller::isPresent).toList();
        var asked = new HashSet<>(puller.notGivenUp(voters));
        asked.addAll(formerHolders);
        try {
            if (shelf.confirm(file)) {
                return true;
            }
            if (shelf.has(file) && lacksOnlyLostBlocks(file, asked, formerHolders)) {
                shelf.makeDurable(file);
                return false;
            }
            return rebuild(file, asked, formerHolders);
        } catch (IOException failure) {
            if (puller.isAbsentFrom(asked, file)) {
                return false;
            }
            throw failure;
        }
    }

    /**
     * Whether the copy here has damaged blocks, and all of them are lost. It writes nothing.
     *
     * @throws IOException if nobody gives a block that is not known to be lost
     */
    private boolean lacksOnlyLostBlocks(StoredFile file, Set<NodeId> asked, List<NodeId> formerHolders)
            throws IOException, InterruptedException {
        boolean lacksAny = false;
        for (long chunk = 0; chunk < file.getSize(); chunk += FileService.CHUNK_BYTES) {
            BitSet damaged;
            try {
                damaged = shelf.unsoundBlocks(file, chunk, Math.min(FileService.CHUNK_BYTES, file.getSize() - chunk));
            } catch (IOException _) {
                return false;
            }
            for (int block : damaged.stream().toArray()) {
                long at = chunk + (long) block * BLOCK_BYTES;
                int length = (int) Math.min(BLOCK_BYTES, file.getSize() - at);
                if (ask(file, at, length, formerHolders).isPresent()) {
                    return false;
                }
                if (!puller.isLostOn(asked, file, at, length)) {
                    throw notGiven(at);
                }
                lacksAny = true;
            }
            shards.noteHeadway(0);
        }
        return lacksAny;
    }

    private static IOException notGiven(long offset) {
        return new IOException("no other holder gave a sound copy of the bytes at " + offset);
    }

    private boolean rebuild(StoredFile file, Set<NodeId> asked, List<NodeId> formerHolders)
            throws IOException, InterruptedException {

        ByteBuffer part = ByteBuffer.allocate(FileService.CHUNK_BYTES);
        BlockChecksums sums = new BlockChecksums(file.getTicket());
        boolean hasRemains = !shelf.isAbsent(file);
        boolean isWhole = true;
        long blockByBlockUntil = 0;
        try (PartialFile draft = shelf.draftInBackground(file.getTicket())) {
            draft.demandRoom(file.getSize());
            for (long at = 0; at < file.getSize(); at = sums.size()) {
                int most = at < blockByBlockUntil ? BLOCK_BYTES : FileService.CHUNK_BYTES;
                int length = (int) Math.min(most, file.getSize() - at);
                part.clear().limit(length);
                if ((hasRemains && salvage(file, at, part)) || pull(file, at, part, formerHolders)) {
                    sums.add(part.flip());
                } else if (length > BLOCK_BYTES) {
                    blockByBlockUntil = at + length;
                    continue;
                } else if (puller.isLostOn(asked, file, at, length) && !puller.isAbsentFrom(asked, file)) {
                    isWhole = false;
                    keepWhatIsLeft(file, at, part, sums);
                } else {
                    throw notGiven(at);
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

    /** The damaged bytes of a lost block stay as they are, since a person may still make something of them. */
    private void keepWhatIsLeft(StoredFile file, long offset, ByteBuffer into, BlockChecksums sums) {
        try {
            sums.addDamagedBlock(into.remaining(), shelf.openInBackground(file).readDamagedBlock(offset, into));
        } catch (IOException _) {
            sums.addLostBlock(into.put(new byte[into.remaining()]).flip());
        }
    }

    private boolean salvage(StoredFile file, long offset, ByteBuffer into) {
        try {
            shelf.openInBackground(file).read(offset, into);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private boolean pull(StoredFile file, long offset, ByteBuffer into, List<NodeId> formerHolders)
            throws InterruptedException {
        int length = into.remaining();
        Optional<ByteBuffer> pulled = ask(file, offset, length, formerHolders);
        pulled.ifPresent(into::put);
        bytes.increment(pulled.isPresent() ? length : 0);
        return pulled.isPresent();
    }

    private Optional<ByteBuffer> ask(StoredFile file, long offset, int length, List<NodeId> formerHolders)
            throws InterruptedException {
        throttle.take(length);
        Optional<ByteBuffer> pulled = Optional.empty();
        long began = window.begin();
        try {
            pulled = puller.pullInBackground(file, offset, length, formerHolders, Deadline.after(CHUNK_PATIENCE));
            return pulled;
        } finally {
            window.end(began, pulled.isPresent() ? length : 0);
        }
    }
}
