package dev.driftwood.gateway.s3;

import com.google.protobuf.ByteString;
import dev.driftwood.gateway.http.EntityTags;
import dev.driftwood.gateway.http.PercentEncoding;
import dev.driftwood.gateway.http.Response;
import dev.driftwood.store.object.ObjectName;
import dev.driftwood.store.object.ObjectVersion;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.util.ArrayDeque;
import java.util.Locale;
import java.util.regex.Pattern;

/**
 * Writes S3's XML. Keys may hold characters that XML forbids. S3 sends those as character references, which many parsers
 * refuse, so a document has them only where it is of no use without them.
 */
final class XmlDocument {
    static final String CONTENT_TYPE = "application/xml";
    static final String DECLARATION = "<?xml version=\"1.0\" encoding=\"UTF-8\"?>\n";

    /** The id and the name of the one owner of every bucket and object. */
    static final String OWNER = "driftwood";

    private static final DateTimeFormatter TIME = DateTimeFormatter.ofPattern(
                    "uuuu-MM-dd'T'HH:mm:ss.SSS'Z'", Locale.ROOT)
            .withZone(ZoneOffset.UTC);

    /** One text would take several times the size of a long document while it grows and is encoded. */
    private static final int PIECE_CHARS = 16 << 10;

    private static final Pattern FORBIDDEN = Pattern.compile("[\\x00-\\x08\\x0B\\x0C\\x0E-\\x1F\\uFFFE\\uFFFF]");

    private final StringBuilder text = new StringBuilder(DECLARATION);
    private final ArrayDeque<String> open = new ArrayDeque<>();

    private ByteString encoded = ByteString.EMPTY;

    private XmlDocument(String root, String attributes) {
        text.append('<').append(root).append(attributes).append('>');
        open.push(root);
    }

    static XmlDocument of(String root) {
        return new XmlDocument(root, " xmlns=\"http://s3.amazonaws.com/doc/2006-03-01/\"");
    }

    static XmlDocument about(String root, ObjectName name) {
        return of(root).add("Bucket", name.bucket()).repeat("Key", name.key());
    }

    static XmlDocument withoutNamespace(String root) {
        return new XmlDocument(root, "");
    }

    XmlDocument begin(String element) {
        text.append('<').append(element).append('>');
        open.push(element);
        return this;
    }

    XmlDocument end() {
        text.append("</").append(open.pop()).append('>');
        if (text.length() > PIECE_CHARS || open.isEmpty()) {
            encoded = encoded.concat(ByteString.copyFromUtf8(text.toString()));
            text.setLength(0);
        }
        return this;
    }

    XmlDocument add(String element, Object value) {
        begin(element);
        (value instanceof Instant time ? TIME.format(time) : value.toString())
                .chars()
                .forEach(this::escape);
        return end();
    }

    /** The client knows what it has asked about, so that is left out if XML cannot hold it. */
    XmlDocument repeat(String element, String asked) {
        return FORBIDDEN.matcher(asked).find() ? this : add(element, asked);
    }

    /** Text for people, which may quote a key. */
    XmlDocument addMessage(String message) {
        return add("Message", FORBIDDEN.matcher(message).replaceAll(each -> PercentEncoding.encode(each.group())));
    }

    XmlDocument addOwner() {
        return addOwnerAs("Owner");
    }

    XmlDocument addOwnerAsGrantee() {
        text.append("<Grantee xmlns:xsi=\"http://www.w3.org/2001/XMLSchema-instance\" xsi:type=\"CanonicalUser\">");
        open.push("Grantee");
        return add("ID", OWNER).add("DisplayName", OWNER).end();
    }

    XmlDocument addOwnerAs(String element) {
        return begin(element).add("ID", OWNER).add("DisplayName", OWNER).end();
    }

    /** Adds what every listing says about an entry. */
    XmlDocument describe(ObjectVersion object) {
        return add("LastModified", object.modified())
                .add("ETag", EntityTags.quote(object.etag()))
                .add("Size", object.size());
    }

    byte[] toBytes() {
        return finish().toByteArray();
    }

    Response toResponse() {
        return Response.of(200, CONTENT_TYPE, finish());
    }

    /** Ends the elements that are still open. */
    private ByteString finish() {
        while (!open.isEmpty()) {
            end();
        }
        return encoded;
    }

    private void escape(int c) {
        switch (c) {
            case '<' -> text.append("&lt;");
            case '>' -> text.append("&gt;");
            case '&' -> text.append("&amp;");
            default -> text.append(c < ' ' ? "&#" + c + ";" : (char) c);
        }
    }
}
