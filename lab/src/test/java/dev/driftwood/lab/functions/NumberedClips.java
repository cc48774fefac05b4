package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;

/** Makes and plays clips whose every frame has its number in eight stripes, which FFmpeg reads. */
abstract class NumberedClips {
    static final int FRAME_MS = 40;
    static final String NUMBERED =
            "-f lavfi -i \"color=s=128x64:d=4,format=yuv420p,geq='30+190*mod(floor(N/pow(2,floor(X/16))),2)':128:128\" -threads 1 ";
    static final String X264 = "libx264 -x264-params keyint=32:b-adapt=0:scenecut=0";
    static final String X265 =
            "libx265 -preset ultrafast -x265-params log-level=none:pools=none:keyint=32:b-adapt=0:scenecut=0";
    static final String WITH_B_FRAMES = " -q:v 3 -bf 2 -sc_threshold 1000000000";

    Workbench bench;

    @BeforeEach
    void makeBench(@TempDir Path folder) {
        bench = new Workbench(folder);
    }

    List<Integer> framesOf(String file) {
        bench.shell("ffmpeg -nostdin -v fatal -y -i " + file
                + " -fps_mode passthrough -vf scale=8:2:flags=area -pix_fmt gray -f rawvideo stripes");
        byte[] stripes = bench.read("stripes");
        return IntStream.range(0, stripes.length / 16)
                .mapToObj(frame -> IntStream.range(0, 8)
                        .map(bit -> stripes[16 * frame + bit] < 0 ? 1 << bit : 0)
                        .sum())
                .toList();
    }

    Workbench.Ran preview(String clip, String options) {
        return bench.run(
                "preview", "'source': 'b/%s', 'output': 'b/out.png', 'max_side': 128, %s".formatted(clip, options));
    }

    int frameAt(String clip, int place) {
        preview(clip, "'at_ms': " + (place * FRAME_MS + 5)).printed();
        return framesOf("out.png").getFirst();
    }

    JsonNode probe(String clip) {
        return bench.run("probe", "'source': 'b/" + clip + "'").result();
    }

    void assertPlaysAsInFfmpeg(String clip) {
        List<Integer> expected = framesOf(clip);
        assertThat(expected).hasSizeGreaterThan(40).isSorted();
        for (int place : List.of(0, 1, 3, 31, expected.size() - 1)) {
            assertThat(frameAt(clip, place)).isEqualTo(expected.get(place));
        }
        int keyframeMs = preview(clip, "'at_ms': 1300, 'keyframe': true")
                .result()
                .path("at_ms")
                .asInt();
        assertThat(framesOf("out.png")).containsExactly(expected.get(keyframeMs / FRAME_MS));
        assertStreams(clip, expected);
    }

    void assertStreams(String clip, List<Integer> expected) {
        new Player(bench).watch(clip);
        assertThat(framesOf("whole.ts").stream().distinct()).isEqualTo(expected);
        assertThat(bench.ffprobe("whole.ts", "frame=pts")
                        .lines()
                        .filter(line -> !line.isBlank())
                        .map(line -> Long.parseLong(line.replaceAll(",.*", ""))))
                .as("the times of the frames, as they leave the decoder")
                .isSorted();
    }
}
