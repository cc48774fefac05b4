package dev.driftwood.replication.replica;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.replication.state.StateCheckpoint;
import dev.driftwood.replication.wire.SnapshotFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReceivedFilesTest {
    @TempDir
    Path root;

    private ReplicaFolder folder;
    private ReceivedFiles files;
    private SnapshotFile table;

    @BeforeEach
    void describeATable() throws IOException {
        folder = new ReplicaFolder(new ShardId(1), root);
        files = new ReceivedFiles(folder, false);
        Files.createDirectory(folder.incoming());
        Files.createDirectory(folder.state());
        table = SnapshotFile.newBuilder()
                .setName("7.sst")
                .setSize(4)
                .setSha256(StateCheckpoint.sha256Of(Files.writeString(root.resolve("original"), "rows")))
                .build();
    }

    @Test
    void aTableThatTheReplicaHasIsNotAskedFor() throws Exception {
        Files.writeString(folder.state().resolve("7.sst"), "rows");

        assertThat(files.add(table, ByteString.EMPTY)).isEqualTo(4);
        assertThat(folder.incoming().resolve("7.sst")).hasContent("rows");
    }

    @Test
    void anotherTableOfTheSameNameAndSizeIsLeftAlone() throws Exception {
        Path own = Files.writeString(folder.state().resolve("7.sst"), "else");

        assertThat(files.add(table, ByteString.EMPTY)).isZero();
        assertThat(files.add(table, ByteString.copyFromUtf8("rows"))).isEqualTo(4);
        assertThat(own).hasContent("else");
    }

    @Test
    void aPartThatAPowerCutHasSpoiltIsSentAgain() throws Exception {
        files.add(table, ByteString.copyFrom(new byte[2]));

        assertThatThrownBy(() -> files.add(table, ByteString.copyFromUtf8("ws")))
                .hasMessageContaining("hash");
        assertThat(folder.incoming()).isEmptyDirectory();
        assertThat(files.add(table, ByteString.EMPTY)).isZero();
    }
}
