package dev.driftwood.lab.membership;

import static org.awaitility.Awaitility.await;

import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.lab.Checkout;
import dev.driftwood.lab.client.DriftwoodClient;
import dev.driftwood.lab.client.InvocationReply;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.Folders;
import dev.driftwood.lab.host.Tool;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;

/** The home is on s1, s2 and s3, and is revived from s3, which has heard nothing. Every written shard is on s0. */
class LostInvocationsTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final String SCRIPT = """
            for (let i = 0; i < Number(driftwood.args.spin ?? 0); i++) {}
            const first = driftwood.stat("box/" + driftwood.args.unless) ? driftwood.args.other : driftwood.args.key;
            if (driftwood.args.before) driftwood.append("box/" + driftwood.args.before, "before\\n");
            driftwood.append("box/" + first, "line\\n");
            """;

    @Test
    void anInvocationThatItsRevivedHomeHasLostDoesNotWriteAgain() throws Exception {
        LocalCluster cluster = LAB.create(ClusterSpec.of(4, 0).withSetting("cluster.shards", "8"));
        cluster.precompileScriptRuntime().start();
        DriftwoodClient client = cluster.node("s0").client();
        Retrying.untilOk(Operator.PATIENCE, () -> client.createBucket("box"));
        Folders.replace(cluster.dir().resolve("log.js"), SCRIPT);
        String compiler = Checkout.root().resolve("functions/sdk/js").toString();
        Tool.of("env", "-C", cluster.dir().toString(), compiler, "log.js", "-o", "log.wasm")
                .run();
        byte[] module = Folders.readBytes(cluster.dir().resolve("log.wasm"));
        Retrying.untilOk(
                Operator.PATIENCE, () -> client.withTimeout(Operator.PATIENCE).deploy("log", module));
        Predicate<String> isOnS0 = key -> client.replicas("box/" + key).nodes().contains("s0");
        String same = first("same", isOnS0);
        String full = first("full", isOnS0);
        List<String> holders = client.replicas("box/" + full).nodes();
        String next = first(
                "next", isOnS0.and(key -> !client.replicas("box/" + key).nodes().equals(holders)));
        String second = first("second", isOnS0);
        String home = first("home", isOnS0.negate());
        String lost = first("lost", isOnS0.negate());
        Map<String, Map<String, String>> calls = Map.of(
                InvocationIds.routed("a", "box/" + home),
                Map.of("key", same, "unless", "never"),
                InvocationIds.routed("b", "box/" + home),
                Map.of("key", full, "unless", full, "other", next),
                InvocationIds.routed("c", "box/" + home),
                Map.of("key", second, "unless", "never", "before", lost));
        String early = first("early", isOnS0);
        List<String> earlyHolders = client.replicas("box/" + early).nodes();
        String late = first(
                "late",
                isOnS0.and(key -> !client.replicas("box/" + key).nodes().equals(earlyHolders)
                        && !client.replicas("box/" + key).nodes().equals(holders)));
        String known = InvocationIds.routed("known", "box/" + home);
        var slow = Map.of("key", early, "unless", early, "other", late, "spin", "6000000");
        String whole = InvocationIds.routed("whole", "box/" + home);
        var atHome = Map.of("key", home, "unless", "never");
        await().atMost(Operator.PATIENCE)
                .until(() -> client.submitAs(known, "log", slow).status() == 202);
        Thread.sleep(500);
        cluster.node("s3").kill();
        System.out.println("SENT known: written before the kill? "
                + client.get("box/" + early).status());
        calls.forEach((id, arguments) -> System.out.println(
                "SENT " + id + " " + send(client, id, arguments).json()));
        System.out.println("SENT " + send(client, known, slow).json());
        var firstAnswer = send(client, whole, atHome).json();
        System.out.println("SENT " + firstAnswer);
        cluster.node("s1").kill();
        cluster.node("s2").kill();
        cluster.node("s3").start();
        cluster.node("s3").awaitListening();
        await().atMost(Operator.PATIENCE)
                .until(() -> client.send("POST", "/v1/nodes/s1,s2/gone"), reply -> !reply.worthRetrying());

        calls.forEach((id, arguments) -> System.out.println(
                "RESENT " + id + " " + send(client, id, arguments).json()));

        System.out.println("RESENT " + send(client, known, slow).json());
        var secondAnswer = send(client, whole, atHome).json();
        System.out.println("RESENT " + secondAnswer);

        SoftAssertions.assertSoftly(softly -> {
            softly.assertThat(send(client, InvocationIds.routed("new", "box/" + home), atHome)
                            .status())
                    .as("a new id")
                    .isEqualTo(200);
            softly.assertThat(client.get("box/" + late).status())
                    .as("the survivor had the acceptance, and not the intent")
                    .isEqualTo(404);
            softly.assertThat(secondAnswer.path("writes"))
                    .as("its write was lost with it")
                    .isIn(firstAnswer.path("writes"), secondAnswer.path("none"));
            softly.assertThat(Retrying.untilOk(Operator.PATIENCE, () -> client.get("box/" + same))
                            .text())
                    .as("the same key")
                    .isEqualTo("line\n");
            softly.assertThat(Retrying.untilOk(Operator.PATIENCE, () -> client.get("box/" + second))
                            .text())
                    .as("a second write")
                    .isEqualTo("line\n");
            softly.assertThat(client.get("box/" + next).status())
                    .as("a key that depends on what it wrote")
                    .isEqualTo(404);
        });
    }

    private static InvocationReply send(DriftwoodClient client, String id, Object arguments) {
        return await().atMost(Operator.PATIENCE)
                .until(
                        () -> client.invokeAs(id, "log", arguments),
                        reply -> reply.status() == 409
                                || (reply.json().has("writes")
                                        && List.of(200, 422, 500).contains(reply.status())));
    }

    private static String first(String prefix, Predicate<String> fits) {
        return Stream.iterate(0, i -> i + 1)
                .limit(200)
                .map(i -> prefix + i)
                .filter(fits)
                .findFirst()
                .orElseThrow();
    }
}
