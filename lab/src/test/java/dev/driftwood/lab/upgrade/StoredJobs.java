package dev.driftwood.lab.upgrade;

import static dev.driftwood.lab.upgrade.StoredFunctions.appendingTo;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.lab.Parallel;
import dev.driftwood.tooling.Json;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** What releases keep from format V47 on: jobs, presets, and triggers for deletes and for objects that exist. */
final class StoredJobs implements StoredData.Feature {
    private static final List<String> PHOTOS =
            IntStream.range(0, 60).mapToObj(i -> i + ".jpg").toList();

    StoredJobs(Api old) {
        old.send("PUT", "/album", "");
        Parallel.forEach(PHOTOS, key -> old.put("album/" + key, "photo"));
        old.put("album/notes.txt", "no photo");
        Parallel.forEach(
                List.<Runnable>of(
                        () -> walk(old, "/v1/jobs/done", Map.of()),
                        () -> walk(old, "/v1/triggers/existing", Map.of("existing", true)),
                        () -> walk(old, "/v1/triggers/deletes", Map.of("on", List.of("delete"))),
                        () -> old.send("PUT", "/v1/presets/loud", """
                                {"prefix": "album/", "function": "shout", "public": true}""")),
                Runnable::run);
        walk(old, "/v1/jobs/paused", Map.of("rate", 2));
        Api.until(() -> old.text("work/paused"), text -> !text.isEmpty());
        old.send("POST", "/v1/jobs/paused/pause", "");
        awaitDone(old, "done");
        Api.until(() -> old.text("work/existing").lines().count(), lines -> lines >= PHOTOS.size());
        assertReadBackThrough(old);
    }

    @Override
    public void assertReadBackThrough(Api api) {
        assertActedOnceOnEachPhoto(api, "done");
        assertThat(api.text("work/existing").lines()).containsExactlyInAnyOrderElementsOf(PHOTOS);
        assertThat(api.json("/v1/jobs/paused").path("state").asText()).isEqualTo("paused");
        assertThat(api.text("work/paused").lines().count()).isBetween(1L, PHOTOS.size() - 1L);
        assertThat(StoredObjects.getAsStranger(api, "v1/presets/loud/album/1.jpg")
                        .text())
                .isEqualTo("PHOTO");
    }

    @Override
    public void assertCarriedOnBy(Api api) {
        // The job still knows that this is younger than itself.
        api.put("album/new.jpg", "photo");
        api.send("PATCH", "/v1/jobs/paused", "{\"rate\": 1000}");
        api.send("POST", "/v1/jobs/paused/resume", "");
        assertActedOnceOnEachPhoto(api, "paused");

        api.send("DELETE", "/album/notes.txt", "");
        api.send("DELETE", "/album/0.jpg", "");
        api.awaitNoBacklog("deletes");
        assertThat(api.text("work/deletes")).isEqualTo("0.jpg\n");
        api.awaitNoBacklog("existing");
        assertThat(api.text("work/existing").lines())
                .containsExactlyInAnyOrderElementsOf(
                        Stream.concat(PHOTOS.stream(), Stream.of("new.jpg")).toList());
        assertThat(StoredObjects.getAsStranger(api, "v1/presets/loud/album/0.jpg")
                        .ok())
                .as("the rendition of a deleted photo is served")
                .isFalse();
    }

    private static void assertActedOnceOnEachPhoto(Api api, String job) {
        assertThat(awaitDone(api, job).path("failed").asInt(-1)).isZero();
        assertThat(api.text("work/" + job).lines()).containsExactlyInAnyOrderElementsOf(PHOTOS);
    }

    private static JsonNode awaitDone(Api api, String job) {
        return Api.until(
                () -> api.json("/v1/jobs/" + job),
                status -> status.path("state").asText().equals("done"));
    }

    /** It appends each photo's key to the object of its own name in {@code work}. */
    private static void walk(Api api, String target, Map<String, Object> fields) {
        var body = new HashMap<>(fields);
        body.putAll(Map.of("prefix", "album/", "suffixes", List.of(".jpg"), "function", "append"));
        body.put("arguments", appendingTo("work" + target.substring(target.lastIndexOf('/'))));
        api.send("PUT", target, Json.compact(body));
    }
}
