package dev.driftwood.gateway.outside;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import dev.driftwood.gateway.api.InvocationEndpoints;
import dev.driftwood.gateway.auth.Credentials;
import dev.driftwood.gateway.auth.NoticeSecret;
import dev.driftwood.gateway.http.HttpDates;
import dev.driftwood.invocation.InvocationRecord;
import dev.driftwood.invocation.notice.NoticeSender;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Notice;
import dev.driftwood.invocation.wire.OutsideRequest;
import dev.driftwood.net.transport.CallFailed.Refused;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.HexFormat;
import java.util.Optional;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.core5.http.Header;
import org.apache.hc.core5.http.HttpResponse;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.entity.EntityUtils;

/**
 * Posts an invocation's record, signed as Standard Webhooks specifies, or a request that its function left for after its commit.
 * The reply's status alone decides.
 */
public record WebhookSender(OutboundHttp notices, FetchSender fetches, Credentials owner, InstantSource clock)
        implements NoticeSender {
    private static final Duration PATIENCE = Duration.ofSeconds(15);

    /** Only so that the connection can be used again. */
    private static final Duration WAIT_FOR_BODY = Duration.ofMillis(100);

    @Override
    public void post(Notice notice, Entry record) throws IOException {
        if (notice.getIsOfItsFunction()) {
            OutsideRequest asked = record.getEnding().getAfterCommit(0);
            post(fetches.http(), fetches.prepare(asked), connected -> fetches.setHeaders(asked, connected));
        } else {
            post(notices, signed(notice, record), OutboundHttp.LastTouch.NONE);
        }
    }

    private void post(OutboundHttp http, HttpUriRequestBase request, OutboundHttp.LastTouch lastTouch)
            throws IOException {
        HttpResponse answer = http.exchange(request, lastTouch, PATIENCE, reply -> {
            var ended = OutboundHttp.abortAfter(WAIT_FOR_BODY, request);
            EntityUtils.consumeQuietly(reply.getEntity());
            ended.complete(null);
            return reply;
        });
        if (answer.getCode() / 100 != 2) {
            throw new Refused("The receiver answered " + answer.getCode() + ".", retryAfter(answer));
        }
    }

    /** A date counts from the reply's own, so that the two clocks need not agree. */
    private Duration retryAfter(HttpResponse reply) {
        String asked = header(reply, "Retry-After").orElse("0");
        if (asked.matches("\\d+(\\.\\d+)?")) {
            return Duration.ofMillis((long) (Double.parseDouble(asked) * 1000));
        }
        Instant now = header(reply, "Date").flatMap(HttpDates::parse).orElseGet(clock::instant);
        return HttpDates.parse(asked).map(date -> Duration.between(now, date)).orElse(Duration.ZERO);
    }

    private static Optional<String> header(HttpResponse reply, String name) {
        return Optional.ofNullable(reply.getFirstHeader(name)).map(Header::getValue);
    }

    private HttpUriRequestBase signed(Notice notice, Entry record) throws IOException {
        String id = "msg_" + Long.toHexString(notice.getPosition().getTimeMillis())
                + HexFormat.of().toHexDigits(notice.getPosition().getSeed());
        String timestamp = Long.toString(clock.instant().getEpochSecond());
        byte[] body = InvocationEndpoints.asItsCallerSeesIt(InvocationRecord.of(record));
        ByteString content =
                ByteString.copyFromUtf8(id + "." + timestamp + ".").concat(UnsafeByteOperations.unsafeWrap(body));
        HttpUriRequestBase request = notices.request("POST", notice.getUrl(), notice.getInvocation());
        request.setHeader("Content-Type", "application/json");
        request.setHeader("webhook-id", id);
        request.setHeader("webhook-timestamp", timestamp);
        request.setHeader(
                "webhook-signature", new NoticeSecret(owner, notice.getAccount()).sign(content.toByteArray()));
        request.setEntity(new ByteArrayEntity(body, null));
        return request;
    }
}
