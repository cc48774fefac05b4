package dev.driftwood.lab.functions;

import static java.nio.ByteOrder.LITTLE_ENDIAN;
import static java.nio.charset.StandardCharsets.ISO_8859_1;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.zip.CRC32;

/** Edits that no encoder would make: metadata added, sizes falsified, bytes damaged. */
final class Forgery {
    private static final int PNG_SIZE_AT = 16;
    private static final int PNG_HEADER_END = 33;

    private Forgery() {}

    /** A TIFF file with one directory, of the image's width and then its orientation. */
    static byte[] exif(int orientation, ByteOrder order) {
        var tiff = ByteBuffer.allocate(38).order(order);
        tiff.put(ascii(order.equals(LITTLE_ENDIAN) ? "II" : "MM"))
                .putShort((short) 42)
                .putInt(8)
                .putShort((short) 2);
        tiff.putShort((short) 0x100).putShort((short) 4).putInt(1).putInt(3);
        tiff.putShort((short) 0x112).putShort((short) 3).putInt(1).putShort((short) orientation);
        return tiff.array();
    }

    static byte[] jpegWithExif(byte[] jpeg, byte[] exif) {
        var marker = ByteBuffer.allocate(10 + exif.length);
        marker.putShort((short) 0xFFE1)
                .putShort((short) (8 + exif.length))
                .put(ascii("Exif\0\0"))
                .put(exif);
        return insert(jpeg, 2, marker.array());
    }

    static byte[] pngWithExif(byte[] png, byte[] exif) {
        return pngWithChunk(png, "eXIf", exif);
    }

    static byte[] pngWithChunk(byte[] png, String name, byte[] data) {
        var chunk = ByteBuffer.allocate(12 + data.length)
                .putInt(data.length)
                .put(ascii(name))
                .put(data);
        return insert(
                png,
                PNG_HEADER_END,
                chunk.putInt(crc(chunk.array(), 4, 4 + data.length)).array());
    }

    static byte[] webpWithExif(byte[] webp, int width, int height, byte[] exif) {
        var file = ByteBuffer.allocate(webp.length + 26 + exif.length).order(LITTLE_ENDIAN);
        file.put(ascii("RIFF"))
                .putInt(file.capacity() - 8)
                .put(ascii("WEBPVP8X"))
                .putInt(10)
                .putInt(0x08);
        file.putShort((short) (width - 1))
                .put((byte) 0)
                .putShort((short) (height - 1))
                .put((byte) 0);
        return file.put(webp, 12, webp.length - 12)
                .put(ascii("EXIF"))
                .putInt(exif.length)
                .put(exif)
                .array();
    }

    static byte[] jpegClaiming(byte[] jpeg, int side) {
        int frameHeader = new String(jpeg, ISO_8859_1).indexOf("\u00FF\u00C0");
        return ByteBuffer.wrap(jpeg)
                .putShort(frameHeader + 5, (short) side)
                .putShort(frameHeader + 7, (short) side)
                .array();
    }

    static byte[] pngClaiming(byte[] png, int side) {
        ByteBuffer.wrap(png).putInt(PNG_SIZE_AT, side).putInt(PNG_SIZE_AT + 4, side);
        return ByteBuffer.wrap(png).putInt(PNG_HEADER_END - 4, crc(png, 12, 17)).array();
    }

    static byte[] lossyWebpClaiming(byte[] webp, int side) {
        return ByteBuffer.wrap(webp)
                .order(LITTLE_ENDIAN)
                .putShort(26, (short) side)
                .putShort(28, (short) side)
                .array();
    }

