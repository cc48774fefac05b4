package dev.driftwood.store.write;

import static dev.driftwood.store.shard.ObjectMachine.MAX_INLINE_BYTES;
import static java.util.stream.Collectors.groupingBy;
import static java.util.stream.Collectors.mapping;
import static java.util.stream.Collectors.toList;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.map.KeyHash;
import dev.driftwood.store.commit.Change;
import dev.driftwood.store.commit.ContentPiece;
import dev.driftwood.store.commit.KeyEdit;
import dev.driftwood.store.commit.WriteEncoder;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.read.ObjectReader;
import dev.driftwood.store.shard.ContentReferences;
import dev.driftwood.store.shard.RowDecoder;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Content;
import dev.driftwood.store.wire.StoredFile;
import dev.driftwood.store.wire.Write;
import dev.driftwood.store.write.BucketGate.Pass;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * Puts each piece of a change where its shard can take it: in the command, or in a file. It keeps no upload open, since a change
 * may be committed from another node than it was uploaded from. A file that the shard refuses is read back and uploaded anew.
 */
public final class UploadingEncoder implements WriteEncoder {
    private final ObjectWriter writer;
    private final UploadResources node;
    private final BucketGate buckets;
    private final Function<StoredFile, ObjectReader> files;

    public UploadingEncoder(
            ObjectWriter writer, UploadResources node, BucketGate buckets, Function<StoredFile, ObjectReader> files) {
        this.writer = writer;
        this.node = node;
        this.buckets = buckets;
        this.files = files;
    }

    public ContentPiece.Uploaded upload(ObjectName name, ByteString bytes, Deadline deadline) {
        Content file = upload(name.hash(), WriteCommands.inline(bytes).build(), deadline);
        return new ContentPiece.Uploaded(file.toByteString(), bytes.size());
    }

    public void read(ContentPiece.Uploaded piece, long offset, ByteBuffer into, Deadline deadline) {
        try (ObjectReader reader =
                files.apply(RowDecoder.parse(piece.ticket(), Content.parser()).getFile())) {
            reader.read(offset, into, deadline);
        }
    }

    @Override
    public Encoded encode(Change change, List<Long> causes, Deadline deadline) {
        return forAllOf(List.of(change), deadline).encode(change, causes, deadline);
    }

    @Override
    public WriteEncoder forAllOf(List<Change> changes, Deadline deadline) {
        Map<String, Pass> passes = new HashMap<>();
        changes.stream()
                .filter(change -> !(change.edit() instanceof KeyEdit.None))
                .map(Change::name)
                .collect(groupingBy(ObjectName::bucket, mapping(ObjectName::toString, toList())))
                .forEach((bucket, names) -> buckets.admit(bucket, deadline)
                        .ifPresent(pass -> passes.put(bucket, new SharedWritePermit(pass, names))));
        return (change, causes, itsDeadline) -> encode(
                change, causes, Optional.ofNullable(passes.get(change.name().bucket())), itsDeadline);
    }

    private Encoded encode(Change change, List<Long> causes, Optional<Pass> pass, Deadline deadline) {
        var encoded = new EncodedChange(
                change.name().hash(), WriteCommands.change(change, causes, writer.dateFor(change.name(), deadline)));
        if (!(change.edit() instanceof KeyEdit.None)) {
            writer.notifying(change.name(), encoded.write);
            encoded.admit(pass, deadline);
            encoded.place(deadline);
        }
        return encoded;
    }

    @Override
    public long bucketId(String bucket, Deadline deadline) {
        return buckets.idOf(bucket, deadline);
    }

    private Content upload(KeyHash key, Content source, Deadline deadline) {
        Consumer<ReplicatedUpload> fill = source.hasFile()
                ? upload -> copy(source.getFile(), upload, deadline)
                : upload -> source.getInline().asReadOnlyByteBufferList().forEach(upload::append);
        return writer.upload(key, fill, deadline).setEtag(source.getEtag()).build();
    }

    private void copy(StoredFile file, ReplicatedUpload into, Deadline deadline) {
        ByteBuffer chunk = ByteBuffer.allocate(SpoolFile.stepBytes(node.memory()));
        try (ObjectReader reader = files.apply(file)) {
            while (reader.read(into.size(), chunk.clear(), deadline) > 0) {
                into.append(chunk.flip());
            }
        }
    }

    private final class EncodedChange implements Encoded {
        private final KeyHash key;
        private final Write.Builder write;

        /** The pieces as they came, in the order of those in the write. */
        private final List<Content> sources;

        private Optional<Pass> pass = Optional.empty();

        EncodedChange(KeyHash key, Write.Builder write) {
            this.key = key;
            this.write = write;
            this.sources = ContentReferences.piecesOf(write);
        }

        @Override
        public Write.Builder write() {
            return write;
        }

        void admit(Optional<Pass> latest, Deadline deadline) {
            pass = latest;
            RetryingCommit.show(pass, write, deadline);
        }

        void place(Deadline deadline) {
            var inlineBytes = new AtomicLong();
            uploadWhere(
                    piece -> piece.hasFile()
                            ? piece.getFile().getTicket().getKeyHash() != key.value()
                            : inlineBytes.addAndGet(piece.getInline().size()) > MAX_INLINE_BYTES,
                    deadline);
            if (write.hasPut()) {
                writer.deduplicator().abbreviate(node.shards().of(key), write.getPutBuilder());
            }
        }

        @Override
        public void adaptTo(Applied refusal, Deadline deadline) {
            if (refusal.hasUnfencedEra()) {
                RetryingCommit.restoreFences(node, key, refusal.getUnfencedEra(), pass.orElseThrow(), () -> deadline);
                return;
            }
            switch (refusal.getRefusal()) {
                case FENCED -> admit(pass.orElseThrow().renew(deadline), deadline);
                case ROSTER_RETIRED, UPLOAD_RETIRED -> uploadWhere(Content::hasFile, deadline);
                case NO_ROOM_INLINE -> uploadWhere(piece -> !piece.hasFile(), deadline);
                case NO_ROOM ->
                    throw new StoreException.DiskFull(
                            "the disks of " + node.shards().of(key) + " are full");
                case BYTES_UNKNOWN ->
                    write.getPutBuilder()
                            .getSharedBuilder()
                            .setBytes(sources.getFirst().getInline());
                case TICKET_RETIRED, PART_GONE, REFUSAL_UNSPECIFIED, UNRECOGNIZED ->
                    throw new IllegalStateException("a change cannot be refused as " + refusal.getRefusal());
            }
        }

        private void uploadWhere(Predicate<Content> isMisplaced, Deadline deadline) {
            List<Content> pieces = new ArrayList<>(ContentReferences.piecesOf(write));
            for (int i = 0; i < pieces.size(); i++) {
                if (isMisplaced.test(pieces.get(i))) {
                    pieces.set(i, upload(key, sources.get(i), deadline));
                    ContentReferences.setPieces(write, pieces);
                }
            }
        }
    }
}
