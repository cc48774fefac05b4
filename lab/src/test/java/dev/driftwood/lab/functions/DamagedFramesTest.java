package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Outcome;
import dev.driftwood.testing.ExpectedToFail;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.function.ObjIntConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Damage that a decoder notices is an error, and is not left for another decoder to paint over. */
class DamagedFramesTest extends NumberedClips {
    private static final int COPIES = 60;

    /** Spoils a place in some frame of each copy, and counts those whose last frame is then wrong, with success. */
    private int countWrongFrames(String encoder, ObjIntConsumer<byte[]> spoil) {
        bench.ffmpeg("-f lavfi -i testsrc2=s=128x96:r=25 -frames:v 6 -threads 1 -bf 0 -c:v " + encoder + " whole.mp4");
        preview("whole.mp4", "'at_ms': 210").printed();
        byte[] wanted = bench.read("out.png");
        List<String> packets = bench.ffprobe("whole.mp4", "packet=size,pos")
                .lines()
                .filter(line -> !line.isBlank())
                .toList();
        var random = new Random(1);
        int wrong = 0;
        for (int i = 0; i < COPIES; i++) {
            String[] packet = packets.get(random.nextInt(packets.size())).split(",", -1);
            int size = Integer.parseInt(packet[0]);
            byte[] copy = bench.read("whole.mp4");
            spoil.accept(copy, Integer.parseInt(packet[1]) + random.nextInt(size / 2, size - 20));
            bench.write("damaged.mp4", copy);
            var ran = preview("damaged.mp4", "'at_ms': 210");
            if (ran.outcome() instanceof Outcome.Failed) {
                ran.assertFailedWithoutWriting("bad_media", "corrupt");
            } else if (!Arrays.equals(bench.read("out.png"), wanted)) {
                wrong++;
            }
        }
        return wrong;
    }

    private static void flipABit(byte[] clip, int at) {
        clip[at] ^= 0x10;
    }

    @ParameterizedTest
    @ValueSource(strings = {"libx264", "libx264 -profile:v baseline", X265 + ":bframes=0:info=0"})
    void zerosWithinAFrameNeverPass(String encoder) {
        assertThat(countWrongFrames(encoder, (clip, at) -> {
                    Arrays.fill(clip, at, at + 16, (byte) 0);
                    clip[at + 16] |= (byte) 0x80;
                }))
                .isZero();
    }

    /** Arithmetic decoding loses its place, and then ends elsewhere than the slice does. */
    @Test
    void aFlippedBitThatOurDecoderNoticesDoesNotPass() {
        assertThat(countWrongFrames("libx264", DamagedFramesTest::flipABit)).isZero();
    }

    @Test
    @ExpectedToFail(issue = "Damage that leaves a valid frame passes unnoticed", with = "wrong frames")
    void norDoesOneAfterWhichDecodingFindsItsPlaceAgain() {
        assertThat(countWrongFrames("libx264 -profile:v baseline", DamagedFramesTest::flipABit))
                .as("wrong frames")
                .isZero();
    }
}
