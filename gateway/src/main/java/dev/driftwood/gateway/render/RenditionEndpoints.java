package dev.driftwood.gateway.render;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import dev.driftwood.base.load.AdmissionFlow;
import dev.driftwood.gateway.api.Endpoint;
import dev.driftwood.gateway.api.Endpoint.Audience;
import dev.driftwood.gateway.api.Json;
import dev.driftwood.gateway.auth.Authenticator;
import dev.driftwood.gateway.auth.Caller;
import dev.driftwood.gateway.auth.RenditionUrl;
import dev.driftwood.gateway.http.ByteRange;
import dev.driftwood.gateway.http.EntityTags;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.http.ResponseBody;
import dev.driftwood.gateway.route.AcceptedInputs;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.gateway.route.RequestAdmission;
import dev.driftwood.invocation.rendition.Rendition;
import dev.driftwood.invocation.rendition.RenditionException;
import dev.driftwood.invocation.rendition.Renditions;
import dev.driftwood.store.object.ObjectName;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Signs rendition URLs, and serves them. A request's caller is the key that signed its URL, with the rights that it has now.
 *
 * @param bodies the memory for objects' bytes
 * @param maxAge how long browsers and CDNs may use a rendition without asking again
 */
public record RenditionEndpoints(
        Renditions renditions,
        Authenticator authenticator,
        RequestAdmission bodies,
        Duration maxAge,
        InstantSource clock) {
    private static final int MAX_SIGNED_BYTES = 8 * 1024;
    private static final int MEMORY_PER_BYTE = 8;

    record Signed(String url, @Nullable String expires) {}

    public List<Endpoint> endpoints() {
        return List.of(
                serving("render", RenditionUrl.PREFIX + "{rendition}", this::serve)
                        .openTo(Audience.ANY_KEY),
                Endpoint.of("sign_url", "POST", "/v1/functions/{name}/urls", this::sign)
                        .accepting(
                                AcceptedInputs.NONE.withParameters("expires_in").withBody())
                        .openTo(Audience.INVOKERS));
    }

    /** An endpoint that answers with a rendition. */
    static Endpoint serving(String operation, String path, Endpoint.Action action) {
        // A rendition has no Last-Modified, and HTTP then has conditions on dates passed over.
        AcceptedInputs inputs = AcceptedInputs.NONE
                .withAnyParameter()
                .withHeaders(
                        "if-match", "if-none-match", "if-modified-since", "if-unmodified-since", "if-range", "range");
        return Endpoint.of(operation, "GET", path, Endpoint.admitted(AdmissionFlow.OBJECT_READS, action))
                .accepting(inputs)
                .withErrors(failure -> Json.error(failure).with("Cache-Control", "no-store"));
    }

    private Response sign(Endpoint.Call call) throws IOException {
        Optional<String> seconds = call.request().target().parameter("expires_in");
        if (!seconds.orElse("0").matches("\\d{1,10}")) {
            throw ErrorCode.INVALID_ARGUMENT.because("expires_in is a number of seconds.");
        }
        Optional<Instant> expires =
                seconds.map(life -> Instant.ofEpochSecond(clock.instant().getEpochSecond() + Long.parseLong(life)));
        try (var _ = call.admission().admitBody(call.request(), MAX_SIGNED_BYTES, MEMORY_PER_BYTE)) {
            if (!(Json.exactTree(call.request().readAdmittedBody(MAX_SIGNED_BYTES)) instanceof ObjectNode arguments)
                    || !arguments.path("source").isTextual()) {
                throw ErrorCode.INVALID_ARGUMENT.because("The arguments need a source, as BUCKET/KEY.");
            }
            ObjectName source = ObjectName.parse(arguments.remove("source").asText());
            call.caller().requireRead(source.toString());
            String url = RenditionUrl.sign(
                    call.variable(),
                    source.toString(),
                    RenditionOptions.of(arguments).toQuery(),
                    expires,
                    call.caller().proved().orElseThrow());
            return Json.response(
                    200, new Signed(url, expires.map(Instant::toString).orElse(null)));
        }
    }

    private Response serve(Endpoint.Call call) throws IOException {
        String[] parts = call.variable().split("/", 2);
        if (parts.length < 2) {
            throw ErrorCode.INVALID_ARGUMENT.because("The path is " + RenditionUrl.PREFIX + "FUNCTION/BUCKET/KEY.");
        }
        call.caller().requireInvoke(parts[0]);
        call.caller().requireRead(parts[1]);
        ObjectName source = ObjectName.parse(parts[1]);
        RenditionOptions options = RenditionOptions.of(call.request().target());
        return respond(call.request(), call.caller(), parts[0], source, options)
                .with(
                        "Cache-Control",
                        cacheControl(
                                maxAge, RenditionUrl.expiryOf(call.request().target())));
    }

    /** The function reads what the caller may. Whether the caller may invoke it has been settled before. */
    Response respond(Request request, Caller caller, String function, ObjectName source, RenditionOptions options)
            throws RequestFailure {
        var call = new Endpoint.Call(request, caller, function + "/" + source, bodies);
        try {
            return options.negotiatesFormat()
                    ? inBestFormat(call, function, source, options).with("Vary", "Accept")
                    : answer(call, function, source, options);
        } catch (RenditionException failure) {
            throw explain(failure);
        }
    }

    /** Only the function knows which formats it writes, so one that it refuses gives way to the next. */
    private Response inBestFormat(Endpoint.Call call, String function, ObjectName source, RenditionOptions options)
            throws RenditionException, RequestFailure {
        Iterator<RenditionOptions> offers = FormatNegotiation.offers(
                        function, options, call.request().header("Accept").orElse("*/*"))
                .iterator();
        while (true) {
            try {
                return answer(call, function, source, offers.next());
            } catch (RenditionException failure) {
                boolean isAboutFormat = failure.reason() == RenditionException.Reason.BAD_OPTIONS
                        && failure.getMessage().contains("format");
                if (!isAboutFormat || !offers.hasNext()) {
                    throw failure;
                }
            }
        }
    }

    private Response answer(Endpoint.Call call, String function, ObjectName source, RenditionOptions options)
            throws RenditionException, RequestFailure {
        Request request = call.request();
        Renditions.Resolved resolved = renditions.resolve(
                function,
                options.argumentsFor(source),
                source,
                options.outputFor(source),
                call.caller().grants(),
                Api.deadline());
        Optional<String> cached = request.header("If-None-Match");
        Optional<String> required = request.header("If-Match");
        // A revalidation needs neither the function nor the rendition, which may have been evicted long ago.
        String usualEtag = resolved.usualEtag();
        if (required.isEmpty()
                && cached.filter(etags -> !etags.equals(EntityTags.ANY) && EntityTags.matchWeakly(etags, usualEtag))
                        .isPresent()) {
            return notModified(usualEtag);
        }
        Rendition rendition =
                renditions.open(resolved, request.traceparent(), call.caller().account());
        if (required.filter(etags -> !EntityTags.matchStrongly(etags, rendition.etag()))
                .isPresent()) {
            throw ErrorCode.PRECONDITION_FAILED.because("The rendition does not meet the request's condition.");
        }
        if (cached.filter(etags -> EntityTags.matchWeakly(etags, rendition.etag()))
                .isPresent()) {
            return notModified(rendition.etag());
        }
        if (RenditionLinks.occurIn(rendition)) {
            return withSignedLinks(request, rendition, RenditionLinks.of(call, function, source));
        }
        return ranged(request, rendition, rendition.size(), range -> body -> send(rendition, range, body));
    }

    private Response withSignedLinks(Request request, Rendition rendition, RenditionLinks links)
            throws RenditionException, RequestFailure {
        try (var _ = bodies.admit(RenditionLinks.memoryFor(rendition))) {
            return ranged(request, rendition, links.signedLength(RenditionLinks.textOf(rendition)), range -> body -> {
                try (var _ = bodies.admit(RenditionLinks.memoryFor(rendition))) {
                    links.write(RenditionLinks.textOf(rendition), range, body);
                } catch (RenditionException failure) {
                    throw explain(failure);
                }
            });
        }
    }

    private static Response ranged(
            Request request, Rendition rendition, long size, Function<ByteRange, Response.BodyWriter> writer)
            throws RequestFailure {
        Optional<ByteRange> part = ByteRange.askedBy(request, rendition.etag(), size);
        ByteRange range = part.orElse(new ByteRange(0, size, size));
        Response response = Response.streamed(part.isPresent() ? 206 : 200, range.length(), writer.apply(range));
        part.ifPresent(_ -> response.with("Content-Range", range.contentRange()));
        return response.with("Content-Type", rendition.contentType().replace(RenditionLinks.TYPE_PARAMETER, ""))
                .with("ETag", EntityTags.quote(rendition.etag()))
                .with("Accept-Ranges", "bytes");
    }

    private void send(Rendition rendition, ByteRange range, ResponseBody body) throws IOException {
        long end = range.offset() + range.length();
        try (var _ = bodies.admit(rendition.bufferBytes())) {
            for (long at = range.offset(); at < end; ) {
                ByteString bytes = rendition.read(at, end);
                body.write(bytes.asReadOnlyByteBuffer());
                at += bytes.size();
            }
        } catch (RenditionException failure) {
            throw explain(failure);
        }
    }

    /** No cache may use it past the URL's expiry. */
    String cacheControl(Duration longest, Optional<Instant> expiry) {
        long secondsLeft = expiry.map(
                        expires -> Duration.between(clock.instant(), expires).toSeconds())
                .orElse(Long.MAX_VALUE);
        return "public, max-age=" + Math.clamp(secondsLeft, 0, longest.toSeconds());
    }

    private static Response notModified(String etag) {
        return Response.empty(304).with("ETag", EntityTags.quote(etag));
    }

    private static RequestFailure explain(RenditionException failure) {
        ErrorCode code = switch (failure.reason()) {
            case NO_SUCH_FUNCTION -> ErrorCode.NO_SUCH_FUNCTION;
            case NO_SUCH_OBJECT -> ErrorCode.NO_SUCH_KEY;
            case BAD_OPTIONS -> ErrorCode.INVALID_ARGUMENT;
            case DENIED -> ErrorCode.ACCESS_DENIED;
            case FUNCTION_FAILED -> ErrorCode.FUNCTION_FAILED;
            case UNAVAILABLE -> ErrorCode.SERVICE_UNAVAILABLE;
            case NO_ROOM -> ErrorCode.STORAGE_FULL;
        };
        return code.because(failure.getMessage());
    }
}
