package dev.driftwood.lab.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.tooling.Json;
import java.util.List;
import java.util.Map;

/** What releases keep from format V51 on: a bucket that follows an origin, its sealed key, what was changed here, and a kept delete. */
final class StoredOrigin implements StoredData.Feature {
    private static final String SETTING = "/v1/origins/moving";

    private final LocalCluster origin;

    StoredOrigin(Api old, LocalCluster origin) {
        this.origin = origin;
        var there = new Api(origin.client());
        there.send("PUT", "/moving", "");
        List.of("copied", "deleted", "replaced", "unread", "rest").forEach(key -> there.put("moving/" + key, "there"));
        old.send("PUT", "/moving", "");
        follow(old, false);
        old.send("DELETE", "/moving/deleted", "");
        old.put("moving/replaced", "here");
        old.put("moving/regretted", "here");
        old.send("DELETE", "/moving/regretted", "");
        assertReadBackThrough(old);
    }

    @Override
    public void assertReadBackThrough(Api api) {
        assertThat(api.json(SETTING).path("state").asText()).isEqualTo("following");
        assertChangesHereWin(api);
    }

    @Override
    public void assertCarriedOnBy(Api api) {
        assertThat(api.text("moving/unread")).isEqualTo("there");
        follow(api, true);
        Api.until(() -> api.json(SETTING).path("state").asText(), "done"::equals);
        origin.nodes().getFirst().kill();
        assertThat(api.text("moving/rest")).isEqualTo("there");
        assertChangesHereWin(api);

        String deleted = "/v1/backup/deleted/moving?since=0";
        JsonNode kept = api.json(deleted + "&prefix=regretted").at("/objects/0/last_deleted");
        api.send("POST", deleted + "&key=regretted&replaces=0&last_deleted=" + kept.asText(), "");
        assertThat(api.text("moving/regretted")).isEqualTo("here");
    }

    private static void assertChangesHereWin(Api api) {
        assertThat(api.text("moving/copied")).isEqualTo("there");
        assertThat(api.text("moving/replaced")).isEqualTo("here");
        assertThat(List.of("moving/deleted", "moving/regretted"))
                .allMatch(name -> api.get(name).status() == 404);
    }

    private void follow(Api api, boolean copiesRest) {
        Map<String, Object> body = Map.of(
                "endpoint", origin.client().url().toString(),
                "bucket", "moving",
                "access_key", origin.describe().accessKey(),
                "secret_key", origin.describe().secretKey(),
                "copy_rest", copiesRest);
        api.send("PUT", SETTING, Json.compact(body));
    }
}
