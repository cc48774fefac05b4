package dev.driftwood.lab.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpServer;
import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterFixture;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.lab.host.ExternalCommand;
import dev.driftwood.testing.ExpectedToFail;
import dev.driftwood.tooling.Checkout;
import dev.driftwood.tooling.Folders;
import dev.driftwood.tooling.Json;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Replies are held to the OpenAPI file. */
class WorkflowsTest {
    @RegisterExtension
    static final ClusterFixture LAB = new ClusterFixture();

    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Queue<Post> POSTS = new ConcurrentLinkedQueue<>();

    private record Post(String path, String key, String body) {}

    private static final String SCRIPT = """
            const { kind, log, name, depth, count, how } = driftwood.args;
            const note = (line, to = log) => driftwood.appendBlind(to, `${line}\\n`);
            const codeOf = (work) => { try { work(); } catch (error) { return error.code; } };
            const kinds = {
              pipeline() {
                note("begun");
                console.log(JSON.stringify({ toJSON: () => (driftwood.checkpoint(), "from a library") }));
                driftwood.call("append", { key: log, line: "called" });
                const all = Array.from({ length: count }, (_, n) => ({ kind: "leaf", log, name: `${n}` }));
                console.log(driftwood.callAll("", all).join("").replaceAll("\\n", " "));
                const before = Date.now();
                driftwood.sleep(300);
                note("ended");
                console.log(Date.now() - before >= 300, codeOf(() => driftwood.call("absent")), codeOf(() => driftwood.call("append")));
              },
              leaf() {
                note(`${name}a`);
                driftwood.checkpoint();
                note(`${name}b`);
                console.log(name);
              },
              nap() {
                note(`${name} sleeps`);
                note(`${name} ${codeOf(() => (depth ? driftwood.call("", { kind, log, name: "child" }) : driftwood.sleep(1e9)))}`);
              },
              gate() {
                note(`${name} waits`);
                while (!driftwood.stat(`${log}.open`)) driftwood.sleep(200);
                note(`${name} passes`);
              },
              needy() {
                note("begun");
                console.log(driftwood.callAll("", [log, `${log}.input`].map((key) => ({ kind: "reader", log, name: key }))).join(""));
              },
              reader() {
                note(driftwood.stat(name) ? "read" : driftwood.fail("not_yet", "no input"));
              },
              trespass() {
                console.log(codeOf(() => driftwood.call("append", { key: "other/log", line: "x" })), codeOf(() => driftwood.call("sample")));
              },
              caller() {
                driftwood.fetch(`${name}/after`, { method: "POST", body: "first", afterCommit: true });
                driftwood.checkpoint();
                driftwood.fetch(`${name}/during`);
                if (!driftwood.stat(log)) driftwood.fail("not_yet");
                driftwood.fetch(`${name}/after`, { method: "POST", body: "last", afterCommit: true });
              },
              copy() {
                const text = kinds[how](`${log}.in/`);
                if (name) note(`${name} has read`, `${log}.log`);
                while (name && !driftwood.stat(name)) driftwood.sleep(100);
                driftwood.write(log, text);
              },
              read: (folder) => driftwood.readText(`${folder}source`),
              last: (folder, others = 40) => (Array.from({ length: others }, (_, n) => driftwood.stat(`${folder}${n}`)), kinds.read(folder)),
              many: (folder) => kinds.last(folder, 300),
              list: (folder) => `${driftwood.list(folder).map((entry) => entry.size)}`,
              child: (folder) => driftwood.call("", { kind: "show", name: folder }).trim(),
              children: (folder) => driftwood.callAll("", Array.from({ length: 40 }, (_, n) => ({ kind: "show", name: folder, count: 39 - n }))).at(-1).trim(),
              failure(folder) { try { driftwood.call("", { kind: "tell", name: folder }); } catch (error) { return error.message; } },
              show: () => console.log(count ? driftwood.stat(`${name}${count}`) : kinds.read(name)),
              tell: () => driftwood.fail("found", kinds.read(name)),
              siblings() {
                driftwood.stat(`${log}.tally`);
                driftwood.callAll("", ["raise", "report", "overwrite"].map((kind) => ({ kind, log })));
              },
              listers: () => driftwood.callAll("", [{ kind: "copy", log, how: "list", name: `${log}.done` }, { kind: "relist", log }]),
              relist() {
                while (!driftwood.stat(`${log}.log`)) driftwood.sleep(100);
                driftwood.write(`${log}.in/source`, "newer");
                driftwood.checkpoint();
                driftwood.write(log, kinds.list(`${log}.in/`));
                driftwood.write(`${log}.done`, "");
              },
              survey() {
                if (depth) return driftwood.call("", { kind, log });
                for (let step = 0; step < 14; step++) {
                  for (let n = 0; n < 200; n++) driftwood.stat(`${log}/${"x".repeat(900)}${step}-${n}`);
                  driftwood.write(log, `${step}`);
                  driftwood.checkpoint();
                }
              },
              raise: () => driftwood.write(`${log}.tally`, "1"),
              report() {
                while (!driftwood.stat(`${log}.tally`)) driftwood.sleep(100);
                driftwood.write(log, "reported");
                driftwood.write(`${log}.done`, "");
              },
              overwrite() {
                while (!driftwood.stat(`${log}.done`)) driftwood.sleep(100);
                driftwood.write(log, "overwritten");
              },
              drain() {
                const names = driftwood.list(`${name}/`).map((entry) => entry.name);
                note(`${name} has listed`, `${log}.log`);
                while (!driftwood.stat(`${log}.go`)) driftwood.sleep(100);
                driftwood.callAll("", names.map((name) => ({ kind: "count", log, name })));
              },
              count() {
                driftwood.delete(name);
                driftwood.write(log, `${Number(driftwood.readText(log)) + driftwood.readText(`${name.split("/")[0]}/one`).length}`);
              },
              mover() {
                driftwood.delete(name);
                driftwood.checkpoint();
                note("moved");
              },
              announcer() {
                driftwood.fetch(`${log}/delete/${name}`);
                driftwood.fetch(`${log}/announced`, { method: "POST", afterCommit: true });
              },
              never: () => (driftwood.checkpoint(), driftwood.fail("never")),
              deep: () => driftwood.call("", { kind }),
              old: () => (note("kept"), driftwood.sleep(31 * 86400e3)),
              wide: () => driftwood.callAll("", Array(1001).fill({})),
              loud: () => (depth ? console.log("x".repeat(100000)) : driftwood.callAll("", Array(3).fill({ kind, depth: 1 }))),
              heavy: () => ((globalThis.held = new Uint8Array(33 << 20).fill(7)), driftwood.checkpoint()),
            };
            kinds[kind]();
            """;

