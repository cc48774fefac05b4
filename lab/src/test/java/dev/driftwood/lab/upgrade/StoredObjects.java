package dev.driftwood.lab.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.Response;
import dev.driftwood.lab.Parallel;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse.BodyHandlers;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.ConcurrentHashMap;
import java.util.regex.Pattern;
import java.util.stream.IntStream;

/** One of each thing that S3 clients store, with the keys and rules that guard them, and what must become of it. */
final class StoredObjects {
    /** Enough for every shard to have several. */
    private static final int OF_EACH_SIZE = 100;

    /** Beyond 64 KiB, an object is a file and no longer a row. */
    static final int FILE_BYTES = 70_000;

    static final int PART_BYTES = 5 << 20;
    private static final int AT_ONCE = 8;
    private static final String ORIGIN = "https://example.com";
    private static final String VERSION = "X-Driftwood-Version";
    private static final List<String> KEPT_HEADERS =
            List.of("ETag", VERSION, "Last-Modified", "Content-Type", "Cache-Control", "x-amz-meta-owner");

    private record Stored(ByteString bytes, List<String> headers) {}

    private final Map<String, Stored> objects = new ConcurrentHashMap<>();
    private final long deletedVersion;
    private final String upload;
    private final String firstPart;
    private final String readersToken;
    private final String revokedToken;

    StoredObjects(Api old) {
        old.send("PUT", "/kept", "");
        Parallel.map(IntStream.range(0, OF_EACH_SIZE).boxed().toList(), AT_ONCE, i -> {
            put(old, "kept/small/" + i, bytes(i, i));
            return put(old, "kept/file/" + i, bytes(i, FILE_BYTES + i));
        });
        put(old, "kept/large", bytes(1, 3 << 20));
        put(old, "kept/public/grüße, 世界", bytes(2, 100));
        put(old, "kept/replaced", bytes(3, FILE_BYTES));
        put(old, "kept/replaced", bytes(4, 10));
        old.ask("PUT", "/kept/copy", new byte[0], "x-amz-copy-source", "/kept/file/0")
                .orThrow();
        note(old, "kept/copy", bytes(0, FILE_BYTES));
        old.put("kept/deleted", "gone");
        deletedVersion = versionOf(old.send("DELETE", "/kept/deleted", ""));

        String finished = beginUpload(old, "kept/joined");
        complete(old, "kept/joined", finished, putPart(old, "kept/joined", finished, 1, bytes(5, FILE_BYTES)));
        note(old, "kept/joined", bytes(5, FILE_BYTES));
        upload = beginUpload(old, "kept/unfinished");
        firstPart = putPart(old, "kept/unfinished", upload, 1, bytes(6, PART_BYTES));

        readersToken = createKey(old).path("token").asText();
        JsonNode revoked = createKey(old);
        revokedToken = revoked.path("token").asText();
        // Each of these waits for the catalog's leases to end.
        Parallel.forEach(
                List.<Runnable>of(
                        () -> old.send(
                                "DELETE",
                                "/v1/keys/" + revoked.path("access_key").asText(),
                                ""),
                        () -> old.send("PUT", "/kept?policy", """
                                {"Version": "2012-10-17", "Statement": [{"Effect": "Allow", "Principal": "*",
                                 "Action": "s3:GetObject", "Resource": "arn:aws:s3:::kept/public/*"}]}"""),
                        () -> old.send("PUT", "/kept?cors", """
                                <CORSConfiguration><CORSRule><AllowedOrigin>%s</AllowedOrigin>
                                <AllowedMethod>GET</AllowedMethod></CORSRule></CORSConfiguration>""".formatted(ORIGIN)),
                        () -> {
                            old.send("PUT", "/dropped", "");
                            old.send("DELETE", "/dropped", "");
                        }),
                Runnable::run);
    }

    /** Adds an object of the bucket {@code kept} that something else has written. */
    void note(Api api, String object, byte[] bytes) {
        Response read = api.get(object).orThrow();
        assertThat(read.body()).as(object).isEqualTo(bytes);
        objects.put(object, new Stored(ByteString.copyFrom(bytes), headersOf(read)));
    }

