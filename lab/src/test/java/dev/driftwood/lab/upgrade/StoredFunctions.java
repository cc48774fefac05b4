package dev.driftwood.lab.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.client.InvocationReply;
import dev.driftwood.lab.Parallel;
import dev.driftwood.lab.client.RawUrlSigner;
import dev.driftwood.tooling.Json;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.stream.IntStream;

/** Functions in C and JavaScript, their records, triggers and a rendition, and what must become of them. */
final class StoredFunctions {
    private static final int BACKLOG = 30;
    private static final int LONG_LINE = 30_000;

    private record Call(String id, String function, Object arguments, InvocationReply reply) {}

    private final OldRelease release;
    private final List<Call> calls = new ArrayList<>();
    private final String rendition;
    private final List<String> failures;

    StoredFunctions(Api old, OldRelease release, StoredObjects objects, RawUrlSigner signer) {
        this.release = release;
        old.send("PUT", "/work", "");
        Parallel.forEach(
                Map.of(
                                "append", "append",
                                "later", "append",
                                "confined?write=work/allowed/", "append",
                                "copy", "copy_file",
                                "shout", "shout",
                                "locked", "locked_appends")
                        .entrySet(),
                function -> deploy(old, function.getKey(), function.getValue()));

        // The log begins as a row, and grows into a file.
        var log = new StringBuilder();
        for (String line :
                List.of("short", "a".repeat(LONG_LINE), "b".repeat(LONG_LINE), "c".repeat(LONG_LINE), "end")) {
            call(old, "line-" + log.length(), "append", Map.of("key", "kept/log", "line", line), "succeeded");
            log.append(line).append('\n');
        }
        objects.note(old, "kept/log", log.toString().getBytes(UTF_8));
        old.put("work/quiet", "hello");
        // An id that looks like an object's name has its home with that object, so its write shares the record's entry.
        call(old, "work/loud", "shout", Map.of("source", "work/quiet", "output", "work/loud"), "succeeded");
        call(old, "copied", "copy", copying("kept/file/1", "kept/copied"), "succeeded");
        objects.note(old, "kept/copied", old.get("kept/file/1").body());
        call(old, "failed", "copy", copying("work/absent", "work/never"), "failed");
        rendition = signer.sign("shout", "work/quiet", "");
        assertThat(old.send("GET", rendition, "").text()).isEqualTo("HELLO");

        Parallel.forEach(
                List.<Runnable>of(
                        () -> putTrigger(old, "waiting", "work/inbox/", "later", appendingTo("work/index")),
                        () -> putTrigger(old, "live", "work/live/", "append", appendingTo("work/seen")),
                        () -> putTrigger(old, "failing", "work/bad/", "copy", copying("work/absent", "work/mended"))),
                Runnable::run);
        old.send("DELETE", "/v1/functions/later", "");
        Parallel.forEach(inbox(), key -> old.put("work/" + key, "waits"));
        old.put("work/bad/one", "fails");
        old.awaitBacklog("failing", backlog -> backlog.path("failed").asInt() == 1);
        failures = failuresAt(old);
        assertReadBackThrough(old);
    }

    void assertReadBackThrough(Api api) {
        for (Call call : calls) {
            List<Object> expected = answerIn(call.reply());
            assertThat(answerIn(Api.until(() -> api.client().find(call.id()), found -> found.status() < 500)))
                    .isEqualTo(expected);
            InvocationReply again = api.invoke(call.id(), call.function(), call.arguments());
            assertThat(answerIn(again)).isEqualTo(expected);
            assertThat(again.status()).isEqualTo(call.reply().status());
        }
        assertThat(api.invoke("copied", "copy", copying("work/quiet", "work/other"))
                        .status())
                .isEqualTo(409);
        assertThat(api.send("GET", rendition, "").text()).isEqualTo("HELLO");
        assertThat(failuresAt(api)).hasSize(1).isEqualTo(failures);
        assertThat(api.awaitBacklog("waiting", _ -> true).path("waiting").asInt())
                .isEqualTo(BACKLOG);
    }