    /** Its steps together pass the limit on bytes written, one file stays open through them, and its state is too large for a log entry. */
    private static final String PROGRAM = """
            #include <driftwood.h>
            static unsigned descend(FILE *file, unsigned depth) {
              if (depth == 0) return 0;
              static char block[600];
              volatile unsigned mine = depth * depth;
              dw_put("box/c/block", block, sizeof block, NULL);
              fprintf(file, "%u\\n", depth);
              dw_checkpoint();
              return descend(file, depth - 1) + mine;
            }
            int main(void) {
              static volatile char large[1 << 20];
              for (size_t i = 0; i < sizeof large; i++) large[i] = i % 251;
              FILE *file = fopen("/box/c/log", "a");
              printf("%u ", descend(file, 4));
              for (size_t i = 0; i < sizeof large; i++) if (large[i] != (char)(i % 251)) return 1;
              const char *each[] = {"{\\"kind\\":\\"leaf\\",\\"log\\":\\"box/c/leaf\\",\\"name\\":\\"x\\"}", "{\\"kind\\":\\"none\\"}"};
              dw_result *ended = dw_try_call_all("script", each, 2);
              printf("%s %s%s", ended[1].code, ended[0].text, dw_call("script", each[0]));
            }
            """;

    private static final String HOLDER = """
            #include <driftwood.h>
            static void wait_for_rivals(void) {
              dw_info info;
              do dw_sleep(100); while (!dw_stat("box/open/go", &info));
            }
            int main(void) {
              const char *kind = dw_arg_string_or("kind", "");
              char text[16] = "";
              if (strcmp(kind, "") == 0) {
                dw_put(dw_arg_string("output"), text, dw_read(dw_open("box/open/logo"), 0, text, sizeof text), NULL);
              } else if (strcmp(kind, "file") == 0) {
                FILE *file = fopen("/box/open/file", "w");
                setbuf(file, NULL);
                fputs("head", file);
                wait_for_rivals();
                fputs("tail", file);
              } else {
                bool is_scratch = strcmp(kind, "scratch") == 0;
                if (is_scratch) dw_put("box/open/scratch", "own", 3, NULL);
                dw_object held = is_scratch ? dw_open("box/open/scratch") : dw_open_rendition("holder", "box/open/photo", "{}");
                if (is_scratch) dw_delete("box/open/scratch");
                if (strcmp(kind, "renew") != 0) wait_for_rivals();
                fwrite(text, 1, dw_read(held, 0, text, sizeof text), stdout);
              }
            }
            """;

