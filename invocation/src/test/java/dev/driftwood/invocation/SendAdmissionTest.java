package dev.driftwood.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Budget;
import dev.driftwood.base.VirtualClock;
import dev.driftwood.base.load.AdmissionController;
import dev.driftwood.invocation.function.CatalogOnly;
import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.host.AttemptExecutor;
import dev.driftwood.invocation.host.InvocationAdmission;
import dev.driftwood.invocation.host.RankClock;
import dev.driftwood.invocation.placement.HotObjects;
import dev.driftwood.invocation.reuse.PrefixSharing;
import dev.driftwood.invocation.tracing.Tracing;
import dev.driftwood.invocation.wire.Code;
import dev.driftwood.invocation.wire.Environment;
import dev.driftwood.net.transport.Transport;
import dev.driftwood.store.catalog.Catalog;
import dev.driftwood.store.heat.ObjectHeat;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.Optional;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A gateway of one core, at which no call ever ends. */
class SendAdmissionTest {
    private final VirtualClock clock = new VirtualClock(0);
    private final Transport transport = LoneTransport.open();
    private final SendAdmission admission;
    private boolean isWarmingUp;

    @SuppressWarnings("NullAway")
    SendAdmissionTest() throws IOException {
        var meters = new SimpleMeterRegistry();
        var catalog = new Catalog(new MemoryCatalog(), meters);
        CatalogOnly.name(catalog, "computes", Code.newBuilder().setHash("a").build());
        CatalogOnly.name(
                catalog,
                "fetches",
                Code.newBuilder()
                        .setHash("b")
                        .setEnvironment(Environment.newBuilder().addOrigins("https://service.example"))
                        .build());
        var invocations = new InvocationAdmission(
                new AdmissionController(1, () -> Duration.ZERO, clock::nanos),
                _ -> Duration.ZERO,
                () -> true,
                new HotObjects(new ObjectHeat(clock::nanos)),
                meters);
        var sharing = new PrefixSharing(false, 0, transport, null, meters);
        admission = new SendAdmission(
                LoneTransport.SELF,
                CatalogOnly.functionsIn(catalog),
                LookUps.breakerOfOneHealthyShard(),
                new AttemptExecutor(null, null, null, null, invocations, sharing, null, null),
                new Budget("waiters", 1 << 30),
                Tracing.OFF,
                () -> isWarmingUp,
                new RankClock(clock, Instant.EPOCH),
                // One call's pause does not delay the next.
                new VirtualClock(0));
    }

    @AfterEach
    void close() {
        transport.close();
    }

    @Test
    void callsThatMayFetchGiveUpTheirPlacesSooner() {
        assertThat(refusedAtFourHundredASecond("fetches")).isZero();
        assertThat(refusedAtFourHundredASecond("computes")).isPositive();
    }

    @Test
    void aNodeThatIsWarmingUpRefusesAtTheScreen() {
        assertThat(admission.screenFor("computes", Grants.ALL, false).test("{}"))
                .isFalse();

        isWarmingUp = true;
        assertThat(admission.screenFor("computes", Grants.ALL, false).test("{}"))
                .isTrue();
    }

    private int refusedAtFourHundredASecond(String function) {
        int refused = 0;
        for (int call = 0; call < 1200; call++) {
            clock.sleep(Duration.ofSeconds(1).dividedBy(400));
            var request = new InvocationRequest(function + call, function, "{}", Grants.ALL);
            refused += admission.admit(request, Optional.empty()) instanceof SendAdmission.Admitted ? 0 : 1;
        }
        return refused;
    }
}