    /**
     * Replaces the edit list of a clip that has one track, and its index at its end. A frame lasts 40 ms.
     *
     * @param pieces the first frame of each piece, or -1 for a pause, and then how many it has
     */
    static byte[] mp4Showing(byte[] mp4, int... pieces) {
        String text = new String(mp4, ISO_8859_1);
        var file = ByteBuffer.wrap(mp4);
        int list = text.lastIndexOf("elst") - 4;
        int firstFrameAt = file.getInt(list + 20);
        int frameTicks = file.getInt(text.lastIndexOf("mdhd") + 16) / 25;
        var entries = ByteBuffer.allocate(6 * pieces.length);
        for (int i = 0; i < pieces.length; i += 2) {
            entries.putInt(40 * pieces[i + 1])
                    .putInt(pieces[i] < 0 ? -1 : firstFrameAt + frameTicks * pieces[i])
                    .putInt(1 << 16);
        }
        // The first entry takes the place of the one that is there.
        file.putInt(list + 12, pieces.length / 2).put(list + 16, entries.array(), 0, 12);
        byte[] added = Arrays.copyOfRange(entries.array(), 12, entries.capacity());
        for (String box : List.of("elst", "edts", "trak", "moov")) {
            int size = text.lastIndexOf(box) - 4;
            file.putInt(size, file.getInt(size) + added.length);
        }
        return insert(mp4, list + 28, added);
    }

    /** Puts the data of each fragment before its list of packets, whose offsets must count from the list's own start. */
    static byte[] mp4WithDataFirst(byte[] mp4) {
        String text = new String(mp4, ISO_8859_1);
        var file = ByteBuffer.wrap(mp4);
        var swapped = ByteBuffer.wrap(mp4.clone());
        for (int list = text.indexOf("moof") - 4, end; list < mp4.length; list = end) {
            int data = list + file.getInt(list);
            end = data + file.getInt(data);
            for (int run = list; (run = text.indexOf("trun", run + 1, data)) >= 0; ) {
                file.putInt(run + 12, file.getInt(run + 12) - (end - list));
            }
            swapped.position(list).put(mp4, data, end - data).put(mp4, list, data - list);
        }
        return swapped.array();
    }

    /** An empty ID3v2 tag with this much room, as cover art would need. */
    static byte[] afterId3v2(byte[] stream, int bytes) {
        var tag = ByteBuffer.allocate(10 + bytes).put(ascii("ID3\3\0\0"));
        IntStream.of(21, 14, 7, 0).forEach(shift -> tag.put((byte) (bytes >> shift & 0x7F)));
        return insert(stream, 0, tag.array());
    }

    /** Its item is noise, as cover art would be. */
    static byte[] beforeApeTag(byte[] stream) {
        var item = new byte[100_000];
        new Random(1).nextBytes(item);
        var tag = ByteBuffer.allocate(item.length + 32).order(LITTLE_ENDIAN).put(item);
        tag.put(ascii("APETAGEX")).putInt(2000).putInt(tag.capacity()).putInt(1);
        return insert(stream, stream.length, tag.array());
    }

    static byte[] beforeId3v1(byte[] stream) {
        return insert(stream, stream.length, Arrays.copyOf(ascii("TAGA title"), 128));
    }

    /** An ICC profile of sRGB's primaries in linear light, as a look-up table of the colour cube's eight corners. */
    static byte[] linearProfileAsATable() {
        double[][] primaries = {{0.4360, 0.2225, 0.0139}, {0.3851, 0.7169, 0.0971}, {0.1431, 0.0606, 0.7139}};
        int tableAt = 144;
        var profile = ByteBuffer.allocate(tableAt + 124);
        profile.putInt(profile.capacity()).putInt(8, 0x0210_0000);
        profile.put(12, "scnrRGB XYZ ".getBytes(ISO_8859_1)).put(36, "acsp".getBytes(ISO_8859_1));
        profile.position(68).putInt(0xF6D6).putInt(0x1_0000).putInt(0xD32D);
        profile.position(128).putInt(1).put("A2B0".getBytes(ISO_8859_1));
        profile.putInt(tableAt).putInt(profile.capacity() - tableAt);
        profile.put("mft2".getBytes(ISO_8859_1)).putInt(0).put(new byte[] {3, 3, 2, 0});
        IntStream.range(0, 9).forEach(cell -> profile.putInt(cell % 4 == 0 ? 0x1_0000 : 0));
        int straightCurve = 0xFFFF;
        profile.putShort((short) 2).putShort((short) 2);
        profile.putInt(straightCurve).putInt(straightCurve).putInt(straightCurve);
        for (int corner = 0; corner < 8; corner++) {
            for (int axis = 0; axis < 3; axis++) {
                double sum = 0;
                for (int primary = 0; primary < 3; primary++) {
                    sum += ((corner >> (2 - primary)) & 1) * primaries[primary][axis];
                }
                profile.putShort((short) Math.round(sum * 0x8000));
            }
        }
        return profile.putInt(straightCurve)
                .putInt(straightCurve)
                .putInt(straightCurve)
                .array();
    }