    private static HttpServer receiver;
    private static LocalCluster cluster;
    private static NodeClient owner;
    private static OpenApi api;
    private static byte[] script;

    @BeforeAll
    static void start() throws IOException {
        receiver = HttpServer.create(new InetSocketAddress("127.0.0.1", 0), 0, "/", exchange -> {
            try (exchange) {
                POSTS.add(new Post(
                        exchange.getRequestURI().getPath(),
                        String.valueOf(exchange.getRequestHeaders().getFirst("Idempotency-Key")),
                        new String(exchange.getRequestBody().readAllBytes(), UTF_8)));
                if (exchange.getRequestURI().getPath().startsWith("/delete/")) {
                    send(owner, "DELETE", exchange.getRequestURI().getPath().substring("/delete".length()), "")
                            .orThrow();
                }
                exchange.sendResponseHeaders(204, -1);
            }
        });
        receiver.start();
        cluster = LAB.create(ClusterSpec.of(3, 0)
                        .withSetting(
                                "notify.hosts",
                                "127.0.0.1:" + receiver.getAddress().getPort())
                        .withSetting(
                                "fetch.hosts",
                                "127.0.0.1:" + receiver.getAddress().getPort()))
                .precompileScriptRuntime()
                .start()
                .deployShippedFunctions("append");
        owner = cluster.node("s0").client().withTimeout(PATIENCE);
        api = new OpenApi(owner);
        List.of("box", "other").forEach(bucket -> Retrying.untilOk(PATIENCE, () -> owner.createBucket(bucket)));
        script = build("js", "script.js", SCRIPT);
        deploy("script", script);
    }

    @AfterAll
    static void stop() {
        receiver.stop(0);
    }

    @Test
    void aScriptCheckpointsCallsAndSleepsAndAResendJoinsIt() {
        Map<String, Object> arguments = new TreeMap<>(Map.of("kind", "pipeline", "log", "box/pipeline", "count", 3));
        start(owner, "pipeline", "script", arguments);
        JsonNode ended = awaitEnd(owner, "pipeline");

        assertThat(ended.path("result").asText())
                .isEqualTo("\"from a library\"\n0 1 2 \ntrue no_such_function bad_arguments\n");
        assertThat(Stream.of("steps", "children", "children_ended")
                        .map(field -> ended.path(field).asInt()))
                .containsExactly(7, 6, 6);
        assertThat(start(owner, "pipeline", "script", arguments)).isEqualTo(ended);
        assertThat(lines("box/pipeline")).containsExactlyInAnyOrderElementsOf(linesOfAPipeline(3));
        api.check(
                "start_workflow",
                409,
                send(owner, "POST", "/v1/functions/script/workflows", "{}", "Idempotency-Key", "pipeline"));
        api.check("start_workflow", 404, send(owner, "POST", "/v1/functions/absent/workflows", "{}"));
        api.check("retry_workflow", 409, send(owner, "POST", "/v1/workflows/pipeline/retry", ""));
        api.check("list_workflows", 400, send(owner, "GET", "/v1/workflows?state=asleep", ""));
    }

    @Test
    void aProgramGoesOnFromDeepInItsStackUnderFreshLimits() {
        deploy("program?written_bytes=1024", build("cc", "program.c", PROGRAM));
        start(owner, "program", "program", Map.of());

        assertThat(awaitEnd(owner, "program").path("result").asText()).isEqualTo("30 exception x\nx\n");
        assertThat(lines("box/c/log")).containsExactly("4", "3", "2", "1");
    }

    @Test
    void aPlainInvocationThatCheckpointsIsToldHowToStartAWorkflow() {
        JsonNode reply = send(
                        owner,
                        "POST",
                        "/v1/functions/script/invocations",
                        "{\"kind\":\"deep\"}",
                        "Idempotency-Key",
                        "plain")
                .json();

        assertThat(reply.at("/error/message").asText()).contains("POST /v1/functions/NAME/workflows");
    }

