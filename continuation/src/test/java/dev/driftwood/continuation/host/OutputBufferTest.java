package dev.driftwood.continuation.host;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import dev.driftwood.continuation.RunSupervisor;
import dev.driftwood.continuation.memory.MemoryReservation;
import java.lang.foreign.MemorySegment;
import java.util.Arrays;
import java.util.Random;
import org.junit.jupiter.api.Test;

class OutputBufferTest {
    private static final int MIB = 1 << 20;

    @Test
    void noChangeReachesAnEarlierSnapshot() {
        var random = new Random(1);
        var reservation = new MemoryReservation(RunSupervisor.UNBOUNDED);
        var draft = new OutputBuffer(reservation, ByteString.EMPTY);
        byte[] expected = {};
        for (int step = 0; step < 500; step++) {
            ByteString snapshot = draft.snapshot();
            byte[] before = expected;
            int position = nearTheEdgeOfAPiece(random);
            if (random.nextBoolean()) {
                byte[] written = new byte[nearTheEdgeOfAPiece(random)];
                random.nextBytes(written);
                draft.write(position, ByteString.copyFrom(written));
                expected = Arrays.copyOf(before, Math.max(before.length, position + written.length));
                System.arraycopy(written, 0, expected, position, written.length);
            } else {
                draft.resize(position);
                expected = Arrays.copyOf(before, position);
            }

            byte[] rest = new byte[draft.size() - position / 2];
            draft.read(position / 2, rest.length).copyTo(MemorySegment.ofArray(rest));
            assertThat(rest).isEqualTo(Arrays.copyOfRange(expected, position / 2, expected.length));
            assertThat(snapshot.toByteArray()).isEqualTo(before);
        }
        draft.free();
        assertThat(reservation.held()).isZero();
    }

    private static int nearTheEdgeOfAPiece(Random random) {
        return Math.max(0, random.nextInt(7) * OutputBuffer.PIECE_BYTES / 2 + random.nextInt(-1, 2));
    }

    @Test
    void aGrowingFilePaysForLittleMoreThanItHolds() {
        var reservation = new MemoryReservation(RunSupervisor.UNBOUNDED);
        var draft = new OutputBuffer(reservation, ByteString.EMPTY);
        MemorySegment block = MemorySegment.ofArray(new byte[64 << 10]);

        while (draft.size() < 8 * MIB) {
            draft.write(draft.size(), block);

            assertThat(reservation.held() / RunSupervisor.HEAP_WEIGHT - draft.size())
                    .as("bytes that are paid for and unused")
                    .isLessThanOrEqualTo(MIB);
        }
    }
}
