package dev.driftwood.gateway.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.driftwood.base.Budget;
import dev.driftwood.base.Deadline;
import dev.driftwood.base.load.AdmissionController;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.HttpLimits;
import dev.driftwood.gateway.http.HttpServer;
import dev.driftwood.gateway.route.RequestAdmission;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.read.ObjectReader;
import java.io.IOException;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.HttpURLConnection;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** How long a download may wait, seen in the deadlines that it gives the store. */
class GetOperationsTest {
    private static final int MIB = 1 << 20;
    private static final ObjectName NAME = ObjectName.parse("box/clip");

    private final CompletableFuture<Deadline> lookUp = new CompletableFuture<>();
    private final List<Read> reads = new CopyOnWriteArrayList<>();

    private final List<Integer> statuses = new CopyOnWriteArrayList<>();
    private volatile boolean isHere;
    private volatile long unavailableFrom = Long.MAX_VALUE;

    private record Read(Deadline patience, Deadline deadline) {}

    @Test
    void theLookUpAndTheFirstReadShareOneDeadline() throws IOException {
        download(3 * MIB);

        assertThat(reads.getFirst().deadline()).isEqualTo(lookUp.join());
    }

    @Test
    void aShortDownloadThatHasBegunWaitsLongerOnlyForHoldersThatAreInTouch() throws IOException {
        download(3 * MIB);

        assertThat(reads).hasSizeGreaterThan(1).extracting(Read::patience).containsOnly(lookUp.join());
        assertThat(reads.getLast().deadline().nanoTime())
                .isGreaterThan(lookUp.join().nanoTime());
    }

    @Test
    void aLongDownloadEarnsMorePatienceAsItGoes() throws IOException {
        download(20 * MIB + 1);

        assertThat(reads.getLast().patience().nanoTime())
                .isGreaterThan(lookUp.join().nanoTime());
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aShortDownloadWhoseBytesAreLateDoesNotBegin(boolean isHere) throws IOException {
        this.isHere = isHere;
        unavailableFrom = 2 * MIB;

        assertThatIOException().isThrownBy(() -> download(3 * MIB));
        assertThat(statuses).doesNotContain(200);
    }

    private void download(int size) throws IOException {
        var content = new byte[size];
        new Random(size).nextBytes(content);
        var admission = new RequestAdmission(
                new Budget("requests", 4 * MIB), new AdmissionController(1, () -> Duration.ZERO, System::nanoTime));
        var downloads = new GetOperations(new S3StoreAdapter(storeOf(content), admission, _ -> true));
        try (var server = new HttpServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                Optional.empty(),
                HttpLimits.within(MIB),
                exchange -> exchange.send(downloads.serve(NAME, exchange.request(), Caller.NOBODY)))) {
            var link = (HttpURLConnection)
                    URI.create("http://localhost:" + server.address().getPort() + "/" + NAME)
                            .toURL()
                            .openConnection();
            statuses.add(link.getResponseCode());
            try (var body = link.getInputStream()) {
                assertThat(body.readAllBytes()).isEqualTo(content);
            }
        }
    }

    /** Only as much of a store as a download uses. */
    private ObjectStore storeOf(byte[] content) {
        InvocationHandler calls = (_, method, arguments) -> switch (method.getName()) {
            case "open" -> {
                lookUp.complete((Deadline) arguments[1]);
                yield Optional.of(new ObjectVersion(NAME, 1, content.length, "", Instant.EPOCH, Metadata.NONE));
            }
            case "hasHere" -> isHere;
            case "isAtHand", "load" -> false;
            case "prefetch" -> true;
            case "reader" -> readerOf(content);
            default -> throw new UnsupportedOperationException(method.getName());
        };
        return (ObjectStore)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, calls);
    }

    private ObjectReader readerOf(byte[] content) {
        return new ObjectReader() {
            @Override
            public int read(long offset, ByteBuffer into, Deadline patience, Deadline deadline) {
                reads.add(new Read(patience, deadline));
                if (offset >= unavailableFrom) {
                    throw new StoreException.Unavailable("no holder gave the bytes in time", null);
                }
                int count = into.remaining();
                into.put(content, (int) offset, count);
                return count;
            }

            @Override
            public void close() {}
        };
    }
}
