package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Streams of clips whose pixels, frames or sound are not as regular as a studio's. */
class UnevenStreamsTest {
    private static final double RADIANS_PER_MS = 2 * Math.PI * 0.320;

    private Workbench bench;
    private Player player;

    @BeforeEach
    void makeFolder(@TempDir Path folder) {
        bench = new Workbench(folder);
        player = new Player(bench);
    }

    private void makeClip(int videoSeconds, int soundSeconds, String encoding) {
        bench.ffmpeg("-f lavfi -i testsrc=s=64x48:r=30:d=%d,format=yuv420p -f lavfi -i sine=320:r=48000:d=%d %s clip"
                .formatted(videoSeconds, soundSeconds, encoding));
    }

    @ParameterizedTest
    @ValueSource(strings = {"-c:v mpeg2video -f vob", "-c:v libx264 -f mpegts", "-f mp4"})
    void widePixelsCountInThePlaylistAndTheStoryboard(String encoding) {
        makeClip(1, 1, "-an -s 192x144 -aspect 16:9 " + encoding);
        bench.derive("clip", "clip", Forgery::withoutPixelShape);

        assertThat(player.text("clip", "?format=vtt")).contains("#xywh=0,0,160,90");
        assertThat(player.text("clip", "?format=m3u8")).contains("256x144").doesNotContain("192x144");
        player.watch("clip");
        assertThat(bench.ffprobe("whole.ts", "stream=width,height")).startsWith("256,144");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "-af aselect=0 -c:v libvpx -f webm",
                "-af aselect=0 -f mpegts",
                "-af aselect=0 -movflags frag_keyframe+empty_moov -f mp4",
                "-c:a dca -strict -2 -f matroska"
            })
    void aClipPlaysWithoutSoundThatIsEmptyOrHasNoDecoder(String encoding) {
        makeClip(3, 3, encoding);

        String playlist = player.text("clip", "?format=m3u8");
        assertThat(playlist).doesNotContain("mp4a");
        assertThat(playlist.contains("The sound is left out")).isEqualTo(encoding.contains("dca"));
        player.watch("clip");
        assertThat(player.timesOf("whole.ts", "v")).hasSize(90);
        assertThat(player.timesOf("whole.ts", "a")).isEmpty();
    }

    @Test
    void aRecordingWithoutALengthLastsAsLongAsItsSound() {
        makeClip(2, 6, "-c:v libvpx -live 1 -f webm");

        player.watch("clip");
        double[] times = player.timesOf("whole.ts", "a");
        assertThat(times[times.length - 1] - times[0]).isCloseTo(6, within(0.1));
        var probed = bench.run("probe", "'source': 'b/clip'");
        assertThat(probed.result().path("duration_ms").asInt()).isCloseTo(6000, within(50));
        var excerpt = bench.run(
                "preview",
                "'source': 'b/clip', 'output': 'b/out.mp4', 'max_side': 64, 'at_ms': 3000, 'length_ms': 9000");
        assertThat(excerpt.result().path("length_ms").asInt()).isCloseTo(3000, within(50));
    }

    @ParameterizedTest
    @ValueSource(strings = {"-vf 'select=lt(t\\,1)+gt(t\\,5)' -vsync vfr -g 15", "-r 1 -g 3", "-r 1/3 -g 1 -t 6"})
    void videoWhoseFramesStayLongIsNotCopiedWithHoles(String encoding) {
        makeClip(6, 6, encoding + " -f mp4");

        player.watch("clip");
        double[] times = player.timesOf("whole.ts", "v");
        assertThat(times[times.length - 1] - times[0]).isGreaterThan(5.8);
        for (int i = 1; i < times.length; i++) {
            assertThat(times[i] - times[i - 1]).isLessThan(0.21);
        }
    }

    /** Of the tone, over eight of its periods. */
    private static double phaseAt(double[] heard, int ms) {
        double sine = 0;
        double cosine = 0;
        for (int i = ms * Sounds.SAMPLES_PER_MS; i < (ms + 25) * Sounds.SAMPLES_PER_MS; i += 2) {
            double angle = RADIANS_PER_MS * i / Sounds.SAMPLES_PER_MS;
            sine += heard[i] * Math.sin(angle);
            cosine += heard[i] * Math.cos(angle);
        }
        return Math.atan2(sine, cosine);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "-movflags frag_keyframe+empty_moov -f mp4",
                "-c:a aac -bsf:a setts=ts=TS*1.002 -f matroska",
                "-c:a aac -ar 32000 -bsf:a setts=ts=TS*0.998 -f mp4",
                "-c:a libopus -bsf:a 'setts=ts=TS+4*sin(N)' -f matroska",
                "-c:a flac -ar 44100 -f matroska"
            })
    void soundIsUnbrokenThoughItsTimesDifferFromItsCountOfSamples(String encoding) {
        makeClip(12, 12, "-g 60 " + encoding);

        player.watch("clip");
        double[] heard = Sounds.listen(bench, "whole.ts", "anull");
        for (int ms = 300; ms < 11_500; ms += 10) {
            double turned = Math.IEEEremainder(phaseAt(heard, ms + 30) - phaseAt(heard, ms), 2 * Math.PI);
            assertThat(turned / RADIANS_PER_MS).as("the jump at %d ms", ms).isCloseTo(0, within(0.2));
        }
    }
}