    @Test
    void aCancelWakesEachMemberForOneLastStepTheChildrenFirst() {
        start(owner, "nap", "script", Map.of("kind", "nap", "log", "box/nap", "name", "root", "depth", 1));
        await().atMost(PATIENCE).until(() -> lines("box/nap").size() == 2);
        Response cancelled = send(owner, "DELETE", "/v1/workflows/nap", "");

        api.check("cancel_workflow", cancelled.status(), cancelled);
        assertThat(awaitEnd(owner, "nap").path("state").asText()).isEqualTo("cancelled");
        assertThat(lines("box/nap"))
                .containsExactly("root sleeps", "child sleeps", "child cancelled", "root cancelled");
    }

    @Test
    void aRetryRunsOnlyWhatHadFailed() {
        start(owner, "needy", "script", Map.of("kind", "needy", "log", "box/needy"));
        assertThat(awaitEnd(owner, "needy").at("/error/code").asText()).isEqualTo("not_yet");

        Retrying.untilOk(PATIENCE, () -> owner.put("box/needy.input", "x"));
        var _ = send(owner, "POST", "/v1/workflows/needy/retry", "");

        assertThat(awaitEnd(owner, "needy").path("state").asText()).isEqualTo("succeeded");
        assertThat(lines("box/needy")).containsExactly("begun", "read", "read");
    }

    @Test
    void aRetryOrACancelThatNamesItsRunReachesNoLaterOne() {
        start(owner, "never", "script", Map.of("kind", "never"));
        String first = "?run=" + awaitEnd(owner, "never").path("run").asText();
        api.check("retry_workflow", 202, send(owner, "POST", "/v1/workflows/never/retry" + first, ""));
        JsonNode second = awaitEnd(owner, "never");

        assertThat(api.check("retry_workflow", 202, send(owner, "POST", "/v1/workflows/never/retry" + first, ""))
                        .json())
                .isEqualTo(second);
        api.check("cancel_workflow", 409, send(owner, "DELETE", "/v1/workflows/never" + first, ""));
        api.check("cancel_workflow", 400, send(owner, "DELETE", "/v1/workflows/never?run=1", ""));
    }

    @Test
    void whatStaysOpenAcrossACheckpointIsNeverMixedWithARivalsWrites() {
        deploy("holder", build("cc", "holder.c", HOLDER));
        List<String> kinds = List.of("scratch", "file", "rendition");
        List.of("photo", "logo")
                .forEach(key -> send(owner, "PUT", "/box/open/" + key, "old").orThrow());
        kinds.forEach(kind -> start(owner, kind, "holder", Map.of("kind", kind)));
        kinds.forEach(kind -> await().atMost(PATIENCE)
                .until(() -> send(owner, "GET", "/v1/workflows/" + kind, "")
                                .json()
                                .path("steps")
                                .asInt()
                        > 0));
        List.of("scratch", "file", "logo")
                .forEach(key ->
                        send(owner, "PUT", "/box/open/" + key, "a rival's").orThrow());
        send(owner, "POST", "/v1/functions/holder/invocations", Json.compact(Map.of("kind", "renew")))
                .orThrow();
        send(owner, "PUT", "/box/open/go", "").orThrow();

        assertThat(awaitEnd(owner, "scratch").path("result").asText()).isEqualTo("own");
        assertThat(awaitEnd(owner, "file").at("/error/code").asText()).isEqualTo("conflict");
        assertThat(lines("box/open/file")).containsExactly("a rival's");
        JsonNode reader = awaitEnd(owner, "rendition");
        assertThat(reader.path("result").asText(reader.at("/error/code").asText()))
                .isIn("old", "rejected");
    }

    @Test
    void eachStepSendsItsRequestsAndARepeatedOneKeepsItsKeysAndEachEndHasANotice() {
        deploy("caller?fetch=" + NodeClient.escape(url("")), script);
        String arguments = Json.compact(Map.of("kind", "caller", "log", "box/caller", "name", url("")));
        var _ = send(
                owner,
                "POST",
                "/v1/functions/caller/workflows",
                arguments,
                "Idempotency-Key",
                "caller",
                "Driftwood-Notify",
                url("/end"));
        assertThat(awaitEnd(owner, "caller").at("/error/code").asText()).isEqualTo("not_yet");
        Retrying.untilOk(PATIENCE, () -> owner.put("box/caller", "x"));
        var _ = send(owner, "POST", "/v1/workflows/caller/retry", "");

        await().atMost(PATIENCE).untilAsserted(() -> {
            assertThat(postsTo("/after").map(Post::body)).containsOnly("first", "last");
            assertThat(notices("/end").stream()
                            .map(notice -> notice.path("state").asText()))
                    .containsOnly("failed", "succeeded");
        });
        assertThat(postsTo("/after").map(Post::key).distinct()).hasSize(2);
        assertThat(postsTo("/during")).hasSizeGreaterThan(1);
        assertThat(postsTo("/during").map(Post::key).distinct()).hasSize(1);
    }

