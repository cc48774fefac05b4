package dev.driftwood.wasm.binary;

import com.google.protobuf.ByteString;

/**
 * Reads the values of WebAssembly's binary format, one after another, and copies no bytes. Input that is cut short or
 * malformed causes an {@link IllegalArgumentException}.
 */
public final class WasmDecoder {
    private static final String TOO_LARGE = "a number is too large";
    private static final String TOO_SHORT = "it ends too early";

    private final ByteString input;
    private int position;

    public WasmDecoder(ByteString input) {
        this.input = input;
    }

    public boolean hasMore() {
        return position < input.size();
    }

    public int position() {
        return position;
    }

    public int u8() {
        require(hasMore(), TOO_SHORT);
        return input.byteAt(position++) & 0xFF;
    }

    /** The next byte, which stays unread. */
    public int peek() {
        int next = u8();
        position--;
        return next;
    }

    /** A count, a length or an index. None that is valid reaches 2^31. */
    public int u32() {
        long value = fullU32();
        require(value <= Integer.MAX_VALUE, TOO_LARGE);
        return (int) value;
    }

    /** An unsigned number of up to 32 bits, such as the offset of an access. */
    public long fullU32() {
        long value = 0;
        for (int shift = 0; shift < Integer.SIZE; shift += 7) {
            int next = u8();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                require(value >>> Integer.SIZE == 0, TOO_LARGE);
                return value;
            }
        }
        throw new IllegalArgumentException(TOO_LARGE);
    }

    public int s32() {
        int start = position;
        long value = s64();
        require(value == (int) value && position - start <= Math.ceilDiv(Integer.SIZE, 7), TOO_LARGE);
        return (int) value;
    }

    /** A signed number of up to 64 bits. It also serves to skip an unsigned one. */
    public long s64() {
        long value = 0;
        for (int shift = 0; shift < Long.SIZE; shift += 7) {
            int next = u8();
            value |= (long) (next & 0x7F) << shift;
            if (next < 0x80) {
                require(shift < Long.SIZE - 1 || next == 0 || next == 0x7F, TOO_LARGE);
                int unusedBits = Math.max(0, Long.SIZE - shift - 7);
                return value << unusedBits >> unusedBits;
            }
        }
        throw new IllegalArgumentException(TOO_LARGE);
    }

    public ByteString bytes(int length) {
        require(length <= input.size() - position, TOO_SHORT);
        position += length;
        return input.substring(position - length, position);
    }

    /** A length, and then that many bytes. */
    public ByteString sized() {
        return bytes(u32());
    }

    public ByteString name() {
        ByteString name = sized();
        require(name.isValidUtf8(), "a name is not UTF-8");
        return name;
    }

    public ByteString rest() {
        return bytes(input.size() - position);
    }

    /** What has been read since an earlier {@link #position}. */
    public ByteString since(int start) {
        return input.substring(start, position);
    }

    /** For a rule that every valid module keeps. */
    public static void require(boolean condition, String otherwise) {
        if (!condition) {
            throw new IllegalArgumentException(otherwise);
        }
    }
}
