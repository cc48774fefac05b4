package dev.driftwood.store.upkeep;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.net.identity.NodeId;
import dev.driftwood.net.transport.CallFailed;
import dev.driftwood.net.transport.Rpc;
import dev.driftwood.net.transport.TrafficClass;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.file.ChecksummedBlobFormat;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.peer.ChunkFetcher;
import dev.driftwood.store.wire.LackingBlocks;
import dev.driftwood.store.wire.OfferRange;
import dev.driftwood.store.wire.StoredFile;
import dev.driftwood.store.wire.Ticket;
import java.io.IOException;
import java.time.Duration;
import java.util.BitSet;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.stream.Gatherers;

/**
 * Keeps a node that has left a shard from deleting the last sound copy of a block. It offers each file to the voters, who read
 * their own copies, say which blocks they lack, and fetch those from it. Thread-safe.
 *
 * <p><b>Why it is safe.</b> A file may go only if no version names it, or if a voter has just read each block that is sound
 * here. That voter obeys the same rule when it leaves. Nothing is remembered between offers, so neither a restart nor any
 * number of moves can lose anything.
 *
 * @param onLack is told of a file that this voter should fetch, and of the node that has offered it
 */
record LastCopyHandoff(
        StoreMaintenance.Node node, Transport transport, ChunkFetcher puller, BiConsumer<StoredFile, NodeId> onLack) {
    private static final Rpc<OfferRange, LackingBlocks> OFFER =
            Rpc.of("file.offer", TrafficClass.BULK, OfferRange.parser(), LackingBlocks.parser());

    /** A voter reads this much for one call, so that even a slow disk answers in time. */
    private static final int RANGE_BYTES = 4 << 20;

    private static final int OFFERS_AT_ONCE = 8;
    private static final Duration PATIENCE = Duration.ofSeconds(30);
    private static final Duration QUERY_PATIENCE = Duration.ofSeconds(5);

    void serve() {
        transport.serve(OFFER, (range, caller) -> consider(range, caller.node()));
    }

    /** Those of the files that their shards, which have left this node, can do without. It stops asking once told to. */
    List<Ticket> spareAmong(List<Ticket> files, Function<Ticket, Set<NodeId>> voters, BooleanSupplier shouldStop) {
        return files.stream()
                .gather(Gatherers.mapConcurrent(
                        OFFERS_AT_ONCE,
                        file -> Optional.of(file)
                                .filter(_ -> !shouldStop.getAsBoolean() && isSpare(file, voters.apply(file)))))
                .flatMap(Optional::stream)
                .toList();
    }

    private boolean isSpare(Ticket ticket, Set<NodeId> voters) {
        try {
            Optional<StoredFile> named = node.shards().fileNamed(ticket, Deadline.after(QUERY_PATIENCE));
            return named.isEmpty() || isSpare(named.get(), voters);
        } catch (IOException | StoreException.Unavailable _) {
            return false;
        }
    }

    private boolean isSpare(StoredFile file, Set<NodeId> voters) throws IOException {
        // The order differs from file to file, so that the voters share the reading.
        List<NodeId> asked = voters.stream()
                .filter(puller::isPresent)
                .sorted(Comparator.comparingLong(
                        voter -> voter.disk() ^ file.getTicket().getNonce()))
                .toList();
        for (long at = 0; at < file.getSize(); at += RANGE_BYTES) {
            int length = lengthAt(file, at);
            BitSet lacking = ChecksummedBlobFormat.allBlocksOf(length);
            var range = OfferRange.newBuilder().setFile(file).setOffset(at).build();
            for (NodeId voter : asked) {
                if (!lacking.isEmpty()) {
                    offer(range, voter).ifPresent(lacking::and);
                }
            }
            if (!lacking.isEmpty()) {
                lacking.andNot(node.shelf().unsoundBlocks(file, at, length));
            }
            if (!lacking.isEmpty()) {
                return false;
            }
        }
        return true;
    }

    private Optional<BitSet> offer(OfferRange range, NodeId voter) {
        try {
            LackingBlocks reply = transport.call(voter, OFFER, range, Deadline.after(PATIENCE));
            return Optional.of(BitSet.valueOf(reply.getBits().toByteArray()));
        } catch (CallFailed _) {
            return Optional.empty();
        }
    }

    private LackingBlocks consider(OfferRange range, NodeId formerHolder) throws CallFailed.Refused {
        StoredFile file = range.getFile();
        long offset = range.getOffset();
        if (offset < 0 || offset >= file.getSize() || offset % RANGE_BYTES != 0) {
            throw new CallFailed.Refused("not a range that is offered");
        }
        if (!node.shards().isHere(new KeyHash(file.getTicket().getKeyHash()))) {
            throw new CallFailed.Refused("this node does not hold the file's shard");
        }
        BitSet lacking = unreadableBlocks(file, offset, lengthAt(file, offset));
        if (!lacking.isEmpty()) {
            onLack.accept(file, formerHolder);
        }
        return LackingBlocks.newBuilder()
                .setBits(ByteString.copyFrom(lacking.toByteArray()))
                .build();
    }

    private BitSet unreadableBlocks(StoredFile file, long offset, int length) {
        try {
            return node.shelf().blocksToAskFor(file, offset, length);
        } catch (IOException _) {
            return ChecksummedBlobFormat.allBlocksOf(length);
        }
    }

    private static int lengthAt(StoredFile file, long offset) {
        return (int) Math.min(RANGE_BYTES, file.getSize() - offset);
    }
}
