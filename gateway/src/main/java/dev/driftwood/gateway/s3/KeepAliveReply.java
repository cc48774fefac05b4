package dev.driftwood.gateway.s3;

import com.google.protobuf.ByteString;
import dev.driftwood.gateway.http.HttpExchange;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.gateway.http.ResponseBody;
import dev.driftwood.gateway.route.Api;
import dev.driftwood.gateway.route.StoreFailures;
import dev.driftwood.store.object.StoreException;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.time.Duration;
import java.util.EnumSet;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.UnaryOperator;

/**
 * Keeps a client waiting for a long copy, as S3 does: with 200 and blanks, and then the result or an error in the body.
 *
 * <p>That 200 must not pass for success. So only the AWS SDKs get it, which all look for such an error. It is sent only in
 * chunks, so that a reply which breaks off is seen to. And an error that an SDK could overlook breaks the reply off.
 */
public final class KeepAliveReply {
    /** A shard that is down gives its error sooner, which so keeps its status. No SDK of note gives up before 30 s. */
    public static final Duration SILENCE = Duration.ofSeconds(10);

    private static final Set<S3Operation> COPYING =
            EnumSet.of(S3Operation.COPY_OBJECT, S3Operation.UPLOAD_PART_COPY, S3Operation.COMPLETE_MULTIPART_UPLOAD);

    /** The SDK for JavaScript sees an error only if it ends within so many bytes. */
    private static final int INSPECTED_BYTES = 3000;

    private static final ByteString DECLARATION = ByteString.copyFromUtf8(XmlDocument.DECLARATION);
    private static final ByteString BLANK = ByteString.copyFromUtf8(" ");

    private final HttpExchange exchange;
    private final UnaryOperator<Response> finish;
    private final Duration silence;
    private final CountDownLatch ended = new CountDownLatch(1);

    /** It stays empty if the work fails unexpectedly. */
    private volatile Optional<Response> result = Optional.empty();

    /** @param finish adds the headers that every response has */
    public KeepAliveReply(HttpExchange exchange, UnaryOperator<Response> finish, Duration silence) {
        this.exchange = exchange;
        this.finish = finish;
        this.silence = silence;
    }

    /** @param namesVersions whether the bucket gives ids. Only a header can carry one, and it is known only at the end */
    static boolean suits(S3Operation operation, Request request, BooleanSupplier namesVersions) {
        return COPYING.contains(operation)
                && request.headers().contains(CopyOperations.CALL_HEADER)
                && (operation == S3Operation.UPLOAD_PART_COPY || !namesVersions.getAsBoolean());
    }

    /** The work stays on the connection's thread, and goes on if the client leaves. Another thread has the reply meanwhile. */
    public void send(Api.Answer work, Function<RequestFailure, Response> render) throws IOException {
        exchange.skipEmptyBody();
        var early = CompletableFuture.runAsync(this::sendIfSlow, Thread::startVirtualThread);
        try {
            result = Optional.of(work.get());
        } catch (RequestFailure failure) {
            result = Optional.of(render.apply(failure));
        } catch (StoreException e) {
            result = Optional.of(render.apply(StoreFailures.explain(e)));
        } finally {
            ended.countDown();
            early.join();
        }
        if (exchange.status() == 0) {
            exchange.send(finish.apply(result.orElseThrow()));
        }
    }

    private void sendIfSlow() {
        try {
            while (!endsInSilence()) {
                if (exchange.canBeAnsweredInChunks()) {
                    exchange.send(finish.apply(Response.streamed(200, Response.UNKNOWN_LENGTH, this::write)
                            .with("Content-Type", XmlDocument.CONTENT_TYPE)));
                    return;
                }
            }
        } catch (IOException _) {
            // A reply that has begun and is not complete ends its connection.
        }
    }

    private void write(ResponseBody body) throws IOException {
        body.write(DECLARATION.asReadOnlyByteBuffer());
        int blanks = 0;
        for (; !endsInSilence(); blanks++) {
            body.write(BLANK.asReadOnlyByteBuffer());
        }
        Response late = result.orElseThrow(() -> new IOException("there is no result"));
        ByteString document = late.bodyInMemory().orElseThrow();
        if (late.status() != 200 && blanks + document.size() > INSPECTED_BYTES) {
            throw new IOException("the error would come too late in the body");
        }
        body.write(document.substring(DECLARATION.size()).asReadOnlyByteBuffer());
    }

    private boolean endsInSilence() throws InterruptedIOException {
        try {
            return ended.await(silence.toNanos(), TimeUnit.NANOSECONDS);
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new InterruptedIOException();
        }
    }
}
