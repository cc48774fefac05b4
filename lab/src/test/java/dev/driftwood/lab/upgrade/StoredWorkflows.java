package dev.driftwood.lab.upgrade;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;

/** What releases keep from format V51 on: workflows that have ended, have failed, sleep or wait for children, each with an open file. */
final class StoredWorkflows implements StoredData.Feature {
    private static final String BOOK = "abcdefgh";

    private final String wakes;

    StoredWorkflows(Api old, OldRelease release) {
        old.send("PUT", "/flows", "");
        old.put("flows/book", BOOK);
        old.ask("PUT", "/v1/functions/waits", release.module("waits")).orThrow();
        List.of("ending", "failing", "sleeping", "polling", "calling", "scratch", "polling-scratch")
                .forEach(by -> start(old, by));
        awaitState(old, "ending", "succeeded");
        awaitState(old, "failing", "failed");
        awaitState(old, "scratch", "failed");
        List.of("sleeping", "polling", "polling-scratch", "first", "second")
                .forEach(log -> Api.until(() -> old.text("flows/" + log), text -> !text.isEmpty()));
        wakes = Api.until(() -> find(old, "sleeping"), record -> record.hasNonNull("wakes"))
                .path("wakes")
                .asText();
        assertReadBackThrough(old);
    }

    @Override
    public void assertReadBackThrough(Api api) {
        assertEndedOnce(api, "ending", BOOK);
        assertThat(find(api, "failing").at("/error/code").asText()).isEqualTo("not_found");
        assertThat(find(api, "sleeping").path("wakes").asText()).isEqualTo(wakes);
        assertThat(List.of("sleeping", "polling", "calling"))
                .allSatisfy(
                        id -> assertThat(find(api, id).path("state").asText()).isEqualTo("running"));
    }

    @Override
    public void assertCarriedOnBy(Api api) {
        start(api, "ending");
        api.put("flows/removed", "another");
        api.put("flows/gate", "open");
        api.send("POST", "/v1/workflows/scratch/retry", "");
        api.send("POST", "/v1/workflows/failing/retry", "");
        api.send("DELETE", "/v1/workflows/sleeping", "");

        assertEndedOnce(api, "polling", BOOK);
        assertEndedOnce(api, "failing", BOOK);
        assertEndedOnce(api, "calling", BOOK.repeat(3));
        assertEndedOnce(api, "ending", BOOK);
        assertThat(List.of("flows/first", "flows/second")).map(api::text).containsOnly("began ended");
        assertThat(List.of("scratch", "polling-scratch"))
                .map(id -> awaitState(api, id, "failed").at("/error/code").asText())
                .containsOnly("rejected");
        awaitState(api, "sleeping", "cancelled");
        assertThat(api.text("flows/sleeping")).isEqualTo("began ");
    }

    private static void start(Api api, String by) {
        byte[] arguments =
                "{\"by\": \"%s\", \"log\": \"flows/%s\"}".formatted(by, by).getBytes(UTF_8);
        api.ask("POST", "/v1/functions/waits/workflows", arguments, "Idempotency-Key", by)
                .orThrow();
    }

    private static void assertEndedOnce(Api api, String id, String result) {
        assertThat(awaitState(api, id, "succeeded").path("result").asText()).isEqualTo(result);
        assertThat(api.text("flows/" + id)).isEqualTo("began ended");
    }

    private static JsonNode awaitState(Api api, String id, String state) {
        JsonNode ended = Api.until(
                () -> find(api, id),
                record -> !List.of("running", "cancelling")
                        .contains(record.path("state").asText()));
        assertThat(ended.path("state").asText()).as("%s", ended).isEqualTo(state);
        return ended;
    }

    private static JsonNode find(Api api, String id) {
        return api.json("/v1/workflows/" + id);
    }
}
