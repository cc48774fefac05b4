package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.deadline;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.store.ScriptedLog.Fate;
import dev.driftwood.store.StoreRig.Node;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.MultipartCompletion;
import dev.driftwood.store.object.MultipartId;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.PutRequest;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Tick;
import java.io.File;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A multipart upload ends once. */
class MultipartTest extends StoreScenario {
    private static final WriteResult ABORTED = new WriteResult.Barred();

    private MultipartId upload;
    private List<ObjectVersion> parts;

    @BeforeEach
    void beginUpload() {
        upload = a.store().beginMultipart(NAME, deadline());
        parts = List.of(putPart(0, new byte[1]));
    }

    @Test
    void theObjectTakesOverItsPartsFilesWhichGoOnlyWithIt() {
        byte[] content = StoreRig.random(2 * StoreRig.MIB + 10);
        parts = IntStream.range(0, 3)
                .mapToObj(i -> putPart(
                        i,
                        Arrays.copyOfRange(
                                content, i * StoreRig.MIB, Math.min(content.length, (i + 1) * StoreRig.MIB))))
                .toList();
        eventually().until(() -> a.files().size() == 2);
        List<File> files = a.files();
        ObjectVersion unnamed = putPart(3, content);
        eventually().until(() -> a.files().size() == 3);

        assertThat(complete(outsider, Condition.ALWAYS)).isInstanceOf(WriteResult.Written.class);
        parts.forEach(part -> deleteForGood(part.name()));
        deleteForGood(unnamed.name());
        a.store().start();

        eventually().until(() -> a.files().size() < 3);
        assertThat(outsider.read(NAME)).isEqualTo(content);
        assertThat(a.files()).hasSameElementsAs(files);

        deleteForGood(NAME);
        eventually().until(() -> a.files().isEmpty());
    }

    @Test
    void aPartThatIsReplacedCountsAsItWasNamed() {
        putPart(0, new byte[] {7});

        complete(outsider, Condition.ALWAYS);

        assertThat(a.read(NAME)).containsExactly(0);
    }

    @Test
    void aPartThatHasBeenCollectedLeavesTheUploadOpen() {
        deleteForGood(parts.getFirst().name());
        upload = a.store().beginMultipart(NAME, deadline());

        assertThatThrownBy(() -> complete(outsider, Condition.ALWAYS)).isInstanceOf(StoreException.Unavailable.class);
        assertThat(a.store().endOfMultipart(upload, deadline())).isEmpty();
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
        var request = new PutRequest(NAME, Metadata.NONE, condition);
        return through.store().completeMultipart(new MultipartCompletion(request, upload, 0, "e-1", parts), deadline());
    }

    private ObjectVersion putPart(int number, byte[] content) {
        ObjectName name = ObjectName.systemAt("part-" + number, NAME.hash());
        a.store()
                .write(
                        new Mutation.Put(name, ByteString.copyFrom(content), Metadata.NONE, Condition.ALWAYS),
                        deadline());
        return a.store().open(name, deadline()).orElseThrow();
    }

    private void deleteForGood(ObjectName name) {
        a.store().write(new Mutation.Delete(name, Condition.ALWAYS), deadline());
        rig.ageEverything();
    }
}
