package dev.driftwood.replication.ratis;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.apache.ratis.protocol.RaftPeerId;
import org.apache.ratis.server.storage.RaftStorageMetadata;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class VoteFileTest {
    private static final RaftStorageMetadata OLD = RaftStorageMetadata.valueOf(9, RaftPeerId.valueOf("s1"));
    private static final RaftStorageMetadata NEW = RaftStorageMetadata.valueOf(10, RaftPeerId.valueOf("s22"));

    @TempDir
    Path folder;

    @Test
    void aSaveThatIsCutOffAnywhereLeavesTheOldVoteOrTheNewOneInBothCopies() throws IOException {
        byte[] before = fileWith(OLD);
        byte[] after = fileWith(NEW);
        for (int written = 0; written < after.length; written++) {
            if (before[written] != after[written]) {
                byte[] torn = before.clone();
                System.arraycopy(after, 0, torn, 0, written);
                Files.write(path(), torn);

                boolean isFirstWhole = written >= after.length / 2;
                assertThat(open().getMetadata()).isEqualTo(isFirstWhole ? NEW : OLD);
                assertThat(path()).hasBinaryContent(isFirstWhole ? after : before);
            }
        }
    }

    /** Witnesses may have heard of the earlier vote, and would take a disk that fell back beyond it for an old copy. */
    @Test
    void aSaveThatFollowsAHalfSavedOneCannotLoseBoth() throws IOException {
        VoteFile.create(path());
        VoteFile file = open();
        file.persist(OLD);
        file.persist(NEW);

        byte[] torn = Files.readAllBytes(path());
        torn[5] ^= 1;
        Files.write(path(), torn);

        assertThat(open().getMetadata()).isEqualTo(OLD);
    }

    @Test
    void damageToOneCopyForgetsNoVote() throws IOException {
        byte[] whole = fileWith(NEW);
        for (int at : new int[] {5, 100, whole.length / 2 + 5}) {
            byte[] rotten = whole.clone();
            rotten[at] ^= 1;
            Files.write(path(), rotten);

            assertThat(open().getMetadata()).isEqualTo(NEW);
            assertThat(path()).hasBinaryContent(whole);
        }
    }

    private byte[] fileWith(RaftStorageMetadata vote) throws IOException {
        VoteFile.create(path());
        VoteFile file = open();
        file.persist(vote);
        file.finishSaving();
        return Files.readAllBytes(path());
    }

    private VoteFile open() throws IOException {
        return new VoteFile(path(), () -> {});
    }

    private Path path() {
        return folder.resolve("raft-meta");
    }
}
