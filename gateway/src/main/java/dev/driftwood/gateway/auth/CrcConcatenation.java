package dev.driftwood.gateway.auth;

import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Optional;

/**
 * Finds the CRC of pieces that follow one another, from their own CRCs and lengths. Appending n bytes multiplies the CRC so far by
 * x to the power of 8n, modulo the polynomial, and adds the piece's. In these reflected CRCs the highest bit stands for 1.
 */
public final class CrcConcatenation {
    private final long polynomial;
    private final int bits;
    private long crc;

    private CrcConcatenation(long polynomial, int bits) {
        this.polynomial = polynomial;
        this.bits = bits;
    }

    /** Empty for a digest that is not a CRC. */
    public static Optional<CrcConcatenation> of(BodyDigest kind) {
        return switch (kind) {
            case CRC_32 -> Optional.of(new CrcConcatenation(0xedb88320L, Integer.SIZE));
            case CRC_32C -> Optional.of(new CrcConcatenation(0x82f63b78L, Integer.SIZE));
            case CRC_64_NVME -> Optional.of(new CrcConcatenation(Crc64Nvme.REFLECTED_POLYNOMIAL, Long.SIZE));
            case MD5, CHECKSUM_MD5, SHA1, SHA256, SHA512 -> Optional.empty();
        };
    }

    public void append(byte[] crcOfPiece, long length) {
        long power = one() >>> Byte.SIZE;
        for (long left = length; left != 0; left >>>= 1) {
            if ((left & 1) != 0) {
                crc = multiply(crc, power);
            }
            power = multiply(power, power);
        }
        crc ^= new BigInteger(1, crcOfPiece).longValue();
    }

    public byte[] value() {
        return Arrays.copyOfRange(
                ByteBuffer.allocate(Long.BYTES).putLong(crc).array(), Long.BYTES - bits / Byte.SIZE, Long.BYTES);
    }

    private long multiply(long left, long right) {
        long product = 0;
        long shifted = right;
        for (long term = one(); term != 0; term >>>= 1) {
            product ^= (left & term) != 0 ? shifted : 0;
            shifted = (shifted >>> 1) ^ ((shifted & 1) * polynomial);
        }
        return product;
    }

    private long one() {
        return 1L << (bits - 1);
    }
}
