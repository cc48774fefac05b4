package dev.driftwood.invocation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.invocation.function.Grants;
import dev.driftwood.invocation.wire.Ending;
import dev.driftwood.invocation.wire.Entry;
import dev.driftwood.invocation.wire.ForwardedCall;
import dev.driftwood.invocation.wire.ForwardedReply;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

class ForwardingServiceTest {
    @Test
    void aRecordComesBackWithTheReplyUnlessItIsLarge() {
        for (int bytes : List.of(100, 100_000)) {
            Entry entry = Entry.newBuilder()
                    .setEnding(Ending.newBuilder().setResult("x".repeat(bytes)))
                    .build();

            assertThat(ForwardingService.pack(new InvocationReply.Accepted(entry)))
                    .isEqualTo(
                            bytes == 100
                                    ? ForwardedReply.newBuilder()
                                            .setEntry(entry)
                                            .build()
                                    : ForwardedReply.getDefaultInstance());
        }
    }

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

            byte[] sent = ForwardingService.pack(request, Duration.ofSeconds(3)).toByteArray();

            assertThat(ForwardingService.unpack(ForwardedCall.parseFrom(sent))).isEqualTo(request);
        }
    }
}