    static byte[] firstHalf(byte[] file) {
        return Arrays.copyOf(file, file.length / 2);
    }

    /** As an interrupted copy into a file that had its full size already. */
    static byte[] zeroedFrom(byte[] file, int at) {
        return Arrays.copyOf(Arrays.copyOf(file, at), file.length);
    }

    /** Overwrites a tenth of the file with noise, from the given fraction of its length on. */
    static byte[] garbled(byte[] file, double from) {
        var noise = new byte[file.length / 10];
        new Random(1).nextBytes(noise);
        return ByteBuffer.wrap(file).put((int) (file.length * from), noise).array();
    }

    /** An MP4 or AVI whose own headers say nothing of the shape of its pixels. */
    static byte[] withoutPixelShape(byte[] clip) {
        return new String(clip, ISO_8859_1)
                .replace("pasp", "free")
                .replace("vprp", "JUNK")
                .replaceFirst("(?s)(tkhd.{76}).{8}", "$1" + "\0".repeat(8))
                .getBytes(ISO_8859_1);
    }

    /** The header of this H.264 must come last, so that no frame moves. */
    static byte[] mp4WithAperture(byte[] clip, int width, int height, int right, int down) {
        var box = ByteBuffer.allocate(40).putInt(40).put(ascii("clap"));
        List.of(width, height, right, down).forEach(value -> box.putInt(value).putInt(1));
        String text = new String(clip, ISO_8859_1);
        int at = text.lastIndexOf("avcC") - Integer.BYTES;
        var longer = ByteBuffer.wrap(insert(clip, at, box.array()));
        for (String parent : List.of("moov", "trak", "mdia", "minf", "stbl", "stsd", "avc1")) {
            int size = text.lastIndexOf(parent, at) - Integer.BYTES;
            longer.putInt(size, longer.getInt(size) + box.capacity());
        }
        return longer.array();
    }

    /** Only the track's header tells the shape of its pixels, by stating the size of the aperture. */
    static byte[] mp4CroppedTo(byte[] clip, int width, int height) {
        byte[] cropped = withoutPixelShape(mp4WithAperture(clip, width, height, 0, 0));
        int sizeAt = new String(cropped, ISO_8859_1).lastIndexOf("tkhd") + 80;
        return ByteBuffer.wrap(cropped)
                .putInt(sizeAt, width << 16)
                .putInt(sizeAt + 4, height << 16)
                .array();
    }

    /** The crop takes the place of the track's description of its colours, and what is left of that becomes filler. */
    static byte[] matroskaCroppedAtItsSides(byte[] clip, int pixels) {
        int at = new String(clip, ISO_8859_1).indexOf("\125\260");
        int filler = 3 + (clip[at + 2] & 0x7F) - 10;
        var crop = ByteBuffer.wrap(clip).position(at);
        crop.putInt(0x54CC8100 | pixels).putInt(0x54DD8100 | pixels).putShort((short) (0xEC80 | filler));
        return clip;
    }

    private static byte[] insert(byte[] file, int at, byte[] added) {
        var joined = ByteBuffer.allocate(file.length + added.length);
        return joined.put(file, 0, at)
                .put(added)
                .put(file, at, file.length - at)
                .array();
    }

    private static int crc(byte[] bytes, int from, int length) {
        var crc = new CRC32();
        crc.update(bytes, from, length);
        return (int) crc.getValue();
    }

    private static byte[] ascii(String text) {
        return text.getBytes(ISO_8859_1);
    }
}
