package dev.driftwood.lab.functions;

import static dev.driftwood.lab.functions.Player.linksIn;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a stream's playlist says of bits and frames a second. */
class StreamRatesTest {
    private Workbench bench;
    private Player player;

    @BeforeEach
    void makeFolder(@TempDir Path folder) {
        bench = new Workbench(folder);
        player = new Player(bench);
    }

    private record Rates(double peak, double average) {}

    private static List<Double> numbersAfter(String name, String text) {
        return Pattern.compile(name + "([\\d.]+)")
                .matcher(text)
                .results()
                .map(found -> Double.parseDouble(found.group(1)))
                .toList();
    }

    private Rates measure(String variant) {
        String playlist = player.text("clip", variant);
        List<Double> seconds = numbersAfter("#EXTINF:", playlist);
        double peak = 0;
        double total = 0;
        for (int i = 0; i < seconds.size(); i++) {
            double bits = 8.0 * player.segment("clip", linksIn(playlist).get(i)).length;
            peak = Math.max(peak, bits / seconds.get(i));
            total += bits;
        }
        return new Rates(
                peak, total / seconds.stream().mapToDouble(Double::doubleValue).sum());
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "testsrc=s=640x360:r=1,fps=60 -g 120",
                "testsrc2=s=320x180 -g 1",
                "testsrc=s=128x96 -f lavfi -i sine -g 50",
                "testsrc=s=128x96 -f lavfi -i anoisesrc=seed=1:r=44100 -ac 2 -g 50"
            })
    void aCopyHasTheRatesThatItDeclares(String making) {
        bench.ffmpeg("-f lavfi -i " + making + " -t 6 -pix_fmt yuv420p -f mp4 clip");
        String master = player.text("clip", "?format=m3u8");
        assertThat(linksIn(master).getFirst()).contains("variant=0&");

        Rates measured = measure(linksIn(master).getFirst());

        assertThat(numbersAfter(":BANDWIDTH=", master).getFirst()).isCloseTo(measured.peak(), withinPercentage(10));
        assertThat(numbersAfter("AVERAGE-BANDWIDTH=", master).getFirst())
                .isCloseTo(measured.average(), withinPercentage(10));
    }

    @ParameterizedTest
    @ValueSource(strings = {"noise=alls=99:allf=t", "noise=alls=99:allf=t,lutyuv=y=255*gt(val\\,128)"})
    void anEncodedVariantStaysWithinItsPeakAndKeepsAllFrames(String filter) {
        bench.ffmpeg("-f lavfi -i color=gray:s=192x128:d=4 -vf '" + filter + "' -preset ultrafast -f matroska clip");
        String master = player.text("clip", "?format=m3u8");

        assertThat(measure(linksIn(master).getFirst()).peak())
                .isLessThan(1.02 * numbersAfter(":BANDWIDTH=", master).getFirst());
        player.watch("clip");
        assertThat(player.timesOf("whole.ts", "v")).hasSize(100);
    }

    @ParameterizedTest
    @CsvSource({"1, 48000", "2, 44100"})
    void loudNoiseAfterSilenceStaysWithinThePeak(int channels, int rate) {
        bench.ffmpeg("-f lavfi -i color=s=64x48 -f lavfi -i anoisesrc=seed=1:r=" + rate
                + " -af 'volume=0:enable=between(t\\,1.5\\,4)' -ac " + channels
                + " -t 8 -g 50 -pix_fmt yuv420p -c:a pcm_s16le -f mov clip");
        String master = player.text("clip", "?format=m3u8");

        assertThat(measure(linksIn(master).getFirst()).peak())
                .isLessThan(1.02 * numbersAfter(":BANDWIDTH=", master).getFirst());
    }

    @ParameterizedTest
    @CsvSource({"30000/1001, mp4, 29.97", "60, mp4, 60", "24, matroska, 24", "60, matroska, 30", "4, mp4, 12"})
    void aVariantDeclaresItsFrameRate(String source, String container, double declared) {
        bench.ffmpeg("-f lavfi -i testsrc2=s=64x48:d=3:r=" + source + " -f " + container + " clip");

        assertThat(numbersAfter("FRAME-RATE=", player.text("clip", "?format=m3u8")))
                .containsExactly(declared);
    }
}
