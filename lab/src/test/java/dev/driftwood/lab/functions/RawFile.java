package dev.driftwood.lab.functions;

import static java.nio.charset.StandardCharsets.US_ASCII;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;

/** Writes files as cameras lay out their raw ones. In a TIFF, the first page names the others as its children. */
final class RawFile {
    static final int KIND = 254;
    static final int COMPRESSION = 259;
    static final int ORIENTATION = 274;

    private static final int CHILDREN = 330;
    private static final int DIRECTORY_BYTES = 200;
    private static final short LONG = 4;

    private RawFile() {}

    /** Its tags, and the two further ones that say where its bytes are and how many. */
    static final class Page {
        private final Map<Integer, Integer> tags;
        private final int offsetTag;
        private final byte[] bytes;

        Page(Map<Integer, Integer> tags, int offsetTag, int lengthTag, byte[] bytes) {
            this.tags = new TreeMap<>(tags);
            this.tags.put(lengthTag, bytes.length);
            this.offsetTag = offsetTag;
            this.bytes = bytes;
        }

        Page with(int tag, int value) {
            tags.put(tag, value);
            return this;
        }
    }

    static Page jpeg(int width, int height, byte[] bytes) {
        return rgb(width, height, bytes).with(COMPRESSION, 7).with(262, 6);
    }

    static Page sensor(int width, int height, byte[] bytes) {
        return rgb(width, height, bytes)
                .with(KIND, 0)
                .with(258, 16)
                .with(262, 32803)
                .with(277, 1);
    }

    static Page rgb(int width, int height, byte[] bytes) {
        return new Page(
                Map.of(KIND, 1, 256, width, 257, height, 258, 8, COMPRESSION, 1, 262, 2, 277, 3), 273, 279, bytes);
    }

    static byte[] of(ByteOrder order, Page... pages) {
        int children = directoryOf(pages.length);
        int length = children
                + 4 * pages.length
                + Arrays.stream(pages).mapToInt(page -> page.bytes.length).sum();
        ByteBuffer file = ByteBuffer.allocate(length).order(order);
        file.putShort((short) (order.equals(ByteOrder.BIG_ENDIAN) ? 0x4D4D : 0x4949))
                .putShort((short) 42)
                .putInt(directoryOf(0));
        if (pages.length > 1) {
            pages[0].with(CHILDREN, pages.length == 2 ? directoryOf(1) : children);
        }
        for (int i = 0, start = length; i < pages.length; i++) {
            Page page = pages[i];
            start -= page.bytes.length;
            page.with(page.offsetTag, start);
            file.put(start, page.bytes).putInt(children + 4 * i, directoryOf(i + 1));
            file.position(directoryOf(i)).putShort((short) page.tags.size());
            page.tags.forEach((tag, value) -> file.putShort(tag.shortValue())
                    .putShort(LONG)
                    .putInt(tag == CHILDREN ? pages.length - 1 : 1)
                    .putInt(value));
        }
        return file.array();
    }

    static byte[] raf(int width, int height, byte[] jpeg) {
        ByteBuffer file = ByteBuffer.allocate(148 + jpeg.length).put("FUJIFILMCCD-RAW ".getBytes(US_ASCII));
        file.position(84).putInt(148).putInt(jpeg.length).putInt(96);
        file.putInt(2).putInt(0x0100_0004).putInt(-1).putInt(0x0111_0004).putInt(height << 16 | width);
        return file.put(148, jpeg).array();
    }

    static byte[] turnedRw2(int width, int height, byte[] jpeg) {
        var page = new Page(Map.of(4, 8, 5, 8, 6, 8 + height, 7, 8 + width, ORIENTATION, 6), 0x2E, 279, jpeg);
        ByteBuffer file = ByteBuffer.wrap(of(ByteOrder.LITTLE_ENDIAN, page)).order(ByteOrder.LITTLE_ENDIAN);
        int countOfFifthTag = directoryOf(0) + 2 + 4 * 12 + 4;
        return file.put(2, (byte) 'U').putInt(countOfFifthTag, jpeg.length).array();
    }

    /** Its page is also its directory of EXIF. */
    static byte[] turnedCr2(int width, int height, byte[] jpeg) {
        var tags = Map.of(COMPRESSION, 6, ORIENTATION, 6, 0x8769, directoryOf(0), 0xA002, width, 0xA003, height);
        return ByteBuffer.wrap(of(ByteOrder.LITTLE_ENDIAN, new Page(tags, 273, 279, jpeg)))
                .put(8, new byte[] {'C', 'R', 2})
                .array();
    }

    static byte[] turnedCr3(byte[] jpeg) {
        byte[] kind = box("ftyp", "crx ".getBytes(US_ASCII));
        byte[] tags = of(ByteOrder.LITTLE_ENDIAN, rgb(1, 1, new byte[0]).with(ORIENTATION, 6));
        byte[] table = box(
                "stbl",
                box(
                        "stsz",
                        ByteBuffer.allocate(16)
                                .putInt(8, 1)
                                .putInt(12, jpeg.length)
                                .array()),
                box(
                        "co64",
                        ByteBuffer.allocate(16)
                                .putInt(4, 1)
                                .putLong(8, kind.length + 8L)
                                .array()));
        byte[] index =
                box("moov", box("uuid", new byte[16], box("CMT1", tags)), box("trak", box("mdia", box("minf", table))));
        byte[] all = box("file", kind, box("mdat", jpeg), index);
        return Arrays.copyOfRange(all, 8, all.length);
    }

    private static byte[] box(String type, byte[]... contents) {
        int length = 8 + Arrays.stream(contents).mapToInt(part -> part.length).sum();
        ByteBuffer box = ByteBuffer.allocate(length).putInt(length).put(type.getBytes(US_ASCII));
        Arrays.stream(contents).forEach(box::put);
        return box.array();
    }

    private static int directoryOf(int page) {
        return 16 + page * DIRECTORY_BYTES;
    }
}
