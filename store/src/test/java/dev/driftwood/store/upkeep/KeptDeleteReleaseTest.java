package dev.driftwood.store.upkeep;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.base.MonotonicClock;
import dev.driftwood.replication.NotApplied;
import dev.driftwood.replication.map.ShardId;
import dev.driftwood.store.ShardsInMemory;
import dev.driftwood.store.heat.ObjectHeat;
import dev.driftwood.store.peer.ShardClient;
import dev.driftwood.store.shard.ObjectMachine;
import dev.driftwood.store.wire.Command;
import dev.driftwood.store.wire.Content;
import dev.driftwood.store.wire.RefusedUpload;
import dev.driftwood.store.wire.SegmentRevision;
import dev.driftwood.store.wire.Ticket;
import dev.driftwood.store.wire.Write;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KeptDeleteReleaseTest {
    private static final ShardId SHARD = new ShardId(1);
    private static final int OBJECTS = 20;
    private static final int OBJECT_BYTES = 50_000;

    private final ShardsInMemory groups = new ShardsInMemory(1, 2000);

    @SuppressWarnings("NullAway")
    private final ShardClient shards = new ShardClient(groups, null, null);

    private long spareBytes;
    private long tickets;
    private final KeptDeleteRelease release = new KeptDeleteRelease(
            ShardsInMemory.HOLDER,
            shards,
            (coming, wasted) -> Math.max(0, coming - wasted - spareBytes),
            MonotonicClock.SYSTEM);

    @BeforeEach
    void deleteSomeObjects() throws NotApplied {
        groups.register(new ObjectMachine(new ObjectHeat(System::nanoTime)));
        for (int i = 0; i < OBJECTS; i++) {
            Write.Builder write = Write.newBuilder().setName("box/" + i).setModifiedMillis(1 + i);
            apply(write.clone().setPut(Content.newBuilder().setInline(ByteString.copyFrom(new byte[OBJECT_BYTES]))));
            apply(write.setDelete(true));
        }
    }

    @Test
    void noneGoesForRoomThatDroppedRowsStillTake() {
        spareBytes = -3 * OBJECT_BYTES;
        groups.wastedBytesOfEachTable = 3 * OBJECT_BYTES;
        assertThat(releasedAfterPasses(0)).isZero();

        groups.wastedBytesOfEachTable = 0;
        assertThat(releasedAfterPasses(0)).isEqualTo(3);
    }

    @ParameterizedTest
    @CsvSource({"5, 4, 0", "5, 9, 4", "5, 25, 20", "5, 26, 0", "-2, 9, 11", "-2, 26, 2"})
    void aRefusedUploadCostsWhatItLacksAndNothingIfItCouldNeverFit(int spare, int size, int released) {
        spareBytes = (long) spare * OBJECT_BYTES;

        assertThat(releasedAfterPasses((long) size * OBJECT_BYTES)).isEqualTo(released);
    }

    @ParameterizedTest
    @CsvSource({"5, 0", "-2, 2"})
    void aRefusedUploadCostsNoDeleteOfAnotherBucket(int spare, int released) {
        spareBytes = (long) spare * OBJECT_BYTES;

        assertThat(releasedAfterPasses("bo", 9L * OBJECT_BYTES)).isEqualTo(released);
    }

    private long releasedAfterPasses(long bytesRefusedBeforeEach) {
        return releasedAfterPasses("box", bytesRefusedBeforeEach);
    }

    private long releasedAfterPasses(String bucket, long bytesRefusedBeforeEach) {
        for (int pass = 0; pass < 5; pass++) {
            release.beforePass();
            release.afterPass(
                    0,
                    RefusedUpload.newBuilder()
                            .setBucket(bucket)
                            .setBytes(bytesRefusedBeforeEach)
                            .build());
        }
        return shards.readHere(SHARD, (view, _) -> view.state().getDeletesReleased())
                .orElseThrow();
    }

    private void apply(Write.Builder write) throws NotApplied {
        write.setTicket(Ticket.newBuilder().setNonce(++tickets))
                .setBucketId(1)
                .setAdmittedBy(SegmentRevision.newBuilder().setRevision(1));
        groups.apply(
                SHARD,
                ObjectMachine.ID,
                Command.newBuilder().setWrite(write).build().toByteString());
    }
}
