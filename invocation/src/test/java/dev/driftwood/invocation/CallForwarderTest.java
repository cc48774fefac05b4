package dev.driftwood.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.wire.ForwardedCall;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class CallForwarderTest {
    @Test
    void aForwardedCallHasExactlyItsCallersRightsAndWishes() throws Exception {
        for (Grants grants : List.of(
                Grants.ALL,
                new Grants(List.of(), List.of()),
                new Grants(List.of(), List.of(), List.of()),
                new Grants(List.of("photos/"), List.of("thumbs/alice/"), List.of("thumbnail")))) {
            var request = new InvocationRequest(
                    "alice/id",
                    "thumbnail",
                    "{\"source\":\"photos/é\"}",
                    grants,
                    Optional.empty(),
                    "trace",
                    "alice",
                    new InvocationRequest.Handling(true, false, "http://localhost/ended", true));

            byte[] sent = CallForwarder.pack(request, Duration.ofSeconds(3)).toByteArray();

            assertThat(CallForwarder.unpack(ForwardedCall.parseFrom(sent))).isEqualTo(request);
        }
    }
}
