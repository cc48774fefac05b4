package dev.driftwood.replication.ratis.patches;

import static dev.driftwood.replication.ratis.patches.RatisInternals.field;
import static dev.driftwood.replication.ratis.patches.RatisInternals.read;

import java.lang.reflect.Field;
import java.util.concurrent.atomic.AtomicReference;
import org.apache.ratis.server.storage.RaftStorage;
import org.apache.ratis.server.storage.RaftStorageImpl;
import org.apache.ratis.server.storage.RaftStorageMetadataFile;

/** Ratis 3.3.0 puts a new file of votes in the old one's place even if writing it has failed. This has it use ours. */
public final class LostVotePatch {
    private static final Field HOLDER = field(RaftStorageImpl.class, "metaFile");
    private static final Field FILE = field(HOLDER.getType(), "ref");

    private LostVotePatch() {}

    /** Call it once Ratis has opened the storage, and before it has saved anything. */
    @SuppressWarnings("unchecked")
    public static void replaceVoteFile(RaftStorage storage, RaftStorageMetadataFile votes) {
        ((AtomicReference<Object>) read(FILE, read(HOLDER, storage))).set(votes);
    }
}