    @ParameterizedTest
    @CsvSource({"deep,8 deep", "old,30 days", "wide,1000 children", "loud,262144 bytes", "heavy,33554432"})
    void pastALimitItFailsAndKeepsWhatItHadCommitted(String kind, String limit) {
        start(owner, kind, "script", Map.of("kind", kind, "log", "box/" + kind));
        JsonNode error = awaitEnd(owner, kind).path("error");

        assertThat(error.path("code").asText()).isEqualTo("workflow_limit");
        assertThat(error.path("message").asText()).contains(limit);
        assertThat(lines("box/" + kind)).hasSize(kind.equals("old") ? 1 : 0);
    }

    @Test
    void aKeySeesOnlyItsOwnWorkflowsWhoseChildrenHaveNoMoreRightsAndWhichStopWithIt() {
        JsonNode key = send(owner, "POST", "/v1/keys", """
                {"read": ["box"], "write": ["box"], "invoke": ["script", "append"]}""").json();
        var tenant = new NodeClient(owner.url(), key.path("token").asText());
        String accessKey = key.path("access_key").asText();
        start(owner, "owners", "script", Map.of("kind", "none"));
        start(tenant, "trespass", "script", Map.of("kind", "trespass"));

        assertThat(awaitEnd(tenant, "trespass").path("result").asText()).isEqualTo("rejected access_denied\n");
        api.check("find_workflow", 404, send(tenant, "GET", "/v1/workflows/owners", ""));

        start(tenant, "gate", "script", Map.of("kind", "gate", "log", "box/revoked"));
        assertThat(listed(tenant, "")).containsExactly("gate", "trespass");
        assertThat(listed(tenant, "?state=succeeded&function=script")).containsExactly("trespass");
        var _ = send(owner, "DELETE", "/v1/keys/" + accessKey, "");
        assertThat(awaitEnd(owner, accessKey + "/gate").at("/error/code").asText())
                .isEqualTo("key_revoked");
    }

    @Test
    void aDeploymentCallsNoFunctionThatItsDeployerCannotWhoeverRunsIt() {
        NodeClient team =
                withKey("{\"read\": [\"*\"], \"write\": [\"*\"], \"invoke\": [\"script\"], \"deploy\": [\"team-\"]}");
        Retrying.untilOk(
                PATIENCE, () -> team.send("PUT", "/v1/functions/team-script", BodyPublishers.ofByteArray(script)));
        start(owner, "deputy", "team-script", Map.of("kind", "trespass"));

        assertThat(awaitEnd(owner, "deputy").path("result").asText()).isEqualTo("access_denied access_denied\n");
        assertThat(lines("other/log")).isEmpty();
    }

    @Test
    void aKeyThatOnlyMonitorsSeesNeitherSettingsNorATriggersArguments() {
        deploy("configured?set=partner=private", script);
        send(
                        owner,
                        "PUT",
                        "/v1/triggers/quiet",
                        Json.compact(Map.of(
                                "prefix",
                                "box/quiet/",
                                "function",
                                "configured",
                                "arguments",
                                Map.of("partner", "private"),
                                "notify",
                                url("/private"))))
                .orThrow();
        NodeClient monitor = withKey("{\"monitor\": true}");

        Map.of("list_functions", "/v1/functions", "list_triggers", "/v1/triggers")
                .forEach((operation, path) -> {
                    assertThat(api.check(operation, 200, send(monitor, "GET", path, ""))
                                    .text())
                            .contains("configured")
                            .doesNotContain("private");
                    assertThat(send(owner, "GET", path, "").text()).contains("private");
                });
    }

    private static NodeClient withKey(String rights) {
        return new NodeClient(
                        owner.url(),
                        send(owner, "POST", "/v1/keys", rights)
                                .json()
                                .path("token")
                                .asText())
                .withTimeout(PATIENCE);
    }

