package dev.driftwood.replication.witness;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.FormatVersion;
import dev.driftwood.net.identity.NodeId;
import java.io.IOException;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import org.junit.jupiter.api.Test;

class BootScopedFileTest {
    @Test
    void aRecordFromV37StandsUntilTheFirstWrite() throws IOException {
        var member = new NodeId("upgraded", ThreadLocalRandom.current().nextLong(Long.MAX_VALUE));
        // This makes the folder.
        new BootScopedFile(member).close();
        FormatVersion.checksummedFile(BootScopedFile.pathOf(member.toString())).replace(new byte[] {1, 2, 3});
        var first = new BootScopedFile(member);
        Optional<byte[]> found = first.read();
        first.replace(new byte[] {4});
        first.close();
        var second = new BootScopedFile(member);
        Optional<byte[]> later = second.read();
        second.delete();

        assertThat(found).contains(new byte[] {1, 2, 3});
        assertThat(later).contains(new byte[] {4});
    }
}
