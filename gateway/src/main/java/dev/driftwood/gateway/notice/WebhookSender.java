package dev.driftwood.gateway.notice;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.driftwood.gateway.api.InvocationEndpoints;
import dev.driftwood.gateway.auth.Credentials;
import dev.driftwood.gateway.auth.NoticeSecret;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.invocation.InvocationRecord;
import dev.driftwood.invocation.notice.NoticeSender;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Notice;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpRequest.BodyPublishers;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.time.InstantSource;
import java.util.HexFormat;
import java.util.Objects;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;

/** Posts an invocation's record, signed as Standard Webhooks specifies. It follows no redirect, and reads nothing of the reply but its status. */
public final class WebhookSender implements NoticeSender, AutoCloseable {
    private static final Duration PATIENCE = Duration.ofSeconds(15);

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
        var reply = client().sendAsync(signed(notice, record), BodyHandlers.discarding());
        try {
            int status = reply.get(PATIENCE.toSeconds(), TimeUnit.SECONDS).statusCode();
            if (status / 100 != 2) {
                throw new IOException("The receiver answered " + status + ".");
            }
        } catch (ExecutionException e) {
            // The cause's message may quote what the other side sent, which is not for whoever named the URL to read.
            String kind = Objects.requireNonNullElse(e.getCause(), e).getClass().getSimpleName();
            throw new IOException("The receiver could not be reached (" + kind + ").", e);
        } catch (TimeoutException e) {
            throw new IOException("The receiver did not answer within " + PATIENCE.toSeconds() + " s.", e);
        } finally {
            reply.cancel(true);
        }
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
