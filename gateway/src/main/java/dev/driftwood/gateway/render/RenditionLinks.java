package dev.driftwood.gateway.render;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import dev.driftwood.gateway.api.Endpoint;
import dev.driftwood.gateway.auth.Credentials;
import dev.driftwood.gateway.auth.RenditionUrl;
import dev.driftwood.gateway.http.ByteRange;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.http.RequestTarget;
import dev.driftwood.gateway.http.ResponseBody;
import dev.driftwood.invocation.rendition.Rendition;
import dev.driftwood.invocation.rendition.RenditionException;
import dev.driftwood.store.object.ObjectName;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * Signs the links in a playlist while it is served, so that one signature leads to all of its segments. The function cannot
 * do that, since it has no secret, and its rendition is shared by all keys.
 *
 * <p>A link is a line {@code ?NAME=VALUE&...}, perhaps with a fragment. It becomes the URL of the same function and source with
 * those options, under the key and with the expiry of the playlist's own URL.
 */
record RenditionLinks(String function, String source, Optional<Instant> expires, Credentials signer) {
    /** A function asks for this in its content type, so that lines which it merely passes on are never signed. */
    static final String TYPE_PARAMETER = "; links=renditions";

    private static final int MAX_BYTES = 2 << 20;
    private static final int PIECE_CHARACTERS = 32 << 10;
    private static final int COPIES = 6;
    private static final Pattern LINK = Pattern.compile("\\?([\\w=&%.,+-]++)(#.*)?(\r?\n)?");
    private static final Pattern FORMAT = Pattern.compile("(?:^|&)format=(\\w+)");
    private static final Pattern AFTER_LINE = Pattern.compile("(?<=\n)");

    /** Only a signed rendition URL has a key and an expiry that its links can share. */
    static RenditionLinks of(Endpoint.Call call, String function, ObjectName source) throws RequestFailure {
        RequestTarget target = call.request().target();
        if (!target.path().startsWith(RenditionUrl.PREFIX)) {
            throw ErrorCode.INVALID_ARGUMENT.because("A rendition that links to others needs a signed rendition URL.");
        }
        return new RenditionLinks(
                function,
                source.toString(),
                RenditionUrl.expiryOf(target),
                call.caller().proved().orElseThrow());
    }

    static boolean occurIn(Rendition rendition) {
        return rendition.contentType().endsWith(TYPE_PARAMETER) && rendition.size() <= MAX_BYTES;
    }

    static long memoryFor(Rendition rendition) {
        return COPIES * (rendition.size() + PIECE_CHARACTERS);
    }

    static String textOf(Rendition rendition) throws RenditionException {
        var text = new StringBuilder((int) rendition.size());
        while (text.length() < rendition.size()) {
            text.append(rendition.read(text.length(), rendition.size()).toString(ISO_8859_1));
        }
        return text.toString();
    }

    /** The signed text may be many times as long, so it is made anew a line at a time, and never held. */
    long signedLength(String text) throws RequestFailure {
        long length = 0;
        for (String line : linesOf(text)) {
            length += signed(line).length();
        }
        return length;
    }

    void write(String text, ByteRange range, ResponseBody body) throws IOException {
        var piece = new StringBuilder();
        long at = -range.offset();
        for (String line : linesOf(text)) {
            String signed = signed(line);
            piece.append(
                    signed, Math.clamp(-at, 0, signed.length()), Math.clamp(range.length() - at, 0, signed.length()));
            at += signed.length();
            if (piece.length() >= (at < range.length() ? PIECE_CHARACTERS : 1)) {
                body.write(ByteBuffer.wrap(piece.toString().getBytes(ISO_8859_1)));
                piece.setLength(0);
            }
        }
    }

    String signed(String line) throws RequestFailure {
        Matcher link = LINK.matcher(line);
        if (!link.matches()) {
            return line;
        }
        String options = link.group(1) + "&";
        String names = options.replaceAll("=[^&]*+&", ",") + (expires.isPresent() ? "expires,key" : "key");
        // FFmpeg and some players go by how a URL ends.
        Matcher format = FORMAT.matcher(options);
        return RenditionUrl.sign(function, source, options, expires, signer) + "&signed=" + names
                + (format.find() ? "&as=." + format.group(1) : "") + line.substring(link.end(1));
    }

    private static Iterable<String> linesOf(String text) {
        return () -> AFTER_LINE.splitAsStream(text).iterator();
    }
}
