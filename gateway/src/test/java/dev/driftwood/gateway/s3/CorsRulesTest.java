package dev.driftwood.gateway.s3;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.management.ThreadMXBean;
import dev.driftwood.base.Budget;
import dev.driftwood.base.load.AdmissionController;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.route.RequestAdmission;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.object.StoreException;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import java.io.InputStream;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class CorsRulesTest {
    private final ThreadMXBean threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
    private long allocatedAtCatalog;

    @Test
    void aPreflightDoesNotParseItsHeadersBeforeItWaitsForTheCatalog() throws RequestFailure {
        var store = (ObjectStore)
                Proxy.newProxyInstance(getClass().getClassLoader(), new Class<?>[] {ObjectStore.class}, (_, _, _) -> {
                    allocatedAtCatalog = threads.getCurrentThreadAllocatedBytes();
                    throw new StoreException.Unavailable("the catalog does not answer", null);
                });
        var admission = new RequestAdmission(
                new Budget("objects", 1 << 20), new AdmissionController(1, () -> Duration.ZERO, System::nanoTime));
        var rules = new CorsRules(new S3StoreAdapter(store, admission, _ -> true));
        var headers = new DefaultHttpHeaders()
                .add("Origin", "https://example.com")
                .add("Access-Control-Request-Method", "GET")
                .add("Access-Control-Request-Headers", "a,".repeat(8000));
        var preflight =
                new Request("OPTIONS", RequestTarget.parse("/box"), headers, 0, InputStream.nullInputStream(), () -> 0);

        long before = 0;
        // The first round loads classes.
        for (int round = 0; round < 2; round++) {
            before = threads.getCurrentThreadAllocatedBytes();
            assertThatThrownBy(() -> rules.preflight("box", preflight)).isInstanceOf(StoreException.class);
        }

        assertThat(allocatedAtCatalog - before).isBetween(0L, 100_000L);
    }
}
