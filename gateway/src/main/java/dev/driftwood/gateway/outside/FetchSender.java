package dev.driftwood.gateway.outside;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.EffectAnswer;
import dev.driftwood.gateway.outside.OutboundHttp.Unanswered;
import dev.driftwood.invocation.outside.HttpUrl;
import dev.driftwood.invocation.outside.OutsideClient;
import dev.driftwood.invocation.wire.OutsideRequest;
import java.io.IOException;
import java.io.InputStream;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Function;
import java.util.function.IntConsumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.HttpRequest;
import org.apache.hc.core5.http.io.entity.ByteArrayEntity;
import org.apache.hc.core5.http.io.entity.EntityTemplate;

/** Sends functions' requests. It is the only code that sees a secret's value, and it blanks one that a reply repeats. */
public final class FetchSender implements OutsideClient {
    private static final int MAX_REPLY_BYTES = 4 << 20;
    private static final int PIECE_BYTES = 16 << 10;

    private final OutboundHttp http;
    private final Function<String, Optional<String>> secrets;

    public FetchSender(OutboundHttp http, Secrets secrets) {
        this(http, secrets::valueOf);
    }

    FetchSender(OutboundHttp http, Function<String, Optional<String>> secrets) {
        this.http = http;
        this.secrets = secrets;
    }

    OutboundHttp http() {
        return http;
    }

    @Override
    public Optional<String> objectionTo(OutsideRequest request) {
        try {
            var _ = prepare(request);
            return Optional.empty();
        } catch (Unanswered e) {
            return Optional.ofNullable(e.getMessage());
        }
    }

    @Override
    public EffectAnswer send(
            OutsideRequest asked,
            List<String> granted,
            Optional<StreamedBody> body,
            Duration patience,
            IntConsumer pays) {
        try {
            HttpUriRequestBase request = prepare(asked);
            body.ifPresent(streamed ->
                    request.setEntity(new EntityTemplate(streamed.length(), null, null, streamed.writer()::writeTo)));
            Set<String> hidden = granted.stream()
                    .map(secrets)
                    .flatMap(Optional::stream)
                    .collect(Collectors.toCollection(HashSet::new));
            return http.exchange(
                    request,
                    connected -> hidden.addAll(setHeaders(asked, connected)),
                    patience,
                    reply -> read(
                            reply,
                            hidden.stream()
                                    .sorted(Comparator.comparingInt(String::length)
                                            .reversed())
                                    .toList(),
                            pays));
        } catch (Unanswered e) {
            return new EffectAnswer.Declined(
                    e.isTimeout ? "fetch_timeout" : "fetch_failed",
                    HttpUrl.parse(asked.getUrl()).orElseThrow().origin() + ": " + e.getMessage());
        }
    }

    HttpUriRequestBase prepare(OutsideRequest asked) throws Unanswered {
        HttpUriRequestBase request = http.request(asked.getMethod(), asked.getUrl(), asked.getInvocation());
        // A service that leaves a body unread takes it for a further request, whose reply would go to the connection's
        // next user.
        request.setHeader("Connection", "close");
        var _ = setHeaders(asked, request);
        if (!asked.getBody().isEmpty()) {
            request.setEntity(new ByteArrayEntity(asked.getBody().toByteArray(), null));
        }
        return request;
    }

    /** Returns the secrets that it has used. Call it again once the connection stands, since one may have changed meanwhile. */
    List<String> setHeaders(OutsideRequest asked, HttpRequest request) throws Unanswered {
        List<String> used = new ArrayList<>();
        List<Map.Entry<String, StringBuilder>> headers = new ArrayList<>();
        for (OutsideRequest.HeaderPart part : asked.getHeadersList()) {
            if (!part.getName().isEmpty()) {
                headers.add(Map.entry(part.getName(), new StringBuilder()));
            }
            headers.getLast().getValue().append(part.getText());
            if (!part.getSecret().isEmpty()) {
                used.add(secrets.apply(part.getSecret())
                        .orElseThrow(() -> new Unanswered(
                                "The secret " + part.getSecret()
                                        + " has no value. Give it one with: driftwood secret put",
                                false)));
                headers.getLast().getValue().append(used.getLast());
            }
        }
        headers.forEach(header -> request.removeHeaders(header.getKey()));
        headers.forEach(
                header -> request.addHeader(header.getKey(), header.getValue().toString()));
        // HTTP demands that this method's body has a type.
        if (asked.getMethod().equals("OPTIONS") && !request.containsHeader("Content-Type")) {
            request.setHeader("Content-Type", "application/octet-stream");
        }
        return used;
    }

    private static EffectAnswer read(ClassicHttpResponse reply, List<String> secrets, IntConsumer pays)
            throws IOException {
        List<String> headers = Stream.of(reply.getHeaders())
                .flatMap(header -> Stream.of(header.getName(), header.getValue()))
                .map(field -> blank(secrets, field).replace('\0', ' '))
                .toList();
        pays.accept(headers.stream().mapToInt(String::length).sum());
        InputStream content = reply.getEntity() == null
                ? InputStream.nullInputStream()
                : reply.getEntity().getContent();
        ByteString body = ByteString.EMPTY;
        for (byte[] piece = content.readNBytes(PIECE_BYTES);
                piece.length > 0;
                piece = content.readNBytes(PIECE_BYTES)) {
            if (piece.length > MAX_REPLY_BYTES - body.size()) {
                return new EffectAnswer.Declined("fetch_too_large", "the reply has over " + MAX_REPLY_BYTES + " bytes");
            }
            pays.accept(piece.length);
            body = body.concat(ByteString.copyFrom(piece));
        }
        return new EffectAnswer.Reply(
                reply.getCode(),
                headers,
                secrets.isEmpty() ? body : ByteString.copyFrom(blank(secrets, body.toString(ISO_8859_1)), ISO_8859_1));
    }

    private static String blank(List<String> secrets, String text) {
        return secrets.stream().reduce(text, (rest, secret) -> rest.replace(secret, "*".repeat(secret.length())));
    }
}
