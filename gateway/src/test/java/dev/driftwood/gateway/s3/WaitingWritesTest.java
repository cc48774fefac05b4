package dev.driftwood.gateway.s3;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static java.util.stream.Collectors.toMap;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.base.load.AdmissionController;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.auth.Permissions;
import dev.driftwood.gateway.http.HttpExchange;
import dev.driftwood.gateway.http.HttpLimits;
import dev.driftwood.gateway.http.HttpServer;
import dev.driftwood.gateway.http.RawClient;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.RequestAdmission;
import dev.driftwood.gateway.route.RequestDeadline;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.object.Bucket;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.MultipartCompletion;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.testing.ExpectedToFail;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a request keeps on the heap while the store writes is charged, to its connection or to the budget for objects. */
class WaitingWritesTest {
    private static final int MIB = 1 << 20;
    private static final int LEAST_FOR_A_THOUSAND = 100_000;
    private static final int LEAST_FOR_WAITING_DELETES = DeleteOperations.CONCURRENCY * 4096;
    private static final Caller WRITER = new Caller("", false, new Permissions(Grants.ALL, List.of(), false));
    private static final ObjectName TARGET = ObjectName.parse("box/clip");
    private static final String ETAG = "0".repeat(32);

    private final S3StoreAdapter storage = new S3StoreAdapter(
            store(),
            new RequestAdmission(
                    new Budget("objects", 64 * MIB), new AdmissionController(1, () -> Duration.ZERO, System::nanoTime)),
            _ -> !this.looksDown);
    private final MultipartUploads uploads =
            new MultipartUploads(storage, new MultipartStaging(storage.store(), InstantSource.system()));
    private final PutOperations writes = new PutOperations(storage);
    private final AtomicInteger puts = new AtomicInteger();
    private volatile boolean arePutsSlow;
    private volatile boolean doPutsFail;
    private HttpServer server;
    private volatile int metadataNames;
    private volatile long heldDuringWrite;
    private volatile long chargedDuringDelete;
    private volatile long chargedDuringOutage;
    private volatile boolean looksDown;
    private volatile Duration lookUpTime = Duration.ZERO;
    private volatile Duration leftToWrite = Duration.ZERO;
    private volatile Duration leftToList = Duration.ZERO;

