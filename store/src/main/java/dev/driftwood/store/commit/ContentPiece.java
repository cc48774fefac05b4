package dev.driftwood.store.commit;

import com.google.protobuf.ByteString;

/** A stretch of a write's content. */
public sealed interface ContentPiece {
    long size();

    record Bytes(ByteString bytes) implements ContentPiece {
        @Override
        public long size() {
            return bytes.size();
        }
    }

    /**
     * A file that a majority has synced, and that no version names yet. It is kept for {@code store.upload_life}.
     *
     * @param ticket is opaque, and good on any node
     */
    record Uploaded(ByteString ticket, long size) implements ContentPiece {}
}
