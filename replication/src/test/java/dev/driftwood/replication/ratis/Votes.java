package dev.driftwood.replication.ratis;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.server.storage.RaftStorageMetadata;

/** Lets tests in other packages change the vote of a replica whose node is stopped. */
public final class Votes {
    private Votes() {}

    /** Leaves the replica's folder as if it had stood in that term, and nobody had heard. */
    public static void raiseTerm(Path folder, long term) throws IOException {
        try (var files = Files.walk(folder)) {
            Path vote =
                    files.filter(file -> file.endsWith("raft-meta")).findAny().orElseThrow();
            new VoteFile(vote, () -> {}).persist(RaftStorageMetadata.valueOf(term, null));
        }
    }
}
