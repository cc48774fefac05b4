package dev.driftwood.gateway.s3;

import dev.driftwood.base.Budget;
import dev.driftwood.gateway.http.ErrorCode;
import dev.driftwood.gateway.http.Request;
import dev.driftwood.gateway.http.RequestFailure;
import dev.driftwood.gateway.route.RequestAdmission;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.MissingResourceException;
import java.util.Set;
import javax.xml.XMLConstants;
import javax.xml.namespace.QName;
import javax.xml.stream.XMLInputFactory;
import javax.xml.stream.XMLStreamConstants;
import javax.xml.stream.XMLStreamException;
import javax.xml.stream.XMLStreamReader;

/** The one shape of S3's request documents: a root with some text fields, and a list of items that have more. */
record XmlRequest(Map<String, String> fields, List<Map<String, String>> items) {
    private static final int MAX_BYTES = 2 * 1024 * 1024;

    private static final int MAX_ATTRIBUTES = 16;

    /** The text, what it is parsed into, and the answer. */
    private static final int MEMORY_PER_BYTE = 8;

    /** Joins the values of a field that is repeated. XML cannot hold this character. */
    private static final String SEPARATOR = "\0";

    /**
     * All the elements that a document may have. If it may have items, it needs at least one.
     *
     * @param itemLists further fields of an item, which may be repeated. Read them with {@link #all}
     */
    record Schema(
            String root, Set<String> fields, String item, Set<String> itemFields, int maxItems, Set<String> itemLists) {
        Schema(String root, Set<String> fields, String item, Set<String> itemFields, int maxItems) {
            this(root, fields, item, itemFields, maxItems, Set.of());
        }

        Schema(String root, Set<String> fields) {
            this(root, fields, "", Set.of(), 0);
        }
    }

    /** Hold the lease for as long as the parsed request. It also covers {@code otherBytes}, for the work that is asked for. */
    static Budget.Lease admit(RequestAdmission admission, Request request, long otherBytes) throws RequestFailure {
        return admission.admit(RequestAdmission.bytesForBody(request, MAX_BYTES, MEMORY_PER_BYTE) + otherBytes);
    }

    static XmlRequest read(Request request, Schema schema) throws IOException {
        return parse(request.readAdmittedBody(MAX_BYTES), schema);
    }

    static XMLStreamReader readerOf(byte[] body) throws XMLStreamException {
        var factory = XMLInputFactory.newDefaultFactory();
        factory.setProperty(XMLInputFactory.SUPPORT_DTD, false);
        factory.setProperty(XMLInputFactory.IS_SUPPORTING_EXTERNAL_ENTITIES, false);
        // The parser's limit on attributes then covers namespaces, whose cost grows with the square of their number.
        factory.setProperty(XMLInputFactory.IS_NAMESPACE_AWARE, false);
        factory.setProperty("jdk.xml.elementAttributeLimit", MAX_ATTRIBUTES);
        return factory.createXMLStreamReader(new ByteArrayInputStream(body));
    }

    static XmlRequest parse(byte[] body, Schema schema) throws RequestFailure {
        var parsed = new XmlRequest(new HashMap<>(), new ArrayList<>());
        try {
            XMLStreamReader xml = readerOf(body);
            xml.nextTag();
            if (!nameOf(xml).equals(schema.root())) {
                throw malformed("its root must be " + schema.root());
            }
            while (xml.nextTag() == XMLStreamConstants.START_ELEMENT) {
                if (nameOf(xml).equals(schema.item())) {
                    parsed.addItem(xml, schema);
                } else {
                    readField(xml, schema.fields(), parsed.fields);
                }
            }
            while (xml.hasNext()) {
                xml.next();
            }
        } catch (XMLStreamException | MissingResourceException e) {
            // The JDK lacks the words for some mistakes in a DOCTYPE.
            throw malformed("expected a " + schema.root() + ". " + e.getMessage());
        }
        if (parsed.items.isEmpty() && schema.maxItems() > 0) {
            throw malformed("it needs at least one " + schema.item());
        }
        return parsed;
    }

    static List<String> all(Map<String, String> item, String field) {
        String joined = item.get(field);
        return joined == null ? List.of() : List.of(joined.split(SEPARATOR, -1));
    }

    static RequestFailure malformed(String how) {
        return ErrorCode.MALFORMED_XML.because("The XML body is not valid: " + how);
    }

    private void addItem(XMLStreamReader xml, Schema schema) throws XMLStreamException, RequestFailure {
        if (items.size() == schema.maxItems()) {
            throw malformed("it may have at most " + schema.maxItems() + " " + schema.item() + " elements");
        }
        var item = new HashMap<String, String>();
        while (xml.nextTag() == XMLStreamConstants.START_ELEMENT) {
            if (schema.itemLists().contains(nameOf(xml))) {
                item.merge(nameOf(xml), xml.getElementText(), (earlier, next) -> earlier + SEPARATOR + next);
            } else {
                readField(xml, schema.itemFields(), item);
            }
        }
        items.add(item);
    }

    /** No element of these documents has attributes, other than namespaces. A condition that was written as one must not be passed over. */
    static String nameOf(XMLStreamReader xml) throws RequestFailure {
        String name = xml.getLocalName();
        for (int i = 0; i < xml.getAttributeCount(); i++) {
            QName attribute = xml.getAttributeName(i);
            String first = attribute.getPrefix().isEmpty() ? attribute.getLocalPart() : attribute.getPrefix();
            if (!first.equals(XMLConstants.XMLNS_ATTRIBUTE)) {
                throw malformed(name + " cannot have the attribute " + attribute.getLocalPart());
            }
        }
        return name.substring(name.indexOf(':') + 1);
    }

    private static void readField(XMLStreamReader xml, Set<String> known, Map<String, String> into)
            throws XMLStreamException, RequestFailure {
        String name = nameOf(xml);
        if (!known.contains(name)) {
            throw ErrorCode.NOT_IMPLEMENTED.because("Driftwood does not support the element " + name + " here.");
        }
        if (into.put(name, xml.getElementText()) != null) {
            throw malformed(name + " is given twice");
        }
    }
}
