package dev.driftwood.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.DriftwoodClient;
import dev.driftwood.client.DriftwoodException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Workflow;
import dev.driftwood.client.Workflows;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Workflows as people run them: from the command line, both client libraries and the console, and without a cluster. */
class WorkflowCommandsTest {
    private static final Terminal TERMINAL = new Terminal();
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final String FOR_A_DAY = "{\"log\": \"flows/sleepers\", \"sleep_ms\": 86400000}";

    /** After a sleep, it fails unless the object "needs" exists. */
    private static final String STEPS = """
            #include <driftwood.h>
            int main(void) {
              dw_append_blind(dw_arg_string("log"), "first\\n", 6);
              dw_sleep(dw_arg_integer_or("sleep_ms", 0, INT32_MAX, 0));
              if (dw_has_arg("needs")) dw_open(dw_arg_string("needs"));
              printf("%s", dw_call("append", "{\\"key\\": \\"flows/children\\", \\"line\\": \\"child\\"}"));
            }
            """;

    private static Path folder;
    private static String module;

    @BeforeAll
    static void start(@TempDir Path shared) {
        folder = shared;
        module = folder.resolve("steps.wasm").toString();
        Folders.replace(folder.resolve("steps.c"), STEPS);
        TERMINAL.succeeds("up");
        TERMINAL.succeeds("build", folder.resolve("steps.c").toString(), "-o", module);
        TERMINAL.succeeds("deploy", "steps", module);
        String clip = folder.resolve("clip.mkv").toString();
        ExternalCommand.of(
                        "ffmpeg",
                        "-v",
                        "error",
                        "-f",
                        "lavfi",
                        "-i",
                        "testsrc=s=128x96:d=10[out0];sine=d=10[out1]",
                        clip)
                .run();
        TERMINAL.succeeds("put", "flows/clip", clip);
    }

    @AfterAll
    static void stop() {
        TERMINAL.close();
    }

    private static NodeClient node() {
        return TERMINAL.cluster().clients().getLast();
    }

    private static Workflows library() {
        List<URI> nodes =
                TERMINAL.cluster().clients().stream().map(NodeClient::url).toList();
        return DriftwoodClient.of(nodes, node().token()).workflows();
    }

    private static String text(String target) {
        return Retrying.untilOk(PATIENCE, () -> node().send("GET", target)).text();
    }

    private static void put(String object) {
        Retrying.untilOk(PATIENCE, () -> node().put(object, "here"));
    }

    @Test
    void aWorkflowThatFailedIsListedAndGoesOnFromItsCheckpointWhenItIsRetried() {
        String arguments = "{\"log\": \"flows/retried\", \"needs\": \"flows/late\"}";
        assertThat(TERMINAL.fails("workflow", "start", "steps", arguments, "--key", "mended", "--watch"))
                .contains("not_found", "workflow show mended");
        assertThat(TERMINAL.succeeds("workflow", "show", "mended").out()).contains("failed", "flows/late");
        await().atMost(PATIENCE)
                .until(() -> TERMINAL.succeeds("workflow", "list", "--state", "failed")
                        .out()
                        .contains("mended"));

        put("flows/late");
        TERMINAL.succeeds("workflow", "retry", "mended");

        assertThat(TERMINAL.succeeds("workflow", "watch", "mended").out()).contains("appended");
        assertThat(text("/flows/retried")).isEqualTo("first\n");
        assertThat(TERMINAL.fails("workflow", "retry", "mended")).contains("refused");
    }

    @Test
    void aSleeperIsCancelledAndAnUnknownIdIsNamed() {
        String id =
                TERMINAL.succeeds("workflow", "start", "steps", FOR_A_DAY).out().strip();
        await().atMost(PATIENCE)
                .until(() -> TERMINAL.succeeds("workflow", "show", id).out().contains("sleeps until"));
        TERMINAL.succeeds("workflow", "cancel", id);

        assertThat(TERMINAL.fails("workflow", "watch", id)).contains("was cancelled");
        assertThat(TERMINAL.fails("workflow", "watch", "nobody")).contains("no workflow has the id nobody");
    }

    @Test
    void theLibraryForNodeStartsListsCancelsAndRetries() {
        String script = """
                const [library, node, token] = process.argv.slice(1);
                const client = new (await import(library)).DriftwoodClient({ nodes: [node], token });
                const { id } = await client.startWorkflow("steps", %s, { id: "from node" });
                while (!(await client.listWorkflows({ state: "running" })).workflows.some((each) => each.id === id));
                const ended = await client.waitForWorkflow(id, ({ wakes, cancelling }) => wakes && !cancelling && client.cancelWorkflow(id));
                const refusal = await client.retryWorkflow(id).catch((error) => error.status);
                console.log(ended.state, refusal, await client.findWorkflow("nobody"));
                """.formatted(FOR_A_DAY);
        String library = Checkout.root().resolve("client/node/index.js").toString();

        assertThat(ExternalCommand.of(
                                "node",
                                "--input-type=module",
                                "--eval",
                                script,
                                library,
                                node().url().toString(),
                                node().token())
                        .run())
                .isEqualTo("cancelled 409 undefined\n");
    }

