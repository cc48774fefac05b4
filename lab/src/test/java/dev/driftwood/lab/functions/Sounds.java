package dev.driftwood.lab.functions;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.stream.IntStream;

/** Compares sound sample by sample, so that a shift, a gap, swapped channels or a wrong level all show. */
final class Sounds {
    /** In stereo at 8 kHz, which holds a tune. */
    static final int SAMPLES_PER_MS = 16;

    private Sounds() {}

    static double[] listen(Workbench bench, String file, String filter) {
        bench.ffmpeg("-i " + file + " -vn -af " + filter + " -ac 2 -ar 8000 -f f64be heard");
        var heard = ByteBuffer.wrap(bench.read("heard")).asDoubleBuffer();
        return IntStream.range(0, heard.remaining()).mapToDouble(heard::get).toArray();
    }

    /** A gap or a click spoils the few milliseconds that hold it. AAC itself dips to about 20 dB. */
    static void assertSameThroughout(double[] heard, double[] expected, int lengthMs) {
        for (int ms = 50; ms < lengthMs - 50; ms += 5) {
            int from = ms * SAMPLES_PER_MS;
            assertThat(signalToNoiseDb(heard, expected, from, from + 5 * SAMPLES_PER_MS))
                    .as("at %d ms", ms)
                    .isGreaterThan(15);
        }
    }

    static double signalToNoiseDb(double[] heard, double[] expected, int from, int to) {
        double signal = 0;
        double noise = 0;
        for (int i = from; i < to; i++) {
            signal += expected[i] * expected[i];
            noise += Math.pow(heard[i] - expected[i], 2);
        }
        return 10 * Math.log10(signal / noise);
    }
}
