package dev.driftwood.gateway;

import dev.driftwood.base.MonotonicClock;
import dev.driftwood.gateway.api.JsonApi;
import dev.driftwood.gateway.auth.Authenticator;
import dev.driftwood.gateway.auth.Authenticator.Authenticated;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.auth.RenditionUrl;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.HttpExchange;
import dev.driftwood.gateway.http.HttpHandler;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.render.ImgproxySettings;
import dev.driftwood.gateway.render.ImgproxyUrl;
import dev.driftwood.gateway.render.PresetEndpoints;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.gateway.route.RequestDeadline;
import dev.driftwood.gateway.route.StoreFailures;
import dev.driftwood.gateway.s3.HostAddressing;
import dev.driftwood.gateway.s3.KeepAliveReply;
import dev.driftwood.gateway.s3.S3Api;
import dev.driftwood.store.object.ObjectName;
import io.micrometer.core.instrument.Meter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import java.io.IOException;
import java.time.Duration;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.UnaryOperator;
import java.util.regex.Pattern;
import java.util.stream.LongStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The path of every request: decode, authenticate, route, run, and turn whatever went wrong into an error. */
final class RequestRouter implements HttpHandler {
    private static final Logger log = LoggerFactory.getLogger(RequestRouter.class);

    /** Few, because each is a time series for every operation and status on every node. */
    private static final Duration[] BUCKETS = LongStream.of(5, 25, 100, 250, 1000, 3000, 10_000, 30_000)
            .mapToObj(Duration::ofMillis)
            .toArray(Duration[]::new);

    /** Chromium's player fetches a clip again from the page that it builds, which needs the origin but no script. */
    private static final Pattern PLAYED = Pattern.compile("(audio|video)/[\\w.-]+( *;[^,]*)?");

    /** All that a node answers while it is starved of CPU. */
    private static final Set<String> FOR_OPERATORS = Set.of("/v1/health", "/metrics");

    /** The slashes before the bucket in {@code /v1/render/FUNCTION/BUCKET/KEY}, and in the path of a preset. */
    private static final int BUCKET_IN_RENDITION_PATH = 4;

    private static final Pattern SLASH = Pattern.compile("/|%2[Ff]");

    private final Authenticator authenticator;
    private final HostAddressing addressing;
    private final ImgproxySettings imgproxy;
    private final JsonApi json;
    private final S3Api s3;
    private final BooleanSupplier isStarved;
    private final Meter.MeterProvider<Timer> requests;

    RequestRouter(
            Authenticator authenticator,
            HostAddressing addressing,
            ImgproxySettings imgproxy,
            JsonApi json,
            S3Api s3,
            BooleanSupplier isStarved,
            MeterRegistry meters) {
        this.authenticator = authenticator;
        this.addressing = addressing;
        this.imgproxy = imgproxy;
        this.json = json;
        this.s3 = s3;
        this.isStarved = isStarved;
        this.requests = Timer.builder("driftwood.http.requests")
                .description("Client requests, until the last byte of their response")
                .serviceLevelObjectives(BUCKETS)
                .withRegistry(meters);
    }

    @Override
    public void handle(HttpExchange exchange) throws IOException {
        var _ = new RequestDeadline(MonotonicClock.SYSTEM, exchange::awaitedNanos).govern(() -> {
            answer(exchange);
            return exchange;
        });
    }

    private void answer(HttpExchange exchange) throws IOException {
        long start = System.nanoTime();
        Optional<String> bucket = addressing.bucketIn(exchange.host());
        Api api = apiOf(exchange, bucket);
        Optional<String> corsBucket = bucket.or(() -> bucketInPath(exchange.rawPath(), api));
        boolean isPreflight = corsBucket.isPresent() && exchange.method().equals("OPTIONS");
        UnaryOperator<Response> finish = response -> finish(response, exchange, corsBucket);
        String operation = "unrouted";
        try {
            if (isStarved.getAsBoolean() && !(api == json && FOR_OPERATORS.contains(exchange.rawPath()))) {
                throw ErrorCode.SERVICE_UNAVAILABLE.because(
                        "This node is starved of CPU. Nothing was done: try again at another node.");
            }
            Request request = addressed(exchange, bucket, api);
            Api.Route route = isPreflight
                    ? new Api.Route("preflight", () -> s3.cors().preflight(corsBucket.orElseThrow(), request))
                    : route(exchange, request, api);
            operation = route.operation();
            if (route.mayBeginEarly()) {
                new KeepAliveReply(exchange, finish, KeepAliveReply.SILENCE)
                        .send(route.answer(), failure -> api.render(failure, exchange));
            } else {
                exchange.send(finish.apply(withRepeatsCounted(route.answer().get(), operation)));
            }
        } catch (RequestFailure failure) {
            fail(exchange, api, failure, finish);
        } catch (RuntimeException thrown) {
            RequestFailure failure = StoreFailures.explain(thrown);
            if (failure.code() == ErrorCode.INTERNAL_ERROR) {
                log.error(
                        "Request {}, {} {}, failed unexpectedly",
                        exchange.id(),
                        exchange.method(),
                        exchange.rawPath(),
                        thrown);
            }
            fail(exchange, api, failure, finish);
        } finally {
            requests.withTags("operation", operation, "status", Integer.toString(exchange.status()))
                    .record(System.nanoTime() - start, TimeUnit.NANOSECONDS);
        }
    }

