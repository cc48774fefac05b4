package dev.driftwood.gateway.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.driftwood.base.Budget;
import dev.driftwood.base.load.AdmissionController;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.http.HttpExchange;
import dev.driftwood.gateway.http.HttpLimits;
import dev.driftwood.gateway.http.HttpServer;
import dev.driftwood.gateway.http.RawClient;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.route.RequestAdmission;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.object.Bucket;
import dev.driftwood.store.object.Listing;
import java.io.IOException;
import java.io.StringReader;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;
import javax.xml.parsers.DocumentBuilderFactory;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.xml.sax.InputSource;

class ListOperationsTest {
    private static final int MIB = 1 << 20;

    private final S3StoreAdapter storage = new S3StoreAdapter(
            emptyStore(),
            new RequestAdmission(
                    new Budget("objects", 64 * MIB), new AdmissionController(1, () -> Duration.ZERO, System::nanoTime)),
            _ -> true);

    @ParameterizedTest
    @ValueSource(
            strings = {
                "/?prefix=",
                "/box?prefix=",
                "/box?marker=",
                "/box?delimiter=",
                "/box?list-type=2&start-after=",
                "/box?uploads&prefix="
            })
    void aParameterIsRepeatedUnlessXmlCannotHoldIt(String target) throws IOException {
        var parser = DocumentBuilderFactory.newInstance();

        assertThat(get(target + "plain")).contains(">plain<");
        for (String forbidden : List.of("%01", "%EF%BF%BF")) {
            String document = get(target + forbidden);
            assertThat(document).isASCII();
            assertThatCode(() -> parser.newDocumentBuilder().parse(new InputSource(new StringReader(document))))
                    .doesNotThrowAnyException();
        }
    }

    private String get(String target) throws IOException {
        var address = new InetSocketAddress("127.0.0.1", 0);
        try (var server = new HttpServer(address, Optional.empty(), HttpLimits.within(64 * MIB), this::handle);
                var client = new RawClient(server.address())) {
            return client.head("GET " + target + " HTTP/1.1").reply().body();
        }
    }

    private void handle(HttpExchange exchange) throws IOException {
        RequestTarget query = exchange.request().target();
        if (exchange.rawPath().equals("/")) {
            exchange.send(new BucketOperations(storage).list(query, Caller.NOBODY));
        } else if (query.has("uploads")) {
            var staging = new MultipartStaging(storage.store(), InstantSource.system());
            exchange.send(new UploadListings(storage, staging).uploads("box", query, Caller.NOBODY));
        } else {
            var listings = new ListOperations(storage);
            exchange.send(
                    query.has("list-type") ? listings.version2("box", query, "") : listings.version1("box", query, ""));
        }
    }

    private static ObjectStore emptyStore() {
        InvocationHandler calls = (_, method, _) -> switch (method.getName()) {
            case "buckets" -> List.of();
            case "bucket" -> Optional.of(new Bucket("box", 1, Instant.EPOCH));
            case "list" -> new Listing(List.of(), List.of(), Optional.empty());
            case "listAll" -> Stream.of();
            default -> throw new UnsupportedOperationException(method.getName());
        };
        return (ObjectStore) Proxy.newProxyInstance(
                ListOperationsTest.class.getClassLoader(), new Class<?>[] {ObjectStore.class}, calls);
    }
}
