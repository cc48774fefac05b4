package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.DoubleBuffer;
import java.nio.file.Path;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Field recorders write a channel for each microphone, and samples that may go far beyond full scale. */
class RecordersTest {
    private static final int RATE = 48_000;
    private static final String TONE = "sin(2*PI*440*t)";

    /** Where an extensible header says which speakers it has, when its {@code fmt} is the first chunk. */
    private static final int SPEAKERS_AT = 40;

    private Workbench bench;

    @BeforeEach
    void makeBench(@TempDir Path folder) {
        bench = new Workbench(folder);
    }

    /** The mean of the channels, as a player that has 16 bits gives it. */
    private DoubleBuffer transcode(String source, String output) {
        bench.run("transcode", "'source': 'b/" + source + "', 'output': 'b/" + output + "'")
                .printed();
        bench.ffmpeg("-i " + output + " -af aformat=s16:channel_layouts=mono -ar " + RATE + " -f f64be heard");
        return ByteBuffer.wrap(bench.read("heard")).asDoubleBuffer();
    }

    /** Of one tone, over the quarter of a second from this time on. */
    private static double amplitude(DoubleBuffer sound, int hertz, double seconds) {
        double sine = 0;
        double cosine = 0;
        for (int i = 0; i < RATE / 4; i++) {
            double sample = sound.get((int) (seconds * RATE) + i);
            sine += sample * Math.sin(2 * Math.PI * hertz * i / RATE);
            cosine += sample * Math.cos(2 * Math.PI * hertz * i / RATE);
        }
        return Math.hypot(sine, cosine) * 8 / RATE;
    }

    /** The last names the speakers at the front, and the two above them. */
    @ParameterizedTest
    @CsvSource({"3, 0", "6, 0", "7, 0", "8, 0", "4, 0x5003"})
    void everyMicrophoneIsHeard(int channels, int speakers) {
        var tones = new StringBuilder();
        for (int channel = 1; channel <= channels; channel++) {
            tones.append("|sin(2*PI*%d*t)/2".formatted(400 * channel));
        }
        bench.ffmpeg("-f lavfi -i 'aevalsrc=" + tones.substring(1) + ":s=48000:d=0.5' named.wav");
        bench.derive(
                "named.wav",
                "take.wav",
                file -> ByteBuffer.wrap(file)
                        .order(ByteOrder.LITTLE_ENDIAN)
                        .putInt(SPEAKERS_AT, speakers)
                        .array());

        DoubleBuffer heard = transcode("take.wav", "out.opus");
        for (int channel = 1; channel <= channels; channel++) {
            assertThat(amplitude(heard, 400 * channel, 0.1))
                    .as("channel " + channel)
                    .isGreaterThan(0.03);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "2, -c:a pcm_f32le -f wav, out.opus",
        "1.2, -c:a pcm_f32le -f wav, out.mp3",
        "100, -ac 2 -c:a pcm_f64be -f mov, out.mp3",
        "3, -c:a libvorbis -f ogg, out.opus"
    })
    void soundBeyondFullScaleIsTurnedDownAndNotClipped(double level, String encoding, String output) {
        bench.ffmpeg("-f lavfi -i 'aevalsrc=%s*%s:s=48000:d=1' %s loud".formatted(level, TONE, encoding));

        DoubleBuffer heard = transcode("loud", output);
        assertThat(amplitude(heard, 440, 0.5)).isCloseTo(1, within(0.1));
        assertThat(amplitude(heard, 3 * 440, 0.5)).isLessThan(0.01);
    }

    @Test
    void whatFollowsABangReturnsToItsOwnLevel() {
        bench.ffmpeg("-f lavfi -i 'aevalsrc=(0.25+1000*between(t\\,0.5\\,0.51))*" + TONE
                + ":s=48000:d=3' -c:a pcm_f32le bang.wav");

        DoubleBuffer heard = transcode("bang.wav", "out.opus");
        assertThat(amplitude(heard, 440, 0.1)).isCloseTo(0.25, within(0.01));
        assertThat(amplitude(heard, 440, 2.6)).isCloseTo(0.25, within(0.01));
    }
}
