package dev.driftwood.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Budget;
import dev.driftwood.base.load.AdmissionController;
import dev.driftwood.gateway.api.Endpoint;
import dev.driftwood.gateway.api.JsonApi;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.HttpLimits;
import dev.driftwood.gateway.http.HttpServer;
import dev.driftwood.gateway.http.RawClient;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.gateway.route.RequestAdmission;
import dev.driftwood.gateway.s3.HostAddressing;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class RequestRouterTest {
    private static final Duration FIRST_STEP = Duration.ofMillis(500);

    private volatile Duration leftForTheSecondStep = Api.PATIENCE;

    @Test
    @SuppressWarnings("NullAway")
    void allStepsOfARequestShareOneDeadline() throws IOException {
        var twoSteps = Endpoint.of("steps", "GET", "/v1/steps", _ -> {
                    var _ = Api.deadline().pause(FIRST_STEP);
                    leftForTheSecondStep = Api.deadline().remaining();
                    throw ErrorCode.SERVICE_UNAVAILABLE.because("The second step found no majority.");
                })
                .openTo(Endpoint.Audience.ANYBODY);
        var admission = new RequestAdmission(
                new Budget("objects", 1 << 20), new AdmissionController(1, () -> Duration.ZERO, System::nanoTime));
        var router = new RequestRouter(
                null,
                new HostAddressing(List.of(), List.of()),
                null,
                new JsonApi(List.of(twoSteps), admission),
                null,
                () -> false,
                new SimpleMeterRegistry());

        try (var server = new HttpServer(
                        new InetSocketAddress("127.0.0.1", 0), Optional.empty(), HttpLimits.within(64 << 20), router);
                var client = new RawClient(server.address())) {
            assertThat(client.head("GET /v1/steps HTTP/1.1", "Host: localhost")
                            .reply()
                            .status())
                    .isEqualTo(503);
        }

        assertThat(leftForTheSecondStep).isLessThanOrEqualTo(Api.PATIENCE.minus(FIRST_STEP));
    }
}
