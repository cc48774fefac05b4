package dev.driftwood.cli.backup;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.driftwood.base.MonotonicClock;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import software.amazon.awssdk.auth.credentials.AwsBasicCredentials;
import software.amazon.awssdk.auth.credentials.StaticCredentialsProvider;
import software.amazon.awssdk.core.exception.SdkException;

/** Uses a mock of a store that has one file, and keeps an upload's body as it came. Pauses take no time. */
class S3StorageTest implements MonotonicClock {
    private static final String TEXT =
            IntStream.range(0, 5000).mapToObj(String::valueOf).collect(Collectors.joining());
    private static final int DROPPED = 0;

    private final AtomicLong nanos = new AtomicLong();
    private final AtomicInteger laggingAnswers = new AtomicInteger();
    private final AtomicInteger brokenAnswers = new AtomicInteger();
    private volatile String stored = "";
    private volatile long refusesUntilNanos;
    private volatile int refusal;
    private volatile boolean hasRanges;
    private volatile boolean failsToRead;
    private HttpServer server;
    private Storage storage;

    @BeforeEach
    void start() throws IOException {
        server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0, "/", this::answer);
        server.start();
        var options = new StorageOptions();
        options.endpoint =
                Optional.of(URI.create("http://127.0.0.1:" + server.getAddress().getPort()));
        options.region = "us-east-1";
        storage = options.openStore(
                "s3://vault/site", StaticCredentialsProvider.create(AwsBasicCredentials.create("key", "secret")), this);
    }

    @AfterEach
    void stop() {
        server.stop(0);
    }

    @Test
    void anUploadIsItsBytesAndNothingElse() throws IOException {
        var _ = write();

        assertThat(stored).isEqualTo(TEXT);
    }

    @ParameterizedTest
    @ValueSource(ints = {429, 500, 503, DROPPED})
    void everyRequestOutlastsAMinuteOfRefusals(int status) throws IOException {
        refuse(status, Duration.ofMinutes(1));
        SavedFile file = write();
        refuse(status, Duration.ofMinutes(1));
        assertThat(file.readText(storage)).isEqualTo(TEXT);
        refuse(status, Duration.ofMinutes(1));
        assertThat(storage.size(file.name())).hasValue(TEXT.length());
        refuse(status, Duration.ofMinutes(1));
        assertThat(storage.list("in")).containsExactly("file");
        refuse(status, Duration.ofMinutes(1));
        storage.delete(file.name());
        assertThat(stored).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aDownloadGoesOnFromWhereItBroke(boolean withRanges) throws IOException {
        SavedFile file = write();
        hasRanges = withRanges;
        brokenAnswers.set(5);

        assertThat(file.readText(storage)).isEqualTo(TEXT);
    }

    @Test
    void oneAnswerThatLacksAFileIsNotBelieved() throws IOException {
        SavedFile file = write();

        laggingAnswers.set(1);
        assertThat(storage.list("in")).containsExactly("file");
        laggingAnswers.set(1);
        assertThat(storage.size(file.name())).isPresent();
        laggingAnswers.set(1);
        assertThat(file.readText(storage)).isEqualTo(TEXT);
        stored = "";
        assertThat(file.faultIn(storage)).contains("in/file is missing");
    }

    @ParameterizedTest
    @ValueSource(ints = {500, 503, DROPPED})
    void aStoreThatStaysDownIsNotTakenForDamage(int status) throws IOException {
        SavedFile file = write();
        refuse(status, Duration.ofDays(1));

        assertThatThrownBy(() -> file.faultIn(storage)).isInstanceOf(SdkException.class);
    }

    @Test
    void aFileThatAWorkingStoreNeverGivesOutIsDamaged() throws IOException {
        SavedFile file = write();
        failsToRead = true;

        assertThat(file.faultIn(storage)).get().asString().contains("in/file cannot be read");
    }

    @Test
    void aDownloadThatIsClosedDoesNotConnectAgain() throws IOException {
        InputStream download = storage.open(write().name());
        assertThat(download.read()).isEqualTo('0');

        download.close();

        assertThatThrownBy(download::read).hasMessageContaining("closed");
    }

    @Test
    void wrongKeysAreReportedAtOnce() {
        refuse(403, Duration.ofDays(1));

        assertThatThrownBy(this::write).isInstanceOf(SdkException.class);
        assertThat(nanos()).isZero();
    }

    private SavedFile write() throws IOException {
        return SavedFile.write(storage, TEXT, _ -> "in/file");
    }

    private void refuse(int status, Duration time) {
        refusal = status;
        refusesUntilNanos = nanos() + time.toNanos();
    }

    private void answer(HttpExchange exchange) throws IOException {
        try (exchange) {
            String body = new String(exchange.getRequestBody().readAllBytes(), UTF_8);
            String method = exchange.getRequestMethod();
            boolean isShown = !stored.isEmpty() && laggingAnswers.getAndDecrement() <= 0;
            if (nanos() < refusesUntilNanos) {
                if (refusal != DROPPED) {
                    exchange.sendResponseHeaders(refusal, -1);
                }
            } else if (method.equals("PUT") || method.equals("DELETE")) {
                stored = body;
                exchange.sendResponseHeaders(200, -1);
            } else if (exchange.getRequestURI().getQuery() != null) {
                boolean isListed =
                        isShown && exchange.getRequestURI().getQuery().contains("site/in/");
                send(
                        exchange,
                        200,
                        "<ListBucketResult>" + (isListed ? "<Contents><Key>site/in/file</Key></Contents>" : "")
                                + "</ListBucketResult>");
            } else if (method.equals("HEAD")) {
                exchange.getResponseHeaders().add("Content-Length", String.valueOf(stored.length()));
                exchange.sendResponseHeaders(isShown ? 200 : 404, -1);
            } else if (failsToRead) {
                exchange.sendResponseHeaders(500, -1);
            } else if (!isShown) {
                send(exchange, 404, "<Error><Code>NoSuchKey</Code></Error>");
            } else if (hasRanges && exchange.getRequestHeaders().containsKey("Range")) {
                int from = Integer.parseInt(
                        exchange.getRequestHeaders().getFirst("Range").replaceAll("\\D", ""));
                exchange.getResponseHeaders()
                        .add("Content-Range", "bytes " + from + "-" + (stored.length() - 1) + "/" + stored.length());
                send(exchange, 206, stored.substring(from));
            } else {
                send(exchange, 200, stored);
            }
        }
    }

    private void send(HttpExchange exchange, int status, String text) throws IOException {
        exchange.sendResponseHeaders(status, text.length());
        exchange.getResponseBody()
                .write(text.getBytes(UTF_8), 0, text.length() / (brokenAnswers.getAndDecrement() > 0 ? 2 : 1));
        exchange.getResponseBody().flush();
    }

    @Override
    public long nanos() {
        return nanos.get();
    }

    @Override
    public void sleep(Duration time) {
        nanos.addAndGet(time.toNanos());
    }
}
