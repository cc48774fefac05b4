package dev.driftwood.gateway.outside;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.driftwood.gateway.auth.Credentials;
import dev.driftwood.invocation.notice.NoticeSender;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.Notice;
import java.io.IOException;
import java.io.OutputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The receiver writes a reply, in which a bar ends a line, and then leaves the connection open. */
class WebhookSenderTest {
    @ParameterizedTest
    @ValueSource(
            strings = {
                "204 No Content|Content-Length: 2||",
                "204 No Content|Transfer-Encoding: chunked||0||",
                "200 OK|Transfer-Encoding: chunked||2|ok|",
                "200 OK|Transfer-Encoding: chunked||nonsense|",
                "202 Accepted|Content-Length: 100||short",
                "200 OK||no length"
            })
    void aSuccessCountsWhateverFollowsItsStatus(String reply) {
        assertThatCode(() -> postTo(reply)).doesNotThrowAnyException();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '#', textBlock = """
            429 Busy|Retry-After: 120||                                                                 # 120
            503 Down|Retry-After: Thu, 01 Jan 1970 00:05:00 GMT||                                       # 300
            503 Down|Date: Fri, 01 Jan 2027 00:00:00 GMT|Retry-After: Fri, 01 Jan 2027 00:01:00 GMT||   # 60
            503 Down|Retry-After: soon||                                                                # 0
            500 Oops|Content-Length: 9||                                                                # 0
            """)
    void aRefusalSaysWhatPauseItAsksFor(String reply, long seconds) {
        assertThatExceptionOfType(NoticeSender.Refused.class)
                .isThrownBy(() -> postTo(reply))
                .withMessageContaining(reply.substring(0, 3))
                .satisfies(refusal -> assertThat(refusal.retryAfter()).hasSeconds(seconds));
    }

    @Test
    void aReplyWithoutAStatusIsAFailure() {
        assertThatIOException().isThrownBy(() -> postTo("fine||")).withMessageContaining("could not be reached");
    }

    private static void postTo(String reply) throws IOException, InterruptedException {
        try (var threads = Executors.newVirtualThreadPerTaskExecutor();
                var server = new ServerSocket(0, 1, InetAddress.ofLiteral("127.0.0.1"));
                var http = new OutboundHttp(
                        new AllowedHosts("notify.hosts", List.of("127.0.0.1"), List.of()), _ -> false)) {
            var _ = threads.submit(() -> {
                try (Socket socket = server.accept()) {
                    var _ = socket.getInputStream().read();
                    socket.getOutputStream().write(("HTTP/1.1 " + reply.replace("|", "\r\n")).getBytes(US_ASCII));
                    return socket.getInputStream().transferTo(OutputStream.nullOutputStream());
                }
            });
            var fetches = new FetchSender(http, _ -> Optional.empty());
            new WebhookSender(
                            http,
                            fetches,
                            new Credentials("token", "owner", "secret"),
                            InstantSource.fixed(Instant.EPOCH))
                    .post(
                            Notice.newBuilder()
                                    .setUrl("http://127.0.0.1:" + server.getLocalPort())
                                    .build(),
                            Entry.getDefaultInstance());
        }
    }
}
