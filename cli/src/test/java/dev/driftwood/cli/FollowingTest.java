package dev.driftwood.cli;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.fasterxml.jackson.databind.JsonNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.driftwood.client.InvocationReply;
import dev.driftwood.client.NoReplyException;
import dev.driftwood.client.NodeClient;
import dev.driftwood.client.RenditionSigner;
import dev.driftwood.client.Response;
import dev.driftwood.lab.client.Retrying;
import dev.driftwood.lab.cluster.ClusterSpec;
import dev.driftwood.lab.cluster.LocalCluster;
import dev.driftwood.tooling.Json;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.http.HttpRequest.BodyPublishers;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One cluster moves in from another, as the manual has it. */
class FollowingTest {
    private static final Duration PATIENCE = Duration.ofMinutes(2);
    private static final Terminal OLD = new Terminal();
    private static final Terminal NEW = new Terminal();
    private static NodeClient old;
    private static NodeClient site;

    @BeforeAll
    static void start() {
        old = LocalCluster.createDetached(OLD.dir(), ClusterSpec.of(1, 0))
                .start()
                .client();
        site = LocalCluster.createDetached(NEW.dir(), ClusterSpec.of(1, 0))
                .start()
                .deployShippedFunctions("sample", "append")
                .client();
    }

    @AfterAll
    static void end() {
        OLD.close();
        NEW.close();
    }

    @Test
    void objectsAreReadByS3FunctionsAndRenditionsAndKeepAllThatDescribesThem() {
        makeBuckets("photos");
        String odd = "photos/a b+c/ü%2F?.jpg";
        ok(() -> old.put(
                odd,
                "odd",
                "Content-Type",
                "image/jpeg",
                "Cache-Control",
                "max-age=9",
                "x-amz-meta-by",
                "Ann",
                "x-amz-tagging",
                "kind=a%20cat"));
        List.of("called", "rendered", "log", "taken").forEach(key -> ok(() -> old.put("photos/" + key, key)));
        ok(() -> follow("photos", Map.of()));

        assertThat(ok(() -> site.list("photos", "")).text()).contains("a b+c/ü%2F?.jpg", "called", "taken");
        Response copy = ok(() -> site.get(odd));
        Response original = ok(() -> old.get(odd));
        assertThat(copy.text()).isEqualTo("odd");
        assertThat(List.of("etag", "last-modified", "content-type", "cache-control", "x-amz-meta-by"))
                .allMatch(name ->
                        copy.header(name).isPresent() && copy.header(name).equals(original.header(name)));
        assertThat(ok(() -> site.send("GET", NodeClient.path(odd) + "?tagging")).text())
                .contains("a cat");

        assertThat(invoke("sample", Map.of("source", "photos/called", "offset", 0, "length", 6), "")
                        .result())
                .contains(crcOf("called"));
        var signer =
                new RenditionSigner(NEW.cluster().accessKey(), NEW.cluster().secretKey());
        assertThat(ok(() -> site.send(
                                "GET", signer.sign("sample", "photos/rendered", Map.of("offset", 0, "length", 8))))
                        .text())
                .contains(crcOf("rendered"));
        assertThat(invoke("append", Map.of("key", "photos/log", "line", "!"), "")
                        .succeeded())
                .isTrue();
        assertThat(ok(() -> site.get("photos/log")).text()).isEqualTo("log!\n");
        assertThat(ended(() -> site.put("photos/taken", "new", "If-None-Match", "*"))
                        .status())
                .isEqualTo(412);
        assertThat(ended(() -> site.get("photos/nowhere")).status()).isEqualTo(404);
        assertThat(ok(() -> old.get("photos/log")).text()).isEqualTo("log");
    }

