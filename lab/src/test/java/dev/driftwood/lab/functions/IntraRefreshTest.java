package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Pieces of H.264 whose picture is refreshed a strip at a time, around their first whole frame. */
class IntraRefreshTest extends NumberedClips {
    private void cutPiece(String size, String settings) {
        bench.ffmpeg(NUMBERED + "-s " + size + " -c:v libx264 -x264-params intra-refresh=1:scenecut=0:b-adapt=0:"
                + settings + " whole.mp4");
        bench.ffmpeg("-i whole.mp4 -c copy -f segment -segment_times 0.1 -reset_timestamps 1 part%d.mp4");
    }

    @ParameterizedTest
    @CsvSource({"keyint=13", "keyint=8", "keyint=16:bframes=5"})
    void noFrameIsMissingOrRefusedAfterTheFirstWholeOne(String settings) {
        cutPiece("320x64", settings);
        int place = preview("part1.mp4", "'at_ms': 0").result().path("at_ms").asInt() / FRAME_MS;
        int first = framesOf("out.png").getFirst();

        assertThat(IntStream.range(1, 7).map(later -> frameAt("part1.mp4", place + later) - first))
                .containsExactly(1, 2, 3, 4, 5, 6);
        assertThat(framesOf("part1.mp4")).contains(first);
    }

    @Test
    void anMp4ThatEndsBeforeTheFirstWholeFrameShowsThatFrame() {
        cutPiece("320x64", "keyint=24:bframes=0");

        JsonNode result = bench.run(
                        "preview", "'source': 'b/part1.mp4', 'output': 'b/out.mp4', 'max_side': 128, 'length_ms': 200")
                .result();

        assertThat(result.path("length_ms").asInt()).isEqualTo(200);
        assertThat(framesOf("out.mp4")).containsExactly(framesOf("part1.mp4").getFirst());
    }

    @Test
    void soDoesASegment() {
        cutPiece("640x64", "keyint=20:bframes=2:b-pyramid=0");
        List<Integer> whole = framesOf("part1.mp4");
        int firstMs = preview("part1.mp4", "'at_ms': 0").result().path("at_ms").asInt();
        assertThat(firstMs).as("after the first segment").isGreaterThan(2000);

        assertStreams(
                "part1.mp4", whole.subList(whole.indexOf(framesOf("out.png").getFirst()), whole.size()));
    }

    @Test
    void aPieceThatEndsBeforeItsPictureIsWholeIsRefused() {
        cutPiece("320x64", "keyint=24:bframes=0");
        bench.ffmpeg("-i part1.mp4 -c copy -frames:v 10 short.mp4");

        preview("short.mp4", "'at_ms': 0").assertFailedWithoutWriting("bad_media", "no frame to show");
    }
}
