package dev.driftwood.gateway.api;

import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.http.ResponseBody;
import dev.driftwood.gateway.route.StoreFailures;
import dev.driftwood.invocation.function.DeploymentStage;
import dev.driftwood.store.object.StoreException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.function.Consumer;

/**
 * A deployment's reply as one line of JSON about every second, of which the last has the result. This shows the progress,
 * and keeps proxies from closing a connection that would otherwise be silent for minutes.
 */
final class DeploymentStream {
    private static final String CONTENT_TYPE = "application/x-ndjson";

    @FunctionalInterface
    interface Work {
        FunctionEndpoints.Description complete(Consumer<DeploymentStage> progress) throws RequestFailure;
    }

    record Deployed(String stage, FunctionEndpoints.Description function) {}

    /** @param status what the reply's own status would have been, had it not been sent already */
    record Failed(String stage, int status, Json.Problem error) {}

    private final ResponseBody body;
    private boolean isClientGone;

    private DeploymentStream(ResponseBody body) {
        this.body = body;
    }

    static boolean isWantedBy(Request request) {
        return request.header("Accept").orElse("").contains(CONTENT_TYPE);
    }

    static Response of(Work work) {
        return Response.streamed(200, Response.UNKNOWN_LENGTH, body -> new DeploymentStream(body).report(work))
                .with("Content-Type", CONTENT_TYPE)
                .with("Cache-Control", "no-store");
    }

    private void report(Work work) {
        try {
            send(new Deployed("deployed", work.complete(this::send)));
        } catch (RequestFailure failure) {
            fail(failure);
        } catch (StoreException e) {
            fail(StoreFailures.explain(e));
        }
    }

    private void fail(RequestFailure failure) {
        send(new Failed("failed", failure.code().status(), Json.Problem.of(failure)));
    }

    private void send(Object line) {
        byte[] json = Json.bytes(line);
        try {
            if (!isClientGone) {
                body.write(ByteBuffer.allocate(json.length + 1)
                        .put(json)
                        .put((byte) '\n')
                        .flip());
            }
        } catch (IOException _) {
            isClientGone = true;
        }
    }
}