    @Test
    void theCopyEndsWithWhatTheOriginHasByThenAndARepeatBringsNothingBack() {
        makeBuckets("moved");
        List.of("read", "unread", "deleted", "replaced").forEach(key -> ok(() -> old.put("moved/" + key, "old")));
        String[] follow = {"origin", "follow", "moved", "--endpoint", old.url().toString(), "--copy-rest", "--rate", "5"
        };
        var keys = Map.of(
                "AWS_ACCESS_KEY_ID",
                OLD.cluster().accessKey(),
                "AWS_SECRET_ACCESS_KEY",
                OLD.cluster().secretKey());
        ok(() -> follow("moved", Map.of()));
        ok(() -> site.get("moved/read"));
        ok(() -> site.delete("moved/deleted"));
        ok(() -> site.put("moved/replaced", "ours"));
        List.of("read", "deleted", "replaced", "late").forEach(key -> ok(() -> old.put("moved/" + key, "later")));
        assertThat(ended(() -> site.send("GET", "/v1/buckets/moved/scan")).text())
                .contains("bucket_has_origin");

        await().atMost(PATIENCE)
                .until(() -> NEW.run(Terminal.command(follow), keys).status() == 0);
        awaitStatus("moved", status -> status.path("state").asText().equals("done"));

        assertThat(NEW.succeeds("origin", "status", "moved", "--wait").out())
                .contains("Done", "Of 5 objects, 3 are copied", "2 were changed here, and 0 failed");
        ok(() -> old.put("moved/too-late", "later"));
        assertThat(ok(() -> follow("moved", Map.of())).json().path("state").asText())
                .isEqualTo("done");
        assertThat(ended(() -> follow("moved", Map.of("copy_rest", true))).text())
                .contains("ended before this request");
        Map.of("read", "later", "unread", "old", "replaced", "ours", "late", "later")
                .forEach((key, text) ->
                        assertThat(ok(() -> site.get("moved/" + key)).text()).isEqualTo(text));
        assertThat(List.of("deleted", "too-late"))
                .allMatch(key -> ended(() -> site.get("moved/" + key)).status() == 404);
    }

    @Test
    void anOriginThatRefusesIsNamedInEveryErrorAndItsSecretIsInNoFile(@TempDir Path backup) throws IOException {
        makeBuckets("locked");
        List.of("saved", "kept").forEach(key -> ok(() -> old.put("locked/" + key, "bytes of " + key)));
        JsonNode key = OLD.succeeds("key", "create", "reader", "--read", "locked", "--json")
                .json();
        String secret = key.path("secret_key").asText();
        String status = ok(() -> follow(
                        "locked", Map.of("access_key", key.path("access_key").asText(), "secret_key", secret)))
                .text();
        NEW.succeeds("backup", "--to", backup.toString());
        ok(() -> old.put("locked/new", "new"));
        OLD.succeeds("key", "revoke", key.path("access_key").asText());

        assertThat(ok(() -> site.get("locked/kept")).text()).isEqualTo("bytes of kept");
        await().atMost(PATIENCE).until(() -> {
            Response reply = site.get("locked/new");
            assertThat(reply.worthRetrying()).isTrue();
            return reply.text().contains("OriginUnavailable") && reply.text().contains("403");
        });
        assertThat(invoke("sample", Map.of("source", "locked/new", "offset", 0, "length", 1), "origin_unavailable")
                        .errorCode())
                .isEqualTo("origin_unavailable");
        assertThat(status).doesNotContain(secret);
        assertThat(hasAFileWith(backup, "bytes of saved")).isTrue();
        assertThat(hasAFileWith(backup, secret) || hasAFileWith(NEW.dir(), secret))
                .isFalse();
        ok(() -> site.send("DELETE", "/v1/origins/locked"));
        assertThat(ended(() -> site.get("locked/new")).status()).isEqualTo(404);
    }

    @Test
    void anObjectMayHaveAsMuchMetadataAsAPutCanBring() {
        makeBuckets("described");
        String[] headers = IntStream.range(0, 300)
                .boxed()
                .flatMap(i -> Stream.of("x-amz-meta-" + i, "v"))
                .toArray(String[]::new);
        ok(() -> old.put("described/cat", "meow", headers));
        ok(() -> follow("described", Map.of()));

        assertThat(ok(() -> site.get("described/cat")).header("x-amz-meta-299")).contains("v");
    }