    @BeforeEach
    void start() throws IOException {
        server = new HttpServer(
                new InetSocketAddress("127.0.0.1", 0),
                Optional.empty(),
                HttpLimits.within(64 * MIB),
                exchange -> new RequestDeadline(MonotonicClock.SYSTEM, exchange::awaitedNanos).govern(() -> {
                    handle(exchange);
                    return exchange;
                }));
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
    @CsvSource({"x-other, 10000, 6", "x-amz-copy-source, 0, 5"})
    void aWriteHasOnlyTheTimeThatItsLookUpsHaveLeft(String header, int bytes, int seconds) throws IOException {
        looksDown = true;
        lookUpTime = Duration.ofSeconds(1);

        assertThat(statusOf("PUT /box/clip HTTP/1.1\r\n" + header + ": box/source", "x".repeat(bytes)))
                .isEqualTo(200);
        assertThat(leftToWrite).isBetween(Duration.ofSeconds(2), Duration.ofSeconds(seconds));
    }

    @Test
    void soHasTheCompletionOfASmallUpload() throws IOException {
        lookUpTime = Duration.ofMillis(500);

        assertThat(complete(1)).isEqualTo(200);
        assertThat(leftToWrite).isBetween(Duration.ofSeconds(2), Duration.ofSeconds(6));
    }

    @Test
    void soHasAListingOfParts() throws IOException {
        lookUpTime = Duration.ofMillis(500);

        var _ = new RequestDeadline(MonotonicClock.SYSTEM, () -> 0).govern(() -> askAcrossShards("parts", storage));

        assertThat(leftToList).as("the time that is left to list").isLessThan(Duration.ofSeconds(7));
    }

    @Test
    void aCompletionThatIsSentAgainDoesNotCopyBesideTheFirst() throws Exception {
        arePutsSlow = true;
        try (var clients = Executors.newVirtualThreadPerTaskExecutor()) {
            var sends = List.of(clients.submit(() -> complete(1)), clients.submit(() -> complete(1)));
            Deadline.after(Duration.ofMinutes(1)).await(() -> puts.get() > 0);
            Deadline.after(Duration.ofSeconds(1)).await(() -> puts.get() > 1);
            int atOnce = puts.get();
            arePutsSlow = false;

            assertThat(atOnce).isOne();
            for (var send : sends) {
                assertThat(send.get()).isEqualTo(200);
            }
        }
    }

    @ParameterizedTest
    @CsvSource({"one, 1", "another, 2"})
    void aCopyThatIsSentAgainGetsTheResultOfTheFirst(String secondCall, int copies) throws Exception {
        arePutsSlow = true;
        try (var clients = Executors.newVirtualThreadPerTaskExecutor()) {
            var sends = List.of(clients.submit(() -> copy("one")), clients.submit(() -> copy(secondCall)));
            Deadline.after(Duration.ofMinutes(1)).await(() -> puts.get() > 0);
            Deadline.after(Duration.ofSeconds(1)).await(() -> puts.get() > 1);
            int atOnce = puts.get();
            arePutsSlow = false;

            assertThat(atOnce).isLessThanOrEqualTo(copies);
            for (var send : sends) {
                assertThat(send.get()).contains("CopyObjectResult");
            }
            assertThat(puts.get()).isGreaterThanOrEqualTo(copies);
        }
    }

    @Test
    void aCopyThatIsSentAgainSharesTheFailureOfTheFirst() throws Exception {
        arePutsSlow = true;
        doPutsFail = true;
        var first = new FutureTask<>(this::copyDirectly);
        var second = new FutureTask<>(this::copyDirectly);
        Thread.startVirtualThread(first);
        Deadline.after(Duration.ofMinutes(1)).await(() -> puts.get() > 0);
        Thread waiting = Thread.startVirtualThread(second);
        Deadline.after(Duration.ofMinutes(1)).await(() -> waiting.getState() == Thread.State.WAITING);
        arePutsSlow = false;

        assertThatCode(first::get).hasCauseInstanceOf(StoreException.Unavailable.class);
        assertThatCode(second::get).hasCauseInstanceOf(StoreException.Unavailable.class);
        assertThat(puts.get()).isOne();
        doPutsFail = false;
        assertThat(copy("one")).contains("CopyObjectResult");
    }

    private Response copyDirectly() throws IOException {
        var headers =
                new DefaultHttpHeaders().add(CopySource.HEADER, "box/source").add("amz-sdk-invocation-id", "one");
        var request = new Request(
                "PUT", RequestTarget.parse("/box/clip"), headers, 0, new ByteArrayInputStream(new byte[0]), () -> 0);
        return writes.copy(TARGET, request, Caller.NOBODY);
    }

    @Test
    void aCopyReportsTheTimeThatItsObjectHas() throws IOException {
        assertThat(copy("one")).contains("<LastModified>1970-01-01T00:00:00");
    }

    private String copy(String call) throws IOException {
        try (var client = new RawClient(server.address())) {
            return client.head(
                            "PUT /box/clip HTTP/1.1",
                            "x-amz-copy-source: box/source",
                            "amz-sdk-invocation-id: " + call,
                            "Content-Length: 0")
                    .reply()
                    .body();
        }
    }

    @Test
    @ExpectedToFail(
            issue = "A long copy is silent unless its client is an AWS SDK",
            with = "the client has heard nothing")
    void aSlowCopyLetsItsClientKnowThatItGoesOn() throws Exception {
        assertHeardWhileWaiting(
                "PUT /box/clip HTTP/1.1\r\nHost: node\r\nx-amz-copy-source: box/source\r\nContent-Length: 0\r\n\r\n");
    }

    @Test
    void itSharesTheFailureOfTheFirstAndDoesNotWaitForTheStoreInTurn() throws Exception {
        arePutsSlow = true;
        doPutsFail = true;
        var first = new FutureTask<>(this::completeDirectly);
        var second = new FutureTask<>(this::completeDirectly);
        Thread.startVirtualThread(first);
        Deadline.after(Duration.ofMinutes(1)).await(() -> puts.get() > 0);
        Thread waiting = Thread.startVirtualThread(second);
        Deadline.after(Duration.ofMinutes(1)).await(() -> waiting.getState() == Thread.State.WAITING);
        arePutsSlow = false;

        assertThatCode(first::get).hasCauseInstanceOf(StoreException.Unavailable.class);
        assertThatCode(second::get).hasMessageContaining("This request did nothing");
        assertThat(puts.get()).isOne();
        doPutsFail = false;
        assertThat(complete(1)).isEqualTo(200);
    }

    @Test
    @ExpectedToFail(
            issue = "A long copy is silent unless its client is an AWS SDK",
            with = "the client has heard nothing")
    void aSlowCompletionLetsItsClientKnowThatItGoesOn() throws Exception {
        String body =
                "<CompleteMultipartUpload><Part><PartNumber>1</PartNumber><ETag>%s</ETag></Part></CompleteMultipartUpload>"
                        .formatted(ETAG);
        String head = "POST /box/clip?uploadId=%s HTTP/1.1\r\nHost: node\r\nContent-Length: %d\r\n\r\n"
                .formatted("0".repeat(64), body.length());
        assertHeardWhileWaiting(head + body);
    }

    private void assertHeardWhileWaiting(String request) throws IOException {
        arePutsSlow = true;
        try (var client =
                new Socket(server.address().getAddress(), server.address().getPort())) {
            client.getOutputStream().write(request.getBytes(StandardCharsets.UTF_8));
            client.setSoTimeout(5000);

            assertThatCode(client.getInputStream()::read)
                    .as("the client has heard nothing")
                    .doesNotThrowAnyException();
        } finally {
            arePutsSlow = false;
        }
    }

    @ParameterizedTest
    @CsvSource({"1000, 1", "0, 1000"})
    void aCompletionIsChargedForItsMetadataAndItsParts(int names, int parts) throws IOException {
        metadataNames = names;

        assertThat(complete(parts)).isEqualTo(200);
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

    @Test
    void aBatchIsChargedForTheDeletesThatItHasUnderWay() throws IOException {
        String body = "<Delete>" + "<Object><Key>a</Key></Object>".repeat(DeleteOperations.CONCURRENCY) + "</Delete>";

        assertThat(statusOf("POST /box?delete HTTP/1.1", body)).isEqualTo(200);
        assertThat(chargedDuringDelete).isGreaterThan(LEAST_FOR_WAITING_DELETES);
    }

    @Test
    void anAbortIsChargedForTheRemovalOfItsParts() throws IOException {
        assertThat(statusOf("DELETE /box/clip?uploadId=" + "0".repeat(64) + " HTTP/1.1", ""))
                .isEqualTo(204);
        assertThat(chargedDuringDelete).isGreaterThan(LEAST_FOR_WAITING_DELETES);
    }

    @Test
    void aCompletionIsChargedForTheRemovalOfItsParts() throws IOException {
        assertThat(complete(DeleteOperations.CONCURRENCY)).isEqualTo(200);
        assertThat(chargedDuringDelete).isGreaterThan(LEAST_FOR_WAITING_DELETES);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aWriteHoldsNoBuffersWhileItsShardIsKnownToBeDown(boolean isCopy) throws IOException {
        looksDown = true;
        chargedDuringOutage = -1;

        int status = isCopy
                ? statusOf("PUT /box/clip HTTP/1.1\r\nx-amz-copy-source: box/source", "")
                : statusOf("PUT /box/clip HTTP/1.1", "x".repeat(20_000));

        assertThat(status).isEqualTo(200);
        assertThat(chargedDuringOutage).isZero();
    }

    @ParameterizedTest
    @ValueSource(strings = {"batch", "abort", "parts", "uploads"})
    void requestsThatWaitForManyShardsLeaveHalfOfTheMemoryToTheOthers(String kind) throws Exception {
        int requests = 100;
        var waitingOrRefused = new CountDownLatch(requests);
        var outageEnds = new CountDownLatch(1);
        InvocationHandler down = (_, method, _) -> {
            // A batch or an abort has been admitted when it asks for its bucket, and a listing of uploads has not.
            if (kind.equals("uploads") && method.getName().equals("bucket")) {
                return Optional.of(new Bucket("box", 1, Instant.EPOCH));
            }
            waitingOrRefused.countDown();
            outageEnds.await();
            throw new StoreException.Unavailable("it is down", null);
        };
        var store = (ObjectStore)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, down);
        var stuck = new S3StoreAdapter(store, storage.admission(), _ -> true);

        try (var threads = Executors.newVirtualThreadPerTaskExecutor()) {
            for (int i = 0; i < requests; i++) {
                var _ = threads.submit(() -> {
                    try {
                        return askAcrossShards(kind, stuck);
                    } finally {
                        waitingOrRefused.countDown();
                    }
                });
            }
            waitingOrRefused.await();
            long used = storage.admission().budget().usedBytes();
            outageEnds.countDown();

            assertThat(used).isBetween(16L * MIB, 32L * MIB);
        }
    }

    private static Response askAcrossShards(String kind, S3StoreAdapter storage) throws IOException {
        var staging = new MultipartStaging(storage.store(), InstantSource.system());
        byte[] body = ("<Delete>" + "<Object><Key>a</Key></Object>".repeat(1000) + "</Delete>").getBytes(UTF_8);
        RequestTarget query = RequestTarget.parse("/box/clip?uploadId=" + "0".repeat(64));
        var request = new Request(
                "POST", query, new DefaultHttpHeaders(), body.length, new ByteArrayInputStream(body), () -> 0);
        return switch (kind) {
            case "batch" -> new DeleteOperations(storage).many("box", request, WRITER);
            case "abort" -> new MultipartUploads(storage, staging).abort(TARGET, request, WRITER);
            case "parts" -> new UploadListings(storage, staging).parts(TARGET, query, WRITER);
            default -> new UploadListings(storage, staging).uploads("box", query, WRITER);
        };
    }

    private Response completeDirectly() throws IOException {
        byte[] body = completionOf(1).getBytes(UTF_8);
        RequestTarget query = RequestTarget.parse("/box/clip?uploadId=" + "0".repeat(64));
        var request = new Request(
                "POST", query, new DefaultHttpHeaders(), body.length, new ByteArrayInputStream(body), () -> 0);
        return uploads.complete(TARGET, request, Caller.NOBODY);
    }

    private int complete(int parts) throws IOException {
        return statusOf("POST /box/clip?uploadId=" + "0".repeat(64) + " HTTP/1.1", completionOf(parts));
    }

    private static String completionOf(int parts) {
        return IntStream.rangeClosed(1, parts)
                .mapToObj(number -> "<Part><PartNumber>" + number + "</PartNumber><ETag>" + ETAG + "</ETag></Part>")
                .collect(joining("", "<CompleteMultipartUpload>", "</CompleteMultipartUpload>"));
    }

    private int statusOf(String head, String body) throws IOException {
        try (var client = new RawClient(server.address())) {
            return client.head(head, "Content-Length: " + body.length())
                    .send(body)
                    .reply()
                    .status();
        }
    }

    private void handle(HttpExchange exchange) throws IOException {
        Request request = exchange.request();
        exchange.send(
                switch (request.method()) {
                    case "PUT" ->
                        request.length() > 0
                                ? writes.put(TARGET, request, Caller.NOBODY)
                                : writes.copy(TARGET, request, Caller.NOBODY);
                    case "DELETE" -> uploads.abort(TARGET, request, Caller.NOBODY);
                    default ->
                        request.target().has("delete")
                                ? new DeleteOperations(storage).many("box", request, WRITER)
                                : uploads.complete(TARGET, request, Caller.NOBODY);
                });
    }

    /** Every name has an object, which is fit to be a source, a manifest or a part. */
    private ObjectStore store() {
        InvocationHandler calls = (_, method, arguments) -> switch (method.getName()) {
            case "open" -> {
                Thread.sleep(lookUpTime);
                if (arguments[0].equals(TARGET)) {
                    chargedDuringOutage = storage.admission().budget().usedBytes();
                }
                yield Optional.of(objectNamed((ObjectName) arguments[0]));
            }
            case "bucket" -> Optional.of(new Bucket("box", 1, Instant.EPOCH));
            case "endOfMultipart" -> Optional.empty();
            case "put", "completeMultipart" -> {
                heldDuringWrite = server.heldBytes();
                Object time = arguments[arguments.length - 1];
                leftToWrite = time instanceof Deadline deadline ? deadline.remaining() : (Duration) time;
                puts.incrementAndGet();
                Deadline.after(Duration.ofMinutes(1)).await(() -> !arePutsSlow);
                if (doPutsFail) {
                    throw new StoreException.Unavailable("no majority", null);
                }
                yield new WriteResult.Written(
                        1, 0, arguments[0] instanceof MultipartCompletion completion ? completion.etag() : ETAG);
            }
            case "abortMultipart" -> new WriteResult.Barred();
            case "listAll" -> {
                leftToList = ((Deadline) ((Supplier<?>) arguments[arguments.length - 1]).get()).remaining();
                yield Stream.of(objectNamed(ObjectName.system("uploads/1/id/00001")));
            }
            case "write" -> {
                chargedDuringDelete =
                        server.heldBytes() + storage.admission().budget().usedBytes();
                yield new WriteResult.Written(1, 0, "");
            }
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
