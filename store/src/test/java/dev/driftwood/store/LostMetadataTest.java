package dev.driftwood.store;

import static dev.driftwood.store.StoreRig.deadline;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import dev.driftwood.base.Deadline;
import dev.driftwood.store.object.Condition;
import dev.driftwood.store.object.Listing;
import dev.driftwood.store.object.Metadata;
import dev.driftwood.store.object.Mutation;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import dev.driftwood.store.object.StoreException;
import dev.driftwood.store.object.WriteResult;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Every holder has lost the rows of versions whose metadata is long. */
class LostMetadataTest extends StoreScenario {
    private static final String BUCKET = "album";
    private static final ObjectName PHOTO = ObjectName.of(BUCKET, "photo");
    private static final Metadata LONG = new Metadata("text/plain", Map.of("note", "x".repeat(1500)));
    private static final ByteString TEXT = ByteString.copyFromUtf8("text");

    @BeforeEach
    void createBucket() {
        assertThat(a.store().createBucket(BUCKET, deadline())).isTrue();
    }

    @Test
    void suchAnObjectIsListedAsItWas() {
        var _ = put(LONG);
        var all = new Listing.Request(BUCKET, "", "", "", 10);
        List<ObjectVersion> before = a.store().list(all, deadline()).objects();

        rig.log.loseLongValues();

        assertThat(a.store().list(all, deadline()).objects()).hasSize(1).isEqualTo(before);
    }

    @Test
    void itCanBeOverwrittenAndItsVersionRises() {
        var _ = put(Metadata.NONE);
        long lost = put(LONG).version();
        rig.log.loseLongValues();

        assertThat(put(Metadata.NONE).version()).isGreaterThan(lost);

        assertThat(a.read(PHOTO)).isEqualTo(TEXT.toByteArray());
        assertThat(rig.log.hasLostValues()).isFalse();
    }

    @Test
    void itCanBeDeletedAndLeavesNoMoreRowsThanAnyOther() {
        var _ = put(Metadata.NONE);
        int rows = rowsAfterADelete();
        var _ = put(LONG);
        rig.log.loseLongValues();

        assertThat(rowsAfterADelete()).isEqualTo(rows);
        assertThat(a.store().open(PHOTO, deadline())).isEmpty();
    }

    @Test
    void aSummaryGoesWithItsRow() {
        var _ = put(Metadata.NONE);
        int rows = rowsAfterADelete();

        var _ = put(LONG);
        var _ = put(Metadata.NONE);
        assertThat(rowsAfterADelete()).isEqualTo(rows);
        var _ = put(LONG);
        assertThat(rowsAfterADelete()).isEqualTo(rows);
    }

    @Test
    void versionsAreListedAndDeletedByTheirIdsButNeverReadWithoutTheirMetadata() {
        assertThat(a.store().versioning().set(BUCKET, true, deadline())).isTrue();
        List<Long> lost =
                List.of(put(LONG).version(), put(LONG).version(), put(LONG).version());
        rig.log.loseLongValues();
        assertThat(versions()).isEqualTo(lost.reversed());

        long sound = put(Metadata.NONE).version();
        assertThatThrownBy(() -> a.store().versioning().open(PHOTO, lost.getLast(), deadline()))
                .isInstanceOf(StoreException.Unavailable.class)
                .hasMessageContaining("the metadata of album/photo is lost");
        for (long id : lost) {
            var _ = a.store().write(new Mutation.Delete(PHOTO, Condition.ALWAYS, OptionalLong.of(id)), deadline());
        }

        assertThat(versions()).containsExactly(sound);
        assertThat(rig.log.hasLostValues()).isFalse();
    }

    @Test
    void nothingIsGivenUpWhileAHolderIsDownThatMayStillHaveIt() {
        var _ = put(LONG);
        rig.log.loseLongValues();
        c.kill();

        assertThatThrownBy(() -> a.store()
                        .write(new Mutation.Delete(PHOTO, Condition.ALWAYS), Deadline.after(Duration.ofSeconds(2))))
                .isInstanceOf(StoreException.class);

        assertThat(rig.log.hasLostValues()).isTrue();
    }

    @Test
    void aWriteThatWouldKeepTheVersionGivesNothingUp() {
        var _ = put(LONG);
        rig.log.loseLongValues();

        for (Mutation write : List.of(
                new Mutation.Put(PHOTO, TEXT, Metadata.NONE, Condition.ABSENT),
                new Mutation.Delete(PHOTO, new Condition.VersionIs(99)),
                new Mutation.Append(PHOTO, TEXT))) {
            assertThatThrownBy(() -> a.store().write(write, Deadline.after(Duration.ofMillis(300))))
                    .isInstanceOf(StoreException.class);
        }

        assertThat(rig.log.hasLostValues()).isTrue();
    }

    private WriteResult.Written put(Metadata metadata) {
        return (WriteResult.Written)
                a.store().write(new Mutation.Put(PHOTO, TEXT, metadata, Condition.ALWAYS), deadline());
    }

    private int rowsAfterADelete() {
        assertThat(a.store().write(new Mutation.Delete(PHOTO, Condition.ALWAYS), deadline()))
                .isInstanceOf(WriteResult.Written.class);
        rig.ageEverything();
        rig.ageEverything();
        return rig.log.rows();
    }

    private List<Long> versions() {
        return a.store().versioning().before(PHOTO, Long.MAX_VALUE, 10, deadline()).stream()
                .map(ObjectVersion::version)
                .toList();
    }
}