    /** None of them has been deployed again. */
    void assertOldModulesRunAt(Api api) {
        String name = "work/" + UUID.randomUUID();
        InvocationReply appended = succeed(api, "append", Map.of("key", name, "line", "new"));
        JsonNode printed = Json.parse(appended.result());
        assertThat(printed.path(release.isV37() ? "size" : "appended").asInt()).isEqualTo("new\n".length());
        if (release.isV37()) {
            assertThat(printed.path("version").asLong())
                    .isEqualTo(appended.writes().getFirst().version());
        }
        succeed(api, "shout", Map.of("source", name, "output", name + ".loud"));
        succeed(api, "copy", copying(name + ".loud", name + ".copy"));
        assertThat(api.text(name + ".copy")).isEqualTo("NEW\n");

        succeed(api, "confined", Map.of("key", "work/allowed/log", "line", "within its grant"));
        assertThat(api.invoke(name, "confined", Map.of("key", name, "line", "outside it"))
                        .status())
                .isEqualTo(422);
    }

    /** Goes on where the old release left off. */
    void assertCarriedOnBy(Api api, StoredObjects objects) {
        Api.until(
                () -> api.json("/v1/invocations?state=failed&function=copy").findValuesAsText("id"),
                listed -> listed.contains("failed"));

        String log = api.text("kept/log");
        succeed(api, "append", Map.of("key", "kept/log", "line", "more"));
        objects.note(api, "kept/log", (log + "more\n").getBytes(UTF_8));

        deploy(api, "later", "append");
        api.put("work/inbox/new", "fires");
        assertThat(api.awaitNoBacklog("waiting").path("failed").asInt()).isZero();
        var expected = new ArrayList<>(inbox());
        expected.add("inbox/new");
        assertThat(api.text("work/index").lines()).containsExactlyInAnyOrderElementsOf(expected);

        api.send(
                "PUT",
                "/v1/jobs/old",
                Json.compact(Map.of(
                        "prefix", "work/inbox/", "function", "append", "arguments", appendingTo("work/walked"))));
        Api.until(() -> api.json("/v1/jobs/old").path("state").asText(), "done"::equals);
        assertThat(api.text("work/walked").lines()).containsExactlyInAnyOrderElementsOf(expected);

        JsonNode old = api.json("/v1/functions/confined");
        deploy(api, "confined?cpu_ms=500", "append");
        assertThat(api.send("POST", "/v1/functions/confined/rollback?version=" + old.path("version"), "")
                        .json())
                .isEqualTo(old);

        api.put("work/absent", "there now");
        api.send("POST", "/v1/triggers/failing/failures/retry", "");
        Api.until(() -> api.text("work/mended"), "there now"::equals);
    }

    private void deploy(Api api, String function, String module) {
        api.ask("PUT", "/v1/functions/" + function, release.module(module)).orThrow();
    }

    private void call(Api old, String id, String function, Object arguments, String state) {
        InvocationReply reply = old.invoke(id, function, arguments);
        assertThat(reply.state()).as("%s", reply).isEqualTo(state);
        calls.add(new Call(id, function, Json.compact(arguments), reply));
    }

    private static InvocationReply succeed(Api api, String function, Object arguments) {
        InvocationReply reply = api.invoke(UUID.randomUUID().toString(), function, arguments);
        assertThat(reply.succeeded()).as("%s", reply).isTrue();
        return reply;
    }

    /** A later release may add fields. */
    private static List<Object> answerIn(InvocationReply reply) {
        JsonNode json = reply.json();
        return List.of(
                reply.id(),
                reply.state(),
                reply.result(),
                reply.writes(),
                reply.errorCode(),
                reply.errorMessage(),
                reply.trace(),
                json.path("function"),
                json.path("function_version"));
    }

    private static List<String> failuresAt(Api api) {
        api.awaitBacklog("failing", _ -> true);
        return api.json("/v1/triggers/failing/failures")
                .path("failures")
                .valueStream()
                .map(failure -> List.of("/object", "/version", "/error/code", "/invocation").stream()
                        .map(failure::at)
                        .toList()
                        .toString())
                .toList();
    }

    private static void putTrigger(Api api, String name, String prefix, String function, Object arguments) {
        api.send(
                "PUT",
                "/v1/triggers/" + name,
                Json.compact(Map.of("prefix", prefix, "function", function, "arguments", arguments)));
    }

    static Object appendingTo(String object) {
        return Map.of("key", object, "line", "{key}");
    }

    private static Object copying(String from, String to) {
        return Map.of("argv", List.of("copy", "/" + from, "/" + to));
    }

    private static List<String> inbox() {
        return IntStream.range(0, BACKLOG).mapToObj(i -> "inbox/" + i).toList();
    }
}