    @Test
    void theConsoleDestroysNothingByASlipAndSaysNothingFalse() {
        String script =
                Checkout.root().resolve("lab/src/test/clients/console_slips.py").toString();

        assertThat(ExternalCommand.of(
                                "env",
                                "DRIFTWOOD_TOKEN=" + node().token(),
                                "/usr/bin/python3",
                                "-B",
                                script,
                                node().url().toString())
                        .run())
                .isEmpty();
    }

    @Test
    void theConsoleStartsCancelsAndRetries() throws DriftwoodException, InterruptedException {
        library().start("steps", Map.of("log", "flows/shown", "needs", "flows/later"), "shown");
        assertThat(library().await("shown").state()).isEqualTo(Workflow.State.FAILED);
        put("flows/later");

        String script = Checkout.root()
                .resolve("lab/src/test/clients/console_workflows.py")
                .toString();
        ExternalCommand.of(
                        "env",
                        "DRIFTWOOD_TOKEN=" + node().token(),
                        "/usr/bin/python3",
                        "-B",
                        script,
                        node().url().toString(),
                        "steps",
                        FOR_A_DAY,
                        "shown")
                .run();

        assertThat(library().await("shown").state()).isEqualTo(Workflow.State.SUCCEEDED);
        await().atMost(PATIENCE)
                .until(() -> library()
                        .list(Optional.of(Workflow.State.CANCELLED), Optional.of("steps"), 10, Optional.empty())
                        .workflows()
                        .stream()
                        .anyMatch(each -> each.id().startsWith("console-")));
    }

    @Test
    void convertLeavesOnlyItsOutputAndNoPartEvenIfItIsCancelled() throws DriftwoodException, InterruptedException {
        JsonNode made = TERMINAL.succeeds(
                        "workflow",
                        "start",
                        "convert",
                        "--watch",
                        "{\"source\": \"flows/clip\", \"output\": \"flows/mp4/whole.mp4\", \"max_side\": 128}")
                .json();
        assertThat(made.path("frames").asInt()).isEqualTo(250);

        library()
                .start(
                        "convert",
                        Map.of("source", "flows/clip", "output", "flows/mp4/cut.mp4", "max_side", 128),
                        "cut");
        await().atMost(PATIENCE)
                .pollInterval(Duration.ofMillis(5))
                .until(() -> library().find("cut").orElseThrow().endedChildren() > 1);
        library().cancel("cut");
        library().await("cut");

        assertThat(text("/flows?list-type=2&prefix=mp4")).contains("whole.mp4").doesNotContain("parts");
    }

    @Test
    void aViewerNeedsNoSegmentEncodedOnceThatHasBeenDoneAhead() {
        assertThat(TERMINAL.succeeds(
                                "workflow",
                                "start",
                                "stream",
                                "--watch",
                                "{\"source\": \"flows/clip\", \"ahead\": true}")
                        .out())
                .isEqualTo("{\"segments\": 5}");
        String playlist = TERMINAL.succeeds("url", "stream", "{\"source\": \"flows/clip\", \"format\": \"m3u8\"}")
                .out()
                .strip();
        List<String> segments = linksIn(linksIn(playlist).getFirst());
        long before = computedRenditions();

        assertThat(segments).hasSize(5).allMatch(link -> text(link).startsWith("G"));
        assertThat(computedRenditions()).isEqualTo(before);
    }

    private static List<String> linksIn(String playlist) {
        return text(playlist).lines().filter(line -> line.startsWith("/")).toList();
    }

    private static long computedRenditions() {
        return TERMINAL.cluster().clients().stream()
                .flatMap(each -> Retrying.untilOk(PATIENCE, () -> each.send("GET", "/metrics"))
                        .text()
                        .lines())
                .filter(line -> line.startsWith("driftwood_renditions_computed_total "))
                .mapToLong(line -> (long) Double.parseDouble(line.substring(line.indexOf(' '))))
                .sum();
    }

    @Test
    void runCallsShippedFunctionsSkipsSleepsAndKeepsWhatWasCommittedBeforeAFailure(@TempDir Path objects) {
        Folders.create(objects.resolve("flows"));
        String[] run = {"run", module, "--objects", objects.toString(), FOR_A_DAY};
        assertThat(TERMINAL.succeeds(run).out()).contains("appended");
        run[4] = "{\"log\": \"flows/sleepers\", \"needs\": \"flows/absent\"}";

        assertThat(TERMINAL.fails(run)).contains("not_found");
        assertThat(objects.resolve("flows/sleepers")).hasContent("first\nfirst\n");
        assertThat(objects.resolve("flows/children")).hasContent("child\n");
    }
}
