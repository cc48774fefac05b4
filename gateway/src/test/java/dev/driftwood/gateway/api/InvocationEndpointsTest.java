package dev.driftwood.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.gateway.http.HttpExchange;
import dev.driftwood.gateway.http.HttpLimits;
import dev.driftwood.gateway.http.HttpServer;
import dev.driftwood.gateway.http.RawClient;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.invocation.InvocationRecord;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class InvocationEndpointsTest {
    private static final int MIB = 1 << 20;
    private static final String ID = "an id/100%@0123";

    @Test
    void aRecordThatFindsNoRoomIsAnsweredAsUnknownWithTheIdToSendAgain() throws IOException {
        try (var server = new HttpServer(
                        new InetSocketAddress("127.0.0.1", 0),
                        Optional.empty(),
                        HttpLimits.within(MIB),
                        this::answerWithoutRoom);
                var client = new RawClient(server.address())) {
            RawClient.Reply reply =
                    client.head("POST /v1/functions/f/invocations HTTP/1.1").reply();

            assertThat(reply.status()).isEqualTo(504);
            assertThat(reply.body())
                    .containsPattern("\"state\" ?: ?\"unknown\"")
                    .containsPattern("\"id\" ?: ?\"" + ID + "\"");
        }
    }

    private void answerWithoutRoom(HttpExchange exchange) throws IOException {
        var record = new InvocationRecord(
                ID,
                "f",
                1,
                InvocationRecord.State.SUCCEEDED,
                "x".repeat(MIB),
                "",
                List.of(),
                null,
                List.of(),
                1,
                false,
                0,
                new InvocationRecord.Call(null, Instant.EPOCH, null));
        exchange.request().hold(100 * MIB);
        try {
            exchange.send(InvocationEndpoints.accepted(ID, record));
        } catch (RequestFailure failure) {
            exchange.send(InvocationEndpoints.failed(failure));
        }
    }
}
