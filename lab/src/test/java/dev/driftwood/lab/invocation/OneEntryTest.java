package dev.driftwood.lab.invocation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NodeClient;
import dev.driftwood.invocation.home.EarlyRunKeeper;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** An id that is routed to its output makes a call cheaper, and changes nothing else. */
class OneEntryTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final int CALLS = 40;
    private static final int SMALL = 100;
    private static final int LARGE = 300_000;

    private static TestCluster cluster;
    private static List<Double> firstCommands;

    @BeforeAll
    static void start() throws IOException {
        cluster = TestCluster.on(LAB.start(ClusterSpec.of(3, 1)));
        cluster.deployGuest("blind", "blind");
        firstCommands = Stream.generate(() -> commandsFor(1, "end", SMALL, OneEntryTest::routedTo))
                .limit(CALLS)
                .sorted()
                .toList();
        // Until then, holders have the notes of early runs logged.
        await().pollDelay(EarlyRunKeeper.SURE_AFTER)
                .atMost(TestCluster.PATIENCE)
                .until(() -> true);
    }

    @Test
    void inAClusterThatHasJustStartedARoutedCallTakesOnlyItsNoteAndItsCommit() {
        // The median leaves out the calls that met an election or the shards' first upkeep.
        assertThat(firstCommands.get(CALLS / 2)).isBetween(1.0, 2.0);
    }

    @ParameterizedTest
    @CsvSource({"end,100", "end,300000", "close,100"})
    void aRoutedCallNeedsNeitherAPlanNorAnEntryForItsWrite(String then, int size) {
        double routed = commandsFor(CALLS, then, size, OneEntryTest::routedTo);
        double plain = commandsFor(CALLS, then, size, OneEntryTest::plainAwayFrom);

        // It saves two commands for each call. The margin is for the shards' own upkeep.
        assertThat(plain - routed).isGreaterThan(1.5 * CALLS);
    }

    @ParameterizedTest
    @CsvSource({"true,true,1", "true,false,1", "false,false,3"})
    void aNamedIdTakesNoEntryBeforeItsCommit(boolean isRouted, boolean isFirstSend, int commands) {
        NodeClient gateway = cluster.nodes().node("c0").client();
        double before = total("driftwood_consensus_batch_sum");
        double entriesBefore = total("driftwood_consensus_batch_count");
        var ids = new ArrayList<String>();
        for (int call = 0; call < CALLS; call++) {
            String output = newOutput();
            String id = isRouted ? routedTo(output) : UUID.randomUUID().toString();
            String arguments = arguments(output, "end", SMALL);
            InvocationReply reply = isFirstSend
                    ? gateway.invokeAsNew(id, "blind", arguments)
                    : gateway.invokeAs(id, "blind", arguments);
            assertThat(reply.succeeded()).isTrue();
            ids.add(id);
        }
        awaitLastCommands(ids);

        // A plain key whose home happens to hold its output takes fewer.
        double taken = total("driftwood_consensus_batch_sum") - before;
        assertThat(taken / CALLS).isBetween(0.6 * commands, commands + 0.4);
        if (!isRouted) {
            // How many last commands share an entry depends on the pace of the calls.
            assertThat(total("driftwood_consensus_batch_count") - entriesBefore).isLessThan(taken);
        }
    }

    @ParameterizedTest
    @CsvSource({"end,100,''", "end,300000,''", "read,100,new", "read,300000,new", "reread,100,new", "close,300000,''"})
    void itIsSavedOnceAndTheFunctionReadsItsOwnWrite(String then, int size, String printed) {
        String output = newOutput();
        cluster.client().put(output, "old").orThrow();
        String id = routedTo(output);

        InvocationReply reply = invoke(id, output, then, size);

        assertThat(reply.result()).isEqualTo(printed);
        assertThat(reply.writes()).containsExactly(new InvocationReply.Write(output, 2));
        assertThat(cluster.text(output)).hasSize(size).startsWith("new");
        if (!then.equals("close")) {
            assertThat(cluster.client().head(output).header("Content-Type")).contains("text/x-blind");
        }
        assertThat(invoke(id, output, then, size).json()).isEqualTo(reply.json());
        assertThat(invoke(routedTo(output), output, then, size).writes())
                .containsExactly(new InvocationReply.Write(output, 3));
        cluster.assertEveryNodeSays(reply);
        assertThat(cluster.client()
                        .invokeAs(id, "blind", arguments(newOutput(), then, size))
                        .status())
                .isEqualTo(409);
    }

    @Test
    void aFailureAfterTheWriteHasWrittenNothing() {
        String output = newOutput();

        InvocationReply reply = invoke(routedTo(output), output, "fail", SMALL);

        assertThat(reply.errorCode()).isEqualTo("gave_up");
        assertThat(reply.writes()).isEmpty();
        assertThat(cluster.client().head(output).status()).isEqualTo(404);
    }

    @Test
    void aWriteThatCannotBeSavedFailsTheFunctionAsItWouldWithAPlainKey() {
        String output = "no-such-bucket/output";

        InvocationReply reply = invoke(routedTo(output), output, "end", SMALL);

        assertThat(reply.status()).isEqualTo(422);
        assertThat(reply.json().path("error"))
                .isEqualTo(invoke("plain", output, "end", SMALL).json().path("error"));
        assertThat(reply.writes()).isEmpty();
    }

    @Test
    void aWrongHintAndAnAsyncSendBothWork() {
        String output = newOutput();
        assertThat(invoke(routedTo(newOutput()), output, "end", LARGE).succeeded())
                .isTrue();

        String id = routedTo(output);
        cluster.client().submitAs(id, "blind", arguments(output, "end", SMALL));
        assertThat(cluster.awaitEnd(id).writes()).containsExactly(new InvocationReply.Write(output, 2));
    }

    /** So it can be refused if it is held back. Only one that has run can have its outcome in the reply. */
    @Test
    void anAsyncSendInABurstRunsBeforeItIsAccepted() {
        NodeClient gateway = cluster.nodes().node("c0").client();
        List<String> outputs =
                Stream.generate(OneEntryTest::newOutput).limit(32).toList();

        await().atMost(TestCluster.PATIENCE).pollInSameThread().until(() -> {
            List<InvocationReply> replies = Parallel.map(
                    outputs,
                    outputs.size(),
                    output -> gateway.submitAs(routedTo(output), "blind", arguments(output, "end", SMALL)));
            replies.stream().filter(reply -> reply.status() == 202).forEach(reply -> cluster.awaitEnd(reply.id()));
            return replies.stream().anyMatch(InvocationReply::succeeded);
        });
    }

    @Test
    void theGatewayRoutesItsOwnIdsUnlessTheyKeepNamingOneOutput() throws NoSuchAlgorithmException {
        String output = newOutput();
        byte[] sha256 = MessageDigest.getInstance("SHA-256").digest(output.getBytes(StandardCharsets.UTF_8));

        assertThat(cluster.client()
                        .invoke("blind", arguments(output, "end", SMALL))
                        .id())
                .endsWith("@" + HexFormat.of().formatHex(sha256, 0, 8));
        assertThat(cluster.client()
                        .invoke("blind", arguments(output, "end", SMALL))
                        .id())
                .doesNotContain("@");
    }

    private static double commandsFor(int calls, String then, int size, UnaryOperator<String> idFor) {
        double before = total("driftwood_consensus_batch_sum");
        var ids = new ArrayList<String>();
        for (int call = 0; call < calls; call++) {
            String output = newOutput();
            ids.add(idFor.apply(output));
            assertThat(invoke(ids.getLast(), output, then, size).succeeded()).isTrue();
        }
        awaitLastCommands(ids);
        return total("driftwood_consensus_batch_sum") - before;
    }

    /** A plain key's last command follows its answer, and a look-up waits for it. */
    private static void awaitLastCommands(List<String> ids) {
        ids.forEach(cluster::awaitEnd);
    }

    private static double total(String metric) {
        return cluster.nodes().nodes().stream()
                .mapToDouble(node -> TestCluster.metric(node.client(), metric))
                .sum();
    }

    private static InvocationReply invoke(String id, String output, String then, int size) {
        return cluster.invoke(cluster.nodes().node("c0"), id, "blind", arguments(output, then, size));
    }

    /** As text, since a resend must have the very same bytes. */
    private static String arguments(String output, String then, int size) {
        return "{\"output\": \"%s\", \"text\": \"new\", \"then\": \"%s\", \"size\": %d}".formatted(output, then, size);
    }

    private static String routedTo(String output) {
        return InvocationIds.routed(UUID.randomUUID().toString(), output);
    }

    /** A plain id whose home happened to hold its output would be as cheap as a routed one. No shard has a quarter of all hashes. */
    private static String plainAwayFrom(String output) {
        long own = InvocationIds.homeOf(routedTo(output)).value();
        return Stream.generate(() -> UUID.randomUUID().toString())
                .filter(id -> Math.abs(InvocationIds.homeOf(id).value() - own) > 1L << 62)
                .findFirst()
                .orElseThrow();
    }

    private static String newOutput() {
        return "test/" + UUID.randomUUID();
    }
}
