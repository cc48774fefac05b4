package dev.driftwood.invocation.attempt;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.overlay.KeyCommit;
import dev.driftwood.continuation.wire.Content;
import dev.driftwood.continuation.wire.Reads;
import dev.driftwood.continuation.wire.StoredKey;
import dev.driftwood.invocation.wire.Origin;
import dev.driftwood.invocation.wire.Request;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SourceNotDeletedCheckTest {
    private static final String PHOTO = "box/photo";

    @ParameterizedTest
    @CsvSource({"true, 5", "false, 0"})
    void aCallForADeleteRequiresThatALaterVersionWhichItHasFoundStays(boolean isFound, long required) {
        Attempt attempt = AttemptsAtKeys.of(Request.newBuilder()
                .setOrigin(Origin.newBuilder().setObject(PHOTO).setVersion(3).setIsDelete(true))
                .build());
        var reads = Reads.newBuilder();
        reads.addSightingsBuilder()
                .setKey(PHOTO)
                .setFirst(StoredKey.newBuilder().setExists(isFound).setVersion(5));
        attempt.overlay().reads().join(reads.build());
        var put = Optional.of(Content.newBuilder().setStart(Content.Start.PUT).build());

        var check = SourceNotDeletedCheck.of(
                attempt, List.of(new KeyCommit("box/thumbnail", Optional.empty(), put, 0, false)));

        assertThat(check.versionAt(PHOTO)).isEqualTo(required);
    }
}
