package dev.driftwood.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.base.Budget;
import dev.driftwood.base.load.AdmissionController;
import dev.driftwood.gateway.api.Endpoint;
import dev.driftwood.gateway.api.JsonApi;
import dev.driftwood.gateway.auth.Authenticator;
import dev.driftwood.gateway.auth.Credentials;
import dev.driftwood.gateway.auth.UrlLifetime;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.HttpLimits;
import dev.driftwood.gateway.http.HttpServer;
import dev.driftwood.gateway.http.RawClient;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.AcceptedInputs;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.gateway.route.RequestAdmission;
import dev.driftwood.gateway.s3.HostAddressing;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URLEncoder;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

class RequestRouterTest {
    private static final Duration FIRST_STEP = Duration.ofMillis(500);
    private static final Credentials OWNER = new Credentials("token", "owner", "secret");

    private volatile Duration leftForTheSecondStep = Api.PATIENCE;

    @Test
    void allStepsOfARequestShareOneDeadline() throws IOException {
        var twoSteps = Endpoint.of("steps", "GET", "/v1/steps", _ -> {
                    var _ = Api.deadline().pause(FIRST_STEP);
                    leftForTheSecondStep = Api.deadline().remaining();
                    throw ErrorCode.SERVICE_UNAVAILABLE.because("The second step found no majority.");
                })
                .openTo(Endpoint.Audience.ANYBODY);

        assertThat(statusOf(twoSteps, "GET /v1/steps")).isEqualTo(503);
        assertThat(leftForTheSecondStep).isLessThanOrEqualTo(Api.PATIENCE.minus(FIRST_STEP));
    }

    @Test
    void aUrlOfSignatureVersion2OpensNothingButS3() throws IOException, GeneralSecurityException {
        var deploy = Endpoint.of("deploy", "PUT", "/v1/functions/f", _ -> Response.empty(200))
                .accepting(AcceptedInputs.NONE.withParameters("write"));
        var hmac = Mac.getInstance("HmacSHA1");
        hmac.init(new SecretKeySpec(OWNER.secretKey().getBytes(UTF_8), "HmacSHA1"));
        String signature =
                Base64.getEncoder().encodeToString(hmac.doFinal("PUT\n\n\n60\n/v1/functions/f".getBytes(UTF_8)));
        String url = "/v1/functions/f?AWSAccessKeyId=owner&Expires=60&Signature=" + URLEncoder.encode(signature, UTF_8);

        assertThat(statusOf(deploy, "PUT " + url + "&write=photos")).isEqualTo(403);
    }

    @Test
    void aParameterThatIsUsedMustBeWellEncodedEvenInARead() throws IOException {
        var list = Endpoint.of("list", "GET", "/v1/list", _ -> Response.empty(200))
                .accepting(AcceptedInputs.NONE.withParameters("prefix"))
                .openTo(Endpoint.Audience.ANYBODY);

        assertThat(statusOf(list, "GET /v1/list?prefix=caf%E9")).isEqualTo(400);
    }

    @SuppressWarnings("NullAway")
    private static int statusOf(Endpoint endpoint, String request) throws IOException {
        var admission = new RequestAdmission(
                new Budget("objects", 1 << 20), new AdmissionController(1, () -> Duration.ZERO, System::nanoTime));
        var router = new RequestRouter(
                new Authenticator(
                        OWNER, _ -> Optional.empty(), new UrlLifetime(Duration.ofDays(7)), () -> Instant.EPOCH),
                new HostAddressing(List.of(), List.of(), List.of()),
                null,
                new JsonApi(List.of(endpoint), admission),
                null,
                () -> false,
                new SimpleMeterRegistry());

        try (var server = new HttpServer(
                        new InetSocketAddress("127.0.0.1", 0), Optional.empty(), HttpLimits.within(64 << 20), router);
                var client = new RawClient(server.address())) {
            return client.head(request + " HTTP/1.1", "Host: localhost").reply().status();
        }
    }
}
