package dev.driftwood.gateway.notice;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.driftwood.gateway.api.InvocationEndpoints;
import dev.driftwood.gateway.auth.Credentials;
import dev.driftwood.gateway.auth.NoticeSecret;
import dev.driftwood.gateway.http.HttpDates;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.invocation.InvocationRecord;
import dev.driftwood.invocation.notice.NoticeSender;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Notice;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpHeaders;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodySubscribers;
import java.net.http.HttpResponse.ResponseInfo;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HexFormat;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Posts an invocation's record, signed as Standard Webhooks specifies. It follows no redirect, and the reply's status alone decides. */
public final class WebhookSender implements NoticeSender, AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    /** Only so that the connection can be used again. */
    private static final Duration WAIT_FOR_BODY = Duration.ofMillis(100);

    /** The JDK's client shows such a reply to no handler, and this message is all that tells of its status. */
    private static final String NO_CONTENT_WITH_A_LENGTH = "unexpected content length header with 204 response";

    private final NoticeHosts hosts;
    private final Credentials owner;
    private final InstantSource clock;

    /** It has threads, and loads the trusted certificates, so a node that never posts does not make it. */
    private @Nullable HttpClient http;

    public WebhookSender(NoticeHosts hosts, Credentials owner, InstantSource clock) {
        this.hosts = hosts;
        this.owner = owner;
        this.clock = clock;
    }

    @Override
    public void post(Notice notice, Entry record) throws IOException, InterruptedException {
        post(signed(notice, record));
    }

    void post(HttpRequest request) throws IOException, InterruptedException {
        var head = new CompletableFuture<ResponseInfo>();
        var reply = client().sendAsync(request, received -> {
            head.complete(received);
            return BodySubscribers.discarding();
        });
        var ended = new CountDownLatch(1);
        var _ = reply.whenComplete((_, failure) -> {
            if (failure != null) {
                head.completeExceptionally(failure);
            }
            ended.countDown();
        });
        try {
            ResponseInfo answer = head.get(PATIENCE.toSeconds(), TimeUnit.SECONDS);
            var _ = ended.await(WAIT_FOR_BODY.toMillis(), TimeUnit.MILLISECONDS);
            if (answer.statusCode() / 100 != 2) {
                throw new Refused("The receiver answered " + answer.statusCode() + ".", retryAfter(answer.headers()));
            }
        } catch (ExecutionException e) {
            Throwable cause = Objects.requireNonNullElse(e.getCause(), e);
            if (!NO_CONTENT_WITH_A_LENGTH.equals(cause.getMessage())) {
                // The cause's message may quote what the other side sent, which is not for whoever named the URL to
                // read.
                throw new IOException(
                        "The receiver could not be reached (" + cause.getClass().getSimpleName() + ").", e);
            }
        } catch (TimeoutException e) {
            throw new IOException("The receiver did not answer within " + PATIENCE.toSeconds() + " s.", e);
        } finally {
            reply.cancel(true);
        }
    }

    /** A date counts from the reply's own, so that the two clocks need not agree. */
    private Duration retryAfter(HttpHeaders headers) {
        String asked = headers.firstValue("Retry-After").orElse("0");
        if (asked.matches("\\d+(\\.\\d+)?")) {
            return Duration.ofMillis((long) (Double.parseDouble(asked) * 1000));
        }
        Instant now = headers.firstValue("Date").flatMap(HttpDates::parse).orElseGet(clock::instant);
        return HttpDates.parse(asked).map(date -> Duration.between(now, date)).orElse(Duration.ZERO);
    }

    private HttpRequest signed(Notice notice, Entry record) throws IOException {
        String id = "msg_" + Long.toHexString(notice.getPosition().getTimeMillis())
                + HexFormat.of().toHexDigits(notice.getPosition().getSeed());
        String timestamp = Long.toString(clock.instant().getEpochSecond());
        byte[] body = InvocationEndpoints.asItsCallerSeesIt(InvocationRecord.of(record));
        ByteString content =
                ByteString.copyFromUtf8(id + "." + timestamp + ".").concat(UnsafeByteOperations.unsafeWrap(body));
        try {
            return HttpRequest.newBuilder(hosts.check(notice.getUrl()))
                    .header("Content-Type", "application/json")
                    .header("User-Agent", "Driftwood")
                    .header("webhook-id", id)
                    .header("webhook-timestamp", timestamp)
                    .header(
                            "webhook-signature",
                            new NoticeSecret(owner, notice.getAccount()).sign(content.toByteArray()))
                    .POST(BodyPublishers.ofByteArray(body))
                    .build();
        } catch (RequestFailure e) {
            throw new IOException(e.explanation(), e);
        }
    }

    private synchronized HttpClient client() {
        if (http == null) {
            http = HttpClient.newBuilder()
                    .version(HttpClient.Version.HTTP_1_1)
                    .followRedirects(HttpClient.Redirect.NEVER)
                    .build();
        }
        return http;
    }

    @Override
    public synchronized void close() {
        if (http != null) {
            http.shutdownNow();
        }
    }
}
