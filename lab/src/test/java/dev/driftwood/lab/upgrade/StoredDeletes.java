package dev.driftwood.lab.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.time.InstantSource;

/** A delete that an earlier release has made. It is still kept, or else the cluster says that it may not be. */
final class StoredDeletes implements StoredData.Feature {
    private final boolean wasKept;
    private final long deletedMillis = InstantSource.system().millis();

    StoredDeletes(Api old, boolean wasKept) {
        this.wasKept = wasKept;
        old.send("PUT", "/emptied", "");
        old.put("emptied/regretted", "bytes");
        old.send("DELETE", "/emptied/regretted", "");
    }

    @Override
    public void assertReadBackThrough(Api api) {
        assertThat(api.get("emptied/regretted").status()).isEqualTo(404);
    }

    @Override
    public void assertCarriedOnBy(Api api) {
        JsonNode page = api.json("/v1/backup/deleted/emptied?since=0");

        assertThat(page.path("objects")).hasSize(wasKept ? 1 : 0);
        assertThat(page.path("dropped_millis").asLong() >= deletedMillis)
                .as("whether it may have gone")
                .isEqualTo(!wasKept);
    }
}
