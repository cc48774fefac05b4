package dev.driftwood.lab.functions;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import dev.driftwood.continuation.Outcome;
import dev.driftwood.testing.ExpectedToFail;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clips that have no index of all their frames, so that only their end shows whether they are whole. */
class InterruptedClipsTest {
    private static final String CLIP =
            "-f lavfi -i testsrc=s=64x64:r=25:d=3 -f lavfi -i sine=d=3 -pix_fmt yuv420p -g 12 ";
    private static final int KEYFRAMES_APART_MS = 480;

    private static Workbench bench;

    @BeforeAll
    static void makeClips(@TempDir Path folder) {
        bench = new Workbench(folder);
        bench.ffmpeg(CLIP + "-movflags frag_keyframe+empty_moov fragments.mp4");
        bench.ffmpeg(CLIP + "-movflags frag_keyframe+dash+global_sidx listed.mp4");
        bench.ffmpeg(CLIP + "-deadline realtime clip.webm");
    }

    private static Workbench.Ran preview(String clip, String options) {
        return bench.run("preview", "'source': 'b/" + clip + "', 'output': 'b/out.png', 'max_side': 16, " + options);
    }

    private static Workbench.Ran transcode(String clip) {
        return bench.run("transcode", "'source': 'b/" + clip + "', 'output': 'b/out.mp3'");
    }

    private static int thirdFragmentOf(String clip) {
        String text = new String(bench.read(clip), ISO_8859_1);
        return text.indexOf("moof", text.indexOf("moof", text.indexOf("moof") + 1) + 1) - 4;
    }

    /** FFmpeg's list of the sound's fragments then leaves out the first, and gives the others wrong places. */
    @Test
    void aWholeClipWhoseSoundBeginsAfterItsFirstFragmentIsNotRefused() {
        String clip =
                "-f lavfi -i testsrc=d=8:s=64x48 -itsoffset 0.7 -f lavfi -i sine=d=8 -g 10 -movflags dash+frag_keyframe";
        bench.ffmpeg(clip + "+global_sidx late.mp4");
        bench.ffmpeg(clip + " unlisted.mp4");

        for (String options : List.of("'at_ms': 500", "'at_ms': 6100", "'at_ms': 6100, 'keyframe': true")) {
            var expected = preview("unlisted.mp4", options).result();
            byte[] picture = bench.read("out.png");
            assertThat(preview("late.mp4", options).result()).isEqualTo(expected);
            assertThat(bench.read("out.png")).isEqualTo(picture);
        }
        String excerpt = "'output': 'b/out.mp3', 'start_ms': 6000, 'length_ms': 500, 'source': ";
        assertThat(bench.run("transcode", excerpt + "'b/late.mp4'").result())
                .isEqualTo(bench.run("transcode", excerpt + "'b/unlisted.mp4'").result());
    }

    private static void assertIsRefused(String clip) {
        preview(clip, "'at_ms': 2500").assertFailedWithoutWriting("bad_media", "truncated");
        preview(clip, "'at_ms': 2500, 'keyframe': true").assertFailedWithoutWriting("bad_media", "truncated");
        transcode(clip).assertFailedWithoutWriting("bad_media", "truncated");
    }

    /** In the sound that ends one fragment, and in the header of the next. */
    @ParameterizedTest
    @ValueSource(strings = {"fragments.mp4", "listed.mp4"})
    void aClipThatEndsWithinAFragmentFails(String clip) {
        for (int offset : List.of(-100, 12, 24)) {
            int at = thirdFragmentOf(clip) + offset;
            bench.derive(clip, "cut", file -> Arrays.copyOf(file, at));
            assertIsRefused("cut");
            bench.derive(clip, "zeroed", file -> Forgery.zeroedFrom(file, at));
            assertIsRefused("zeroed");
        }
    }

    @Test
    void aClipThatEndsBetweenAListOfPacketsAndTheirDataFails() {
        int at = new String(bench.read("fragments.mp4"), ISO_8859_1).indexOf("mdat", thirdFragmentOf("fragments.mp4"));
        for (int offset : List.of(-4, -1, 2)) {
            bench.derive("fragments.mp4", "cut", file -> Arrays.copyOf(file, at + offset));
            assertIsRefused("cut");
        }
    }

    @Test
    void aWholeClipMayEndInAListOfPackets() {
        bench.ffmpeg(CLIP + "-movflags frag_keyframe+empty_moov+default_base_moof+skip_trailer usual.mp4");
        bench.derive("usual.mp4", "swapped", Forgery::mp4WithDataFirst);
        bench.shell("(cat usual.mp4; printf '\\0\\0\\0\\030moof\\0\\0\\0\\020mfhd\\0\\0\\0\\0\\0\\0\\0\\010') >empty");
        for (String clip : List.of("swapped", "empty")) {
            assertThat(transcode(clip).printed())
                    .isEqualTo(transcode("usual.mp4").printed());
            assertThat(preview(clip, "'at_ms': 2990").printed())
                    .isEqualTo(preview("usual.mp4", "'at_ms': 2990").printed());
        }
    }

