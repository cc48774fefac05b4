package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.deadline;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.store.ScriptedLog.Fate;
import dev.driftwood.store.StoreRig.Node;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.MultipartId;
import dev.driftwood.store.object.PutRequest;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Tick;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.Channels;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicReference;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A multipart upload ends once. */
class MultipartTest extends StoreScenario {
    private static final WriteResult ABORTED = new WriteResult.Barred();

    private MultipartId upload;

    @BeforeEach
    void beginUpload() {
        upload = a.store().beginMultipart(NAME, deadline());
    }

    @Test
    void aCompletionThatIsOvertakenByAnAbortWritesNothing() {
        rig.log.beforeNextProposal(() -> assertThat(abort()).isEqualTo(ABORTED));

        assertThat(complete(outsider, Condition.ALWAYS)).isEqualTo(ABORTED);
        assertThat(a.store().open(NAME, deadline())).isEmpty();
    }

    @Test
    void aCompletionThatIsOvertakenByItsRepeatHasTheSameVersionWhateverItsCondition() {
        var repeat = new AtomicReference<WriteResult>();
        rig.log.beforeNextProposal(() -> repeat.set(complete(b, Condition.ABSENT)));

        assertThat(complete(outsider, Condition.ABSENT))
                .isInstanceOf(WriteResult.Written.class)
                .isEqualTo(repeat.get());
    }

    @Test
    void aCompletedUploadIsNeitherAbortedNorWrittenAgainAfterAnOverwriteAndASplit() {
        WriteResult first = complete(outsider, Condition.ALWAYS);
        put(new byte[] {7});
        rig.log.split();

        assertThat(abort()).isEqualTo(first);
        assertThat(complete(b, Condition.ALWAYS)).isEqualTo(first);
        assertThat(a.read(NAME)).containsExactly(7);
    }

    @Test
    void anAbortWhoseReplyIsLostIsStillAnAbort() {
        rig.log.script(Fate.REPLY_LOST, Fate.COMMITTED);

        assertThat(abort()).isEqualTo(ABORTED);
    }

    @Test
    void aFailedConditionLeavesTheUploadOpen() {
        assertThat(complete(outsider, Condition.PRESENT)).isEqualTo(new WriteResult.ConditionFailed(false));

        assertThat(a.store().endOfMultipart(upload, deadline())).isEmpty();
        assertThat(complete(outsider, Condition.ALWAYS)).isInstanceOf(WriteResult.Written.class);
    }

    @Test
    void anUploadLastsSevenDaysOfItsShardsTimeAndAForgottenEndIsNeverRepeated() {
        MultipartId abandoned = a.store().beginMultipart(NAME, deadline());
        WriteResult first = complete(outsider, Condition.ALWAYS);

        tick(Duration.ZERO, Duration.ofDays(7));
        assertThat(a.store().endOfMultipart(abandoned, deadline())).isEmpty();
        assertThat(a.store().endOfMultipart(upload, deadline())).contains(first);

        int rows = rig.log.rows();
        tick(Duration.ofDays(7), Duration.ofHours(1));
        assertThat(rig.log.rows()).isEqualTo(rows - 1);
        assertThat(a.store().endOfMultipart(abandoned, deadline())).contains(ABORTED);
        assertThat(complete(b, Condition.ALWAYS)).isEqualTo(ABORTED);
    }

    private void tick(Duration from, Duration elapsed) {
        rig.log.apply(Command.newBuilder()
                .setTick(Tick.newBuilder().setFrom(from.toMillis()).setElapsedMillis(elapsed.toMillis())));
    }

    private WriteResult abort() {
        return a.store().abortMultipart(upload, deadline());
    }

    private WriteResult complete(Node through, Condition condition) {
        var request = new PutRequest(
                NAME, Metadata.NONE, condition, Optional.of(new PutRequest.Completion(upload, 0, "e-1")));
        try {
            return through.store()
                    .put(request, Channels.newChannel(new ByteArrayInputStream(new byte[1])), StoreRig.PATIENCE);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