    @Test
    void aBackupNamesWhatAnOriginDoesNotGiveAndHasAllElse(@TempDir Path backup) throws IOException {
        ok(() -> site.createBucket("archive"));
        ok(() -> site.put("archive/ours", "written here"));
        var isListed = new AtomicBoolean(true);
        HttpServer store = HttpServer.create(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                0,
                "/",
                exchange -> answerAsAnArchive(exchange, isListed.get()));
        store.start();
        try {
            ok(() -> follow(
                    "archive",
                    Map.of("endpoint", "http://127.0.0.1:" + store.getAddress().getPort())));

            assertThat(NEW.fails("backup", "--to", backup.resolve("first").toString()))
                    .contains("archive/cold", "InvalidObjectState");
            assertThat(hasAFileWith(backup.resolve("first"), "bytes of warm")).isTrue();
            assertThat(ok(() -> site.get("archive/warm")).header("x-amz-meta-title"))
                    .contains("=?UTF-8?B?YQti?=");

            isListed.set(false);
            assertThat(NEW.fails("backup", "--to", backup.resolve("second").toString()))
                    .contains("only at the origin");
            assertThat(hasAFileWith(backup.resolve("second"), "written here")).isTrue();
        } finally {
            ok(() -> site.send("DELETE", "/v1/origins/archive"));
            store.stop(0);
        }
    }

    /** One of its objects cannot be read, and the other has metadata that no header can carry. */
    private static void answerAsAnArchive(HttpExchange exchange, boolean isListed) throws IOException {
        String path = exchange.getRequestURI().getPath();
        boolean isRefused = !isListed || path.endsWith("/cold");
        String listing = Stream.of("cold", "warm")
                .map(
                        key -> "<Contents><Key>" + key
                                + "</Key><Size>13</Size><ETag>e</ETag><LastModified>2019-05-04T03:02:01Z</LastModified></Contents>")
                .collect(Collectors.joining("", "<ListBucketResult>", "</ListBucketResult>"));
        String body = isRefused
                ? "<Error><Code>InvalidObjectState</Code></Error>"
                : path.endsWith("/warm") ? "bytes of warm" : listing;
        try (exchange) {
            Map.of("ETag", "e", "Last-Modified", "Sat, 04 May 2019 03:02:01 GMT", "x-amz-meta-title", "a\013b")
                    .forEach(exchange.getResponseHeaders()::add);
            exchange.sendResponseHeaders(isRefused ? 403 : 200, body.length());
            exchange.getResponseBody().write(body.getBytes(ISO_8859_1));
        }
    }

    @Test
    void aCopyFiresTriggersOnlyIfAskedAndADeleteAlwaysDoes() {
        makeBuckets("watched");
        ok(() -> site.createBucket("events"));
        List.of("quiet", "loud", "deleted").forEach(key -> ok(() -> old.put("watched/" + key, key)));
        ok(() -> follow("watched", Map.of()));
        var trigger = Map.of(
                "prefix",
                "watched/",
                "function",
                "append",
                "on",
                List.of("write", "delete"),
                "arguments",
                Map.of("key", "events/{key}", "line", "seen"));
        ok(() -> site.send("PUT", "/v1/triggers/watch", BodyPublishers.ofString(Json.compact(trigger))));

        ok(() -> site.get("watched/quiet"));
        ok(() -> site.delete("watched/deleted"));
        ok(() -> follow("watched", Map.of("fire_triggers", true)));
        ok(() -> site.get("watched/loud"));

        await().atMost(PATIENCE)
                .until(() -> site.get("events/loud").ok()
                        && site.get("events/deleted").ok());
        assertThat(ended(() -> site.get("events/quiet")).status()).isEqualTo(404);
    }

