package dev.driftwood.replication.ratis;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.LossyDisk;
import dev.driftwood.replication.map.GroupId;
import dev.driftwood.replication.state.ReplicaDatabase;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RaftLogFolderTest {
    @Test
    void aLogIsOpenedFromWhatItsDiskHoldsAndNotFromThePageCache(@TempDir Path folder) throws Exception {
        try (var disk = new LossyDisk(folder)) {
            var log = new RaftLogFolder(GroupId.MAP, disk.root().resolve("group"));
            log.format();
            byte[] unsynced = "the sync of this segment failed".getBytes(UTF_8);
            Path segment = Files.write(log.voteFile().resolveSibling("log_inprogress_0"), unsynced);
            disk.lose(segment, unsynced);

            var _ = log.survey(ReplicaDatabase.NOTHING_APPLIED);

            assertThat(segment).hasBinaryContent(new byte[unsynced.length]);
        }
    }
}
