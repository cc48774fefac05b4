package dev.driftwood.gateway.auth;

import java.util.stream.LongStream;
import java.util.zip.Checksum;

/** CRC-64/NVME, which version 2 of the AWS CLI sends by default and the JDK lacks. */
final class Crc64Nvme implements Checksum {
    static final long REFLECTED_POLYNOMIAL = 0x9a6c9329ac4bc9b5L;
    private static final long[] TABLE =
            LongStream.range(0, 256).map(Crc64Nvme::shiftOutByte).toArray();

    private long crc = -1;

    private static long shiftOutByte(long value) {
        long remainder = value;
        for (int bit = 0; bit < Byte.SIZE; bit++) {
            remainder = (remainder >>> 1) ^ ((remainder & 1) * REFLECTED_POLYNOMIAL);
        }
        return remainder;
    }

    @Override
    public void update(int b) {
        crc = TABLE[((int) crc ^ b) & 0xff] ^ (crc >>> Byte.SIZE);
    }

    @Override
    public void update(byte[] bytes, int offset, int length) {
        for (int i = offset; i < offset + length; i++) {
            update(bytes[i]);
        }
    }

    @Override
    public long getValue() {
        return ~crc;
    }

    @Override
    public void reset() {
        crc = -1;
    }
}
