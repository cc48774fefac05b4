package dev.driftwood.gateway.s3;

import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.cluster.Budget;
import dev.driftwood.cluster.load.AdmissionController;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.Exchange;
import dev.driftwood.gateway.http.HttpLimits;
import dev.driftwood.gateway.http.HttpServer;
import dev.driftwood.gateway.http.RawClient;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.route.RequestAdmission;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.object.Bucket;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.PutRequest;
import dev.driftwood.store.object.WriteResult;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a copy or a completion keeps on the heap while the store writes is charged to its connection. */
class WaitingWritesTest {
    private static final int MIB = 1 << 20;
    private static final int LEAST_FOR_A_THOUSAND = 100_000;
    private static final ObjectName TARGET = ObjectName.parse("box/clip");
    private static final String ETAG = "0".repeat(32);

    private final Storage storage = new Storage(
            store(),
            new RequestAdmission(
                    new Budget("objects", 64 * MIB),
                    new AdmissionController(1, () -> Duration.ZERO, System::nanoTime)));
    private HttpServer server;
    private volatile int metadataNames;
    private volatile long heldDuringWrite;

    @BeforeEach
    void start() throws IOException {
        server = new HttpServer(
                new InetSocketAddress("127.0.0.1", 0), Optional.empty(), HttpLimits.within(64 * MIB), this::handle);
    }

    @AfterEach
    void stop() {
        server.close();
    }

    @Test
    void aCopyIsChargedForItsSourcesMetadata() throws IOException {
        metadataNames = 1000;

        assertThat(statusOf("PUT /box/clip HTTP/1.1\r\nx-amz-copy-source: box/source", ""))
                .isEqualTo(200);
        assertThat(heldDuringWrite).isGreaterThan(LEAST_FOR_A_THOUSAND);
    }

    @ParameterizedTest
    @CsvSource({"1000, 1", "0, 1000"})
    void aCompletionIsChargedForItsMetadataAndItsParts(int names, int parts) throws IOException {
        metadataNames = names;
        String body = IntStream.rangeClosed(1, parts)
                .mapToObj(number -> "<Part><PartNumber>" + number + "</PartNumber><ETag>" + ETAG + "</ETag></Part>")
                .collect(joining("", "<CompleteMultipartUpload>", "</CompleteMultipartUpload>"));

        assertThat(statusOf("POST /box/clip?uploadId=" + "0".repeat(64) + " HTTP/1.1", body))
                .isEqualTo(200);
        assertThat(heldDuringWrite).isGreaterThan(LEAST_FOR_A_THOUSAND);
    }

    @Test
    void aCompletionIsChargedForTheTextOfItsParts() throws IOException {
        String body =
                "<CompleteMultipartUpload><Part><PartNumber>1%s</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>"
                        .formatted(" ".repeat(MIB), ETAG);

        assertThat(statusOf("POST /box/clip?uploadId=" + "0".repeat(64) + " HTTP/1.1", body))
                .isEqualTo(200);
        assertThat(heldDuringWrite).isGreaterThan(MIB);
    }

    private int statusOf(String head, String body) throws IOException {
        try (var client = new RawClient(server.address())) {
            return client.head(head, "Content-Length: " + body.length())
                    .send(body)
                    .reply()
                    .status();
        }
    }

    private void handle(Exchange exchange) throws IOException {
        Request request = exchange.request();
        var uploads = new MultipartUploads(storage, new Staging(storage.store(), InstantSource.system()));
        exchange.send(
                request.method().equals("PUT")
                        ? new Writes(storage).copy(TARGET, request, Caller.NOBODY)
                        : uploads.complete(TARGET, request, Caller.NOBODY));
    }

    /** Every name has an object, which is fit to be a source, a manifest or a part. */
    private ObjectStore store() {
        InvocationHandler calls = (_, method, arguments) -> switch (method.getName()) {
            case "open" -> Optional.of(objectNamed((ObjectName) arguments[0]));
            case "bucket" -> Optional.of(new Bucket("box", 1, Instant.EPOCH));
            case "endOfMultipart" -> Optional.empty();
            case "put" -> {
                heldDuringWrite = server.heldBytes();
                yield new WriteResult.Written(
                        1, 0, ((PutRequest) arguments[0]).etag().orElse(ETAG));
            }
            case "write" -> new WriteResult.Written(1, 0, "");
            default -> throw new UnsupportedOperationException(method.getName());
        };
        return (ObjectStore)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, calls);
    }

    private ObjectVersion objectNamed(ObjectName name) {
        var fields = new HashMap<>(Map.of(":target", TARGET.toString(), ":bucket", "1", ":creator", ""));
        fields.putAll(IntStream.range(0, metadataNames).boxed().collect(toMap(i -> Integer.toString(i, 36), _ -> "")));
        return new ObjectVersion(name, 1, 5 * MIB, ETAG, Instant.EPOCH, new Metadata("text/plain", fields));
    }
}
