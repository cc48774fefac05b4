package dev.driftwood.lab.functions;

import static dev.driftwood.lab.functions.Player.linksIn;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A stream copies only video whose segments play by themselves, and look as the clip does. */
class CopiedVideoTest {
    private static final String GROUPS = " -x264-params keyint=60:min-keyint=60:scenecut=0:b-adapt=0:open-gop=";

    private Workbench bench;
    private Player player;

    @BeforeEach
    void makeFolder(@TempDir Path folder) {
        bench = new Workbench(folder);
        player = new Player(bench);
    }

    private void join(String first, String second) {
        bench.ffmpeg("-f lavfi -i testsrc2=s=128x96:r=30:d=6 " + first + " first.mp4");
        bench.ffmpeg("-f lavfi -i testsrc2=s=128x96:r=30:d=2 " + second + " second.mp4");
        bench.shell("printf 'file %s.mp4\\n' first second >list");
        bench.ffmpeg("-f concat -i list -c copy clip.mp4");
    }

    private boolean isCopied() {
        return player.text("clip.mp4", "?format=m3u8").contains("variant=0&");
    }

    private List<Long> framesOfEachSegment(String variant) {
        return linksIn(player.text("clip.mp4", variant)).stream()
                .map(link -> {
                    player.segment("clip.mp4", link);
                    return bench.shell("ffmpeg -nostdin -v quiet -i got -vsync 0 -f framecrc - || true")
                            .lines()
                            .filter(line -> line.startsWith("0,"))
                            .count();
                })
                .toList();
    }

    @ParameterizedTest
    @CsvSource({"0, true", "1, false"})
    void openGroupsAnywhereRuleCopyingOut(int open, boolean isCopied) {
        join(GROUPS + open, GROUPS + open);

        assertThat(isCopied()).isEqualTo(isCopied);
    }

    /** So it is for a cut that the playlist of a very long clip has not looked at. */
    @Test
    void aSegmentThatCannotBeCopiedIsEncodedInItsPlace() {
        join(GROUPS + 1, GROUPS + 1);

        assertThat(framesOfEachSegment("?format=m3u8&variant=0")).containsExactly(60L, 60L, 60L, 60L);
    }

    @ParameterizedTest
    @CsvSource({"-s 256x192", "-vf setsar=2", "-color_trc smpte2084 -color_primaries bt2020"})
    void parametersThatChangeRuleCopyingOut(String change) {
        join("-g 60", change);

        assertThat(isCopied()).isFalse();
    }

    /** The first options are the encoder's, and the second change only the container. */
    @ParameterizedTest
    @CsvSource({
        "true, -colorspace bt709 -color_primaries bt709 -color_trc bt709, ''",
        "true, -pix_fmt yuvj420p, ''",
        "true, -vf scale=960:720, -colorspace bt709 -color_primaries bt709 -color_trc bt709",
        "false, '', -colorspace bt709 -color_primaries bt709 -color_trc bt709",
        "false, -vf scale=960:720, -colorspace smpte170m -color_primaries smpte170m -color_trc smpte170m",
        "false, -x264-params transfer=arib-std-b67:colorprim=bt2020, -movflags -write_colr -color_trc unknown",
        "false, -vf setsar=2, -aspect 4:3"
    })
    void whatOnlyTheContainerSaysOfTheLookRulesCopyingOut(boolean isCopied, String coded, String stated) {
        bench.ffmpeg("-f lavfi -i testsrc2=s=128x96:r=30:d=0.3 " + coded + " coded.mp4");
        bench.ffmpeg("-i coded.mp4 -c copy " + stated + " clip.mp4");

        assertThat(isCopied()).isEqualTo(isCopied);
    }

    @ParameterizedTest
    @CsvSource({
        "96, 64, 8, -4, false, 96:64:24:12",
        "128, 96, 0, 0, true, 128:96:0:0",
        "128, 96, 9, 0, true, 128:96:0:0"
    })
    void onlyTheCleanApertureIsShown(int width, int height, int right, int down, boolean isCopied, String crop) {
        bench.ffmpeg("-f lavfi -i smptebars=s=128x96:r=30:d=0.3 whole.mp4");
        bench.derive("whole.mp4", "clip.mp4", clip -> Forgery.mp4WithAperture(clip, width, height, right, down));

        assertThat(player.watch("clip.mp4").contains("variant=0&")).isEqualTo(isCopied);
        Pixels shown = bench.render("-i whole.mp4 -vf crop=" + crop);
        bench.render("-i whole.ts").assertLooksLike(shown);
        bench.runLikeNative("preview", "'source': 'b/clip.mp4', 'max_side': 128", "still.jpg");
        bench.djpeg("still.jpg").assertLooksLike(shown);
        var probed = bench.run("probe", "'source': 'b/clip.mp4'").result();
        assertThat(crop).startsWith(probed.path("width") + ":" + probed.path("height") + ":");
    }

    @Test
    void aContainerThatCropsRulesCopyingOut() {
        bench.ffmpeg("-f lavfi -i testsrc2=s=128x96:r=30:d=0.3 clip.mp4");
        byte[] clip = bench.read("clip.mp4");
        // Both the track's header and its description state the size.
        IntStream.range(clip.length - 900, clip.length - 6)
                .filter(at -> clip[at] == 0 && clip[at + 1] == (byte) 128)
                .forEach(at ->
                        IntStream.of(at + 3, at + 5).filter(i -> clip[i] == 96).forEach(i -> clip[i] = 88));
        bench.write("clip.mp4", clip);

        assertThat(player.watch("clip.mp4")).doesNotContain("variant=0&");
        assertThat(bench.ffprobe("whole.ts", "stream=width,height")).startsWith("128,88");
    }
}
