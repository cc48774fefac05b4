package dev.driftwood.lab.functions;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import java.util.stream.IntStream;

/** A decoded RGB picture. */
final class Pixels {
    /** A lossy thumbnail of the right picture scores over 30. A mirrored or shifted one scores under 25. */
    private static final double ALIKE_DB = 29;

    private final int width;
    private final int height;
    private final byte[] rgb;

    private Pixels(int width, int height, byte[] rgb) {
        this.width = width;
        this.height = height;
        this.rgb = rgb;
    }

    static Pixels fromPpm(byte[] ppm) {
        String[] header = new String(ppm, 0, Math.min(ppm.length, 32), ISO_8859_1).split("\\s");
        int width = Integer.parseInt(header[1]);
        int height = Integer.parseInt(header[2]);
        return new Pixels(width, height, Arrays.copyOfRange(ppm, ppm.length - 3 * width * height, ppm.length));
    }

    String size() {
        return width + "x" + height;
    }

    /** Red, green and blue. */
    int[] at(int x, int y) {
        int first = 3 * (y * width + x);
        return new int[] {rgb[first] & 0xFF, rgb[first + 1] & 0xFF, rgb[first + 2] & 0xFF};
    }

    IntStream samples() {
        return IntStream.range(0, rgb.length).map(i -> rgb[i] & 0xFF);
    }

    /** The peak signal-to-noise ratio between two pictures of one size. */
    double likenessDb(Pixels other) {
        assertThat(size()).isEqualTo(other.size());
        double squares = IntStream.range(0, rgb.length)
                .mapToDouble(i -> Math.pow((rgb[i] & 0xFF) - (other.rgb[i] & 0xFF), 2))
                .sum();
        return 10 * Math.log10(255.0 * 255 * rgb.length / squares);
    }

    void assertLooksLike(Pixels expected) {
        assertThat(likenessDb(expected)).as("likeness in dB").isGreaterThan(ALIKE_DB);
    }
}
