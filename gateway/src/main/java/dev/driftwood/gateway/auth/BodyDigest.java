package dev.driftwood.gateway.auth;

import dev.driftwood.base.HashAlgorithm;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;
import java.util.Locale;
import java.util.zip.CRC32;
import java.util.zip.CRC32C;
import java.util.zip.Checksum;

/** The digests that S3 clients send along with a body. */
public enum BodyDigest {
    MD5("content-md5", 16),
    CHECKSUM_MD5("x-amz-checksum-md5", 16),
    SHA1("x-amz-checksum-sha1", 20),
    SHA256("x-amz-checksum-sha256", 32),
    SHA512("x-amz-checksum-sha512", 64),
    CRC_32("x-amz-checksum-crc32", 4),
    CRC_32C("x-amz-checksum-crc32c", 4),
    CRC_64_NVME("x-amz-checksum-crc64nvme", 8);

    /** Those that S3 calls checksums, which is all but {@code Content-MD5}. */
    public static final List<BodyDigest> CHECKSUMS =
            Arrays.stream(values()).filter(digest -> digest != MD5).toList();

    private static final String PREFIX = "x-amz-checksum-";

    private final String header;
    private final int bytes;

    BodyDigest(String header, int bytes) {
        this.header = header;
        this.bytes = bytes;
    }

    static BodyDigest forHeader(String header) throws RequestFailure {
        return Arrays.stream(values())
                .filter(digest -> digest.header.equalsIgnoreCase(header))
                .findFirst()
                .orElseThrow(() -> ErrorCode.NOT_IMPLEMENTED.because("The checksum " + header + " is not supported."));
    }

    public static BodyDigest forAlgorithm(String algorithm) throws RequestFailure {
        return forHeader(PREFIX + algorithm);
    }

    public String header() {
        return header;
    }

    /** A checksum's name as S3 spells it, such as {@code CRC32C}. */
    public String algorithm() {
        return header.substring(PREFIX.length()).toUpperCase(Locale.ROOT);
    }

    /** The XML element that holds such a checksum. */
    public String element() {
        return "Checksum" + algorithm();
    }

    public byte[] decode(String base64) throws RequestFailure {
        try {
            byte[] value = Base64.getDecoder().decode(base64);
            if (value.length == bytes) {
                return value;
            }
            throw ErrorCode.INVALID_DIGEST.because(header + " must have " + bytes + " bytes.");
        } catch (IllegalArgumentException e) {
            throw ErrorCode.INVALID_DIGEST.because(header + " must be in base64.");
        }
    }

    public MessageDigest start() {
        return switch (this) {
            case MD5, CHECKSUM_MD5 -> HashAlgorithm.MD5.begin();
            case SHA1 -> HashAlgorithm.SHA_1.begin();
            case SHA256 -> HashAlgorithm.SHA_256.begin();
            case SHA512 -> HashAlgorithm.SHA_512.begin();
            case CRC_32 -> new ChecksumDigest(new CRC32(), bytes);
            case CRC_32C -> new ChecksumDigest(new CRC32C(), bytes);
            case CRC_64_NVME -> new ChecksumDigest(new Crc64Nvme(), bytes);
        };
    }

    /** A checksum whose value is read as big-endian bytes. */
    private static final class ChecksumDigest extends MessageDigest {
        private final Checksum checksum;
        private final int bytes;

        ChecksumDigest(Checksum checksum, int bytes) {
            super("CRC");
            this.checksum = checksum;
            this.bytes = bytes;
        }

        @Override
        protected void engineUpdate(byte input) {
            checksum.update(input);
        }

        @Override
        protected void engineUpdate(byte[] input, int offset, int length) {
            checksum.update(input, offset, length);
        }

        @Override
        protected byte[] engineDigest() {
            byte[] value =
                    ByteBuffer.allocate(Long.BYTES).putLong(checksum.getValue()).array();
            return Arrays.copyOfRange(value, Long.BYTES - bytes, Long.BYTES);
        }

        @Override
        protected void engineReset() {
            checksum.reset();
        }
    }
}
