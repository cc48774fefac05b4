package dev.driftwood.lab.upgrade;

import static dev.driftwood.lab.upgrade.StoredObjects.FILE_BYTES;
import static dev.driftwood.lab.upgrade.StoredObjects.PART_BYTES;
import static dev.driftwood.lab.upgrade.StoredObjects.bytes;
import static dev.driftwood.lab.upgrade.StoredObjects.elements;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.client.Response;
import java.util.List;
import java.util.stream.Stream;

/** What releases keep from format V47 on: versions with their tags, delete markers, the sizes of parts, and an index. */
final class StoredVersions implements StoredData.Feature {
    private static final String INDEX = "/v1/buckets/history/index";

    private final String file;
    private final String row;
    private final String marker;
    private final List<List<String>> listing;

    StoredVersions(Api old) {
        old.send("PUT", "/history", "");
        old.put("history/edited", "before versioning");
        old.send("PUT", INDEX, "{\"mode\": \"full\"}");
        old.send("PUT", "/history?versioning", """
                <VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>""");
        file = idOf(old.ask("PUT", "/history/edited", bytes(1, FILE_BYTES), "x-amz-tagging", "draft=first"));
        row = idOf(old.put("history/edited", "second"));
        old.send("DELETE", "/history/edited?versionId=" + idOf(old.put("history/edited", "destroyed")), "");
        old.ask("PUT", "/history/hidden", bytes(2, FILE_BYTES)).orThrow();
        marker = idOf(old.send("DELETE", "/history/hidden", ""));

        String upload = StoredObjects.beginUpload(old, "history/parts");
        StoredObjects.complete(
                old,
                "history/parts",
                upload,
                StoredObjects.putPart(old, "history/parts", upload, 1, bytes(3, PART_BYTES)),
                StoredObjects.putPart(old, "history/parts", upload, 2, bytes(4, 100)));
        listing = versionsAt(old);
        assertThat(listing.getFirst()).containsExactly("edited", "edited", "edited", "hidden", "hidden", "parts");
        Api.until(() -> old.json(INDEX).at("/indexes/0/state").asText(), "ready"::equals);
        assertReadBackThrough(old);
    }

    @Override
    public void assertReadBackThrough(Api api) {
        assertThat(versionsAt(api)).isEqualTo(listing);
        assertThat(elements(api.ask("GET", "/history?list-type=2"), "Key")).containsExactly("edited", "parts");
        assertThat(api.json(INDEX).path("mode").asText()).isEqualTo("full");
        assertThat(api.text("history/edited")).isEqualTo("second");
        assertThat(api.send("GET", "/history/edited?versionId=null", "").text()).isEqualTo("before versioning");
        assertThat(api.send("GET", "/history/edited?versionId=" + file, "").body())
                .isEqualTo(bytes(1, FILE_BYTES));
        assertThat(elements(api.ask("GET", "/history/edited?tagging&versionId=" + file), "Value"))
                .containsExactly("first");
        assertThat(api.get("history/hidden").header("x-amz-delete-marker")).hasValue("true");
        assertThat(api.send("GET", "/history/parts?partNumber=2", "").body()).isEqualTo(bytes(4, 100));
    }

    /** Old versions become current again, and a write keeps the one that it replaces. */
    @Override
    public void assertCarriedOnBy(Api api) {
        api.send("DELETE", "/history/hidden?versionId=" + marker, "");
        assertThat(api.get("history/hidden").body()).isEqualTo(bytes(2, FILE_BYTES));
        api.send("DELETE", "/history/edited?versionId=" + row, "");
        assertThat(api.get("history/edited").body()).isEqualTo(bytes(1, FILE_BYTES));
        assertThat(idOf(api.put("history/edited", "third"))).isNotIn(listing.get(1));
        assertThat(api.send("GET", "/history/edited?versionId=" + file, "").body())
                .isEqualTo(bytes(1, FILE_BYTES));
        api.put("history/new", "indexed");
        assertThat(elements(api.ask("GET", "/history?list-type=2"), "Key"))
                .containsExactly("edited", "hidden", "new", "parts");
    }

    private static List<List<String>> versionsAt(Api api) {
        Response versions = api.ask("GET", "/history?versions");
        return Stream.of("Key", "VersionId", "IsLatest", "LastModified", "ETag", "Size")
                .map(name -> elements(versions, name))
                .toList();
    }

    private static String idOf(Response written) {
        return written.orThrow().header("x-amz-version-id").orElseThrow();
    }
}