    /** The last column says whether the later writer is a workflow too. */
    @ParameterizedTest
    @CsvSource({
        "read,read,true", "child,child,true", "last,read,false", "children,read,false", "list,list,true",
                "list,list,false",
        "list,read,false", "failure,read,false", "read,list,false", "read,many,false", "many,many,true",
                "read,last,true"
    })
    void aSlowWorkflowReplacesNoOutputThatIsFromALaterStateOfWhatItHasFound(
            String slow, String quick, boolean isWorkflow) {
        String id = String.join("-", "slow", slow, quick, String.valueOf(isWorkflow));
        String output = "box/" + id;
        send(owner, "PUT", "/" + output + ".in/source", "old").orThrow();
        startCopy(id, output, slow);
        send(owner, "PUT", "/" + output + ".in/source", "newer").orThrow();
        if (isWorkflow) {
            startCopy(id + "-rival", output, quick);
            assertThat(finishCopy(id + "-rival").path("state").asText()).isEqualTo("succeeded");
        } else {
            copy(output, quick);
        }

        assertThat(finishCopy(id).at("/error/code").asText()).isEqualTo("write_rejected");
        assertThat(lines(output)).containsExactly(quick.equals("list") ? "5" : "newer");
    }

    @ParameterizedTest
    @ValueSource(strings = {"read", "many", "list"})
    void aWorkflowReplacesWhatIsFromBeforeItsInputsThoughTheyHaveChangedSince(String how) {
        String output = "box/later-" + how;
        send(owner, "PUT", "/" + output + ".in/source", "old").orThrow();
        copy(output, how);
        startCopy("first-" + how, output, how);
        send(owner, "PUT", "/" + output + ".in/source", "newer").orThrow();
        startCopy("second-" + how, output, how);
        send(owner, "PUT", "/" + output + ".in/source", "the newest").orThrow();

        assertThat(finishCopy("first-" + how).path("state").asText()).isEqualTo("succeeded");
        assertThat(finishCopy("second-" + how).path("state").asText()).isEqualTo("succeeded");
        assertThat(lines(output)).containsExactly(how.equals("list") ? "5" : "newer");
    }

    @ParameterizedTest
    @ValueSource(strings = {"children", "many", "list"})
    void aWorkflowWhoseInputsAreCurrentReplacesALaterOutput(String how) {
        String output = "box/current-" + how;
        send(owner, "PUT", "/" + output + ".in/source", "old").orThrow();
        startCopy("current-" + how, output, how);
        copy(output, "list");

        assertThat(finishCopy("current-" + how).path("state").asText()).isEqualTo("succeeded");
    }

    @Test
    void aChildReplacesItsSiblingsOutputThoughAnotherHasChangedWhatTheirParentRead() {
        start(owner, "siblings", "script", Map.of("kind", "siblings", "log", "box/siblings"));

        assertThat(awaitEnd(owner, "siblings").at("/error/message").asText()).isEmpty();
        assertThat(lines("box/siblings")).containsExactly("overwritten");
    }

