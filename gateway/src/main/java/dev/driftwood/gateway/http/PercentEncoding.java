package dev.driftwood.gateway.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.util.HexFormat;

/**
 * RFC 3986 escapes. Decoding is strict, because the usual decoders turn every bad sequence into U+FFFD, which would give
 * many names to one key.
 */
public final class PercentEncoding {
    private static final HexFormat HEX = HexFormat.of().withUpperCase();

    private PercentEncoding() {}

    /** Decodes text in which each character stands for one byte, as it does in a request's head. */
    public static String decode(String text) throws RequestFailure {
        var bytes = ByteBuffer.allocate(text.length());
        try {
            for (int i = 0; i < text.length(); i++) {
                if (text.charAt(i) == '%') {
                    bytes.put((byte) HexFormat.fromHexDigits(text, i + 1, i + 3));
                    i += 2;
                } else {
                    bytes.put((byte) text.charAt(i));
                }
            }
            return UTF_8.newDecoder().decode(bytes.flip()).toString();
        } catch (CharacterCodingException | IllegalArgumentException | IndexOutOfBoundsException e) {
            throw malformed();
        }
    }

    static RequestFailure malformed() {
        return ErrorCode.INVALID_URI.because("The path and query must be percent-encoded UTF-8.");
    }

    /** Escapes everything but unreserved characters. */
    public static String encode(String text) {
        var encoded = new StringBuilder(text.length());
        for (byte b : text.getBytes(UTF_8)) {
            if (b > 0 && (Character.isLetterOrDigit(b) || "-._~".indexOf(b) >= 0)) {
                encoded.append((char) b);
            } else {
                HEX.toHexDigits(encoded.append('%'), b);
            }
        }
        return encoded.toString();
    }

    /** Escapes everything but unreserved characters and slashes. */
    public static String encodePath(String path) {
        return encode(path).replace("%2F", "/");
    }
}
