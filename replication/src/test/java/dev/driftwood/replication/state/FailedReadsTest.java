package dev.driftwood.replication.state;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchIOException;

import java.io.IOException;
import java.nio.file.AccessDeniedException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class FailedReadsTest {
    @Test
    void aFileThatWasAFolderWhenItWasReadIsToBlameThoughItIsBack(@TempDir Path folder) throws IOException {
        Path file = Files.createDirectory(folder.resolve("log"));
        IOException failure = catchIOException(() -> Files.readAllBytes(file));
        Files.delete(file);
        Files.createFile(file);

        assertThatThrownBy(() -> DamagedReplicaException.ofFailedRead(file, failure))
                .isInstanceOf(DamagedReplicaException.class);
    }

    @Test
    void aLackOfRightsIsNoDamage(@TempDir Path folder) {
        var failure = new AccessDeniedException("log");

        assertThat(DamagedReplicaException.ofFailedRead(folder.resolve("log"), failure))
                .isSameAs(failure);
    }
}
