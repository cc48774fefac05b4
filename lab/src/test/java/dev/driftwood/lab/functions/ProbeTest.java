package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ProbeTest {
    private static final String VIDEO = "-f lavfi -i testsrc=s=96x64:r=25:d=3,format=yuv420p ";
    private static final String SOUND = "-f lavfi -i sine=r=48000:d=3 -ac 2 ";

    private Workbench bench;

    @BeforeEach
    void makeFolder(@TempDir Path folder) {
        bench = new Workbench(folder);
    }

    private Workbench.Ran attempt() {
        return bench.run("probe", "'source': 'b/x', 'live_state_kib': 16");
    }

    private JsonNode probe(String kind, String format) {
        JsonNode result = attempt().result();
        assertThat(result.path("kind").asText()).isEqualTo(kind);
        assertThat(result.path("format").asText()).isEqualTo(format);
        assertThat(result.path("bytes").asInt()).isEqualTo(bench.read("x").length);
        return result;
    }

    private static String size(JsonNode result) {
        return result.path("width") + "x" + result.path("height");
    }

    @ParameterizedTest
    @CsvSource({
        "mp4, h264, 96x64, -f mp4 x",
        "mp4, h264, 96x64, -f mp4 -g 25 -bf 0 -movflags frag_keyframe+empty_moov x",
        "mp4, h264, 128x64, -aspect 2 -f mp4 x",
        "mov, hevc, 96x64, -c:v libx265 -x265-params log-level=none -f mov x",
        "webm, vp9, 96x64, -f webm x",
        "webm, vp9, 96x64, -f webm - | cat >x",
        "matroska, av1, 96x64, -c:v libaom-av1 -cpu-used 8 -usage realtime -f matroska x"
    })
    void describesAClip(String format, String codec, String size, String encoding) {
        bench.ffmpeg(VIDEO + SOUND + encoding);
        JsonNode result = probe("clip", format);
        assertThat(result.path("video_codec").asText()).isEqualTo(codec);
        assertThat(size(result)).isEqualTo(size);
        assertThat(result.path("duration_ms").asInt()).isCloseTo(3000, within(50));
        assertThat(result.path("channels").asInt()).isEqualTo(2);
    }

    @ParameterizedTest
    @CsvSource({
        "-c:v libx264 -f mpegts",
        "-c:v libx264 -profile:v baseline -f mpegts",
        "-c:v libx264 -flags +ildct -pix_fmt yuv422p10 -f mpegts",
        "-pix_fmt yuv444p -x264-params cqm=jvt -f mp4",
        "-c:v libx265 -x265-params log-level=none:pools=none -f mpegts",
        "-c:v libx265 -x265-params log-level=none:pools=none -f mp4",
        "-c:v mpeg2video -f vob",
        "-c:v mpeg1video -f mpeg",
        "-c:v mpeg4 -f mp4",
        "-c:v mpeg4 -f avi",
        "-c:v mjpeg -f avi",
        "-c:v h263 -s 176x144 -f 3gp"
    })
    void pixelsHaveTheShapeThatOnlyTheVideoItselfStates(String encoding) {
        bench.ffmpeg("-f lavfi -i testsrc=s=100x72:d=1,format=yuv420p -aspect 16:9 " + encoding + " stated");
        bench.derive("stated", "x", Forgery::withoutPixelShape);
        bench.ffmpeg("-i x -vf 'scale=round(iw*sar):ih' -frames:v 1 square.png");

        assertThat(size(attempt().result()))
                .isNotIn("100x72", "176x144")
                .isEqualTo(bench.ffprobe("square.png", "stream=width,height").replace(',', 'x'));
    }

    @ParameterizedTest
    @CsvSource({"h264, libx264", "hevc, libx265 -x265-params log-level=none:pools=none"})
    void whatTheVideoItselfCropsAwayDoesNotCount(String codec, String encoder) {
        bench.ffmpeg(VIDEO + "-c:v " + encoder + " whole.mp4");
        bench.ffmpeg(
                "-i whole.mp4 -c copy -bsf:v " + codec + "_metadata=crop_left=8:crop_right=12:crop_top=4 -f mp4 x");
        assertThat(size(probe("clip", "mp4"))).isEqualTo("76x60");
    }

    @ParameterizedTest
    @CsvSource({"8000", "44100"})
    void anMp3sDelayAndPaddingDoNotCount(int rate) {
        bench.ffmpeg("-f lavfi -i sine=d=3:r=" + rate + " -f mp3 x");
        assertThat(probe("sound", "mp3").path("duration_ms").asInt()).isEqualTo(3000);
    }

    @Test
    void aClipThatWasRecordedSidewaysHasItsUprightSize() {
        bench.ffmpeg(VIDEO + "stored.mp4");
        bench.rotate("stored.mp4", 90, "x");
        assertThat(size(probe("clip", "mp4"))).isEqualTo("64x96");
    }

    @ParameterizedTest
    @CsvSource({
        "wav, pcm_s16le, false, -f wav x",
        "wav, pcm_s16le, false, -f wav - | cat >x",
        "flac, flac, false, -f flac x",
        "flac, flac, false, -f flac - | cat >x",
        "mp3, mp3, false, -f mp3 x",
        "mp3, mp3, true, -write_xing 0 -f mp3 x",
        "aac, aac, true, -f adts x",
        "mp4, aac, false, -f ipod x",
        "ogg, vorbis, false, -f ogg x",
        "ogg, opus, false, -f opus x"
    })
    void describesARecording(String format, String codec, boolean isEstimate, String encoding) {
        bench.ffmpeg(SOUND + encoding);
        JsonNode result = probe("sound", format);
        assertThat(result.path("sound_codec").asText()).isEqualTo(codec);
        assertThat(result.path("sample_rate").asInt()).isEqualTo(48_000);
        assertThat(result.path("channels").asInt()).isEqualTo(2);
        assertThat(result.path("duration_is_estimate").asBoolean()).isEqualTo(isEstimate);
        assertThat(result.path("duration_ms").asInt()).isCloseTo(3000, within(isEstimate ? 300 : 50));
    }

    @ParameterizedTest
    @CsvSource({
        "jpeg, 0, -frames:v 1 -f mjpeg x",
        "png, 0, -frames:v 1 -c:v png -f image2 x",
        "avif, 0, -frames:v 1 -cpu-used 8 -f avif x",
        "gif, 3000, -f gif x"
    })
    void describesAPicture(String format, int durationMs, String encoding) {
        bench.ffmpeg(VIDEO + encoding);
        JsonNode result = probe("picture", format);
        assertThat(size(result)).isEqualTo("96x64");
        assertThat(result.path("duration_ms").asInt()).isEqualTo(durationMs);
    }

    @ParameterizedTest
    @CsvSource({"1", "2"})
    void anMp3InAnMp4HasItsOwnNumberOfChannels(int channels) {
        bench.ffmpeg("-f lavfi -i sine=d=1 -c:a libmp3lame -ac " + channels + " -f mp4 x");
        assertThat(probe("sound", "mp4").path("channels").asInt()).isEqualTo(channels);
    }

    @Test
    void coverArtDoesNotMakeARecordingAClip() {
        bench.ffmpeg("-f lavfi -i testsrc=s=96x64:r=1:d=1 " + SOUND + "-map 0 -map 1 -c:v png -f mp3 x");
        probe("sound", "mp3");
    }

    @ParameterizedTest
    @CsvSource({"mp4", "matroska"})
    void readsOnlyTheHeaderOfALargeClip(String container) {
        bench.ffmpeg("-f lavfi -i testsrc2=640x360:r=25,noise=alls=40:allf=t -t 3 -preset ultrafast -qp 20 -f "
                + container + " x");
        assertThat(bench.read("x")).hasSizeGreaterThan(5 << 20);
        assertThat(attempt().bytesRead()).isLessThanOrEqualTo(128 << 10);
    }

    @Test
    void whatIsNoMediaFails() {
        attempt().assertFailedWithoutWriting("not_found", "b/x");
        bench.write("x", new byte[0]);
        attempt().assertFailedWithoutWriting("bad_media", "b/x", "unsupported format");
        bench.shell("seq 100000 >x");
        attempt().assertFailedWithoutWriting("bad_media", "b/x", "unsupported format");
        bench.ffmpeg(VIDEO + "whole.mp4");
        bench.derive("whole.mp4", "x", Forgery::firstHalf);
        attempt().assertFailedWithoutWriting("bad_media", "b/x", "truncated");
    }

    @ParameterizedTest
    @CsvSource({"aac, 44100, 1, -vn", "aac, 48000, 6, -g 9", "mp2, 32000, 2, -g 9", "ac3, 48000, 6, -g 9"})
    void theSoundOfATransportStreamIsDescribed(String codec, int rate, int channels, String video) {
        bench.ffmpeg("-f lavfi -i testsrc2=s=64x64:d=1 -f lavfi -i sine=d=1 -c:a %s -ar %d -ac %d %s sound.ts"
                .formatted(codec, rate, channels, video));
        var facts = bench.run("probe", "'source': 'b/sound.ts'").result();
        assertThat(facts.path("sample_rate").asInt()).isEqualTo(rate);
        assertThat(facts.path("channels").asInt()).isEqualTo(channels);
    }
}
