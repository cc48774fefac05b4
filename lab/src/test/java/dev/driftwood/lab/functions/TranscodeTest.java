package dev.driftwood.lab.functions;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.fasterxml.jackson.databind.JsonNode;
import dev.driftwood.continuation.Outcome;
import dev.driftwood.lab.media.synthesis.Recordings;
import dev.driftwood.testing.ExpectedToFail;
import dev.driftwood.tooling.Json;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class TranscodeTest {
    private static final String PADDED_NARROW_VORBIS = "libvorbis -ar 8000 -ac 1 -b:a 24k -minrate 24k -maxrate 24k";

    private static Workbench bench;

    @BeforeAll
    static void makeRecording(@TempDir Path folder) {
        bench = new Workbench(folder);
        Recordings.write(bench.file("tune.wav"), 1, 35 * 176_400);
        bench.ffmpeg("-i tune.wav tune.flac");
    }

    private static long transcode(String source, String options) {
        return bench.run("transcode", "'source': 'b/" + source + "', 'live_state_kib': 16, " + options)
                .result()
                .path("length_ms")
                .asLong();
    }

    private static double[] listen(String file, String filter) {
        return Sounds.listen(bench, file, filter);
    }

    /** Sample by sample, so that a shift of a millisecond, swapped channels or a wrong level all fail. */
    private static void assertSoundsLike(String output, String source, int startMs, int lengthMs) {
        double[] heard = listen(output, "anull");
        double[] expected = listen(source, "atrim=start=" + startMs + "ms:duration=" + lengthMs + "ms");
        assertThat(heard.length).isCloseTo(16 * lengthMs, within(16));
        assertThat(Sounds.signalToNoiseDb(heard, expected, 0, Math.min(heard.length, expected.length)))
                .as("signal to noise, in dB")
                .isGreaterThan(15);
    }

    @ParameterizedTest
    @CsvSource({"tune.wav, opus", "tune.wav, mp3", "tune.flac, opus", "tune.flac, mp3"})
    void encodesExactlyTheExcerptAskedFor(String source, String format) {
        String options = "'output': 'b/out', 'start_ms': 21340, 'length_ms': 2500, 'format': '" + format + "'";
        assertThat(transcode(source, options)).isEqualTo(2500);
        assertThat(bench.ffprobe("out", "stream=codec_name,channels")).isEqualTo(format + ",2");
        assertSoundsLike("out", source, 21_340, 2500);
    }

    @Test
    void byDefaultItIsTheFirstThirtySecondsInOpus() {
        assertThat(transcode("tune.flac", "'output': 'b/out'")).isEqualTo(30_000);
        assertThat(bench.ffprobe("out", "stream=codec_name")).isEqualTo("opus");
        assertSoundsLike("out", "tune.wav", 0, 30_000);
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "-ac 1 -ar 8000 -c:a pcm_u8 -f wav source",
                "-ar 48000 -c:a pcm_s24le -f wav source",
                "-ar 96000 -c:a pcm_s32le -f wav source",
                "-c:a pcm_f32le -f wav source",
                "-ac 1 -c:a pcm_f64le -f wav source",
                "-f wav - | cat >source",
                "-ac 1 -ar 22050 -f flac source",
                "-ar 96000 -sample_fmt s32 -f flac source",
                "-f flac - | cat >source"
            })
    void decodesEveryKindOfWavAndFlacUpToItsEnd(String encoding) {
        bench.ffmpeg("-i tune.wav -t 2 " + encoding);
        for (String output : List.of("out.opus", "out.mp3")) {
            assertThat(transcode("source", "'start_ms': 1000, 'output': 'b/" + output + "'"))
                    .isEqualTo(1000);
            assertThat(output).endsWith(bench.ffprobe(output, "stream=codec_name"));
            assertSoundsLike(output, "source", 1000, 1000);
        }
    }

    /** The first excerpt is reached by decoding, and the second by seeking. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "-c:a libmp3lame -q:a 2 in.mp3",
                "-c:a libmp3lame -write_xing 0 in.mp3",
                "-c:a aac in.m4a",
                "-c:a aac in.aac",
                "-c:a libvorbis in.ogg",
                "-c:a libopus in.opus",
                "-c:a alac in.m4a",
                "-c:a pcm_mulaw in.wav",
                "-c:a adpcm_ima_wav in.wav",
                "-c:a adpcm_ms in.wav",
                "-c:a pcm_s24be in.aiff",
                "-c:a adpcm_ima_qt in.aiff",
                "-c:a pcm_f32le in.caf",
                "-c:a alac in.caf",
                "-c:a adpcm_ima_qt in.caf",
                "-c:a ac3 in.ac3",
                "-c:a eac3 in.eac3",
                "-c:a eac3 in.mp4",
                "-c:a ac3 in.m2ts",
                "-ar 48000 -c:a pcm_bluray in.m2ts",
                "-c:a aac in.ts",
                "-c:a aac -mpegts_flags latm in.ts",
                "-f lavfi -i testsrc=s=64x64:d=8 -c:a mp2 in.ts",
                "-f lavfi -i testsrc=s=64x64:d=8 -c:a mp2 in.mpg",
                "-f lavfi -i testsrc=s=64x64:d=8 -c:a ac3 -ar 48000 in.vob",
                "-f lavfi -i testsrc=s=64x64:d=8 -c:a pcm_s16le in.avi",
                "-f lavfi -i testsrc=s=64x64:d=8 -c:a libmp3lame in.avi",
                "-f lavfi -i testsrc=s=64x64:d=8 -c:a aac in.mov",
                "-f lavfi -i testsrc=s=64x64:d=8 -c:a aac -g 25 -bf 0 -movflags frag_keyframe+empty_moov in.mp4"
            })
    void decodesEveryCompressedFormatFromTheRightSample(String encoding) {
        bench.ffmpeg("-t 8 -i tune.wav " + encoding);
        String source = encoding.substring(encoding.lastIndexOf(' ') + 1);
        for (int startMs : List.of(300, 6500)) {
            assertThat(transcode(source, "'output': 'b/out.mp3', 'length_ms': 700, 'start_ms': " + startMs))
                    .isEqualTo(700);
            // ffmpeg trims by timestamps, which in some formats do not start at zero.
            bench.ffmpeg("-i " + source + " -vn decoded.wav");
            assertSoundsLike("out.mp3", "decoded.wav", startMs, 700);
        }
        attempt(source, "'start_ms': 9000").assertFailedWithoutWriting("bad_arguments", "start_ms");
    }

    @ParameterizedTest
    @ValueSource(strings = {"s8 pcm.mov", "f64be pcm.mov", "s64le pcm.wav"})
    void decodesTheRareKindsOfPcm(String encoding) {
        bench.ffmpeg("-i tune.wav -t 1 -c:a pcm_" + encoding);
        String source = encoding.substring(encoding.indexOf(' ') + 1);
        assertThat(transcode(source, "'output': 'b/out.mp3', 'length_ms': 500")).isEqualTo(500);
        assertSoundsLike("out.mp3", source, 0, 500);
    }

    @Test
    void anMp3ThatWasTrimmedOrIsVeryShortIsReadToItsEnd() {
        bench.ffmpeg("-i tune.wav -t 3 -ar 48000 whole.mp3 -t 0.01 click.mp3");
        bench.ffmpeg("-ss 1 -i whole.mp3 -c copy trimmed.mp3");
        assertThat(transcode("trimmed.mp3", "'output': 'b/out.mp3'")).isCloseTo(2000, within(100L));
        assertThat(transcode("click.mp3", "'output': 'b/out.mp3'")).isEqualTo(10);

        bench.derive("trimmed.mp3", "cut", Forgery::firstHalf);
        attempt("cut", "'start_ms': 0").assertFailedWithoutWriting("bad_media", "truncated");
    }

    @ParameterizedTest
    @ValueSource(strings = {"-f flac plain", "-f flac - | cat >plain", "-f mp3 -write_xing 0 plain", "-f adts plain"})
    void tagsAroundARecordingChangeNothing(String encoding) {
        bench.ffmpeg("-i tune.wav -t 1 " + encoding);
        transcode("plain", "'output': 'b/expected.mp3'");
        bench.derive("plain", "one", Forgery::beforeId3v1);
        bench.derive("plain", "two", file -> Forgery.beforeId3v1(Forgery.beforeApeTag(file)));
        bench.derive("plain", "large", file -> Forgery.afterId3v2(file, 1_500_000));
        for (String source : List.of("one", "two", "large")) {
            transcode(source, "'output': 'b/out.mp3'");
            assertThat(bench.read("out.mp3")).as(source).isEqualTo(bench.read("expected.mp3"));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"whole.oga", "trimmed.oga"})
    void anExcerptOfAnOggFlacStartsAtTheRightSample(String source) {
        bench.ffmpeg("-i tune.wav -t 8 -c:a flac whole.oga");
        bench.ffmpeg("-ss 0.6 -i whole.oga -c copy trimmed.oga");
        bench.ffmpeg("-i " + source + " decoded.wav");
        for (int startMs : List.of(1100, 2300, 4000, 6400, 6900, 7300, 7700)) {
            String excerpt = "'length_ms': 200, 'start_ms': " + startMs;
            transcode(source, "'output': 'b/out.mp3', " + excerpt);
            transcode("decoded.wav", "'output': 'b/expected.mp3', " + excerpt);
            assertThat(bench.read("out.mp3")).as(excerpt).isEqualTo(bench.read("expected.mp3"));
        }
    }

    /** Many recorders never mark their last page. */
    @ParameterizedTest
    @ValueSource(strings = {"whole.opus", "whole.ogg", "whole.oga"})
    void anOggThatStopsWithinAPageFailsAndOneThatStopsAfterAPageDoesNot(String source) {
        bench.ffmpeg("-i tune.wav -t 3 " + source);
        bench.derive(source, "cut", Forgery::firstHalf);
        attempt("cut", "'start_ms': 0").assertFailedWithoutWriting("bad_media", "truncated");
        attempt("cut", "'start_ms': 2900").assertFailedWithoutWriting("bad_media", "truncated");

        bench.derive(source, "unmarked", file -> Arrays.copyOf(file, new String(file, ISO_8859_1).lastIndexOf("OggS")));
        assertThat(transcode("unmarked", "'output': 'b/out.mp3'")).isBetween(1900L, 3000L);
    }

    @ParameterizedTest
    @ValueSource(strings = {"whole.opus", "whole.ogg", "whole.oga"})
    void anOggThatLacksAPageFailsUnlessItIsABroadcastThatWasJoinedLate(String source) {
        bench.ffmpeg("-i tune.wav -t 5 " + source);
        bench.derive(source, "spliced", file -> withoutPageBefore(file, file.length * 3 / 4));
        attempt("spliced", "'start_ms': 0").assertFailedWithoutWriting("bad_media", "missing");
        assertThat(transcode("spliced", "'output': 'b/out.mp3', 'length_ms': 500"))
                .isEqualTo(500);

        bench.derive(source, "joined", file -> withoutPageBefore(file, startOfPage(file, 3)));
        assertThat(transcode("joined", "'output': 'b/out.mp3'")).isBetween(3500L, 5000L);
    }

    private static int startOfPage(byte[] ogg, int number) {
        String text = new String(ogg, ISO_8859_1);
        return IntStream.range(0, number).reduce(0, (at, _) -> text.indexOf("OggS", at + 1));
    }

    private static byte[] withoutPageBefore(byte[] ogg, int position) {
        String text = new String(ogg, ISO_8859_1);
        int end = text.lastIndexOf("OggS", position);
        return (text.substring(0, text.lastIndexOf("OggS", end - 1)) + text.substring(end)).getBytes(ISO_8859_1);
    }

    @ParameterizedTest
    @ValueSource(strings = {"-f adts", "-f mp3 -write_xing 0"})
    void framesThatAreCutOrEndInZerosFailThoughNothingSaysHowManyThereWere(String encoding) {
        bench.ffmpeg("-i tune.wav -t 3 " + encoding + " whole");
        bench.shell("head -c -20 whole >cut; (head -c 20000 whole; head -c 20000 /dev/zero) >zeroed");
        for (String source : List.of("cut", "zeroed")) {
            attempt(source, "'start_ms': 0").assertFailedWithoutWriting("bad_media", "truncated");
            assertThat(transcode(source, "'output': 'b/out.mp3', 'length_ms': 500"))
                    .isEqualTo(500);
        }
        bench.shell("(cat whole; seq 100) >followed; (cat whole; head -c 1000 /dev/zero) >padded");
        for (String source : List.of("followed", "padded")) {
            assertThat(transcode(source, "'output': 'b/out.mp3'")).isCloseTo(3000, within(100L));
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"-write_xing 0", "-write_xing 0 -q:a 2", "-write_xing 0 -ar 22050", ""})
    void anMp3WhoseLastFewFramesAreZerosFails(String options) {
        bench.ffmpeg("-i tune.wav -t 1 -f mp3 " + options + " whole");
        byte[] whole = bench.read("whole");
        List<Integer> starts = startsOfFrames("whole");
        int frame = starts.size() - 3;
        byte[] zeroed = whole.clone();
        Arrays.fill(zeroed, (starts.get(frame) + 2 * starts.get(frame + 1)) / 3, zeroed.length, (byte) 0);
        bench.write("zeroed", zeroed);
        attempt("zeroed", "'start_ms': 0").assertFailedWithoutWriting("bad_media", "truncated");
        bench.write("padded", Arrays.copyOf(whole, whole.length + 1000));
        assertThat(transcode("padded", "'output': 'b/out.mp3'")).isCloseTo(1000, within(100L));
    }

    @Test
    @ExpectedToFail(
            issue = "Slight damage to a JPEG or to the end of an MP3 can pass unnoticed",
            with = "zeroed, and passed")
    void anMp3WhoseZerosBeginBetweenTwoFramesFails() {
        bench.ffmpeg("-i tune.wav -t 1 -f mp3 -write_xing 0 whole");
        List<Integer> starts = startsOfFrames("whole");
        byte[] zeroed = bench.read("whole");
        Arrays.fill(zeroed, starts.get(starts.size() - 3), zeroed.length, (byte) 0);
        bench.write("zeroed", zeroed);

        assertThat(bench.run("transcode", "'source': 'b/zeroed', 'output': 'b/out.mp3'")
                        .outcome())
                .withFailMessage("three frames were zeroed, and passed")
                .isInstanceOf(Outcome.Failed.class);
    }

    private static List<Integer> startsOfFrames(String file) {
        return bench.ffprobe(file, "packet=pos")
                .lines()
                .filter(line -> !line.isEmpty())
                .map(line -> Integer.valueOf(line.replace(",", "")))
                .toList();
    }

    /** The cover is noise, which holds what looks like frames. */
    @Test
    void joinedMp3sAreReadAcrossTheTagsBetweenThem() {
        bench.shell("convert -seed 1 -size 200x200 xc: +noise Random -quality 99 cover.jpg");
        bench.ffmpeg("-t 6 -i tune.wav first.mp3");
        bench.ffmpeg("-ss 9 -t 3 -i tune.wav -i cover.jpg -map 0 -map 1 -c:v copy second.mp3");
        bench.ffmpeg("-i first.mp3 -c copy -write_xing 0 bare.mp3");
        bench.ffmpeg("-i second.mp3 -vn -c copy -write_xing 0 -id3v2_version 0 -f mp3 - >>bare.mp3");
        bench.shell("cat first.mp3 second.mp3 >joined");
        assertThat(transcode("joined", "'output': 'b/out.mp3'")).isCloseTo(9000, within(100L));
        bench.ffmpeg("-i bare.mp3 -af atrim=start_sample=1105,asetpts=N/SR/TB decoded.wav");
        for (int startMs : List.of(4900, 7000)) {
            transcode("joined", "'output': 'b/out.mp3', 'length_ms': 1500, 'start_ms': " + startMs);
            assertSoundsLike("out.mp3", "decoded.wav", startMs, 1500);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"ogg", "opus", "oga"})
    void anExcerptGoesOnIntoTheNextStreamOfAChain(String format) {
        bench.ffmpeg("-t 7 -i tune.wav -t 7 first." + format + " -t 3 second." + format);
        bench.shell("cat first." + format + " second." + format + " >chain");

        assertThat(transcode("chain", "'output': 'b/out.mp3', 'start_ms': 6000, 'length_ms': 3000"))
                .isEqualTo(3000);
        bench.ffmpeg("-i out.mp3 -t 0.9 start.wav");
        assertSoundsLike("start.wav", "tune.wav", 6000, 900);
    }

    /** The first two are so small that the demuxer's buffer holds both streams. The third is sought to its last page. */
    @ParameterizedTest
    @CsvSource({"libvorbis, 6500", "libvorbis, 7500", "flac, 7500"})
    void anExcerptNearAChainsJoinHasTheSoundOfItsOwnTime(String codec, int startMs) {
        bench.ffmpeg("-f lavfi -i 'aevalsrc=0.4*sin(2*PI*(200+9*t)*t):d=16:s=16000' sweep.wav");
        bench.ffmpeg("-i sweep.wav -t 8 -c:a %s first.ogg -ss 8 -c:a %s second.ogg".formatted(codec, codec));
        bench.shell("cat first.ogg second.ogg >chain");

        assertThat(transcode("chain", "'output': 'b/out.mp3', 'length_ms': 1000, 'start_ms': " + startMs))
                .isEqualTo(1000);
        bench.ffmpeg("-i out.mp3 -t 0.4 start.wav");
        assertSoundsLike("start.wav", "sweep.wav", startMs, 400);
    }

    @ParameterizedTest
    @ValueSource(ints = {4000, 7500, 9000})
    void opusStreamsThatShareASerialNumberArePlayedInTurn(int startMs) {
        bench.ffmpeg("-f lavfi -i 'aevalsrc=0.4*sin(2*PI*(200+9*t)*t):d=16:s=48000' sweep.wav");
        bench.ffmpeg("-i sweep.wav -t 8 -fflags +bitexact first.opus -ss 8 -fflags +bitexact second.opus");
        bench.shell("cat first.opus second.opus >chain");

        assertThat(transcode("chain", "'output': 'b/out.mp3', 'start_ms': " + startMs))
                .isEqualTo(16_000 - startMs);
        assertSoundsLike("out.mp3", "sweep.wav", startMs, 16_000 - startMs);
    }

    /** With {@code +bitexact}, both have one serial number. Of the six channels, only the centre has the sound. */
    @ParameterizedTest
    @CsvSource({"1, 6, +bitexact", "1, 6, -bitexact", "6, 1, +bitexact", "6, 1, -bitexact"})
    void andEachWithItsOwnChannels(int first, int second, String flags) {
        bench.ffmpeg("-f lavfi -i 'aevalsrc=0.4*sin(2*PI*(200+9*t)*t):d=12:s=48000' sweep.wav");
        bench.ffmpeg("-i sweep.wav -t 8 -ac %1$d -fflags %2$s first.opus -ss 8 -ac %3$d -fflags %2$s second.opus"
                .formatted(first, flags, second));
        bench.shell("cat first.opus second.opus >chain");

        assertThat(transcode("chain", "'output': 'b/out.mp3', 'start_ms': 9000"))
                .isEqualTo(3000);
        double[] heard = listen("out.mp3", "anull");
        double[] expected = listen("sweep.wav", "atrim=start=9");
        assertThat(dot(heard, expected) / Math.sqrt(dot(heard, heard) * dot(expected, expected)))
                .as("their correlation")
                .isGreaterThan(0.95);
    }

    private static double dot(double[] one, double[] other) {
        return IntStream.range(0, Math.min(one.length, other.length))
                .mapToDouble(i -> one[i] * other[i])
                .sum();
    }

    @Test
    void adtsWhoseRateChangesIsAsLongWhereverItsExcerptBegins() {
        bench.ffmpeg("-i tune.wav -t 3 first.aac -t 6 -ar 22050 second.aac");
        bench.shell("cat first.aac second.aac >joined");
        long whole = transcode("joined", "'output': 'b/out.mp3'");

        assertThat(transcode("joined", "'output': 'b/out.mp3', 'start_ms': 5500"))
                .isCloseTo(whole - 5500, within(30L));
    }

    @Test
    void anExcerptOfFlacsThatWereJoinedComesFromTheFirst() {
        bench.ffmpeg("-i tune.wav -t 4 first.flac");
        bench.ffmpeg("-ss 9 -t 4 -i tune.wav second.flac");
        bench.shell("cat first.flac second.flac >joined");
        transcode("joined", "'output': 'b/out.mp3', 'start_ms': 3000, 'length_ms': 500");

        assertSoundsLike("out.mp3", "tune.wav", 3000, 500);
    }

    /** With this flag, FFmpeg gives every stream the serial number 0. */
    @Test
    void soDoesOneOfOggsThatShareASerialNumber() {
        bench.ffmpeg("-i tune.wav -t 8 -fflags +bitexact first.ogg");
        bench.ffmpeg("-ss 2 -t 8 -i tune.wav -fflags +bitexact second.ogg");
        bench.shell("cat first.ogg second.ogg >joined");
        transcode("joined", "'output': 'b/out.mp3', 'start_ms': 7000, 'length_ms': 500");

        assertSoundsLike("out.mp3", "tune.wav", 7000, 500);
    }

    @ParameterizedTest
    @ValueSource(strings = {"-t 12", "-t 5", "-t 20", "-t 12 -ar 8000 -ac 1"})
    void andSoItDoesIfTheyAreTooLongToBeReadWhole(String second) {
        bench.ffmpeg("-i tune.wav -t 12 first.flac");
        bench.ffmpeg("-ss 14 -i tune.wav " + second + " second.flac");
        bench.shell("cat first.flac second.flac >joined");
        for (int startMs : List.of(2000, 4000, 11_400)) {
            transcode("joined", "'output': 'b/out.mp3', 'length_ms': 500, 'start_ms': " + startMs);

            assertSoundsLike("out.mp3", "tune.wav", startMs, 500);
        }
    }

    /** Both are equally long, and the join is in silence, whose few bytes lie between two samples. */
    @Test
    void andEvenIfTheNumbersOfTheirFramesSeemToBeInOrder() {
        bench.ffmpeg("-i tune.wav -af atrim=0:8,apad -t 30 first.flac");
        bench.ffmpeg("-i tune.wav -af adelay=20000:all=1 -t 30 second.flac");
        bench.shell("cat first.flac second.flac >joined");

        assertSilentAt(25_000);
    }

    @Test
    void orThoseOfTheirPages() {
        String encoding = " -t 30 -c:a flac -fflags +bitexact ";
        bench.ffmpeg("-i tune.wav -af atrim=0:8,apad" + encoding + "first.ogg");
        bench.ffmpeg("-i tune.wav -af adelay=20000:all=1" + encoding + "second.ogg");
        bench.shell("cat first.ogg second.ogg >joined");

        assertSilentAt(25_000);
        var probed = bench.run("probe", "'source': 'b/joined'").result();
        assertThat(probed.path("duration_ms").asLong()).isCloseTo(60_000, within(50L));
    }

    /** The noise takes 4.6 MB a second. */
    @Test
    void andHoweverMuchComesBeforeTheJoin() {
        String noise =
                "-f lavfi -i anoisesrc=seed=1:r=192000:d=%d -af 'pan=7.1|%s,%s' -t 22 -sample_fmt s32 -compression_level 0 -frame_size 2048 ";
        String channels = "c0=c0|c1=c0|c2=c0|c3=c0|c4=c0|c5=c0|c6=c0|c7=c0";
        bench.ffmpeg(noise.formatted(15, channels, "apad") + "first.flac");
        bench.ffmpeg(noise.formatted(5, channels, "adelay=17000:all=1") + "second.flac");
        bench.shell("cat first.flac second.flac >joined && rm first.flac second.flac");

        assertSilentAt(21_000);
    }

    /** The first file lacks half of its frames, and the second one's silence brings its numbers up to where those end. */
    @Test
    void orIfTheFirstWasCutShort() {
        String noise = "-f lavfi -i anoisesrc=seed=%d:d=%d -ac 2 ";
        bench.ffmpeg(noise.formatted(1, 120) + "whole.flac");
        bench.ffmpeg(noise.formatted(2, 60) + "-af adelay=60000:all=1 second.flac");
        bench.derive("whole.flac", "first.flac", Forgery::firstHalf);
        bench.shell("cat first.flac second.flac >joined && rm whole.flac first.flac second.flac");

        attempt("joined", "'start_ms': 100000, 'length_ms': 500").assertFailedWithoutWriting("bad_media", "b/joined");
    }

    private static void assertSilentAt(int startMs) {
        transcode("joined", "'output': 'b/out.mp3', 'length_ms': 500, 'start_ms': " + startMs);

        assertThat(Arrays.stream(listen("out.mp3", "anull")).max().orElseThrow())
                .as("the first file's silence")
                .isLessThan(0.001);
    }

    /** With {@code bitexact}, both streams have the same serial number. */
    @ParameterizedTest
    @CsvSource({"libvorbis, -ar 22050", "libopus, -ac 1", "flac, -ar 48000", "flac -fflags bitexact, -ar 44100"})
    void aChainsLengthIsAnEstimateAndThatOfOneStreamIsNot(String codec, String second) {
        bench.ffmpeg("-i tune.wav -t 12 -c:a %s first.ogg -t 12 -c:a %s %s second.ogg".formatted(codec, codec, second));
        bench.shell("cat first.ogg second.ogg >chain");

        var chain = bench.run("probe", "'source': 'b/chain'").result();
        assertThat(chain.path("duration_ms").asLong()).isCloseTo(24_000, within(50L));
        assertThat(chain.path("duration_is_estimate").asBoolean()).isTrue();
        assertThat(bench.run("probe", "'source': 'b/first.ogg'").result().has("duration_is_estimate"))
                .isFalse();
    }

    /** What comes before the excerpt is searched for a join. */
    @ParameterizedTest
    @ValueSource(strings = {"flac", "ogg"})
    void readsALargeRecordingOnceAndOnlyUpToTheExcerpt(String format, @TempDir Path folder) {
        var large = new Workbench(folder);
        large.ffmpeg("-f lavfi -i anoisesrc=seed=1:d=300 -ac 2 -c:a flac -f " + format + " large");
        long size = large.file("large").toFile().length();
        for (int seconds : List.of(10, 250)) {
            var ran = large.run(
                    "transcode",
                    "'source': 'b/large', 'output': 'b/out', 'length_ms': 500, 'start_ms': " + seconds * 1000);

            assertThat(ran.bytesRead()).isLessThan(size * seconds / 300 + size / 3);
        }
    }

    @Test
    void aChainOfOggStreamsIsProbedAsLongAsItPlays() {
        bench.ffmpeg("-i tune.wav -t 2 first.ogg -t 2 second.ogg");
        bench.shell("cat first.ogg second.ogg >chain");

        assertThat(bench.run("probe", "'source': 'b/chain'")
                        .result()
                        .path("duration_ms")
                        .asLong())
                .as("the chain's length")
                .isCloseTo(4000, within(50L));
    }

    @Test
    void framesWithinATagAreNotPlayed() {
        bench.ffmpeg("-t 3 -i tune.wav -b:a 320k -ar 32000 -write_xing 0 -id3v2_version 0 frames.mp3");
        bench.shell(
                "(cat frames.mp3; printf 'ID3\\3\\0\\0\\0\\1\\0\\0'; head -c 16384 frames.mp3; cat frames.mp3) >joined");

        assertThat(transcode("joined", "'output': 'b/out.mp3'"))
                .isEqualTo(2 * transcode("frames.mp3", "'output': 'b/out.mp3'"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"aac", "alac"})
    void eachPieceOfAnEditListGivesItsOwnSamples(String codec) {
        bench.ffmpeg("-i tune.wav -t 8 -c:a " + codec + " whole.m4a");
        bench.derive("whole.m4a", "edited", file -> Forgery.mp4Showing(file, 3, 10, 170, 8, 40, 12));
        bench.ffmpeg("-i whole.m4a -lavfi 'atrim=0.12:0.52,asetpts=N/SR/TB[a];[0]atrim=6.8:7.12,asetpts=N/SR/TB[b];"
                + "[0]atrim=1.6:2.08,asetpts=N/SR/TB[c];[a][b][c]concat=3:0:1' pieces.wav");
        for (int startMs : List.of(0, 500)) {
            assertThat(transcode("edited", "'output': 'b/out.mp3', 'start_ms': " + startMs))
                    .isEqualTo(1200 - startMs);
            assertSoundsLike("out.mp3", "pieces.wav", startMs, 1200 - startMs);
        }
        attempt("edited", "'start_ms': 1200").assertFailedWithoutWriting("bad_arguments", "start_ms");
    }

    /** The piece ends within a packet. */
    @ParameterizedTest
    @ValueSource(strings = {"aac", "alac"})
    void oneEditEndsAtItsOwnSampleWhetherOrNotAPauseFollows(String codec) {
        bench.ffmpeg("-i tune.wav -t 4 -c:a " + codec + " whole.m4a");
        for (int[] pieces : new int[][] {{50, 25}, {50, 25, -1, 12}}) {
            bench.derive("whole.m4a", "edited", file -> Forgery.mp4Showing(file, pieces));
            assertThat(transcode("edited", "'output': 'b/out.mp3'")).isEqualTo(1000);
            assertSoundsLike("out.mp3", "whole.m4a", 2000, 1000);
            attempt("edited", "'start_ms': 1000").assertFailedWithoutWriting("bad_arguments", "start_ms");
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {"libvorbis", "libopus"})
    void anMp4WhoseSoundRunsIntoZerosFails(String codec) {
        bench.ffmpeg("-i tune.wav -t 4 -movflags faststart -c:a " + codec + " whole.mp4");
        bench.derive("whole.mp4", "zeroed", file -> Forgery.zeroedFrom(file, file.length * 3 / 4));

        bench.run("transcode", "'source': 'b/zeroed', 'output': 'b/out.mp3'")
                .assertFailedWithoutWriting("bad_media", "truncated");
        assertThat(transcode("zeroed", "'output': 'b/out.mp3', 'length_ms': 1000"))
                .isEqualTo(1000);
    }

    @ParameterizedTest
    @ValueSource(strings = {"libvorbis", "libvorbis -b:a 128k -minrate 128k -maxrate 128k", "libopus"})
    void soDoesOneWithAHoleInItsSound(String codec) {
        attemptWithAHole(codec).assertFailedWithoutWriting("bad_media", "truncated");
        assertThat(transcode("holed", "'output': 'b/out.mp3', 'length_ms': 1000"))
                .isEqualTo(1000);
    }

    @Test
    @ExpectedToFail(issue = "Some damaged recordings are just like whole ones", with = "the hole passed")
    void evenIfSilenceWouldLookTheSame() {
        assertThat(attemptWithAHole(PADDED_NARROW_VORBIS).outcome())
                .withFailMessage("the hole passed")
                .isInstanceOf(Outcome.Failed.class);
    }

    @Test
    @ExpectedToFail(issue = "Some damaged recordings are just like whole ones", with = "the zeros passed")
    void orIfTheZerosLieWithinOnePacket() {
        bench.ffmpeg("-i tune.wav -t 4 -c:a libopus -b:a 256k whole.mp4");
        int packet = Integer.parseInt(
                bench.shell("ffprobe -v error -show_entries packet=pos -of default=nk=1:nw=1 whole.mp4 | sed -n 100p")
                        .strip());
        byte[] file = bench.read("whole.mp4");
        Arrays.fill(file, packet + 50, packet + 250, (byte) 0);
        bench.write("holed", file);

        assertThat(bench.run("transcode", "'source': 'b/holed', 'output': 'b/out.mp3'")
                        .outcome())
                .withFailMessage("the zeros passed")
                .isInstanceOf(Outcome.Failed.class);
    }

    private static Workbench.Ran attemptWithAHole(String codec) {
        bench.ffmpeg("-i tune.wav -t 4 -movflags faststart -c:a " + codec + " whole.mp4");
        byte[] file = bench.read("whole.mp4");
        Arrays.fill(file, file.length * 6 / 10, file.length * 7 / 10, (byte) 0);
        bench.write("holed", file);
        return bench.run("transcode", "'source': 'b/holed', 'output': 'b/out.mp3'");
    }

    @ParameterizedTest
    @ValueSource(
            strings = {PADDED_NARROW_VORBIS, "libvorbis -b:a 128k -minrate 128k -maxrate 128k", "libopus -vbr off"})
    void aSilenceWithinTheSoundIsNoHole(String codec) {
        bench.ffmpeg("-i tune.wav -t 4 -af 'volume=0:enable=between(t\\,1\\,3)' -c:a " + codec + " paused.mp4");

        assertThat(transcode("paused.mp4", "'output': 'b/out.mp3'")).isCloseTo(4000, within(40L));
    }

    @ParameterizedTest
    @ValueSource(strings = {"libvorbis", "libvorbis -b:a 128k -minrate 128k -maxrate 128k", "libopus -vbr off"})
    void butTrueSilenceDoesNot(String codec) {
        bench.ffmpeg("-f lavfi -i anullsrc=d=2 -movflags faststart -c:a " + codec + " silent.mp4");

        assertThat(transcode("silent.mp4", "'output': 'b/out.mp3'")).isBetween(1980L, 2020L);
    }

    @Test
    @ExpectedToFail(issue = "Silence that is nothing but zeros gets an MP4 refused", with = "silence was refused")
    void evenIfItsPacketsAreNothingButZeros() {
        bench.ffmpeg("-f lavfi -i anullsrc=d=2:r=8000:cl=mono -movflags faststart"
                + " -c:a libvorbis -b:a 24k -minrate 24k -maxrate 24k silent.mp4");

        assertThat(bench.run("transcode", "'source': 'b/silent.mp4', 'output': 'b/out.mp3'")
                        .outcome())
                .withFailMessage("silence was refused")
                .isNotInstanceOf(Outcome.Failed.class);
    }

    @Test
    void oneEditOfVorbisBeginsAtItsOwnSample() {
        bench.ffmpeg("-i tune.wav -t 4 -c:a libvorbis whole.mp4");
        for (int first : List.of(0, 25, 52)) {
            bench.derive("whole.mp4", "edited", file -> Forgery.mp4Showing(file, first, 25));
            assertThat(transcode("edited", "'output': 'b/out.mp3'")).isEqualTo(1000);
            assertSoundsLike("out.mp3", "whole.mp4", 40 * first, 1000);
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {0xFFFF_FFFFL, Long.MAX_VALUE})
    void anRf64FileMayLeaveItsSizesUnknown(long placeholder) {
        bench.ffmpeg("-i tune.wav -t 1 -rf64 always whole.wav");
        var file = ByteBuffer.wrap(bench.read("whole.wav")).order(ByteOrder.LITTLE_ENDIAN);
        bench.write(
                "streamed",
                file.putLong(20, placeholder).putLong(28, placeholder).array());
        assertThat(transcode("streamed", "'output': 'b/out.mp3'")).isEqualTo(1000);
    }

    /** As GStreamer, SoX, LAME and arecord leave when they write to a pipe. */
    @ParameterizedTest
    @ValueSource(longs = {0x7FFF_0000L, 0x7FFF_F000L, 0x7FFF_FFFFL, 0x8000_0000L, 0xFFFF_FF00L})
    void aWavMayClaimAboutTwoOrFourGibibytes(long placeholder) {
        for (String rf64 : List.of("never", "always")) {
            assertThat(transcodeWavThatClaims(placeholder, rf64)
                            .result()
                            .path("length_ms")
                            .asLong())
                    .isEqualTo(1000);
        }
    }

    @ParameterizedTest
    @CsvSource({"2200000000, always", "3221225472, always", "4200000000, always", "3000000000, never"})
    void oneThatClaimsASizeBetweenThoseWasCutShort(long size, String rf64) {
        transcodeWavThatClaims(size, rf64).assertFailedWithoutWriting("bad_media", "truncated");
    }

    @Test
    @ExpectedToFail(issue = "Some damaged recordings are just like whole ones", with = "the cut passed")
    void aWavOfJustTwoGibibytesThatWasCutShortFails() {
        assertThat(transcodeWavThatClaims(1L << 31, "never").outcome())
                .withFailMessage("the cut passed")
                .isInstanceOf(Outcome.Failed.class);
    }

    /** It has one second of sound. */
    private static Workbench.Ran transcodeWavThatClaims(long soundBytes, String rf64) {
        bench.ffmpeg("-i tune.wav -t 1 -rf64 " + rf64 + " whole.wav");
        var file = ByteBuffer.wrap(bench.read("whole.wav")).order(ByteOrder.LITTLE_ENDIAN);
        int dataChunk = new String(file.array(), ISO_8859_1).indexOf("data");
        if (rf64.equals("always")) {
            file.putLong(20, dataChunk + soundBytes).putLong(28, soundBytes).putLong(36, soundBytes / 4);
        } else {
            file.putInt(4, (int) (dataChunk + soundBytes)).putInt(dataChunk + 4, (int) soundBytes);
        }
        bench.write("claims", file.array());
        return bench.run("transcode", "'source': 'b/claims', 'output': 'b/out.mp3'");
    }

    @Test
    void aClipThatWasTrimmedIntoFragmentsBeginsAtTheCut() {
        bench.ffmpeg("-f lavfi -i color=s=16x16 -i tune.wav -t 9 -g 50 -sc_threshold 0 whole.mp4");
        bench.ffmpeg("-ss 1.4 -i whole.mp4 -c copy -movflags frag_keyframe+delay_moov trimmed.mp4");
        for (int startMs : List.of(0, 6000)) {
            transcode("trimmed.mp4", "'output': 'b/out.mp3', 'length_ms': 800, 'start_ms': " + startMs);
            assertSoundsLike("out.mp3", "whole.mp4", 1400 + startMs, 800);
        }
    }

    /** These say their length in a second place, which the demuxer believes. */
    @ParameterizedTest
    @ValueSource(strings = {"-c:a pcm_alaw", "-c:a mp3", "-rf64 always"})
    void aWavOfAnyKindThatIsCutShortFails(String encoding) {
        bench.ffmpeg("-i tune.wav -t 2 " + encoding + " whole.wav");
        assertThat(transcode("whole.wav", "'output': 'b/out.mp3'")).isCloseTo(2000, within(60L));
        bench.derive("whole.wav", "cut", file -> Arrays.copyOf(file, file.length - 8000));
        attempt("cut", "'start_ms': 0").assertFailedWithoutWriting("bad_media", "truncated");
    }

    @ParameterizedTest
    @ValueSource(strings = {"BL+BR", "SL+SR", "FL+FC", "TFL+TFR"})
    void twoChannelsForAnySpeakersAreHeard(String speakers) {
        bench.ffmpeg("-i tune.wav -t 1 -af 'channelmap=0|1:" + speakers + "' -c:a pcm_s24le stem.wav");
        assertThat(transcode("stem.wav", "'output': 'b/out.mp3'")).isEqualTo(1000);
        assertSoundsLike("out.mp3", "tune.wav", 0, 1000);
    }

    /** Such frames have no times, so a hole also moves an excerpt that begins after it. */
    @ParameterizedTest
    @ValueSource(strings = {"-f adts", "-f mp3"})
    void aHoleAmongFramesFails(String encoding) {
        bench.ffmpeg("-i tune.wav -t 9 " + encoding + " whole");
        bench.shell("(head -c 20000 whole; head -c 8192 /dev/zero; tail -c +28193 whole) >holed");
        for (int startMs : List.of(7000, 0)) {
            attempt("holed", "'length_ms': 1500, 'start_ms': " + startMs)
                    .assertFailedWithoutWriting("bad_media", "corrupt");
        }
    }

    @Test
    void opusInWebmEndsWithoutItsPaddingWhateverTheRateOfItsOriginal() {
        bench.ffmpeg("-i tune.wav -t 1 -ar 8000 narrow.webm");
        bench.ffmpeg("-i narrow.webm -ac 1 -ar 48000 -f s8 decoded");
        assertThat(transcode("narrow.webm", "'output': 'b/out.mp3'"))
                .isCloseTo(bench.read("decoded").length / 48, within(1L));
    }

    @Test
    void aPauseInAClipsSoundIsSilenceAndMovesWhatFollows() {
        bench.ffmpeg("-t 3 -i tune.wav -af 'asetpts=PTS+gte(T\\,1)/TB' -c:a flac paused.mkv");
        bench.ffmpeg("-i paused.mkv -af aresample=async=1 filled.wav");
        assertThat(transcode("paused.mkv", "'output': 'b/out.mp3'")).isCloseTo(4000, within(2L));
        transcode("paused.mkv", "'output': 'b/out.mp3', 'length_ms': 1900");
        assertSoundsLike("out.mp3", "filled.wav", 0, 1900);
    }

    /** Each channel has a tone of its own, so that one that is dropped or misplaced is heard. */
    @ParameterizedTest
    @ValueSource(strings = {"six.wav", "six.flac", "six.m4a", "six.ogg", "six.opus"})
    void mixesSurroundSoundDownToStereo(String source) {
        String tones = "sin(1400*t)/4|sin(2100*t)/4|sin(3000*t)/4|sin(300*t)/4|sin(4400*t)/4|sin(5500*t)/4";
        bench.ffmpeg("-f lavfi -i 'aevalsrc=" + tones + ":c=5.1:s=48000:d=1' " + source);
        assertThat(transcode(source, "'output': 'b/out.mp3', 'length_ms': 800")).isEqualTo(800);
        bench.ffmpeg("-i " + source + " -ac 2 -c:a pcm_s16le stereo.wav");
        assertSoundsLike("out.mp3", "stereo.wav", 0, 800);
    }

    @ParameterizedTest
    @ValueSource(strings = {"-c:a aac large.mp4", "-c:a libopus large.mkv"})
    void readsASmallPartOfALargeClip(String encoding, @TempDir Path folder) {
        var large = new Workbench(folder);
        large.ffmpeg("-f lavfi -i testsrc2=320x180:r=25,noise=alls=40:allf=t -f lavfi -i sine -t 30 -g 25"
                + " -preset ultrafast -qp 18 " + encoding);
        String clip = encoding.substring(encoding.lastIndexOf(' ') + 1);
        var ran = large.run(
                "transcode", "'source': 'b/" + clip + "', 'output': 'b/out', 'start_ms': 25000, 'length_ms': 500");
        assertThat(ran.result().path("length_ms").asLong()).isEqualTo(500);
        assertThat(ran.bytesRead()).isLessThan(large.file(clip).toFile().length() / 5);
        assertThat(ran.continuationBytes().subList(0, 2)).allMatch(bytes -> bytes < 32 << 10);
    }

    @ParameterizedTest
    @ValueSource(strings = {"whole.mp3", "whole.ogg", "whole.opus", "whole.webm", "whole.m4a"})
    void damageInACompressedRecordingFails(String source) {
        bench.ffmpeg("-i tune.wav -t 3 " + source);
        bench.derive(source, "garbled", file -> Forgery.garbled(file, 0.4));
        attempt("garbled", "'start_ms': 0").assertFailedWithoutWriting("bad_media", "b/garbled", "corrupt");
    }

    @ParameterizedTest
    @CsvSource({"opus, 32", "opus, 160", "mp3, 64", "mp3, 320"})
    void keepsNearTheBitRateAskedFor(String format, int kbitS) {
        transcode("tune.wav", "'output': 'b/out', 'length_ms': 3000, 'format': '" + format + "', 'kbit_s': " + kbitS);
        assertThat(bench.read("out").length * 8 / 3000.0).isCloseTo(kbitS, within(0.2 * kbitS));
    }

    private static Workbench.Ran attempt(String source, String options) {
        return bench.run("transcode", "'source': 'b/" + source + "', 'output': 'b/never', " + options);
    }

    @ParameterizedTest
    @ValueSource(strings = {"tune.wav", "tune.flac"})
    void aTruncatedRecordingFails(String source) {
        bench.derive(source, "cut", Forgery::firstHalf);
        attempt("cut", "'start_ms': 16000").assertFailedWithoutWriting("bad_media", "b/cut", "truncated");
        attempt("cut", "'start_ms': 30000").assertFailedWithoutWriting("bad_media", "b/cut", "truncated");
    }

    @ParameterizedTest
    @ValueSource(strings = {"whole.aiff", "whole.caf", "whole.avi"})
    void aRecordingThatIsShorterThanItsHeaderSaysFails(String source) {
        bench.ffmpeg("-i tune.wav -t 2 " + source);
        bench.derive(source, "cut", Forgery::firstHalf);
        attempt("cut", "'start_ms': 500").assertFailedWithoutWriting("bad_media", "b/cut", "truncated");
    }

    /** Debian's FFmpeg cannot encode it, but any bits make a frame of 20 ms. */
    @Test
    void decodesAmr() {
        bench.write("voice.amr", ("#!AMR\n" + "<These 31 bytes are one frame...".repeat(50)).getBytes(ISO_8859_1));
        assertThat(transcode("voice.amr", "'output': 'b/out.mp3'")).isEqualTo(1000);
    }

    private static double loudnessOf(String file) {
        return Double.parseDouble(bench.shell("ffmpeg -i " + file
                + " -af ebur128 -f null - 2>&1 | awk '$1 == \"I:\" { last = $2 } END { print last }'"));
    }

    @ParameterizedTest
    @ValueSource(strings = {"volume=0.05", "'volume=0.01:enable=gt(t\\,2)' -ar 48000", "highpass=3000 -ac 1"})
    void bringsAnExcerptToTheLoudnessThatIsAskedFor(String change) {
        bench.ffmpeg("-i tune.wav -t 4 -af " + change + " level.wav");
        var result = bench.run("transcode", "'source': 'b/level.wav', 'output': 'b/out.opus', 'lufs': -24")
                .result();

        assertThat(result.path("source_lufs").asDouble()).isCloseTo(loudnessOf("level.wav"), within(0.25));
        assertThat(loudnessOf("out.opus")).isCloseTo(-24, within(0.5));
    }

    @Test
    void makingItLouderClipsNoPeakAndLeavesSilenceAlone() {
        bench.ffmpeg("-f lavfi -i 'aevalsrc=sin(3000*t)*if(between(t\\,1\\,1.01)\\,0.9\\,0.1):d=2' peak.wav");
        transcode("peak.wav", "'output': 'b/out', 'lufs': -10, 'format': 'waveform', 'points_per_second': 1");
        assertThat(bench.shell("cat out")).contains(",-115,114]");

        bench.ffmpeg("-f lavfi -i anullsrc=d=1 silence.wav");
        assertThat(attempt("silence.wav", "'lufs': -10").printed()).doesNotContain("lufs");
    }

    @Test
    void aWaveformHasThePeaksOfTheWholeRecording() {
        bench.ffmpeg("-f lavfi -i 'aevalsrc=0|sin(3000*t)*(floor(t)+0.5)/128:d=40.5:s=8000' rising.flac");
        var ran = attempt("rising.flac", "'format': 'waveform', 'points_per_second': 1");

        assertThat(ran.contentTypes()).containsExactly("application/json");
        JsonNode waveform = Json.parse(bench.shell("cat never"));
        assertThat(waveform.path("samples_per_pixel").asInt()).isEqualTo(8000);
        assertThat(waveform.path("length").asInt()).isEqualTo(41);
        assertThat(waveform.path("data").valueStream().mapToInt(JsonNode::asInt).toArray())
                .isEqualTo(IntStream.range(0, 41)
                        .flatMap(second -> IntStream.of(-second - 1, second))
                        .toArray());
    }

    @Test
    void whatIsNoSoundRecordingFails() {
        bench.derive("tune.flac", "garbled", file -> Forgery.garbled(file, 0.02));
        bench.ffmpeg("-i tune.wav -t 1 -c:a wavpack other.mka -t 1 -ar 4000 slow.wav -t 1 other.voc");
        bench.ffmpeg("-f lavfi -i testsrc=s=64x64:d=1 silent.mp4");
        attempt("missing", "'start_ms': 0").assertFailedWithoutWriting("not_found", "b/missing");
        attempt("garbled", "'start_ms': 0").assertFailedWithoutWriting("bad_media", "b/garbled", "corrupt");
        attempt("other.mka", "'start_ms': 0").assertFailedWithoutWriting("bad_media", "no decoder", "wavpack");
        attempt("slow.wav", "'start_ms': 0").assertFailedWithoutWriting("bad_media", "4000 Hz");
        attempt("other.voc", "'start_ms': 0").assertFailedWithoutWriting("bad_media", "it is not WAV, FLAC");
        attempt("silent.mp4", "'start_ms': 0").assertFailedWithoutWriting("bad_media", "no sound track");
    }

    @ParameterizedTest
    @CsvSource(
            quoteCharacter = '`',
            value = {"format, 'aac'", "kbit_s, 0", "start_ms, -1", "start_ms, 40000", "length_ms, 0", "length_ms, 30001"
            })
    void aWrongArgumentIsNamed(String name, String value) {
        attempt("tune.flac", "'" + name + "': " + value).assertFailedWithoutWriting("bad_arguments", name);
    }
}