    private Response withRepeatsCounted(Response response, String operation) {
        return response.quickRefusal()
                .map(refusal -> {
                    Timer timer =
                            requests.withTags("operation", operation, "status", Integer.toString(response.status()));
                    return response.repeatedBy((header, body) -> {
                        Optional<byte[]> repeated = refusal.of(header, body);
                        repeated.ifPresent(_ -> timer.record(Duration.ZERO));
                        return repeated;
                    });
                })
                .orElse(response);
    }

    /** Words an error for a request that has not been routed. Any thread may call it. */
    Response render(RequestFailure failure, HttpExchange exchange) {
        Optional<String> bucket = addressing.bucketIn(exchange.host());
        Api api = apiOf(exchange, bucket);
        return finish(api.render(failure, exchange), exchange, bucket.or(() -> bucketInPath(exchange.rawPath(), api)));
    }

    /** Under a bucket's own host name every path is a key, even one that starts with {@code /v1/}. */
    private Api apiOf(HttpExchange exchange, Optional<String> bucketInHost) {
        return bucketInHost.isEmpty() && json.owns(exchange.rawPath()) ? json : s3;
    }

    private Response finish(Response response, HttpExchange exchange, Optional<String> corsBucket) {
        return sandboxed(
                corsBucket.isEmpty() || exchange.method().equals("OPTIONS")
                        ? response
                        : s3.cors().share(response, corsBucket.get(), exchange.method(), exchange.origin()));
    }

    private Request addressed(HttpExchange exchange, Optional<String> bucketInHost, Api api) throws RequestFailure {
        exchange.requireOneHost();
        Request request = exchange.request();
        if (bucketInHost.isPresent()) {
            RequestTarget target = request.target().inBucket(ObjectName.checkBucket(bucketInHost.get()));
            return request.withHead(target, request.headers());
        }
        if (api instanceof S3Api objects) {
            addressing.requirePathStyle(exchange.host(), objects::hasBucket);
        }
        return request;
    }

    private Api.Route route(HttpExchange exchange, Request request, Api api) throws IOException {
        if (api instanceof JsonApi && !api.isOpenToAll(request)) {
            Authenticator.refuseVersion2(request);
        }
        Authenticated known =
                api.isOpenToAll(request) ? Authenticator.anonymous(request) : authenticator.authenticate(request);
        if (!known.caller().equals(Caller.NOBODY) && Authenticator.isSignedBySender(request)) {
            exchange.noteKey();
        }
        return api.route(known.request(), known.caller());
    }

    /** The bucket whose CORS rules apply, which for a rendition is its source's. It need not exist, nor be well named. */
    private Optional<String> bucketInPath(String rawPath, Api api) {
        if (rawPath.startsWith(ImgproxyUrl.PREFIX)) {
            return ImgproxyUrl.bucketIn(rawPath, imgproxy);
        }
        if (api instanceof JsonApi
                && !rawPath.startsWith(RenditionUrl.PREFIX)
                && !rawPath.startsWith(PresetEndpoints.PREFIX)) {
            return Optional.empty();
        }
        int position = api instanceof JsonApi ? BUCKET_IN_RENDITION_PATH : 1;
        String[] segments = SLASH.split(rawPath, position + 2);
        return segments.length > position ? Optional.of(segments[position]) : Optional.empty();
    }

    /** Once a response has begun, all that can be said is to cut it short, and its length tells the client. */
    private static void fail(HttpExchange exchange, Api api, RequestFailure failure, UnaryOperator<Response> finish)
            throws IOException {
        if (exchange.status() != 0) {
            throw failure;
        }
        exchange.send(finish.apply(api.render(failure, exchange)));
    }

    /**
     * Objects are served from the same origin as the console, with whatever type their writer chose. So a browser is told
     * to run no script in any response, to give it an origin of its own, and not to guess at its type. A page of the
     * node's own must ask for another policy.
     */
    private static Response sandboxed(Response response) {
        boolean isPlayed = response.header("Content-Type")
                .filter(PLAYED.asMatchPredicate())
                .isPresent();
        return response.withDefault("Content-Security-Policy", isPlayed ? "sandbox allow-same-origin" : "sandbox")
                .with("X-Content-Type-Options", "nosniff");
    }
}
