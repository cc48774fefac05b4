package dev.driftwood.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.driftwood.gateway.api.Endpoint.Audience;
import dev.driftwood.gateway.auth.Authenticator;
import dev.driftwood.gateway.auth.OutputUrl;
import dev.driftwood.gateway.auth.UrlLifetime;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.AcceptedInputs;
import dev.driftwood.invocation.InvocationRecord;
import dev.driftwood.invocation.home.InvocationIds;
import dev.driftwood.store.object.ObjectName;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;

/**
 * Signed URLs that invoke a function and answer with the object that it wrote last, for an {@code <img>} tag.
 *
 * <p>The URL names the invocation, so however many browsers and caches fetch it, the function runs once for as long as
 * its record is kept. Whoever holds a URL is a stranger, and learns of a failure only its code and its id.
 */
public record OutputEndpoints(
        InvocationEndpoints invocations,
        Authenticator authenticator,
        Downloads downloads,
        UrlLifetime allowed,
        InstantSource clock) {
    private static final Duration USUAL_LIFETIME = Duration.ofHours(1);

    /** Answers a {@code GET} with an object, ranges and conditions included. */
    @FunctionalInterface
    public interface Downloads {
        Response serve(ObjectName name, Request request) throws RequestFailure;
    }

    record Signed(String url, String expires) {}

    public List<Endpoint> endpoints() {
        return List.of(
                Endpoint.of("sign_url", "POST", "/v1/functions/{name}/urls", this::sign)
                        .accepting(
                                AcceptedInputs.NONE.withParameters("expires_in").withBody())
                        .openTo(Audience.INVOKERS),
                Endpoint.of("output", "GET", "/v1/functions/{name}/output", this::serve)
                        .accepting(AcceptedInputs.NONE
                                .withParameters("arguments", "expires", "key", "signature")
                                .withHeaders(
                                        "if-match",
                                        "if-none-match",
                                        "if-modified-since",
                                        "if-unmodified-since",
                                        "if-range",
                                        "range"))
                        .openTo(Audience.INVOKERS)
                        .withErrors(failure -> Json.error(failure).with("Cache-Control", "no-store")));
    }

    private Response sign(Endpoint.Call call) throws IOException {
        long usual = Math.min(USUAL_LIFETIME.toSeconds(), allowed.longest().toSeconds());
        String seconds = call.request().target().parameter("expires_in").orElse(Long.toString(usual));
        if (!seconds.matches("\\d{1,9}")) {
            throw ErrorCode.INVALID_ARGUMENT.because("expires_in is a number of seconds.");
        }
        allowed.require(Duration.ofSeconds(Long.parseLong(seconds)), ErrorCode.INVALID_ARGUMENT);
        Instant expires = Instant.ofEpochSecond(clock.instant().getEpochSecond() + Long.parseLong(seconds));
        var url = new OutputUrl(call.variable(), InvocationEndpoints.arguments(call), expires);
        String signed = url.signedBy(authenticator.credentialsOf(call.caller()));
        return Json.response(200, new Signed(signed, expires.toString()));
    }

    private Response serve(Endpoint.Call call) throws RequestFailure {
        OutputUrl url = OutputUrl.of(call.request().target());
        String plainId = "url-" + url.digest();
        String arguments = Json.wellFormed(url.arguments().getBytes(UTF_8));
        String id = Json.outputOf(arguments)
                .map(object -> InvocationIds.routed(plainId, object))
                .orElse(plainId);
        String output = outputOf(invocations.send(call, id, arguments, InvocationEndpoints.MAX_WAIT));
        call.caller().requireRead(output);
        long secondsLeft =
                Math.max(0, Duration.between(clock.instant(), url.expires()).toSeconds());
        return downloads
                .serve(ObjectName.parse(output), call.request())
                .with("Cache-Control", "public, max-age=" + secondsLeft);
    }

    private static String outputOf(InvocationRecord record) throws RequestFailure {
        InvocationRecord.Failure failure = record.failure();
        if (failure != null) {
            ErrorCode code = failure.functionsFault() ? ErrorCode.FUNCTION_FAILED : ErrorCode.INTERNAL_ERROR;
            throw code.because("The invocation " + record.id() + " failed: " + failure.code() + ".");
        }
        if (record.state() == InvocationRecord.State.PENDING) {
            throw ErrorCode.SERVICE_UNAVAILABLE.because("The function has not finished yet.");
        }
        if (record.writes().isEmpty()) {
            throw ErrorCode.FUNCTION_FAILED.because("The invocation " + record.id() + " wrote no object.");
        }
        return record.writes().getLast().key();
    }
}
