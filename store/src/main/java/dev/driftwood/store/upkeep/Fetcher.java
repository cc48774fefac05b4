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
    private final Throttle throttle;
    private final Counter files;
    private final Counter bytes;

    Fetcher(Upkeep.Node node, Puller puller, MeterRegistry meters) {
        this.shards = node.shards();
        this.shelf = node.shelf();
        this.puller = puller;
        this.throttle = new Throttle(node.settings().repairBytesPerSecond());
        this.files = Count.REPAIRED_FILES.in(meters);
        this.bytes = Count.REPAIRED_BYTES.in(meters);
    }

    /**
     * @param offeredBy nodes that have left the shard, and still have a copy
     * @return false if the file or a block of it is lost: none of the {@code voters} has it, though a majority once had. The
     *     rest of the file is then here
     * @throws IOException if it is still missing or damaged, but may yet be had
     */
    boolean fetch(StoredFile file, Set<NodeId> voters, Set<NodeId> offeredBy) throws IOException, InterruptedException {
        List<NodeId> formerHolders =
                offeredBy.stream().filter(puller::isPresent).toList();
        var asked = new HashSet<>(puller.notGivenUp(voters));
        asked.addAll(formerHolders);
        try {
            return shelf.confirm(file) || rebuild(file, asked, formerHolders);
        } catch (IOException failure) {
            if (puller.isAbsentFrom(asked, file)) {
                return false;
            }
            throw failure;
        }
    }

    private boolean rebuild(StoredFile file, Set<NodeId> asked, List<NodeId> formerHolders)
            throws IOException, InterruptedException {
        shelf.space().demand(file.getSize());
        ByteBuffer part = ByteBuffer.allocate(FileService.CHUNK_BYTES);
        BlockSums sums = new BlockSums(file.getTicket());
        boolean isWhole = true;
        long blockByBlockUntil = 0;
        try (Draft draft = shelf.draftInBackground()) {
            for (long at = 0; at < file.getSize(); at = sums.size()) {
                int most = at < blockByBlockUntil ? BLOCK_BYTES : FileService.CHUNK_BYTES;
                int length = (int) Math.min(most, file.getSize() - at);
                if (salvage(file, at, part.clear().limit(length)) || pull(file, at, part, formerHolders)) {
                    sums.add(part.flip());
                } else if (length > BLOCK_BYTES) {
                    blockByBlockUntil = at + length;
                    continue;
                } else if (puller.isLostOn(asked, file, at, length) && !puller.isAbsentFrom(asked, file)) {
                    isWhole = false;
                    keepWhatIsLeft(file, at, part, sums);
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

    /** The damaged bytes of a lost block stay as they are, since a person may still make something of them. */
    private void keepWhatIsLeft(StoredFile file, long offset, ByteBuffer into, BlockSums sums) {
        try (CheckedFile damaged = shelf.openInBackground(file)) {
            sums.addDamagedBlock(into.remaining(), damaged.readDamagedBlock(offset, into));
        } catch (IOException _) {
            sums.addLostBlock(into.put(new byte[into.remaining()]).flip());
        }
    }

    private boolean salvage(StoredFile file, long offset, ByteBuffer into) {
        try (CheckedFile damaged = shelf.openInBackground(file)) {
            damaged.read(offset, into);
            return true;
        } catch (IOException _) {
            return false;
        }
    }

    private boolean pull(StoredFile file, long offset, ByteBuffer into, List<NodeId> formerHolders)
            throws InterruptedException {
        int length = into.remaining();
        throttle.take(length);
        Optional<ByteBuffer> pulled =
                puller.pullInBackground(file, offset, length, formerHolders, Deadline.after(CHUNK_PATIENCE));
        pulled.ifPresent(into::put);
        bytes.increment(pulled.isPresent() ? length : 0);
        return pulled.isPresent();
    }
}
