package dev.driftwood.lab.media.synthesis;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.io.ByteArrayOutputStream;
import java.nio.ByteBuffer;
import java.util.Arrays;

/** The boxes of which HEIF and MP4 files are made, and their big-endian fields. */
public final class Boxes {
    private Boxes() {}

    public static byte[] contentsOf(byte[] file, String type) {
        int at = new String(file, ISO_8859_1).indexOf(type);
        return Arrays.copyOfRange(file, at + 4, at - 4 + ByteBuffer.wrap(file).getInt(at - 4));
    }

    public static byte[] box(String type, byte[]... parts) {
        byte[] contents = join(parts);
        return join(ints(8 + contents.length), ascii(type), contents);
    }

    public static byte[] join(byte[]... parts) {
        var joined = new ByteArrayOutputStream();
        Arrays.stream(parts).forEach(joined::writeBytes);
        return joined.toByteArray();
    }

    public static byte[] bytes(int... values) {
        return numbers(1, values);
    }

    public static byte[] shorts(int... values) {
        return numbers(2, values);
    }

    public static byte[] ints(int... values) {
        return numbers(4, values);
    }

    private static byte[] numbers(int size, int... values) {
        var written = new ByteArrayOutputStream();
        for (int value : values) {
            written.write(ByteBuffer.allocate(4).putInt(value).array(), 4 - size, size);
        }
        return written.toByteArray();
    }

    public static byte[] ascii(String text) {
        return text.getBytes(ISO_8859_1);
    }
}