    @Test
    void aClipMayEndBetweenTwoFragmentsUnlessItListsMore() {
        bench.derive("fragments.mp4", "shorter", file -> Arrays.copyOf(file, thirdFragmentOf("fragments.mp4")));
        assertThat(transcode("shorter").result().path("length_ms").asInt()).isBetween(800, 1100);

        bench.derive("listed.mp4", "cut", file -> Arrays.copyOf(file, thirdFragmentOf("listed.mp4")));
        assertIsRefused("cut");
    }

    @Test
    void orStatesItsLength() {
        bench.derive("fragments.mp4", "stated", file -> stating(3000, file));
        assertThat(transcode("stated").printed())
                .isEqualTo(transcode("fragments.mp4").printed());

        bench.derive("stated", "cut", file -> Arrays.copyOf(file, thirdFragmentOf("stated")));
        assertIsRefused("cut");
    }

    /** GStreamer counts a track's late start in that length, and in no track's own. */
    @Test
    void aClipWithItsClosingIndexIsWholeWhateverLengthItStates() {
        bench.derive("fragments.mp4", "overstated", file -> stating(4000, file));

        assertThat(transcode("overstated").printed())
                .isEqualTo(transcode("fragments.mp4").printed());
        assertThat(preview("overstated", "'at_ms': 2990").printed())
                .isEqualTo(preview("fragments.mp4", "'at_ms': 2990").printed());
    }

    /** FFmpeg writes no mehd. So its mvex takes in the udta that follows, which becomes one. */
    private static byte[] stating(int lengthMs, byte[] file) {
        var boxes = ByteBuffer.wrap(file);
        int mvex = new String(file, ISO_8859_1).indexOf("mvex") - 4;
        int udta = mvex + boxes.getInt(mvex);
        return boxes.putInt(mvex, boxes.getInt(mvex) + boxes.getInt(udta))
                .put(udta + 4, "mehd".getBytes(ISO_8859_1))
                .putLong(udta + 8, lengthMs)
                .array();
    }

    @Test
    @ExpectedToFail(issue = "A live recording that is cut between two parts ends early", with = "the cut clip")
    void evenOneThatSaysNeitherDoesNotEndEarly() {
        bench.derive("fragments.mp4", "cut", file -> Arrays.copyOf(file, thirdFragmentOf("fragments.mp4")));

        assertThat(transcode("cut").outcome()).as("the cut clip").isInstanceOf(Outcome.Failed.class);
    }

    @Test
    void anAnimatedGifThatIsCutBetweenTwoFramesGivesOnlyAStill() {
        bench.ffmpeg("-f lavfi -i testsrc=s=64x64:r=5:d=1 whole.gif");
        bench.derive(
                "whole.gif",
                "cut.gif",
                file -> Arrays.copyOf(file, new String(file, ISO_8859_1).lastIndexOf("!\u00f9\4")));

        bench.run("thumbnail", "'source': 'b/cut.gif', 'output': 'b/out.webp'")
                .assertFailedWithoutWriting("bad_media", "truncated");
        bench.run("thumbnail", "'source': 'b/cut.gif', 'output': 'b/out.png'").result();
    }

    @Test
    void anAnimatedGifThatIsCutAfterItsFirstFrameFails() {
        bench.ffmpeg("-f lavfi -i testsrc=s=64x64:r=5 -frames:v 2 two.gif");
        bench.derive(
                "two.gif",
                "first.gif",
                file -> Arrays.copyOf(file, new String(file, ISO_8859_1).lastIndexOf("!\u00f9\4")));

        var ran = bench.run("thumbnail", "'source': 'b/first.gif', 'output': 'b/out.webp'");

        assertThat(ran.outcome()).as("the cut GIF").isInstanceOf(Outcome.Failed.class);
    }

    @Test
    void aWebmThatIsCutShortGivesNoEarlierKeyframeInPlaceOfALostOne() {
        bench.derive("clip.webm", "cut", Forgery::firstHalf);
        assertIsRefused("cut");
    }

    @ParameterizedTest
    @ValueSource(strings = {"fragments.mp4", "listed.mp4", "clip.webm"})
    void aWholeClipGivesItsNearestKeyframe(String clip) {
        for (int atMs : List.of(300, 1300, 2100, 2500, 2990)) {
            var result = preview(clip, "'keyframe': true, 'at_ms': " + atMs).result();
            assertThat(result.path("at_ms").asInt())
                    .isEqualTo((atMs + KEYFRAMES_APART_MS / 2) / KEYFRAMES_APART_MS * KEYFRAMES_APART_MS);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"fragments.mp4", "listed.mp4", "clip.webm"})
    void paddingOrTextMayFollowAWholeClip(String clip) {
        String whole = transcode(clip).printed();
        for (String rest : List.of("head -c 5000 /dev/zero", "echo '--boundary--'")) {
            bench.shell("(cat " + clip + "; " + rest + ") >padded");
            assertThat(transcode("padded").printed()).isEqualTo(whole);
            preview("padded", "'at_ms': 2990").result();
        }
    }
}
