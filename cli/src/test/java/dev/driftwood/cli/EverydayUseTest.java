package dev.driftwood.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.NodeClient;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.lab.host.HostPrivileges;
import dev.driftwood.lab.host.HostProcess;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.ClusterFile;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;

/** A plain cluster, started with no rights, and used only through the command line. The faults come last. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
class EverydayUseTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Terminal TERMINAL = new Terminal();
    private static final Path HELLO = TERMINAL.dir().resolve("hello.txt");

    @BeforeAll
    static void up() {
        // The benchmark below refuses a cluster that shares work between its calls.
        Terminal.Result up = TERMINAL.run(withoutRights("up", "--reuse", "off"), Map.of());
        assertThat(up.status()).as("%s", up).isZero();
        Folders.replace(HELLO, "123456789");
        TERMINAL.succeeds("put", "notes/hello", HELLO.toString());
    }

    @AfterAll
    static void endCluster() {
        TERMINAL.close();
    }

    @Test
    @Order(1)
    void upReturnsOnceEveryNodeServesAndClusterJsonSaysWhere() {
        JsonNode file = Json.read(TERMINAL.dir().resolve("cluster.json"), JsonNode.class);

        assertThat(file.fieldNames()).toIterable().contains("token", "access_key", "secret_key", "nodes");
        assertThat(file.at("/nodes/0").fieldNames())
                .toIterable()
                .contains("name", "role", "rack", "url", "pid", "data_dir");
        assertThat(file.findValuesAsText("role")).containsExactly("storage", "storage", "storage", "compute");
        assertThat(TERMINAL.cluster().clients()).allMatch(NodeClient::isReady);
        assertThat(TERMINAL.succeeds("status").out()).contains("s0", "s1", "s2", "c0");
        assertThat(TERMINAL.succeeds("functions").out())
                .contains("thumbnail", "preview", "transcode", "contact_sheet", "append", "sample");
    }

    @Test
    @Order(2)
    void aKeyIsMadeSignsAUrlWithinItsGrantsAndIsRevoked() {
        String wasm = String.valueOf(Checkout.shippedFunctions().get("sample"));
        String deployed = TERMINAL.succeeds(
                        "deploy",
                        "web",
                        wasm,
                        "--read",
                        "notes",
                        "--write",
                        "notes/web/",
                        "--limit",
                        "cpu_ms=5000",
                        "--json")
                .out();
        assertThat(deployed).contains("notes/web/", "5000");
        JsonNode key = Json.parse(TERMINAL.succeeds(
                        "key", "create", "site", "--read", "notes", "--write", "notes", "--invoke", "web", "--json")
                .out());
        String arguments = "{\"source\": \"notes/hello\", \"offset\": 0, \"length\": 9}";

        Terminal.Result url = TERMINAL.run(
                Terminal.command(
                        "url",
                        "web",
                        arguments,
                        "--url",
                        TERMINAL.node("c0").url().toString()),
                Map.of("DRIFTWOOD_TOKEN", key.path("token").asText()));

        ExternalCommand fetch = ExternalCommand.of("curl", "--silent", url.out().strip());
        assertThat(fetch.run()).as("%s", url).isEqualTo("cbf43926");
        var forTheOwner = Terminal.command("key", "list");
        assertThat(TERMINAL.run(
                                forTheOwner,
                                Map.of("DRIFTWOOD_TOKEN", key.path("token").asText()))
                        .status())
                .as("a key's token counts without --url too")
                .isNotZero();
        assertThat(TERMINAL.succeeds("key", "list").out()).contains("site", "notes/", "web");
        TERMINAL.succeeds("key", "revoke", key.path("access_key").asText());
        assertThat(fetch.run()).contains("revoked");
    }

    @Test
    @Order(2)
    void aDeployedFunctionRunsOnAClusterNamedByItsAddressAndItsHopsAreShown() {
        TERMINAL.succeeds(
                "deploy", "crc", String.valueOf(Checkout.shippedFunctions().get("sample")));
        String arguments = "{\"source\": \"notes/hello\", \"offset\": 0, \"length\": 9}";
        String compute = TERMINAL.node("c0").url().toString();

        Terminal.Result invoked = TERMINAL.run(
                Terminal.command("invoke", "crc", arguments, "--key", "crc-1", "--url", compute),
                Map.of("DRIFTWOOD_TOKEN", TERMINAL.cluster().token()));

        assertThat(invoked.out()).as("%s", invoked).isEqualToIgnoringNewLines("cbf43926");
        assertThat(TERMINAL.succeeds("invocation", "crc-1").out())
                .containsPattern("notes/hello +(ship|pull) +[sc]\\d")
                .contains("succeeded", "cbf43926");
    }

    @Test
    @Order(2)
    void aTriggerIsMadeAndItsFailureIsListedMendedAndSentAgain() {
        String arguments = "{\"source\": \"{object}\", \"output\": \"notes/crc/{key}\", \"offset\": %d, \"length\": 9}";
        TERMINAL.succeeds("trigger", "put", "crc", "notes/in/", "sample", arguments.formatted(99));
        TERMINAL.succeeds("put", "notes/in/a", HELLO.toString());
        await().atMost(PATIENCE)
                .until(() ->
                        TERMINAL.succeeds("trigger", "failures", "crc").out().contains("notes/in/a"));
        assertThat(TERMINAL.succeeds("trigger", "list").out()).containsPattern("crc +notes/in/ +sample +0 +0 +0 s +1");

        TERMINAL.succeeds("trigger", "put", "crc", "notes/in/", "sample", arguments.formatted(0));
        assertThat(TERMINAL.succeeds("trigger", "discard", "crc", "--object", "notes/in/b")
                        .out())
                .contains("0 discarded");
        assertThat(TERMINAL.succeeds("trigger", "retry", "crc").out()).contains("1 retried");

        NodeClient client = TERMINAL.cluster().clients().getFirst();
        await().atMost(PATIENCE).until(() -> client.get("notes/crc/in/a").text().equals("cbf43926"));
        TERMINAL.succeeds("trigger", "delete", "crc");
        assertThat(TERMINAL.fails("trigger", "failures", "crc")).contains("No trigger is named 'crc'");
    }

    /** The function gives itself the code that a revival would. */
    @Test
    @Order(2)
    void aFailureThatMayHaveWrittenIsSentAgainOnlyIfThatIsAskedFor() {
        Path source = TERMINAL.dir().resolve("lossy.c");
        String wasm = TERMINAL.dir().resolve("lossy.wasm").toString();
        Folders.replace(source, "#include <driftwood.h>\nint main(void) { dw_fail(\"writes_lost\", \"perhaps\"); }\n");
        TERMINAL.succeeds("build", source.toString(), "-o", wasm);
        TERMINAL.succeeds("deploy", "lossy", wasm);
        TERMINAL.succeeds("trigger", "put", "lossy", "notes/lossy/", "lossy");
        TERMINAL.succeeds("put", "notes/lossy/a", HELLO.toString());
        await().atMost(PATIENCE)
                .until(() ->
                        TERMINAL.succeeds("trigger", "failures", "lossy").out().contains("writes_lost"));

        assertThat(TERMINAL.succeeds("trigger", "retry", "lossy").out()).contains("0 retried");
        assertThat(TERMINAL.succeeds("trigger", "retry", "lossy", "--writes-lost", "--object", "notes/lossy/a")
                        .out())
                .contains("1 retried");

        TERMINAL.succeeds("trigger", "delete", "lossy");
        TERMINAL.succeeds("undeploy", "lossy");
    }

    @Test
    @Order(2)
    void aJobIsWatchedAndItsFailureIsFoundMendedAndSentAgain() {
        String arguments = "{\"source\": \"{object}\", \"output\": \"{object}.crc\", \"offset\": %d, \"length\": 9}";
        List.of("a.txt", "b.xmp").forEach(key -> TERMINAL.succeeds("put", "notes/old/" + key, HELLO.toString()));
        TERMINAL.succeeds("job", "start", "sums", "notes/old/", "sample", arguments.formatted(99), "--suffix", ".txt");
        assertThat(TERMINAL.fails("job", "watch", "sums")).contains("job failures sums");
        assertThat(TERMINAL.succeeds("invocations", "--failed", "--function", "sample", "--since", "1d")
                        .out())
                .contains("\"source\":\"notes/old/a.txt\"");

        TERMINAL.succeeds("job", "change", "sums", "--arguments", arguments.formatted(0), "--rate", "0");
        TERMINAL.succeeds("job", "retry", "sums");
        assertThat(TERMINAL.succeeds("job", "watch", "sums").out()).contains("1 succeeded, 0 failed");
        assertThat(TERMINAL.succeeds("job", "list").out()).containsPattern("sums +notes/old/ +sample +done +1 +0 +1");
        TERMINAL.succeeds("job", "cancel", "sums");

        assertThat(TERMINAL.succeeds("notice", "retry").out()).contains("0 retried");
        assertThat(TERMINAL.succeeds("versions", "sample").out()).hasLineCount(2);
        assertThat(TERMINAL.fails("rollback", "sample")).contains("keeps no version");
    }

    @Test
    @Order(3)
    void aKeyMakesAResendRunOnce() {
        String arguments = "{\"key\": \"notes/log\", \"line\": \"paid\"}";

        assertThat(TERMINAL.succeeds("invoke", "append", arguments, "--key", "order-17", "--async")
                        .out())
                .isEqualTo("order-17\n");
        JsonNode reply = TERMINAL.succeeds("invoke", "append", arguments, "--key", "order-17", "--json")
                .json();

        assertThat(reply.path("state").asText()).isEqualTo("succeeded");
        assertThat(TERMINAL.succeeds("get", "notes/log").out()).isEqualTo("paid\n");
        assertThat(TERMINAL.fails("invoke", "append", "{}", "--key", "order-17"))
                .contains("Use a new --key");
    }

    @Test
    @Order(4)
    void errorsSayWhatToDoNext() {
        assertThat(TERMINAL.fails("invoke", "thumbnial")).contains("./driftwood functions");
        assertThat(TERMINAL.fails("invoke", "sample", "{\"source\": \"notes/absent\", \"offset\": 0, \"length\": 1}"))
                .contains("notes/absent", "./driftwood invocation");
        assertThat(TERMINAL.fails("invocation", "never-sent")).contains("--key never-sent");
        assertThat(TERMINAL.fails("deploy", "junk", HELLO.toString())).contains("not valid WebAssembly");
        assertThat(TERMINAL.fails("lab", "kill", "s9")).contains("[s0, s1, s2, c0]");
        assertThat(TERMINAL.fails("lab", "uplink", "1gbit")).contains("up --uplink");
        assertThat(TERMINAL.fails("up", "--storage", "2")).contains("new --dir");
        assertThat(TERMINAL.fails("up", "--uplink", "fast")).contains("250mbit");
        assertThat(TERMINAL.fails("up", "--engine", "steam")).contains("engine", "jvm");
        assertThat(TERMINAL.run(withoutRights("up", "--uplink", "1gbit"), Map.of())
                        .err())
                .contains("as root");
        assertThat(TERMINAL.run(withoutRights("lab", "cut", "s0"), Map.of()).err())
                .contains("as root");
        assertThat(TERMINAL.cluster().clients())
                .as("a refused command changes nothing")
                .allMatch(NodeClient::isReady);
    }

    @Test
    @Order(5)
    void aNodeCanBePausedKilledAndStartedOnAnEmptyDisk() {
        ClusterFile.Node before = TERMINAL.node("s1");
        HostProcess process =
                LocalCluster.open(TERMINAL.dir()).node("s1").process().orElseThrow();
        var client = new NodeClient(before.url(), TERMINAL.cluster().token());

        TERMINAL.succeeds("lab", "pause", "s1");
        assertThat(process.paused()).isTrue();
        TERMINAL.succeeds("lab", "resume", "s1");
        assertThat(process.paused()).isFalse();
        TERMINAL.succeeds("lab", "kill", "s1");
        assertThat(process.alive()).isFalse();
        assertThat(TERMINAL.node("s1").state()).isEqualTo("stopped");

        Folders.delete(Path.of(before.dataDir()));
        TERMINAL.succeeds("lab", "start", "s1");

        assertThat(TERMINAL.node("s1").pid()).isNotEqualTo(before.pid());
        await().atMost(PATIENCE).until(() -> client.get("notes/hello").text().equals("123456789"));
    }

    @Test
    @Order(6)
    void downStopsEveryNodeAndUpKeepsTheirData() throws IOException {
        ClusterFile before = TERMINAL.cluster();
        TERMINAL.succeeds(
                "deploy",
                "preview",
                Checkout.root().resolve("build/functions/sample.wasm").toString());
        TERMINAL.succeeds("undeploy", "transcode");
        List<String> modules = TERMINAL.succeeds("functions", "--json").json().findValuesAsText("sha256");
        TERMINAL.succeeds("down");
        assertThat(before.clients()).allMatch(client -> client.health().isEmpty());
        assertThat(TERMINAL.fails("get", "notes/hello")).contains("./driftwood up");
        aStrangerThatInheritsANodesIdIsLeftAlone();

        TERMINAL.succeeds("up", "--reuse", "off");

        assertThat(TERMINAL.cluster().token()).isEqualTo(before.token());
        assertThat(TERMINAL.succeeds("functions", "--json").json().findValuesAsText("sha256"))
                .isNotEmpty()
                .isEqualTo(modules);
        assertThat(TERMINAL.succeeds("get", "notes/hello").out()).isEqualTo("123456789");
    }

    @Test
    @Order(7)
    void aNodeRunsInTheForegroundFromItsConfigurationAlone() {
        TERMINAL.succeeds("lab", "kill", "c0");
        String config = TERMINAL.dir().resolve("c0/node.properties").toString();
        ExternalCommand node = Terminal.command("node", "--config", config)
                .inside(ExternalCommand.of("sh", "-c", "exec \"$@\" >>\"$DRIFTWOOD_DIR/c0/node.log\" 2>&1", "sh"));
        Process foreground = TERMINAL.start(node, Map.of());
        try {
            var client =
                    new NodeClient(TERMINAL.node("c0").url(), TERMINAL.cluster().token());
            await().atMost(PATIENCE).until(client::isReady);
            assertThat(client.get("notes/hello").text()).isEqualTo("123456789");
        } finally {
            foreground.destroyForcibly().onExit().join();
        }
    }

    @Test
    @Order(8)
    void upAddsANodeWithoutRestartingTheRestAndDrainEmptiesAnother() {
        assertThat(TERMINAL.fails("drain", "s0")).containsIgnoringCase("add");
        ClusterFile.Node before = TERMINAL.node("s1");

        TERMINAL.succeeds("up", "--storage", "4", "--reuse", "off");
        TERMINAL.succeeds("drain", "s0");

        assertThat(TERMINAL.node("s1")).isEqualTo(before);
        assertThat(TERMINAL.cluster().clients().get(1).replicas("notes/hello").nodes())
                .containsExactlyInAnyOrder("s1", "s2", "s3");
        TERMINAL.succeeds("lab", "kill", "s0");
        assertThat(TERMINAL.succeeds("get", "notes/hello").out()).isEqualTo("123456789");
    }

    @Test
    @Order(9)
    void benchMediaDrivesAClusterAtAListOfAddressesAndChecksEveryOutput() {
        Path file = TERMINAL.dir().resolve("media.json");
        String urls = TERMINAL.node("s1").url() + "," + TERMINAL.node("c0").url();
        String flags =
                "--cluster-cores 2 --objects 10 --median-size 128k --mix 8,1,0,1 --warm-up 3 --probes 1 --probe 1 --measure 2";

        Terminal.Result bench = TERMINAL.run(
                Terminal.command(("bench media " + flags + " --url " + urls + " --json " + file).split(" ")),
                Map.of("DRIFTWOOD_TOKEN", TERMINAL.cluster().token()));

        assertThat(bench.status()).as("%s", bench).isZero();
        JsonNode report = Json.read(file, JsonNode.class);
        assertThat(report.path("outputs_checked").asInt()).isPositive();
        assertThat(report.path("native_limit").asDouble()).isPositive();
        assertThat(report.findValuesAsText("phase")).startsWith("warm-up", "saturate");
    }

    private static void aStrangerThatInheritsANodesIdIsLeftAlone() throws IOException {
        Process stranger = new ProcessBuilder("sleep", "600").start();
        try {
            Path file = TERMINAL.dir().resolve("s0/process.json");
            HostProcess ended = Json.read(file, HostProcess.class);
            Json.write(file, new HostProcess(stranger.pid(), ended.startTick(), ended.boot()));

            TERMINAL.succeeds("lab", "kill", "s0");
            TERMINAL.succeeds("down");

            assertThat(stranger.isAlive()).isTrue();
        } finally {
            stranger.destroyForcibly();
        }
    }

    /** Root without capabilities can do to the network what anyone can. */
    private static ExternalCommand withoutRights(String... arguments) {
        ExternalCommand command = Terminal.command(arguments);
        return HostPrivileges.overNetwork()
                ? command.inside(
                        ExternalCommand.of("setpriv", "--bounding-set=-net_admin,-sys_admin", "--inh-caps=-all"))
                : command;
    }
}
