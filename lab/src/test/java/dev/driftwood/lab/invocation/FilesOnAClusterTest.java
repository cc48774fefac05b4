package dev.driftwood.lab.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.tooling.Checkout;
import java.net.http.HttpRequest.BodyPublishers;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What an ordinary program's files need of a real store: folders within grants, times, and locks. */
class FilesOnAClusterTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static TestCluster cluster;
    private static byte[] program;

    @BeforeAll
    static void start() {
        cluster = new TestCluster(LAB.start(ClusterSpec.of(3, 0)));
        for (String bucket : List.of("counters", "homes", "secrets")) {
            Retrying.untilOk(TestCluster.PATIENCE, () -> cluster.client().createBucket(bucket));
        }
        program = cluster.compileGuest(Checkout.root().resolve("continuation/src/test/resources/guests/files.c"));
        deploy("files", "");
    }

    @Test
    void aProgramCanWalkDownToItsGrantsAndSeesNothingBesideThem() {
        long before = Instant.now().getEpochSecond();
        List.of(
                        "homes/a/ann/note",
                        "homes/a/abe/note",
                        "homes/b/bob/note",
                        "homes/public-1",
                        "homes/private",
                        "secrets/key")
                .forEach(key -> cluster.client().put(key, "text").orThrow());
        deploy("confined", "?read=homes/a/ann/&read=homes/public-&write=counters/out/");

        List<String> seen = lookAround("confined", "/", "/homes", "/homes/a", "/homes/a/ann", "/counters", "/secrets");
        long modified =
                Long.parseLong(lookAround("confined", "/homes/a/ann/note").getFirst());

        assertThat(seen).containsExactly("counters homes tmp ", "a public-1 ", "ann ", "note ", "out ", "missing");
        assertThat(modified).isBetween(before, Instant.now().getEpochSecond());
        assertThat(lookAround("files", "/", "/homes/a")).containsExactly("counters homes secrets tmp ", "abe ann ");
        for (String hidden : List.of("/homes/a/abe", "/homes/private", "/homes/absent", "/secrets/key")) {
            assertThat(invoke("confined", "look_around", hidden).errorCode()).isEqualTo("rejected");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"lock_by_folder", "lock_by_file", "edit_in_place"})
    void incrementsThroughDifferentNodesAllCountAndListOnlyTheirFile(String how) {
        cluster.client().put("counters/n", "0").orThrow();

        var replies = Parallel.map(
                IntStream.range(0, 12).boxed().toList(),
                12,
                i -> cluster.invoke(
                        cluster.nodes().nodes().get(i % 3),
                        how + "-" + i,
                        "files",
                        Map.of("argv", List.of("files", how))));

        assertThat(replies).extracting(InvocationReply::state).containsOnly("succeeded");
        assertThat(replies)
                .flatExtracting(InvocationReply::writes)
                .extracting(InvocationReply.Write::key)
                .containsOnly("counters/n");
        assertThat(cluster.text("counters/n")).isEqualTo("12");
    }

    @Test
    void aFailedInvocationLeavesNoLockAndNothingThatItSavedUnderOne() {
        InvocationReply reply = invoke("files", "fail_after_saving_under_a_lock");

        assertThat(reply.errorCode()).isEqualTo("trap");
        assertThat(reply.writes()).isEmpty();
        assertThat(statusOf("/counters/saved.lock/")).isEqualTo(404);
        assertThat(statusOf("/counters/saved")).isEqualTo(404);
    }

    private static int statusOf(String path) {
        return cluster.client().send("GET", path, BodyPublishers.noBody()).status();
    }

    private static void deploy(String name, String query) {
        Retrying.untilOk(
                TestCluster.PATIENCE,
                () -> cluster.client()
                        .withTimeout(TestCluster.PATIENCE)
                        .send("PUT", "/v1/functions/" + name + query, BodyPublishers.ofByteArray(program)));
    }

    private static List<String> lookAround(String function, String... paths) {
        InvocationReply reply = invoke(
                function,
                Stream.concat(Stream.of("look_around"), Stream.of(paths)).toArray(String[]::new));
        assertThat(reply.succeeded()).as("%s", reply).isTrue();
        return reply.result().lines().toList();
    }

    private static InvocationReply invoke(String function, String... words) {
        List<String> argv = Stream.concat(Stream.of("files"), Stream.of(words)).toList();
        return cluster.invoke(
                cluster.nodes().nodes().getFirst(),
                function + "-" + Math.abs((long) argv.hashCode()),
                function,
                Map.of("argv", argv));
    }
}
