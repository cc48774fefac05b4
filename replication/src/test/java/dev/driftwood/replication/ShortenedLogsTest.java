package dev.driftwood.replication;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.replication.TestCluster.Node;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that has restarted no longer knows what it had acknowledged. Its witnesses must not forget that with it. */
class ShortenedLogsTest {
    private static final Duration TIME_FOR_AN_ELECTION = Duration.ofSeconds(8);

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSavedEntryThatIsLostOnlyAfterARestartIsStillWaitedFor(boolean isCutOff, @TempDir Path folder)
            throws Exception {
        try (var cluster = new TestCluster(folder, 3)) {
            cluster.addTwoWitnesses();
            cluster.settle();
            Node leader = cluster.node(0);
            Node forgetful = cluster.node(1);
            Node behind = cluster.node(2);
            leader.save("first");
            cluster.runUntil(() -> behind.localItems().contains("first"));
            behind.stop();
            leader.save("second");
            leader.stop();

            forgetful.stop();
            cluster.runUntil(forgetful.start().groups()::isReady);
            long round = forgetful.groups().witnesses().counter();
            cluster.runUntil(() -> forgetful.groups().witnesses().counter() >= round + 3);
            forgetful.stop();
            Damage.Place entry = Damage.find(forgetful, "log_.*", "second");
            if (isCutOff) {
                Files.write(entry.file(), Arrays.copyOf(Files.readAllBytes(entry.file()), entry.offset()));
            } else {
                entry.flip();
            }
            behind.start();
            cluster.runUntil(forgetful.start().groups()::isReady);

            assertThatThrownBy(() -> behind.query(ByteString.EMPTY, TIME_FOR_AN_ELECTION))
                    .isInstanceOf(NotApplied.class);
            leader.start();
            cluster.runUntil(() -> forgetful.localItems().contains("second"));
            assertThat(behind.items()).contains("first", "second");
        }
    }
}
