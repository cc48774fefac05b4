package dev.driftwood.replication;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.replication.ratis.RaftReplica;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ForkedReplicasTest {
    private static final Duration TIME_TO_NOTICE = Duration.ofSeconds(30);

    @Test
    void aReplicaThatHasAppliedOtherEntriesThanItsLeaderStopsItsNode(@TempDir Path folder) throws Exception {
        Path output = folder.resolve("output");
        Process cluster = new ProcessBuilder(
                        ProcessHandle.current().info().command().orElseThrow(),
                        "@" + Path.of(System.getProperty("driftwood.home"), "jvm.options"),
                        "-Djava.io.tmpdir=" + folder,
                        "-cp",
                        System.getProperty("java.class.path"),
                        ForkedReplicasTest.class.getName(),
                        folder.toString())
                .redirectErrorStream(true)
                .redirectOutput(output.toFile())
                .start();
        try {
            assertThat(cluster.waitFor(3, TimeUnit.MINUTES)).isTrue();
            assertThat(Files.readString(output)).contains("shard-1 has forked");
            assertThat(cluster.exitValue()).isEqualTo(70);
        } finally {
            cluster.destroyForcibly();
        }
    }

    /** Gives one follower another entry under the same term and index, as a second leader of that term would. */
    public static void main(String[] arguments) throws Exception {
        try (var cluster = new TestCluster(Path.of(arguments[0]), 3)) {
            cluster.settle();
            // From here on it is sent entries, and not the leader's state.
            cluster.node(0).append("first");
            cluster.runUntil(() -> cluster.node(1).localItems().contains("first"));
            cluster.node(1).tap(RaftReplica.MESSAGE, (request, caller, real) -> {
                String altered = request.getBody().toString(ISO_8859_1).replace("the one", "another");
                return real.handle(
                        request.toBuilder()
                                .setBody(ByteString.copyFrom(altered, ISO_8859_1))
                                .build(),
                        caller);
            });
            cluster.node(0).append("the one");
            cluster.node(0).append("the same on all");
            Deadline.after(TIME_TO_NOTICE).pause(TIME_TO_NOTICE);
        }
        System.exit(0);
    }
}
