package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** {@code convert} carries its decoder through the parts that are far from their keyframe. */
class FewKeyframesTest extends NumberedClips {
    private static final String LONG = NUMBERED.replace("d=4", "d=60");
    private static final String RARE = " -g 1100 -keyint_min 1100 -sc_threshold 1000000000";

    private Workbench.Ran convert(String clip) {
        return bench.runWorkflow("convert", "'source': 'b/" + clip + "', 'output': 'b/out.mp4', 'max_side': 128");
    }

    @Test
    void aClipNeedsOnlyOneKeyframe() {
        bench.ffmpeg("-f lavfi -i color=s=32x32:r=1000:d=21 -preset ultrafast -x264-params keyint=infinite screen.mp4");

        assertThat(convert("screen.mp4").result().path("length_ms").asInt()).isEqualTo(21000);
    }

    @ParameterizedTest
    @CsvSource({
        "-x264-params keyint=infinite:scenecut=0:b-adapt=0, clip.mp4",
        "-x264-params keyint=1100:scenecut=0:b-adapt=0:open-gop=1, clip.mp4",
        "-x264-params keyint=1100:scenecut=0:b-adapt=0, clip.ts",
        "-x264-params keyint=infinite:scenecut=0:b-adapt=0, clip.avi",
        "-c:v libx265 -preset ultrafast -x265-params log-level=none:pools=none:keyint=1100:b-adapt=0:scenecut=0, clip.mkv",
        "-c:v libvpx -live 1" + RARE + ", clip.webm",
        "-c:v mpeg4 -strict experimental -q:v 3 -bf 2" + RARE + ", clip.mp4"
    })
    void noFrameIsLostOrRepeatedBetweenParts(String options, String clip) {
        bench.ffmpeg(LONG + options + " " + clip);

        convert(clip).printed();

        assertThat(framesOf("out.mp4")).hasSize(1500).isEqualTo(framesOf(clip));
    }

    /** Bursts of 150 frames at 60 a second, between rests that are longer than a part. */
    @Test
    void framesAreChosenAsIfKeyframesWereNear() {
        String bursts = LONG + "-vf 'settb=1/600,setpts=floor(N/150)*7000+mod(N\\,150)*10' -fps_mode passthrough"
                + " -enc_time_base 1/600 -x264-params scenecut=0:keyint=";
        bench.ffmpeg(bursts + "50 near.mkv");
        bench.ffmpeg(bursts + "infinite far.mkv");
        convert("near.mkv").printed();
        List<Integer> expected = framesOf("out.mp4");
        String times = bench.ffprobe("out.mp4", "packet=pts");

        convert("far.mkv").printed();

        assertThat(framesOf("out.mp4")).hasSizeGreaterThan(700).isEqualTo(expected);
        assertThat(bench.ffprobe("out.mp4", "packet=pts")).isEqualTo(times);
    }
}