    @Test
    void aBadOriginIsRefusedAndChangesNothing() {
        makeBuckets("refused");
        Map<Map<String, Object>, String> mistakes = Map.of(
                Map.of("endpoint", site.url().toString()), "cluster's own",
                Map.of("endpoint", old.url() + "/refused"), "without a path",
                Map.of("secret_key", "wrong"), "403 SignatureDoesNotMatch",
                Map.of("bucket", "typo"), "404 NoSuchBucket",
                Map.of("bytes_per_second", 0), "above 0",
                Map.of("copy_rest", "yes"), "true or false",
                Map.of("copy", true), "no other fields",
                Map.of(
                                "access_key",
                                NEW.cluster().accessKey(),
                                "secret_key",
                                NEW.cluster().secretKey()),
                        "itself");

        mistakes.forEach((fields, words) -> {
            Response reply = ended(() -> follow("refused", fields));
            assertThat(reply.status()).isEqualTo(400);
            assertThat(reply.text()).contains(words);
        });

        String token = NEW.succeeds("key", "create", "app", "--read", "*", "--write", "*", "--json")
                .json()
                .path("token")
                .asText();
        assertThat(List.of("PUT", "GET", "DELETE"))
                .allMatch(method -> ended(() -> new NodeClient(site.url(), token).send(method, "/v1/origins/refused"))
                                .status()
                        == 403);
        assertThat(ended(() -> site.send("GET", "/v1/origins/refused")).text()).contains("no_such_origin");
    }

    private static void makeBuckets(String name) {
        ok(() -> old.createBucket(name));
        ok(() -> site.createBucket(name));
    }

    private static Response follow(String bucket, Map<String, Object> fields) {
        var body = new HashMap<String, Object>(Map.of(
                "endpoint", old.url().toString(),
                "bucket", bucket,
                "access_key", OLD.cluster().accessKey(),
                "secret_key", OLD.cluster().secretKey()));
        body.putAll(fields);
        return site.send("PUT", "/v1/origins/" + bucket, BodyPublishers.ofString(Json.compact(body)));
    }

    private static void awaitStatus(String bucket, Predicate<JsonNode> condition) {
        await().atMost(PATIENCE)
                .until(() -> ok(() -> site.send("GET", "/v1/origins/" + bucket)).json(), condition);
    }

    /** The platform may fail a call on a starved machine. Such a call has written nothing, so it is made again. */
    private static InvocationReply invoke(String function, Map<String, Object> arguments, String awaitedError) {
        return await().atMost(PATIENCE)
                .until(
                        () -> {
                            String id = NodeClient.newId(arguments);
                            return Retrying.untilEnded(PATIENCE, () -> site.invokeAs(id, function, arguments));
                        },
                        reply -> reply.status() != 500 || reply.errorCode().equals(awaitedError));
    }

    private static Response ok(Supplier<Response> send) {
        return Retrying.untilOk(PATIENCE, send);
    }

    private static Response ended(Supplier<Response> send) {
        return await().atMost(PATIENCE)
                .ignoreException(NoReplyException.class)
                .pollDelay(Duration.ZERO)
                .until(send::get, reply -> !reply.worthRetrying());
    }

    private static String crcOf(String text) {
        var crc = new CRC32();
        crc.update(text.getBytes(ISO_8859_1));
        return "%08x".formatted(crc.getValue());
    }

    /** A running node deletes files at any time, which is no failure here. */
    private static boolean hasAFileWith(Path path, String text) throws IOException {
        for (String name : Objects.requireNonNullElse(path.toFile().list(), new String[0])) {
            if (hasAFileWith(path.resolve(name), text)) {
                return true;
            }
        }
        try {
            return Files.isRegularFile(path) && new String(Files.readAllBytes(path), ISO_8859_1).contains(text);
        } catch (NoSuchFileException _) {
            return false;
        }
    }
}
