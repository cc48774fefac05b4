package dev.driftwood.lab.media.synthesis;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.util.function.IntPredicate;
import java.util.stream.IntStream;

/**
 * A landscape with grain, as a PPM picture that is made row by row.
 *
 * @param zoom pixels to a side for each point of the landscape. Painting costs far more than grain does
 */
record SyntheticPhoto(long seed, int width, int height, int zoom, PhotoGrain grain) {
    void writeTo(OutputStream out) throws IOException {
        writeRows(out, _ -> true);
    }

    void writeRows(OutputStream out, IntPredicate wanted) throws IOException {
        int[] rows = IntStream.range(0, height).filter(wanted).toArray();
        out.write(("P6 " + width + " " + rows.length + " 255\n").getBytes(StandardCharsets.US_ASCII));
        var landscape = new Landscape(seed, Math.ceilDiv(width, zoom), Math.ceilDiv(height, zoom));
        var points = new byte[3 * Math.ceilDiv(width, zoom)];
        var plain = new byte[3 * width];
        var grainy = new byte[3 * width];
        int painted = -1;
        for (int y : rows) {
            if (y / zoom != painted) {
                painted = y / zoom;
                landscape.paint(painted, points);
                for (int x = 0; x < width; x++) {
                    System.arraycopy(points, 3 * (x / zoom), plain, 3 * x, 3);
                }
            }
            grain.add(seed, y, plain, grainy);
            out.write(grainy);
        }
    }
}
