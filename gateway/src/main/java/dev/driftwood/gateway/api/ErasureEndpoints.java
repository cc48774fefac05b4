package dev.driftwood.gateway.api;

import com.fasterxml.jackson.annotation.JsonSetter;
import com.fasterxml.jackson.annotation.Nulls;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.PercentEncoding;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.route.AcceptedInputs;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.invocation.InvocationService;
import dev.driftwood.invocation.workflow.WorkflowLimits;
import dev.driftwood.store.ObjectStore;
import dev.driftwood.store.erasure.Erasures;
import dev.driftwood.store.erasure.PrefixEraser;
import dev.driftwood.store.object.Bucket;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.StoreException;
import java.io.IOException;
import java.time.Instant;
import java.time.InstantSource;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.ToLongFunction;

/**
 * Erases a prefix, and says how far the nodes have got with their files. The cluster keeps no receipt, and so no prefix.
 *
 * @param uploads aborts those under a prefix, and counts them
 * @param presets how the URLs of those that cover a prefix begin
 */
public record ErasureEndpoints(
        ObjectStore store,
        InvocationService functions,
        ToLongFunction<String> uploads,
        Function<String, List<String>> presets,
        boolean servesImgproxy,
        InstantSource clock) {
    private static final int MAX_REQUEST_BYTES = 8 << 10;

    record Order(@JsonSetter(nulls = Nulls.AS_EMPTY) String prefix, boolean asWritten, boolean dryRun) {}

    record Receipt(
            String id,
            String prefix,
            String erased,
            long objects,
            long otherVersions,
            long uploads,
            String filesGoneBy,
            String recordsExpireBy,
            String workflowsExpireBy,
            boolean originHasCopies,
            List<String> purgeUrls) {}

    record Status(String state, Map<String, List<String>> leftovers, List<String> away) {}

    public List<Endpoint> endpoints() {
        return List.of(
                Endpoint.of("erase", "POST", "/v1/erasures", this::erase)
                        .accepting(AcceptedInputs.NONE.withBody())
                        .openTo(Endpoint.Audience.ANY_KEY),
                Endpoint.of("describe_erasure", "GET", "/v1/erasures/{id}", this::describe)
                        .openTo(Endpoint.Audience.ANY_KEY));
    }

    private Response erase(Endpoint.Call call) throws IOException {
        call.caller().requireErase();
        Order order = Json.parse(call.request().readBody(MAX_REQUEST_BYTES), Order.class);
        String[] parts = order.prefix().split("/", 2);
        String start = parts.length == 2 ? parts[1] : "";
        String prefix = parts[0] + "/" + start;
        check(parts[0], start, order.asWritten());
        call.caller().requireWrite(prefix);
        Bucket bucket = store.bucket(parts[0], Api.deadline())
                .orElseThrow(() -> ErrorCode.NO_SUCH_BUCKET.because("The bucket " + parts[0] + " does not exist."));
        List<String> urls = urlsUnder(prefix);
        if (order.dryRun()) {
            return Json.response(200, Map.of("prefix", prefix, "purge_urls", urls));
        }
        try {
            long aborted = uploads.applyAsLong(prefix);
            return Json.response(
                    200, receiptFor(prefix, store.erasures().eraser().erase(bucket, start), aborted, urls));
        } catch (StoreException failure) {
            throw ErrorCode.OUTCOME_UNKNOWN.because(
                    "A part may have been erased, so erase it again: " + failure.getMessage());
        }
    }

    private static void check(String bucket, String start, boolean asWritten) throws RequestFailure {
        if (bucket.isEmpty()) {
            throw ErrorCode.INVALID_ARGUMENT.because("The prefix is BUCKET/START, such as photos/users/17/.");
        }
        String prefix = ObjectName.checkBucket(bucket) + "/" + start;
        if (!asWritten && (start.isEmpty() || !start.endsWith("/"))) {
            throw ErrorCode.INVALID_ARGUMENT.because((start.isEmpty()
                            ? "This would erase the whole bucket " + bucket + "."
                            : "A prefix is text, so this would erase " + prefix + "0/ as well as " + prefix
                                    + "/. End it with a slash.")
                    + " If that is meant, set as_written (--as-written).");
        }
    }

    private Receipt receiptFor(String prefix, PrefixEraser.Result result, long aborted, List<String> urls) {
        Instant now = clock.instant().truncatedTo(ChronoUnit.SECONDS).plusSeconds(1);
        Instant filesGone = now.plus(store.erasures().timeAllowed());
        // The invocations that are running end long before the files are due.
        Instant recordsGone = filesGone.plus(functions.retention().longest());
        return new Receipt(
                Long.toString(result.erasure()),
                prefix,
                now.toString(),
                result.objects(),
                result.otherVersions(),
                aborted,
                filesGone.toString(),
                recordsGone.toString(),
                recordsGone.plus(WorkflowLimits.MAX_AGE).toString(),
                result.hasOrigin(),
                urls);
    }

    /** Options and signatures are not kept, so each entry is how some URLs begin. One of imgproxy's has its source at its end. */
    private List<String> urlsUnder(String prefix) {
        var routes = new ArrayList<>(List.of("/"));
        functions.functions().list().forEach(function -> routes.add("/v1/render/" + function.name() + "/"));
        routes.addAll(presets.apply(prefix));
        routes.replaceAll(route -> route + PercentEncoding.encodePath(prefix));
        if (servesImgproxy) {
            routes.add("/v1/imgproxy/");
        }
        return routes;
    }

    private Response describe(Endpoint.Call call) throws RequestFailure {
        call.caller().requireErase();
        long erasure = call.variable().matches("[0-9]{1,18}") ? Long.parseLong(call.variable()) : 0;
        if (erasure == 0 || erasure > store.erasures().eraser().lastErasure(Api.deadline())) {
            throw ErrorCode.NO_SUCH_ERASURE.because("No erasure has the id " + call.variable() + ".");
        }
        Erasures.Progress progress = store.erasures().progressOf(erasure);
        String state =
                !progress.leftovers().isEmpty() ? "purging" : progress.away().isEmpty() ? "done" : "nodes_away";
        return Json.response(200, new Status(state, progress.leftovers(), progress.away()));
    }
}
