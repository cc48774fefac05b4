package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clips that were cut or trimmed without being encoded again, and frames that are stored far from where they are shown. */
class EditedClipsTest {
    /** Frame N is a flat grey of 3 N. */
    private static final String COUNTING =
            "-f lavfi -i color=s=64x64:r=25:d=3,format=yuv420p,geq=lum=16.5+3*N*219/255:cb=128:cr=128 -crf 4 ";

    private static final String GROUPS = "scenecut=0:b-adapt=0:bframes=3:keyint=25";

    private static Workbench bench;

    @BeforeAll
    static void makeClips(@TempDir Path folder) {
        bench = new Workbench(folder);
        bench.ffmpeg(COUNTING + "-x264-params " + GROUPS + " closed.mp4");
        bench.ffmpeg(COUNTING + "-x264-params " + GROUPS + ":open-gop=1 open.mp4");
        bench.ffmpeg(COUNTING + "-c:v libx265 -x265-params " + GROUPS + ":log-level=none:pools=none hevc.mp4");
    }

    private static JsonNode preview(String clip, String output, String options) {
        return bench.run(
                        "preview",
                        "'source': 'b/" + clip + "', 'output': 'b/" + output + "', 'max_side': 64, " + options)
                .result();
    }

    private static long numberOf(String picture) {
        return Math.round(bench.render("-i " + picture).samples().average().orElseThrow() / 3);
    }

    private static void assertShows(String clip, int position, long number) {
        JsonNode result = preview(clip, "out.png", "'at_ms': " + (40 * position + 5));
        assertThat(numberOf("out.png")).as("frame %d of %s", position, clip).isEqualTo(number);
        assertThat(result.path("at_ms").asInt()).isEqualTo(40 * position);
    }

    @ParameterizedTest
    @ValueSource(strings = {"closed.mp4", "open.mp4", "hevc.mp4"})
    void eachPieceOfAnEditListShowsItsOwnFrames(String clip) {
        bench.derive(clip, "edited", file -> Forgery.mp4Showing(file, 0, 10, 47, 8, 3, 5));
        List<Integer> shown = List.of(0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 47, 48, 49, 50, 51, 52, 53, 54, 3, 4, 5, 6, 7);
        for (int position : List.of(0, 5, 9, 10, 11, 14, 17, 18, 22)) {
            assertShows("edited", position, shown.get(position));
        }

        JsonNode keyframe = preview("edited", "out.png", "'at_ms': 800, 'keyframe': true");
        assertThat(keyframe.path("at_ms").asInt()).isEqualTo(13 * 40);
        assertThat(numberOf("out.png")).isEqualTo(50);

        JsonNode moving = preview("edited", "out.webp", "'length_ms': 5000, 'fps': 25, 'quality': 100");
        assertThat(moving.path("frames").asInt()).isEqualTo(shown.size());
        assertThat(moving.path("length_ms").asInt()).isEqualTo(40 * shown.size());
        bench.shell("convert out.webp -coalesce page-%d.png");
        assertThat(List.of(numberOf("page-10.png"), numberOf("page-18.png"))).containsExactly(47L, 3L);
    }

    @Test
    void anEditMayBeginOnAFrameThatIsStoredAfterTheNextKeyframe() {
        bench.ffmpeg(
                COUNTING + "-c:v libx265 -x265-params " + GROUPS + ":keyint=50:log-level=none:pools=none long.mp4");
        bench.derive("long.mp4", "edited", file -> Forgery.mp4Showing(file, 49, 10));
        assertShows("edited", 0, 49);
    }

    /** With intra refresh, the index calls frames keyframes that are not. */
    @Test
    void anEditMayBeginLongAfterTheOnlyTrueKeyframe() {
        bench.ffmpeg(COUNTING + "-x264-params intra-refresh=1:keyint=20:bframes=0:scenecut=0 refreshed.mp4");
        bench.derive("refreshed.mp4", "edited", file -> Forgery.mp4Showing(file, 45, 10));
        assertShows("edited", 0, 45);
        assertShows("edited", 7, 52);
    }

    @Test
    void anEditMayLieWithinOneFrame() {
        bench.ffmpeg(COUNTING + "-vf 'select=not(mod(n\\,25))' -fps_mode vfr -bf 0 slides.mp4");
        bench.derive("slides.mp4", "edited", file -> Forgery.mp4Showing(file, 30, 10));
        assertShows("edited", 0, 25);
    }

    @Test
    void aPauseAfterTheOnlyPieceShowsNothingThatWasCut() {
        bench.derive("closed.mp4", "edited", file -> Forgery.mp4Showing(file, 25, 25, -1, 12));
        assertThat(preview("edited", "out.png", "'at_ms': 1300").path("at_ms").asInt())
                .isEqualTo(24 * 40);
        assertThat(numberOf("out.png")).isEqualTo(49);
    }

    @Test
    void everyFrameJustAfterTheKeyframeOfAnOpenGroupIsRebuilt() {
        for (int number = 25; number < 35; number++) {
            assertShows("open.mp4", number, number);
        }
    }

    /** The first begins with its keyframe. The second keeps its times from before the cut, which are negative. */
    @Test
    void aClipThatWasTrimmedIntoMatroskaIsRead() {
        bench.ffmpeg("-ss 2.2 -i hevc.mp4 -c copy trimmed.mkv");
        bench.ffmpeg("-ss 1.2 -i closed.mp4 -c copy -avoid_negative_ts disabled negative.mkv");
        for (int position : List.of(0, 1, 5, 12)) {
            assertShows("trimmed.mkv", position, 50 + position);
            assertShows("negative.mkv", position, 30 + position);
        }
    }

    @Test
    void aClipThatWasTrimmedIntoFragmentsBeginsAtTheCut() {
        bench.ffmpeg("-ss 1.4 -i closed.mp4 -c copy -movflags frag_keyframe+delay_moov trimmed.mp4");
        for (int position : List.of(0, 1, 14, 15, 39)) {
            assertShows("trimmed.mp4", position, 35 + position);
        }
        preview("trimmed.mp4", "out.png", "'keyframe': true");
        assertThat(numberOf("out.png")).isEqualTo(50);
    }

    @Test
    void aVeryShortClipWhoseFramesAreShownBeforeTheyAreDecodedGivesEachOfThem() {
        bench.ffmpeg(COUNTING + "-frames:v 5 -x264-params " + GROUPS + " -movflags negative_cts_offsets short.mp4");
        for (int number = 0; number < 5; number++) {
            assertShows("short.mp4", number, number);
        }
    }
}
