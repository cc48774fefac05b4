package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Program streams whose written times are not quite those that counting their frames gives, on a {@link Workbench}. */
class ProgramStreamTimesTest extends NumberedClips {
    @ParameterizedTest
    @ValueSource(strings = {"mpeg4" + WITH_B_FRAMES, X264, X265})
    void soHasOneWhoseFramesLastNoWholeTicks(String encoder) {
        bench.ffmpeg(NUMBERED.replace("d=4", "d=4:r=24000/1001") + "-c:v " + encoder + " film.mpg");

        assertEvenlyTimed("film.mpg", 1001 / 24.0);
    }

    @ParameterizedTest
    @CsvSource({"mpeg2video, 8", X265 + ":bframes=0, 0"})
    void aLastTimeMayBeThatOfTheNextFrame(String encoder, int bytesBeforeThePart) {
        bench.ffmpeg(NUMBERED + "-c:v " + encoder + " -f rawvideo bare");
        byte[] bare = bench.read("bare");
        int split = bytesBeforeThePart
                + bench.ffprobe("bare", "packet=size")
                        .lines()
                        .limit(48)
                        .mapToInt(Integer::parseInt)
                        .sum();
        var stream = ByteBuffer.allocate(2 * bare.length);
        putPart(stream, 0, Arrays.copyOf(bare, split));
        putPart(stream, 49, Arrays.copyOfRange(bare, split, bare.length));
        bench.write("split.mpg", Arrays.copyOf(stream.array(), stream.position()));

        assertEvenlyTimed("split.mpg", FRAME_MS);
    }

    /** A pack of MPEG-1 with one packet of video, whose time is that of the first frame that begins in it. */
    private static void putPart(ByteBuffer stream, int firstFrame, byte[] video) {
        int ticks = 90 * FRAME_MS * firstFrame;
        stream.put(HexFormat.of().parseHex("000001ba2100010001801b91000001e0"))
                .putShort((short) (5 + video.length))
                .put((byte) 0x21)
                .putShort((short) (ticks >> 14 | 1))
                .putShort((short) (ticks << 1 | 1))
                .put(video);
    }

    @ParameterizedTest
    @ValueSource(strings = {"mpeg2video", "mpeg2video" + WITH_B_FRAMES, X264})
    void aProgramStreamWhoseStartWasCutOffLastsAsLongAsItsWholeFrames(String encoder) {
        bench.ffmpeg(NUMBERED + "-vf noise=alls=6:allf=t -c:v " + encoder + " whole.mpg");
        byte[] whole = bench.read("whole.mpg");
        bench.write("part.mpg", Arrays.copyOfRange(whole, whole.length / 3 / 2048 * 2048, whole.length));

        assertEvenlyTimed("part.mpg", FRAME_MS);
    }

    private void assertEvenlyTimed(String clip, double frameMs) {
        List<Integer> expected = framesOf(clip);
        assertThat(expected).hasSizeGreaterThan(40).isSorted();
        assertThat(probe(clip).path("duration_ms").asDouble()).isCloseTo(expected.size() * frameMs, within(1.5));
        for (int place = expected.size() - 1; place >= 0; place -= 8) {
            preview(clip, "'at_ms': " + (int) (place * frameMs + 2)).printed();
            assertThat(framesOf("out.png")).containsExactly(expected.get(place));
        }
        assertStreams(clip, expected);
    }
}
