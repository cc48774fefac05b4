package dev.driftwood.gateway.s3;

import dev.driftwood.store.object.OriginFailure;
import java.io.FilterInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.MissingResourceException;
import java.util.Optional;
import java.util.Set;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;
import org.apache.hc.client5.http.classic.methods.HttpUriRequestBase;
import org.apache.hc.core5.http.ClassicHttpResponse;
import org.apache.hc.core5.http.Header;

/** An origin's reply whose head has arrived. */
record OriginReply(HttpUriRequestBase request, ClassicHttpResponse http) {

    private static final int MAX_DOCUMENT_BYTES = 8 << 20;
    private static final int MAX_DEPTH = 8;
    private static final Set<Integer> PASSING_STATUSES = Set.of(408, 429, 500, 502, 503, 504);

    int status() {
        return http.getCode();
    }

    Optional<String> header(String name) {
        return Optional.ofNullable(http.getFirstHeader(name)).map(Header::getValue);
    }

    /** S3's name for the error, or empty. Nothing else of the body is passed on, since it may quote the request. */
    String errorCode() {
        try (InputStream body = body()) {
            String code = textOf(parse(body), "Code");
            return code.matches("\\w{1,64}") ? code : "";
        } catch (IOException _) {
            return "";
        }
    }

    OriginFailure refusal(String code) {
        return new OriginFailure(("it answered " + status() + " " + code).strip(), PASSING_STATUSES.contains(status()));
    }

    XmlElement document(String root) throws IOException {
        if (status() != 200) {
            throw refusal(errorCode());
        }
        try (InputStream body = body()) {
            XmlElement document = parse(body);
            if (!document.name().equals(root)) {
                throw new OriginFailure("its reply is no " + root, false);
            }
            return document;
        }
    }

    static String textOf(XmlElement parent, String child) {
        return parent.all(child).stream().map(XmlElement::text).findFirst().orElse("");
    }

    /** Closing it reads nothing more. One that was read to its end has given its connection back by then. */
    InputStream body() throws IOException {
        return new FilterInputStream(
                http.getEntity() == null
                        ? InputStream.nullInputStream()
                        : http.getEntity().getContent()) {
            @Override
            public void close() {
                request.cancel();
            }
        };
    }

    /** Stores add elements of their own, so any is taken. */
    private static XmlElement parse(InputStream body) throws IOException {
        try {
            XMLStreamReader xml = XmlRequest.readerOf(body.readNBytes(MAX_DOCUMENT_BYTES));
            xml.nextTag();
            return read(xml, 1);
        } catch (XMLStreamException | MissingResourceException _) {
            throw new OriginFailure("its reply is not whole XML", true);
        }
    }

    private static XmlElement read(XMLStreamReader xml, int depth) throws XMLStreamException {
        if (depth > MAX_DEPTH) {
            throw new XMLStreamException("too deep");
        }
        String name = xml.getLocalName();
        var text = new StringBuilder();
        List<XmlElement> children = new ArrayList<>();
        while (xml.next() != XMLStreamConstants.END_ELEMENT) {
            if (xml.isStartElement()) {
                children.add(read(xml, depth + 1));
            } else if (xml.isCharacters()) {
                text.append(xml.getText());
            }
        }
        return new XmlElement(name.substring(name.indexOf(':') + 1), text.toString(), children);
    }
}
