package dev.driftwood.invocation;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.store.commit.Change;
import dev.driftwood.store.commit.ContentPiece;
import dev.driftwood.store.commit.KeyEdit;
import dev.driftwood.store.commit.WriteEncoder;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.shard.WriteCommands;
import dev.driftwood.store.wire.Applied;
import dev.driftwood.store.wire.Changes;
import dev.driftwood.store.wire.Write;
import java.time.Instant;
import java.util.List;
import java.util.Optional;

/** Encodes changes for a store that has no buckets and no files. */
public final class InlineEncoder implements WriteEncoder {
    public static Change append(String key, String text) {
        return new Change(ObjectName.parse(key), Optional.empty(), new KeyEdit.Append(piecesOf(text)), 0);
    }

    public static List<ContentPiece> piecesOf(String text) {
        return List.of(new ContentPiece.Bytes(ByteString.copyFromUtf8(text)));
    }

    /** For the entry that ends an invocation. */
    public static ByteString commandFor(Change change) {
        return Changes.newBuilder()
                .addWrites(WriteCommands.change(change, List.of(), Instant.EPOCH))
                .build()
                .toByteString();
    }

    @Override
    public Encoded encode(Change change, List<Long> causes, Deadline deadline) {
        Write.Builder write = WriteCommands.change(change, causes, Instant.EPOCH);
        return new Encoded() {
            @Override
            public Write.Builder write() {
                return write;
            }

            @Override
            public void adaptTo(Applied refusal, Deadline later) {
                throw new StoreException.DiskFull("refused as " + refusal.getRefusal());
            }
        };
    }
}