    void assertReadBackThrough(Api api) {
        Parallel.map(objects.entrySet(), AT_ONCE, entry -> {
            Response read = api.get(entry.getKey()).orThrow();
            assertThat(Arrays.mismatch(read.body(), entry.getValue().bytes().toByteArray()))
                    .as(
                            "the first wrong byte of %s at %s",
                            entry.getKey(), api.client().url())
                    .isEqualTo(-1);
            return assertThat(headersOf(read))
                    .as(entry.getKey())
                    .isEqualTo(entry.getValue().headers());
        });
        assertThat(elements(api.ask("GET", "/kept?list-type=2"), "Key").stream().map(key -> "kept/" + key))
                .containsExactlyInAnyOrderElementsOf(objects.keySet());
        assertThat(api.ask("HEAD", "/dropped").status()).isEqualTo(404);

        assertThat(withToken(api, readersToken).get("kept/small/1").status()).isEqualTo(200);
        assertThat(withToken(api, readersToken).get("kept/large").status()).isEqualTo(403);
        assertThat(withToken(api, revokedToken).get("kept/small/1").status()).isIn(401, 403);
        Response open = getAsStranger(api, "kept/public/grüße, 世界").orThrow();
        assertThat(open.header("Access-Control-Allow-Origin")).hasValue(ORIGIN);
        assertThat(getAsStranger(api, "kept/small/1").status()).isIn(401, 403);
    }

    /** Goes on where the old release left off. */
    void assertCarriedOnBy(Api api) {
        assertThat(elements(api.ask("GET", "/kept?uploads"), "UploadId")).contains(upload);
        complete(api, "kept/unfinished", upload, firstPart, putPart(api, "kept/unfinished", upload, 2, bytes(7, 9)));
        note(
                api,
                "kept/unfinished",
                ByteBuffer.allocate(PART_BYTES + 9)
                        .put(bytes(6, PART_BYTES))
                        .put(bytes(7, 9))
                        .array());

        assertThat(versionOf(put(api, "kept/deleted", bytes(8, 8)))).isGreaterThan(deletedVersion);
        String etag = api.get("kept/replaced").header("ETag").orElseThrow();
        api.ask("PUT", "/kept/replaced", bytes(9, 9), "If-Match", etag).orThrow();
        note(api, "kept/replaced", bytes(9, 9));
    }

    static byte[] bytes(int seed, int length) {
        var bytes = new byte[length];
        new Random(seed).nextBytes(bytes);
        return bytes;
    }

    private Response put(Api api, String object, byte[] bytes) {
        String[] metadata = {"Content-Type", "image/x-test", "Cache-Control", "no-cache", "x-amz-meta-owner", "Ada"};
        Response written =
                api.ask("PUT", NodeClient.path(object), bytes, metadata).orThrow();
        note(api, object, bytes);
        return written;
    }

    static String beginUpload(Api api, String object) {
        return elements(api.send("POST", "/" + object + "?uploads", ""), "UploadId")
                .getFirst();
    }

    /** Returns the part as a completion names it. */
    static String putPart(Api api, String object, String upload, int number, byte[] bytes) {
        String target = "/%s?partNumber=%d&uploadId=%s".formatted(object, number, NodeClient.escape(upload));
        String etag = api.ask("PUT", target, bytes).orThrow().header("ETag").orElseThrow();
        return "<Part><PartNumber>%d</PartNumber><ETag>%s</ETag></Part>".formatted(number, etag);
    }

    static void complete(Api api, String object, String upload, String... parts) {
        api.send(
                "POST",
                "/" + object + "?uploadId=" + NodeClient.escape(upload),
                "<CompleteMultipartUpload>" + String.join("", parts) + "</CompleteMultipartUpload>");
    }

    private static JsonNode createKey(Api api) {
        return api.send("POST", "/v1/keys", "{\"name\": \"reader\", \"read\": [\"kept/small/\"]}")
                .json();
    }

    private static Api withToken(Api api, String token) {
        return new Api(new NodeClient(api.client().url(), token));
    }

    static Response getAsStranger(Api api, String object) {
        HttpRequest request = HttpRequest.newBuilder(api.client().url().resolve(NodeClient.path(object)))
                .header("Origin", ORIGIN)
                .build();
        return Api.until(
                () -> new Response(api.client()
                        .http()
                        .sendAsync(request, BodyHandlers.ofByteArray())
                        .join()),
                response -> !response.worthRetrying());
    }

    private static List<String> headersOf(Response response) {
        return KEPT_HEADERS.stream()
                .map(name -> name + ": " + response.header(name).orElse(""))
                .toList();
    }

    static long versionOf(Response response) {
        return Long.parseLong(response.header(VERSION).orElseThrow());
    }

    static List<String> elements(Response xml, String name) {
        return Pattern.compile("<" + name + ">([^<]*)<")
                .matcher(xml.orThrow().text())
                .results()
                .map(found -> found.group(1))
                .toList();
    }
}