    @Test
    @ExpectedToFail(issue = "A child can replace what its sibling has made from a later listing", with = "the index")
    void aChildReplacesNothingThatItsSiblingHasMadeFromALaterListing() {
        send(owner, "PUT", "/box/listers.in/source", "old").orThrow();
        start(owner, "listers", "script", Map.of("kind", "listers", "log", "box/listers"));
        awaitEnd(owner, "listers");

        assertThat(lines("box/listers")).isNotEmpty();
        assertThat(lines("box/listers")).as("the index").containsExactly("5");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1})
    void aMemberThatHasFoundMoreThanHomeCanTellStillReplacesItsOwnOutput(int depth) {
        start(owner, "survey" + depth, "script", Map.of("kind", "survey", "log", "box/survey" + depth, "depth", depth));

        assertThat(awaitEnd(owner, "survey" + depth).at("/error/message").asText())
                .isEmpty();
        assertThat(lines("box/survey" + depth)).containsExactly("13");
    }

    @Test
    void workflowsThatEmptyTheirOwnFoldersShareACounter() {
        List<String> folders = List.of("left", "right");
        send(owner, "PUT", "/box/one", "1").orThrow();
        send(owner, "PUT", "/box/drained", "0").orThrow();
        for (String folder : folders) {
            List.of("a", "b", "c")
                    .forEach(key ->
                            send(owner, "PUT", "/box/" + folder + "/" + key, "").orThrow());
            start(owner, folder, "script", Map.of("kind", "drain", "name", "box/" + folder, "log", "box/drained"));
        }
        await().atMost(PATIENCE).until(() -> lines("box/drained.log").size() == folders.size());
        send(owner, "PUT", "/box/drained.go", "").orThrow();

        assertThat(folders)
                .allSatisfy(id -> assertThat(
                                awaitEnd(owner, id).at("/error/message").asText())
                        .isEmpty());
        assertThat(lines("box/drained")).containsExactly("6");
    }

    /** Returns once it has read, and waits to write. */
    private static void startCopy(String id, String output, String how) {
        start(owner, id, "script", Map.of("kind", "copy", "log", output, "how", how, "name", "box/go/" + id));
        await().atMost(PATIENCE).until(() -> lines(output + ".log").contains("box/go/" + id + " has read"));
    }

    private static JsonNode finishCopy(String id) {
        send(owner, "PUT", "/box/go/" + id, "").orThrow();
        return awaitEnd(owner, id);
    }

    private static void copy(String output, String how) {
        String arguments = Json.compact(Map.of("kind", "copy", "log", output, "how", how));
        send(owner, "POST", "/v1/functions/script/invocations", arguments, "Idempotency-Key", output.replace('/', '-'))
                .orThrow();
    }

    @Test
    void aTriggersWorkflowGoesOnAfterDeletingItsOwnObject() {
        Map<String, Object> arguments = Map.of("kind", "mover", "name", "{object}", "log", "box/moved");
        send(
                        owner,
                        "PUT",
                        "/v1/triggers/mover",
                        Json.compact(Map.of(
                                "prefix",
                                "box/inbox/",
                                "function",
                                "script",
                                "workflow",
                                true,
                                "arguments",
                                arguments)))
                .orThrow();
        send(owner, "PUT", "/box/inbox/a", "x").orThrow();

        await().atMost(PATIENCE).until(() -> lines("box/moved").equals(List.of("moved")));
    }

    @Test
    void aTriggersCallSendsNothingAfterItsCommitIfItsObjectHasBeenDeleted() {
        deploy("announcer?fetch=" + url(""), script);
        Map<String, Object> arguments = Map.of("kind", "announcer", "name", "{object}", "log", url(""));
        send(
                        owner,
                        "PUT",
                        "/v1/triggers/announcer",
                        Json.compact(Map.of(
                                "prefix",
                                "box/news/",
                                "function",
                                "announcer",
                                "notify",
                                url("/news"),
                                "arguments",
                                arguments)))
                .orThrow();
        send(owner, "PUT", "/box/news/a", "x").orThrow();

        assertThat(await().atMost(PATIENCE)
                        .until(() -> notices("/news"), posted -> !posted.isEmpty())
                        .getFirst()
                        .at("/error/code")
                        .asText())
                .isEqualTo("object_deleted");
        assertThat(postsTo("/announced")).isEmpty();
    }

    @Test
    void aJobIsDoneAndItsNoticesAreSentOnlyWhenItsWorkflowsHaveEnded() {
        List<String> names = List.of("in/a", "in/b");
        names.forEach(name -> Retrying.untilOk(PATIENCE, () -> owner.put("box/" + name, "x")));
        String job = Json.compact(Map.of(
                "prefix",
                "box/in/",
                "function",
                "script",
                "workflow",
                true,
                "notify",
                url("/job"),
                "arguments",
                Map.of("kind", "gate", "log", "box/job", "name", "{key}")));
        send(owner, "PUT", "/v1/jobs/gates", job).orThrow();
        await().atMost(PATIENCE).until(() -> lines("box/job").size() == 2);

        assertThat(send(owner, "GET", "/v1/jobs/gates", "").json().path("state").asText())
                .isEqualTo("running");
        assertThat(notices("/job")).isEmpty();

        Retrying.untilOk(PATIENCE, () -> owner.put("box/job.open", "x"));
        await().atMost(PATIENCE)
                .until(() -> send(owner, "GET", "/v1/jobs/gates", "")
                                .json()
                                .path("succeeded")
                                .asInt()
                        == 2);
        await().atMost(PATIENCE)
                .until(() -> notices("/job").stream()
                                .map(notice -> notice.path("id"))
                                .distinct()
                                .count()
                        == 2);
        assertThat(notices("/job"))
                .allMatch(notice -> awaitEnd(owner, notice.path("id").asText())
                        .path("state")
                        .equals(notice.path("state")));
        assertThat(lines("box/job"))
                .containsExactlyInAnyOrder("in/a waits", "in/b waits", "in/a passes", "in/b passes");
    }

    @Test
    void everyStepWritesOnceThroughKillsAndAStateOutlivesItsFunctionsNameItsNodesAndItsEngine() {
        deploy("doomed", script);
        start(owner, "survivor", "doomed", Map.of("kind", "gate", "log", "box/survivor", "name", "it"));
        await().atMost(PATIENCE).until(() -> !lines("box/survivor").isEmpty());
        var _ = send(owner, "DELETE", "/v1/functions/doomed", "");
        List<String> ids =
                IntStream.range(0, 6).mapToObj(number -> "storm-" + number).toList();
        ids.forEach(id -> start(owner, id, "script", Map.of("kind", "pipeline", "log", "box/" + id, "count", 8)));

        cluster.killAll();
        cluster.nodes().forEach(node -> node.setSetting("engine", "jvm"));
        cluster.start();
        Retrying.untilOk(PATIENCE, () -> owner.put("box/survivor.open", "x"));
        cluster.node("s1").kill();
        cluster.node("s1").start().awaitReady();

        assertThat(awaitEnd(owner, "survivor").path("state").asText()).isEqualTo("succeeded");
        assertThat(lines("box/survivor")).containsExactly("it waits", "it passes");
        for (String id : ids) {
            assertThat(awaitEnd(owner, id).path("state").asText()).isEqualTo("succeeded");
            assertThat(lines("box/" + id)).containsExactlyInAnyOrderElementsOf(linesOfAPipeline(8));
        }
    }

    private static String url(String path) {
        return "http://127.0.0.1:" + receiver.getAddress().getPort() + path;
    }

    private static Stream<Post> postsTo(String path) {
        return POSTS.stream().filter(post -> post.path().equals(path));
    }

    private static List<JsonNode> notices(String path) {
        return postsTo(path).map(post -> Json.parse(post.body())).toList();
    }

    private static List<String> linesOfAPipeline(int leaves) {
        return Stream.concat(
                        Stream.of("begun", "called", "ended"),
                        IntStream.range(0, leaves).boxed().flatMap(leaf -> Stream.of(leaf + "a", leaf + "b")))
                .toList();
    }

    private static JsonNode start(NodeClient caller, String id, String function, Map<String, Object> arguments) {
        Response reply = send(
                caller,
                "POST",
                "/v1/functions/" + function + "/workflows",
                Json.compact(arguments),
                "Idempotency-Key",
                id);
        return api.check("start_workflow", 202, reply).json();
    }

    private static JsonNode awaitEnd(NodeClient caller, String id) {
        return await().atMost(PATIENCE)
                .until(
                        () -> api.check("find_workflow", 200, send(caller, "GET", "/v1/workflows/" + id, ""))
                                .json(),
                        record -> !record.path("state").asText().equals("running"));
    }

    private static List<String> listed(NodeClient caller, String query) {
        return await().atMost(PATIENCE)
                .until(
                        () -> api.check("list_workflows", 200, send(caller, "GET", "/v1/workflows" + query, ""))
                                .json(),
                        page -> page.path("unreachable_shards").asInt() == 0)
                .findValuesAsText("id");
    }

    private static List<String> lines(String object) {
        Response reply = send(owner, "GET", "/" + object, "");
        return reply.status() == 404
                ? List.of()
                : reply.orThrow().text().lines().toList();
    }

    /** Sends it again for as long as the cluster is busy. */
    private static Response send(NodeClient caller, String method, String target, String body, String... headers) {
        return await().atMost(PATIENCE)
                .pollDelay(Duration.ZERO)
                .ignoreException(NoReplyException.class)
                .until(
                        () -> caller.send(method, target, BodyPublishers.ofString(body), headers),
                        reply -> !List.of(202, 429, 503, 504).contains(reply.status())
                                || (reply.status() == 202 && !target.endsWith("invocations")));
    }

    private static void deploy(String target, byte[] module) {
        Retrying.untilOk(
                PATIENCE, () -> owner.send("PUT", "/v1/functions/" + target, BodyPublishers.ofByteArray(module)));
    }

    private static byte[] build(String compiler, String file, String source) {
        Path folder = cluster.dir();
        Folders.replace(folder.resolve(file), source);
        String command = Checkout.root().resolve("functions/sdk/" + compiler).toString();
        ExternalCommand.of("env", "-C", folder.toString(), command, file, "-o", "built.wasm")
                .run();
        return Folders.readBytes(folder.resolve("built.wasm"));
    }
}
